# A blank line made `publish --jsonl` exit 1 although every message was published

**How it showed.** A caller that trusted the exit status sent all the messages again.

**Found by** an independent review.

**Cause.** The blank line counted as a refused message.

**Fix.** It no longer makes the command fail. A first version gave it no answer either. Two existing tests showed why that is wrong: callers pair the answers with their lines, and would have taken one message's answer for another's.

**Cost.** The line is still answered *refused*, in its place.

**Test.** `test_blank_lines_are_answered_in_their_places_and_are_no_failure` in `tests/cluster/test_publish_inputs.py`.

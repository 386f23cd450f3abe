# `publish --jsonl` ignored whatever followed a NUL in a line

**How it showed.** A line with two messages and a NUL between them was acknowledged, and only the first was sent.

**Found by** an independent tester.

**Cause.** The JSON parser takes a NUL for the end of its input.

**Fix.** Such a line is refused. A NUL in a key is still written as `\u0000`.

**Cost.** One more pass over each line.

**Test.** `test_each_bad_line_is_answered_in_its_place` in `tests/cluster/test_clients.py`.

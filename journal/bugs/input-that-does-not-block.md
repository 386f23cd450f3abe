# `publish --jsonl` gave lines the wrong answers if its input did not block

**How it showed.** The parent had made the pipe non-blocking, and a line came in pieces. That line got two refusals, so every later answer was one place off: a line that was delivered seemed refused, and others seemed to have their predecessor's seq. It showed in 8 of 240 runs.

**Found by** an independent tester.

**Cause.** The reader took `EAGAIN` for the end of the input, gave out half a line, and then read on.

**Fix.** It waits until there is more. After any other error it reads nothing further.

**Cost.** None.

**Test.** `test_a_line_may_come_in_pieces_through_a_pipe_that_does_not_block` in `tests/cluster/test_clients.py`.

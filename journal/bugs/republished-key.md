# Publishing the output of `subscribe` again changed some keys in silence

**How it showed.** A key that is not UTF-8 is printed with U+FFFD for its bad bytes, beside `key_base64`. Fed to `publish --jsonl`, the line was sent under the altered key, so two keys could become one.

**Found by** an independent tester.

**Cause.** `publish --jsonl` did not read `key_base64`.

**Fix.** It does, and refuses a line whose `key` and `key_base64` disagree.

**Cost.** None.

**Test.** `test_a_line_of_subscribe_is_published_again_under_the_same_key` in `tests/cluster/test_clients.py`.

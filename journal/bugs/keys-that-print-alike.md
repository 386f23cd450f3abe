# Different keys that were not UTF-8 printed alike in JSON

**How it showed.** `subscribe --jsonl`, `get --json` and `log dump --jsonl` gave the same `key` for `\xff` and `\xfe`.

**Found by** an independent tester.

**Cause.** A JSON string cannot hold such bytes, and they were replaced by U+FFFD.

**Fix.** Such a line also has `key_base64`.

**Cost.** None for other keys.

**Test.** `test_a_key_that_is_not_utf8_still_gives_json` in `tests/cluster/test_clients.py`.

# `subscribe --topic '[launch]'` gave the messages of `launch`

**How it showed.** `[launch]` is a valid name for a topic. A subscriber that asked for it got another topic's messages, and would have missed its own.

**Found by** an independent tester's reading, and then a test.

**Cause.** The option parser takes a word in brackets for a list, if the option may have several words.

**Fix.** The option takes one word, as that of `apply` does.

**Cost.** `--topic a b` is now refused. Write `--topic a --topic b`.

**Test.** `test_a_topic_in_brackets_is_not_taken_for_a_list` in `tests/cluster/test_clients.py`.

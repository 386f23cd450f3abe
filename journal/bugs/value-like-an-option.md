# The command line cut short a value that looked like an option

**How it showed.** `toruscast publish --key --a=` failed with "cannot read", since it took an empty word for the file.

**Found by** a review.

**Cause.** Each word of the form `--name=` was split into `--name` and an empty word, even if it was the value of the option before it.

**Fix.** The word after an option that takes a value is left as it is.

**Cost.** None.

**Test.** `test_a_key_that_looks_like_an_option_arrives_whole` in `tests/cluster/test_apply.py`.

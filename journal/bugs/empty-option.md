# `publish --id= FILE` sent standard input instead of the file

**How it showed.** With an empty variable in `--id="$ID"`, every node got an empty table, and the command exited 0. With `--key= --id=x`
the id was lost, so a retry was sent again.

**Found by** an independent tester.

**Cause.** CLI11 2.1 gives an option that ends in `=` the next word for its value.

**Fix.** For every command, such a word is split into the option and an empty word before CLI11 sees it.

**Cost.** None.

**Test.** `test_an_empty_option_does_not_take_the_next_word` in `tests/cluster/test_clients.py`.

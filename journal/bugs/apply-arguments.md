# `apply` ran its program with other arguments than it was given

**How it showed.** `[0-7,12]` became two words, `[]` vanished, and `tr -d '[:space:]'` deleted letters.

**Found by** an independent tester.

**Cause.** CLI11 takes a word in brackets for a list.

**Fix.** The program is the words after `--`, taken straight from the command line.

**Cost.** `--` is now required, as the documents always showed it.

**Test.** `test_the_program_gets_its_arguments_as_they_were_given` in `tests/cluster/test_apply.py`.

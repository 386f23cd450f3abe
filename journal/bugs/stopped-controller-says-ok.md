# A controller whose stream had stopped said `ready`

**How it showed.** Two of its neighbours were off, and a third one's disk hung. It acknowledged nothing for 20 s, and `check` exited 0.

**Found by** an independent check of the promises.

**Cause.** It timed only its committed entries. These were never committed, and the neighbours still answered.

**Fix.** Once it has had entries to commit for 5 s, and has committed none, it names its stream as stalled and is not `ready`.

**Cost.** None.

**Test.** `test_one_whose_neighbours_answer_and_do_not_vote_names_its_stream` in `tests/cluster/test_idle_controllers.py`.

# `publish --max-wait` blocked for a whole outage

**How it showed.** A controller lacked its majority, and 30 pipelines with `--max-wait` each had one publish admitted. After that no request of over 512 bytes was read.

**Found by** an independent tester.

**Cause.** A publish that had run out of patience was read at once. Its refusal then had to wait behind the admitted one, and it kept its buffer meanwhile. Publishes that
waited for a controller's recovery were all read too.

**Fix.** A publish is read out of turn only if it can be answered. During a recovery only the first in line is read, and the others' five seconds run beside its own. An impatient
publish for which there is no memory is turned down unread.
The first version also made everybody wait behind a publish that was held only for its own topic's state. An independent tester found that, and now only a recovery holds the line.

**Cost.** During a recovery, an invalid publish may wait up to five seconds for its refusal. Publishes that are held for their state or their ids still keep their buffers, for at most five seconds each.

**Test.** `SharedMemory` in `tests/cluster/test_crowds.py`, and `ControllerWithoutItsState` in `tests/cluster/test_old_damage.py`.

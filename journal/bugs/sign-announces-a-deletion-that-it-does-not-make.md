# `config sign` announces a deletion that the change does not make

**How it showed.** A topic's last standby had left, and a change moved the topic to another controller. `config sign` said "DELETE the state of the topic", but the keys stayed and were served.

**Found by** independent tests of standbys and of the operator's tools.

**Cause.** By reading: `topics_at_stake` looks for standbys only in the versions before and after the change. A topic keeps its group of owners for as long as any controller lists it.

**Open.** No data is lost. The description needs the groups, which follow from the whole history of the manifest. That has not been tried.

**Test.** `tests/cluster/test_change_description.py`, which is expected to fail.

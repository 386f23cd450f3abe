# `config sign` announced a deletion that the change did not make

**How it showed.** A topic's last standby had left, and a change moved the topic to another controller. `config sign` said "DELETE the state of the topic", but the keys stayed and were served.

**Found by** independent tests of standbys and of the operator's tools.

**Cause.** The description looked for standbys only in the versions before and after the change. A topic keeps its group of owners for as long as any controller lists it.

**Fix.** `lost_topics` goes back through the versions of the manifest to see whether a topic has a group. Both the description and [the guard against slips](left-out-line-deletes-state.md) ask it.

**Cost.** None.

**Test.** `tests/cluster/test_change_description.py`.

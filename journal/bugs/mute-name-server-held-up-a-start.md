# A mute name server held up a start

**How it showed.** With neighbours given by name and a name server that did not answer, a daemon served nobody for 30 s, not even the neighbours that call it. The first version of [the callers' quotas](bare-connections-kept-the-daemon-busy.md) made that 60 s.

**Found by** a model that had not written the code.

**Cause.** A start waited for each name in turn.

**Fix.** Every neighbour's name is looked up on another thread. A start waits a second for each that it dials, and later dials take the answer when it comes.

**Cost.** None. A start still waits for the name at which the node itself listens, unless that is in /etc/hosts.

**Test.** `tests/cluster/test_mute_resolver.py`.

# `get` ignored another publisher once a topic's last standby had left

**How it showed.** Another controller got the topic in `topics` alone, and published two keys. `get` gave the owner's older value for one, and denied the other as certain. It refuses both if the topic has never had a standby.

**Found by** an independent test of standbys.

**Cause.** The manifest forbids such a publisher only while the topic has a standby, but the topic keeps its one owner for longer. Reads then went to the owner's table alone, as if the client had named that source.

**Fix.** A read that names no source also rests on every controller that may publish the topic without keeping it, and refuses as on any other topic.

**Cost.** A site with such an inventory must give `--source`, or take the topic from that publisher.

**Test.** The second test of `tests/cluster/test_shared_topics.py`.

# A publish aborted a controller that had handed approved topics on

**How it showed.** A standby took six approved topics with long names, and the first controller was given six others. An approved publish then aborted its daemon, again after each restart.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The topics that a controller has handed on stay in its stamp with their roots, and the manifest's rule does not count them. The stamp passed 1,100 bytes. Reading for the same mistake showed that a successor also adds 12 bytes to the stamp that it repeats, which an attacker may have filled.

**Fix.** The digester measures the real stamp before it adds a topic, a root or a claim, and refuses what does not fit. A takeover is thus refused at its claim. A successor treats a stamp that it cannot repeat like a false one, and begins empty.

**Cost.** The refusal comes with the first publish, and not from `config sign`, which cannot know which of the former topics still have keys.

**Test.** `test_a_controller_that_has_handed_topics_on_refuses_what_its_stamp_has_no_room_for` in `tests/cluster/test_approved_limits.py`, and `StateDigester.OfASuccessorDoesNotRepeatAStampThatAnAttackerHasFilled` in `tests/state`.

# The late write of an owner that was cut off takes an approved value out of force (open)

**How it showed.** An owner admitted an approved change just as it was cut off, and never acknowledged it. A standby took the topic over. When the owner came back, every node withheld the key's acknowledged value.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The write is decided when its controller returns, with a newer approval than the new owner's value has. A node cannot tell it from an acknowledged write that a compromised standby has left out of its copy.

**Fix.** None that keeps the value. It takes a new format, and none has been built. [The decision on handing over](../handing-over.md#an-owner-that-is-cut-off) has the designs that fail, and the one that should work.

**Cost.** The key is withheld until it is approved and published again. It takes an owner that is cut off or paused with a write under way, for more than 2 s into a takeover.

**Test.** `HandingOver.AValueOutlastsTheLateWriteOfAnOwnerThatWasCutOff` in `tests/standby` is expected to fail.

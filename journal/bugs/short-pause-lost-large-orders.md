# A short pause made a node give up large orders that all the others had

**Found by** an independent test of the fixes to large values.

**How it showed.** Four publishers sent orders of 1.5 MB under a `retain_value_bytes` of 8 MB. A node that was paused for 8 s never got one to three of them, and said `ready`.

**Cause.** It stored its values late, so it had room for the next ones late too. Meanwhile it gave up those that later ones would displace, although the other nodes kept them for 20 s.

**Fix.** A value is given up for that reason only once it has been known for 20 s.

**Cost.** A node with a lower limit than its neighbours may fetch values that it soon evicts.

**Test.** `Eviction.ANodeThatIsLateGetsAllTheNewValuesThatTheOthersKeepPastTheLimit`.

# A forged rank keeps a successor from changing a key (open)

**How it shows.** A thief has a controller and the keys of enough former approvers. It writes a value with an inherited record that is dated far in the future. No node serves that value. But after the revocation, the successor refuses every change of that key as too old.

**Found by** a model that had not written the code, by reading. The simulator shows it.

**Cause.** The successor keeps the tree, and the rules of validity let no rank in it fall. They cannot tell a forged inherited record from a true one, since that rests on another controller's tree.

**Fix.** None has been built. To let a true record replace an inherited one of any rank would let a thief lower a rank in two steps. The successor could begin with an empty tree if it finds an inherited record without an origin, but all values would then need new approvals, and it would first have to fetch every other tree.

**Cost.** Have another controller take the topic over, or drop the topic from that controller and give it back.

**Test.** `ASuccessorCanChangeAKeyThatAThiefHasGivenAFarRank` in `tests/standby` is expected to fail.

# A thief of a signing key stalled a restart, by signing an undecided entry again

This is fixed only in part.

**How it showed.** In a scripted world, a controller died when four neighbours had vouched for its last entry. One of them then named a twin of it: the same messages and countersignature, under another signature, and so with
another digest. The controller adopted the twin. The three honest holders were locked on the true entry, too few could release them, and the stream stood still.

**Found by** a review.

**Cause.** The signature covers the countersignature, so the countersignature cannot cover the signature. An RSA key, which is the default, has only one signature for each statement. But the holder of an Ed25519 key can make any number, and
while a key is being replaced a thief may have the other one that is listed.

**Fix.** When two neighbours name entries of one stretch under different seals, the controller signs that stretch again. Its signing is deterministic, so the answer with another signature is treated like one without a countersignature.
If the stretch holds a committed entry, an honest holder is among any five answers, and its last entry is either of that stretch or better than the twin.

An acceptor cannot sign, so it counts. One that restarts does not take over a chain if so many peers name another entry, at one of its indexes and of the same incarnation, that it could never cover a quorum with that chain.
With six links that takes two. A committed entry has two honest holders besides the liar and that acceptor, so one liar cannot pass off its twin once those have answered.
The rule only keeps an acceptor from inheriting. It must still cover the same number of peers before it speaks, so the argument for safety is unchanged.

**Cost.** Up to ten signatures for each answer, and none unless two answers differ in that way. The liar's turn still delays an acceptor by a second.
Two liars can keep it from inheriting the true entry, but they could already keep it from catching up.

**Still open.** An acceptor that restarts while the entry is undecided, and hears of at most one honest holder, has one word against another. It can take the twin over from a liar, and is then locked against the true entry, and so one more fault. With two liars and two such acceptors,
both entries could be committed. No message would differ or be lost, but the nodes that took the twin could not follow the stream. Nor can the controller tell the two apart if it has changed its signing key since it sealed the entry.
[Revoke the controller](../docs/runbook.md#revoking-a-compromised-controller), as for any stolen key.

Whichever signature comes last can be made again by whoever has its key. If that were the countersignature, every node would have to check it, or else liars without any key could change a digest. If the digest left the signature out, the shards
of one digest would no longer fit together. Both change the format of every entry, and neither was built.

**Test.** `SignedAgain` in `tests/sim/false_tip_test.cc`. `KnownIssueOfAnEntrySignedAgain`, beside it, has only one honest holder, and is expected to fail.

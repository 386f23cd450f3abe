# A thief of a signing key stalled a restart, by signing an undecided entry again

This is fixed, at the second attempt.

**How it showed.** In a scripted world, a controller died when four neighbours had vouched for its last entry. One of them then named a twin of it: the same messages and countersignature, under another signature, and so with
another digest. The controller adopted the twin. The three honest holders were locked on the true entry, too few could release them, and the stream stood still.

**Found by** a review.

**Cause.** The signature covers the countersignature, so the countersignature cannot cover the signature. An RSA key has only one signature for each statement. But the holder of an Ed25519 key can make any number, and
while a key is being replaced a thief may have the other one that is listed.

**The first fix** compared and counted. A controller that was offered both signed the stretch again, and kept the one that matched. An acceptor cannot sign, so it refused a chain if two peers named a twin.
That left an acceptor that heard of only one honest holder with one word against another. It could take the twin, and was then one more fault. Ed25519 could not become the default while this was open.

**Options.**

1. *Countersign last.* Then every node must check that too, with node keys that it does not have, or four liars without any key could change a digest and stop a node for good.
2. *Leave the signature out of the digest.* The shards of one digest would no longer fit together, and every stored entry would change.
3. *A third proof beside the entry,* for the acceptors alone. It needs room in the log, in two frames, and another signature for each stretch.
4. *Countersign what determines the signature.* An RSA key has one signature for each statement, so naming the key is enough. An Ed25519 signature is a point R and a scalar S, and the key, R and the statement leave one S.
   R does not have to depend on the statement. So the controller draws R, countersigns the key and R, and then completes the signature.

**Fix.** The last. No entry grows, no stored byte changes, and libsodium checks the signatures as before. The controller's comparison is deleted.

**Cost.** libsodium's signing takes the whole statement first, so `Ed25519Signer::sign_committed` does the five steps of RFC 8032 with libsodium's point and scalar functions. The danger in that is a nonce that is used for two statements, which reveals the key.
The nonce is the hash of the secret key, the stretch and a tag of the node key. Those determine the statement, since countersigning is deterministic. No stretch is signed twice either, because each start's chain holds a random number.

An entry that was sealed for log format 14 has no commitment. So one that is undecided at the upgrade can still be signed again, until the controller's first start has committed it.

**Test.** `Countersignature` in `tests/wire/stretch_test.cc`, with real keys of both kinds. `SignedAgain` and `SignedAgainBesideOneHolder` in `tests/sim/false_tip_test.cc`.

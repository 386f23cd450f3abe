# Which signature, and which hash

Ed25519 has [since become the default](commit-round.md).

**The problem.** With shards and pacing in, libsodium was 38% of a node's profile at peak. About
2,500 entries a second each need a check. Batching at the source helps little, since 39 of the 40
controllers send a message only every 17 ms or so.

**Options.**

1. *One check for a stretch of the chain.* It works only when a source's next entry is already
   there, which at peak is true of the busiest controller alone. Waiting for it is latency. Not built.
2. *Only some nodes check.* Then enough liars without the key could forge. No.
3. *Ed25519 in batches, or with tables for the 40 known keys.* Debian 12 has no library that we found
   for either, and we will not write curve code.
4. *A scheme that is cheap to check.* An entry is signed once and checked 4,096 times, which is just
   how RSA's costs lie.

On a busy Xeon, best of seven, in microseconds:

| | sign | check | bytes |
|---|---|---|---|
| Ed25519, libsodium | 30 | 78 | 64 |
| RSA-2048 PSS, exponent 3, OpenSSL | 428 | 12 | 256 |

On `calm.toml` for 5 s, on a 32-vCPU AMD EPYC VM, just before and after 9912d9d: 0.53 core a node with
Ed25519 (one run), and 0.44 and 0.45 with RSA. The busiest controller went from 0.55 to 0.75. With
48 nodes the signing is a tenth of that mean; with 4,096 it is nothing.

**We made RSA the default, and kept Ed25519 as the operator's choice**, for each key. The price is
real. RSA-2048 is rated at 112 bits against 128, and NIST means to deprecate that level after 2030.
Signing adds 0.4 ms or more to each message, and the signature 2% to the log. We accept it because
this is the second lock, and keys can be rotated under traffic. RSA-3072 signs in 1.9 ms, which the
busiest controller cannot afford. The exponent is 3 because its known attacks are on encryption and
on lax parsers of the old padding, not on PSS; `openssl speed` gave 18 us for 65537 on the same machine.

**Two corrections, from an outside review.** FIPS 186 does not allow an exponent of 3, which a site's
auditors will ask about whatever the cryptography says. Keys now have 65537, and smaller ones are refused.

The second was a real break. OpenSSL accepts an RSA signature without its leading zero bytes, and an
entry's digest covers its signature. So about one entry in 200 had a valid twin that anybody could make,
and one liar could show it to a restarting controller as a rival in the same incarnation. We could have
left the signature out of the digest. Then the trees would agree on entries whose stored bytes differ, and a
liar could vote true while it spoilt only the signature's shard, which would cost a signature check for
each set of shards tried. We check the length instead, as RFC 8017 asks, and test the other known second forms
(plus the modulus; plus Ed25519's group order), which both libraries already refused.

Most nodes now check [a MAC](seal-macs.md) instead, and a controller's neighbours do check what they stage. The next paragraph is from before that.

**Where it is checked.** Once, after the majority, the window and the hash. A spray of ids
therefore costs no checks at all. A controller's neighbours do not check what they stage: the link
already tells them who sent it.

**The hash.** Same machine, microseconds:

| | 2 KB | 10 KB | 64 KB |
|---|---|---|---|
| SHA-256, OpenSSL with SHA-NI | 1.6 | 7.5 | 47 |
| BLAKE3, its own assembly | 1.1 | 3.7 | 13 |

SHA-256 is 10% of a node at peak, so BLAKE3 would save 5 or 6%, about 0.017 core (projected). Debian
12 ships its C source only inside a Rust package, so we would build it ourselves and miss the
distribution's fixes. We kept SHA-256. We later built BLAKE3 from that package, and it saved less than
projected: see [cost-after-deciding.md](cost-after-deciding.md).

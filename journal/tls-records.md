# Framing TLS records ourselves, and whose AES-GCM to call

**The problem.** At peak a node spent 0.089 core on encrypting and decrypting, where the cipher needs 0.024
([the breakdown](data-path-bounds.md)). Each byte was copied three times on its way out and twice on its way
in, and shorter turns will make the fixed cost of a record count for more.

All figures are from a 32-vCPU Xeon VM with VAES, whose speed changed by up to 2x from one minute to the next.

## One record

Microseconds to encrypt or to decrypt one record, as the mean of the two, and the median of 301 batches of six.
"Cold" empties the core's own caches before each batch. The program is `bench/ciphers.cc` in commit 82e1ad1.
Each row is its best of two runs, because of that drift.

| | hot 200 B | 5 KB | 16 KB | cold 200 B | 5 KB | 16 KB |
|---|--:|--:|--:|--:|--:|--:|
| `SSL_write` and `SSL_read`, over a BIO that copies only on reading | 0.67 | 1.62 | 4.18 | 2.22 | 3.52 | 5.44 |
| OpenSSL 3.0, EVP | 0.23 | 0.92 | 2.58 | 0.52 | 1.17 | 3.00 |
| OpenSSL, `CRYPTO_gcm128` over EVP's counter mode | 0.17 | 1.03 | 3.17 | 0.33 | 1.23 | 3.36 |
| libgcrypt 1.10 | 0.13 | 0.80 | 2.41 | 0.21 | 0.89 | 2.49 |
| libsodium, which has only AES-256 | 0.21 | 2.49 | 7.83 | 0.24 | 2.56 | 7.88 |
| libipsec-mb 1.3 | 0.03 | 0.29 | 0.90 | 0.11 | 0.41 | 1.06 |
| libipsec-mb, held to AVX2 | 0.05 | 0.74 | 2.37 | 0.16 | 0.88 | 2.48 |

The first row is near the best that staying with libssl could give. It would need a system call for each record to
get there, and we did not build that into the daemon.

## A whole node

Cores a node, in alternating runs. All three include the frames' encoding, which the last two do in place.

| | `peak.toml --without-faults`, 4 s from second 1 | `links_bench 3x3x3 12000 4000 1000 2` |
|---|---|---|
| libssl's records (803c546) | 0.579, 0.556 | 0.442, 0.429, 0.449 |
| our records, EVP | 0.553, 0.541 | 0.391, 0.354, 0.403 |
| our records, libipsec-mb | 0.535, 0.519 | 0.372, 0.314, 0.376 |

## The choice

We frame the records, and keep the wire format, the handshake, the key derivation and the cipher from others. The
price is a parser of our own that faces the network, so it has a fuzzer and a test against plain libssl.

libipsec-mb saves 0.02 core. That is 3 to 4% of a node as measured, and more as the rest gets cheaper. It is used
only where it has VAES to work with. Everywhere else OpenSSL is nearly as fast, and is what other architectures build with.
Its manager ran a self-test that made 3.3 MiB of its code resident, so we call its three functions directly.

**The wrong guess** was that EVP's lookups of parameters by name were a large part of the cost. They are about 0.2 µs a
record, and the calling patterns that avoid them gain nothing at 5 KB. The copies and libssl's cold code were the larger part.

**Frames keep their size.** Shorter length fields would save 6 of a Copy's 58 bytes, which is 0.2% of the bytes at peak by
arithmetic. A Hello from another release could then no longer be read far enough to name its version.

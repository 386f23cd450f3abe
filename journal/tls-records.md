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

## Measured again for 0.4.0

The new data path moves far fewer bytes, so we were ready to go back to libssl unless our records won by a tenth. [A patch](patches/libssl-records.patch) gives the records to `SSL_read` and `SSL_write`, with one write and one system call for each link in a turn.
The two builds took turns three times on a quiet machine of 32 cores, for 5 s at the peak of real orders, beside a liar and a paused node. Every log was checked. The host was busy during the third round.

| cores | our records | libssl | libssl adds, % |
|---|---|---|---|
| a plain relay of `relays.toml`, default pace | 0.186, 0.195, 0.201 | 0.210, 0.219, 0.230 | 13, 12, 15 |
| ... with `pace_us = 10000` | 0.041, 0.041, 0.045 | 0.048, 0.049, 0.051 | 15, 19, 13 |
| the mean node of `real-orders.toml`, default pace | 0.369, 0.372, 0.384 | 0.422, 0.428, 0.411 | 14, 15, 7 |
| ... with `pace_us = 10000` | 0.104, 0.105, 0.109 | 0.114, 0.118, 0.131 | 10, 13, 20 |

On the default pace, the p99 of `real-orders.toml` was 10.5, 9.3 and 17.0 ms with our records, and 12.6, 12.8 and 19.9 with libssl's. **Ours win by more than a tenth in the median of each row, so they stay.**
The figures include the choice of cipher library, which libssl does not allow. The patch also gives up the sending threads, which these loads do not start.

## What a link does with each record, and its other bounds

A frame is encoded straight into the record that will carry it, and is encrypted there when the link
is written. A record that arrives is decrypted from the receive buffer, and none of its bytes is
looked at before its tag has been checked.

| what arrives | what happens |
|---|---|
| data, with any padding | passed on |
| a KeyUpdate | followed. If it asks for ours, one goes before our next data, however often it asks |
| a session ticket of up to 4 KiB | ignored |
| an alert | the link drops, with the alert as its reason |
| a record that is altered, replayed, out of order, too long, too short or of another type | the link drops, and the other end is sent an alert if the socket takes it |

A sender changes its traffic key every 4 million records. We send no padding.

A controller in a storm sends 1.2 GB a second, which is about all that one thread can encrypt and
send. When a node's batches of 64 KiB or more have exceeded 400 MB a second, beyond a burst of 16 MiB,
it starts the three threads of its `SendPool`. A link then lends such a batch and its key to a thread,
and goes on queueing. It takes them back at a later step, with whatever the socket did not accept.
Nothing else is written to that link meanwhile, so the order holds. A relay stays under that rate
even in the storm, unless it is replaying its log to several neighbours at once.

Two daemons with one config hold the same key, so the second looks like a restart and takes the
link. When the first calls again with its old `run`, it is refused and the duplicate is named.

A caller whose key is not listed can set the problem only of a link that is already down, and the
text says that it is the caller's word. A listed caller that is refused is named on its key's port,
and also on the port that it meant, if that one is down and waiting to be dialled.

| | |
|---|---|
| heartbeat | once a second on an idle link, all of a node's links together |
| link down | after 4 to 5 s without a sound record |
| connecting | given up after 2 to 3 s; a step of the handshake, after 4 to 5 s |
| redial | after 50 ms, doubling to 500 ms, less up to 30% at random |
| host names | resolved at start, then on another thread, at most every 5 s while dials fail |

Seconds are counted as the node lives them. One that was itself paused counts the pause as a single
second, and reads its sockets before it calls anyone silent.

| | bound |
|---|---|
| callers yet to send a whole record | 32, of 2 KiB and 5 s each; the oldest gives way |
| handshakes with a port's knock | 1 at a time, 10 a second |
| handshakes without one | 4 at a time, 5 a second |
| reading one link | 0.6 ms of work a turn; a tenth of the time, and what decided entries earn. See [work budgets](../docs/design/work-budgets.md) |
| key updates and tickets | 8 records in one read, each counting as 64 records |
| queued for one link | the protocol usually stops at its [credit](../docs/design/flow-control.md#credit-link_credit), and always at 512 KiB, or at 720 KiB with the batch that a thread is sending; at 804 KiB the link is dropped |
| log read out for one link | 1 MiB a turn; 16 GiB or twice the retention; then 4 MiB a second and three times the live traffic |
| undecided copies of one source passed on to one link | 2 MiB, each counting 1 KiB extra; then 256 KiB a second and three times the live traffic |
| copies sent again because a neighbour closed a window and opened it again | 4 MiB, each counting 1 KiB extra; then 2 MiB a second |
| syncs for a controller's bids and promises | 64, then 20 a second |
| log lines for one link | 6, then one in 10 s |

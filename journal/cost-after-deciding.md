# What an entry costs once it is decided

**The problem.** At peak a node decides 2,500 entries a second and commits hundreds of times, each time with cold
caches. Call graphs of six nodes at 6361ffc, on `bench/peak.toml` without faults, gave these shares of a node:

| | % |
|---|--:|
| the RSA check: exponentiation 11.2, padding 1.5, OpenSSL's layers around them 2 | 15.0 |
| the body's SHA-256 | 5.1 |
| the commit's copy, checksum and write, to tmpfs | 4.9 |
| appending, and beginning and finishing commits, on the main thread | 3.6 |
| looking the segment up by name after each sync | 2.2 |
| one subscriber | 1.9 |
| the acceptors' HMACs | 1.6 |

## How we measured

Whole runs differ by several percent on this machine, a 32-vCPU Xeon VM, which is more than most of these changes gain.
So the variants ran **side by side in one cluster**: each of the 48 nodes got one variant, and the assignment rotated over
eight runs of 5 s. We read each node's CPU time from the scheduler, left out the busiest controller, and fitted its logarithm as a
sum of the node, the run and the variant. Variants that change a format did the new work and ignored the result, for the
measurement only. The standard error of a difference was 0.3 to 0.5%.

There were three rounds. The first two were at a6be668, and the third at b8cd845. Logs were on tmpfs, and the machine was short of
cores, at about 0.5 core a node. None of this measures latency.

| change | CPU of a node, % | mean peak RSS, MiB | |
|---|--:|--:|---|
| commits and subscribers follow what changed; SHA-256 without EVP (7c985b4, a6be668) | -3.4 | -0.4 | **kept** |
| huge pages for the heap | -3.5 | +1.1 | **kept** |
| the same with 4 MiB of `top_pad`, in the first round | -1.5 | +5 | |
| `top_pad` alone; no fast bins; 128 chunks in each bin of the thread cache | +0.2; +0.1; -1.0 | 0 | |
| mimalloc 2.0; jemalloc 5.3 | +0.3; -0.2 | +4.9; +4.5 | |
| link-time optimisation | -0.8 | -0.3 | |
| an entry cache of 0.75 MiB (548c7fb); of 3 MiB | -2.0; -1.0 | -9; -6.7 | |
| a cache of 1 MiB that grows when something falls behind (9fac469) | -0.3 | -0.3 | |
| the same, shrinking again after 18 MiB instead of 144 | -2.1 | -2.9 | |
| RSA's exponentiation and padding check called directly (548c7fb) | -0.7 | 0 | |
| keyed BLAKE2b in place of HMAC (83e8070) | -0.5 | 0 | |
| BLAKE3 for the body (0247949), in two rounds | -1.3; -2.4 | 0 | |

## What we kept

**Work follows what changed.** A commit visited all 40 sources four times, and a subscriber searched all 40 for each entry. The
log now lists the sources of which a commit has news, and a subscription searches only those in which it is behind. A lookup by
source searches one short array (`base/source_map.h`). A commit notes when its sync returned, so a delivery's time does not depend
on when the main thread collects it. We measured these steps together, and not one by one.

**One `statx` for a commit.** Noting the file's own inode once brought the check only from 2.2% to 1.8%. For half of each segment's
life its name is already closed, and every commit first failed on the open name and worded an error. The writer now remembers the
name. The check then took 0.9%, in one profile on a busier machine.

**SHA-256 through OpenSSL's low-level functions.** EVP allocates a context for every hash. For 200 bytes a microbenchmark gave 0.24 us
against 0.18 hot, and at least 3.7 against 1.7 after the core's caches were flushed. OpenSSL 3 calls these functions deprecated, and
they bypass its FIPS provider. They are used in `wire/hash.cc` alone.

**Huge pages for the heap.** We expected a better allocator to help, and none did. Huge pages help with the same allocator, which
points at address translation as the cost of cold memory. glibc takes this setting only from the environment, so the systemd unit
and the lab set `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, and a daemon that is started by hand runs without it. It acts only where the
kernel gives huge pages on request, as here. An idle node's proportional size rose from 3.1 to 5.0 MiB (one run each).

## What lost

**A smaller entry cache** gains 2% on tmpfs, where a miss is cheap. On a disk the log is written past the page cache, so a child or a
subscriber that is 30 ms behind would cause real reads, just when a fault makes latency matter. We did not measure that, and the gain
probably overlaps with that of huge pages.

**BLAKE3** builds from the sources in `librust-blake3-dev`. We had projected 5 or 6%, and wanted 4% for a library that we must compile
ourselves. It needs 16 KiB to fill its widest vectors, and most entries at peak are smaller. It should gain more in a storm of 64 KB
entries, which we did not measure.

**The direct RSA calls and BLAKE2b** gained too little to tell from noise. The first would put the signature's range check in our code,
and the second would give up a MAC that NIST approves. **Link-time optimisation** gained as little.

## RSA in other libraries and forms

RSA-2048 with PSS and exponent 65537, hot, in microseconds. Each is the median of 200 samples.

| | check | sign |
|---|--:|--:|
| OpenSSL 3.0 | 17.1 | 300 |
| ... with AVX-512 IFMA turned off | | 709 |
| ... with three primes; and with IFMA off | | 451; 698 |
| ... with PKCS #1 v1.5 padding | 16.1 | |
| ... the exponentiation alone | 14.9 | |
| Nettle 3.8 with GMP | 18.9 | 1,421 |
| Botan 2 | 22.4 | 859 |

Nothing here beats the default. OpenSSL's fastest code is for two primes of 1,024 bits, so a third prime gains nothing, and FIPS 186
allows only two. A check is nearly all arithmetic, and only fewer checks can make it much cheaper.

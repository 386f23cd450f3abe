# What each change to the data path could gain

**The problem.** We aim for under half of 5244d55's p99 on about half of its CPU, and the defences against a
lying controller have moved both the wrong way. Before redesigning, we measured where time and CPU go, and
bounded each idea with a switch. The designs came later: see [turns](when-links-are-written.md), [parity](parity-on-demand.md),
[records](tls-records.md) and [stretches](stretches.md).

All figures are from a 32-vCPU AMD VM with logs on tmpfs.

## Where it stands

The median of three alternating runs, and the worst in brackets.

| | 5244d55 | dae70ab |
|---|---|---|
| `peak.toml`, 8 s from second 2: p99 ms | 22.9 (23.1) | 32.4 (34.1) |
| ... cores a node | 0.417 (0.427) | 0.484 (0.500) |
| `deep.toml` from second 2: p99 ms | 783 (1,935) | 3,259 (3,325) |
| `storm.toml`: p99 ms | 9,168 (9,435) | 10,583 (11,111) |

On this VM `deep.toml` is past what the cores can carry, for both commits. In the storm the controller's thread is full.

## Where it goes

One run of `bench/stages bench/peak.toml --from-s 2 --duration-s 8` at dae70ab. Sampling slows the run: its p99 was 42 ms.

| mean ms | measured | least |
|---|--:|--:|
| admitted and sealed | 2.8 | 0.68 |
| from the proposal to the fourth vote | 10.8 | 0.09 |
| the trees, 3.9 hops | 9.5 | 0.06 |
| decided, and written at the last node | 4.9 | 0.03 |

| a sampled relay, in cores | measured | least |
|---|--:|--:|
| signature checks | 0.090 | 0.048 |
| encrypting and decrypting | 0.089 | 0.024 |
| socket reads and writes | 0.068 | 0.022 |
| decoding, tallying, cutting and encoding | 0.061 | |
| rebuilding, hashing and the erasure code | 0.055 | 0.023 |
| waiting and waking | 0.054 | 0.028 |
| log append and the disk's thread | 0.051 | 0.004 |
| protocol steps | 0.032 | |
| clients, tracing and the rest | 0.033 | 0.004 |
| all | 0.533 | 0.153 |

Nearly all of the wait is for a turn or for a core, and the controller's round trip takes more than the trees do. No stage has
more than a sixth of the CPU. Even the signature check, which is pure arithmetic, costs 1.9 times what it does on the idle
machine. If every stage is slowed like that under load, today's primitives alone take about 0.29 core, which is above our aim.

## The bounds

Commit 79278bf has switches in the environment, such as `X_NO_PARITY=1`. They are kept in history only, and some are unsafe. These
are medians of three runs of `peak.toml --without-faults --from-s 1 --duration-s 4`.

| | p50 ms | p99 ms | cores | `wire_ratio` |
|---|--:|--:|--:|--:|
| nothing changed (six runs) | 23.4 | 34.0 | 0.495 | 1.62 |
| votes only in the two parity trees, with no fallback | 25.3 | 35.0 | 0.459 | 1.17 |
| no signature check at all | 20.2 | 28.0 | 0.438 | 1.62 |
| commits on the main thread | 19.5 | 26.8 | 0.479 | 1.63 |
| copies passed on, and links written, before the rest of a turn | 25.0 | 40.9 | 0.529 | 1.63 |
| turns every 1 ms | 19.5 | 33.9 | 0.560 | 1.63 |
| turns every 4 ms | 37.9 | 49.5 | 0.404 | 1.61 |
| two turns in 2 ms, at phases that follow the coordinates | 24.4 | 37.2 | 0.527 | 1.63 |
| the same in 4 ms | 31.6 | 42.4 | 0.461 | 1.62 |
| no parity, main-thread commits, and such turns in 3 ms | 28.2 | 38.9 | 0.425 | 1.17 |
| no parity, no signature check, main-thread commits, turns every 1 ms | 13.0 | 19.9 | 0.473 | 1.18 |

## What we take from it

- **We expected bytes to be the largest cost, and they are not.** A quarter fewer on the wire saves 7% of the CPU, and a
  node then waits for four particular trees. It matters where links are the limit, and reaches the ratio that we want.
- **The hand-over to the disk's thread costs a fifth of p99 here,** probably because that thread too must wait for a core. Commits
  on the main thread are no answer, since a hung disk would then stop the relaying.
- **Phased turns and early writes lost.** They add system calls and wake-ups to a machine that is short of cores. These were crude: every
  link was written at both turns, on a torus only four hops across. They should be tried again on `deep.toml` once a node costs less.
- **All the bounds together miss the aim by a factor of two,** in p99 and in CPU. So the cost of a turn and of an entry has to fall
  everywhere at once, before any schedule can help.

# More checks in CI, in less time

The first three sections are about adding checks. [The rest](#from-42-minutes) is about the time that they came to take.

CI first took 21 minutes on 32 cores, one stage after another. It had no ThreadSanitizer, although the daemon hands its event loop
between threads, and it linted only `src/`. No command ran just the quick tests.

## Planted bugs that survive a move

Each of the 95 quoted a file's name and its exact text, so a move, a rename or a new line break failed `make test`.

| option | |
|---|---|
| `#ifdef`s or hooks in the source | Nothing could go stale, but the daemon would carry code that breaks it on purpose. |
| Search all of `src/` for the same text | Survives a move and nothing else. Short quotes such as `open(port, asked);` must then be unique everywhere. |
| A marker, and a whole new statement | Needs no pattern, but most replacements would repeat every name in the statement. |
| **A marker, and a pattern of tokens** | Chosen. Names in the pattern may differ, the closest match wins, and the replacement is renamed alike. |

All 95 gave the same tokens before and after the change. Names that only a replacement uses are not followed, and such a bug then fails to compile.

## The quick tests

On a busy machine the 1,191 unit cases took 797 s, of which `sim_test` took 720. Leaving out 243 cases left 73 s. `make check` then took
21 to 23 s on two cores, in three runs on a quieter machine. The list names the slow cases, so a new one is checked unless somebody adds it.

## ThreadSanitizer

`cluster/threads` loads nine real daemons while their disks change pace. With a counter in each path, one run had 13 takeovers of the
loop, 600 jobs on a sealer's thread, 830 chores and 668 asynchronous writes. A race planted in the takeover and another in a chore were both
reported. The unchanged daemon gave no report. No daemon sent fast enough to start the sending threads, so only `PooledChannel` covers those.

- Only the daemon, the command and two test programs are built. The lab and the preloaded libraries are the ordinary build's.
- Reports go to files, because the tests kill daemons and never see their exit status.
- `cluster/hung_disk` was tried and is left out. `HungSubmission` waits for commits that take under 300 µs, and timed out on the slowed daemon.
- `MemoryBounds` has one thread and took 49 s, so it is left out too.

The four tests took 36 and 44 s on four cores, and 62 s on two.

## From 42 minutes

With those checks and many more tests, CI took 42 minutes on 32 cores, and about one run in four failed by chance. One run of `ctest -j 32` took 18 minutes,
but used only 173 core-minutes. Every cluster test reserved four cores, though a small cluster idles on a fiftieth of one. Six tests ran last, one after the other, for 261 s.
An estimate put the work outside the clusters at 51,000 core-seconds, which is 27 minutes. So packing alone could not be enough.

### Less work

These figures are from a busy machine.

| change | what it gains by itself |
|---|---|
| Unity batches | Nine of the daemon's files compiled in 24 s in place of 128, and eight of the simulator's tests in 34 s in place of 144. |
| Lint reads the same batches | The 15 sources of `src/state` took 21 s of CPU, and one of them alone took 6 s. An error that we planted in an included source was still reported, in `src/` and in `tests/`. |
| Planted bugs start from the ordinary build | The sample of nine took 735 s of CPU, and 215 s on four cores, with every seed searched for. The former runner was estimated at 3,600 s. |
| Their seeds are recorded | The nine seeds are all below 500, so this saves only about 550 runs of the simulator. The sweep with no bug planted repeated `sim_seeds`, and now only the catching seed is played without the bug. |
| The package takes the ordinary build's programs | It saves one compilation of `src/`. `make soak` still compiles the package from source. |
| Sanitized repeats move to `make soak` | See below. |

The planted bugs used to share one copy of the source, which took its objects from ccache. That is serial, and a bug now recompiles a whole batch. A copy for each bug would have to preprocess every batch again.
So the runner asks Ninja for the ordinary build's commands, and repeats only those that a changed file reaches.

### The sanitized cases

The sanitizers slow the simulator ninefold. Its cases took 12,850 s under them, and the longest took 556 s. With shards the stage waited for the unluckiest: 1,206 s of 24 shards, and 700 s of 44.
Now each case runs by itself, the longest first. `tests/sanitize/choose` counts the lines and branches of the product that each slow case reaches, and keeps a cheap set that reaches them all.

The list names the repeats, and not the cases to keep, so a new case is sanitized until somebody has measured it. A run that fails counts as reaching nothing.
The counting is Clang's, since its report takes under a second for each case. It slows the simulator about 2.7 times, which we had not expected: a first try on four shared cores had to be given up.
At 631255ba, 1,693 quick cases reached 46,920 lines and branches. The 446 slow ones added 1,729, in 3,537 s of that build's CPU, and 72 of them added as many in 760 s.
The quick cases of `daemon_test`, `log_test` and `state_test` counted for nothing in that run, so somewhat more slow cases are kept than need be.
Eight of `state_test`, about the removal of rows, and one of `OldDamageTest` fail in that build, though most passed with GCC. Clang 16 computed a wrong digest from a comparison of two parameters' addresses in `leaf_digest`, and the eight pass since that is a plain flag. The ninth failed with GCC too.

### Packing

- **Reservations.** `tests/costs/meter` adopts a test's daemons and counts their CPU. A cluster test reserves twice its average, from one core to four. The lab's loaded runs keep four.
- **Order.** CTest starts the dearest test that fits, so narrow tests can take every core that comes free while a wide one waits. A test's cost therefore counts its width as well as its length.
- **The sweeps** take eight cores each beside the others. The two independent checks still run with no other test, and first, when no test has to be waited for.
- **Batch work** runs from the start on the cores that the tests leave idle. `chrt --idle` alone is not enough: with `sched_autogroup` the kernel shares the cores out by session, and each of the lab's daemons is a session. So each such stage is a session of the lowest weight too.
- **What has a deadline in real time** cannot run on idle cores. The fuzzers, ThreadSanitizer's tests and the sanitized cases that use the real clock run last, side by side.

What each of these gains by itself was not measured. `.ci/run` prints each stage's time. One whole run at 90957b7f, from a clean clone on 32 cores, took 947 s, of which the build took 107 and `make test` 773.
The sanitized simulations ended last, since their longest case takes about 480 s at idle priority. The other last stages therefore no longer wait for them.

## Failures by chance

The repository had no record of which tests had failed, because the harness deleted their folders. It now keeps them. No test is retried.

- The fuzzers ran for 20 s from a fresh seed, so a change could be refused for an old bug. Each now has a fixed seed, and the count of inputs that it tried in about that time. Those that make keys or TLS sessions still draw random bytes of their own.
- A test of a known issue fails when its bug does not show. We read those on real daemons that no fix was about to replace, and judged that each waits for its event. One passed on any failure, and now names its symptom.
- That judgement was wrong for `cluster/full_successor`, which failed in 2 of 18 runs on busy cores. Its command's `--timeout` of 5 s raced the 5 s for which the daemon holds a publish. It now waits for the daemon's refusal, and passed 18 of 18.
- The package's source was copied with `tar`, which fails if another stage makes its build folder meanwhile. It is now copied with `cp`.

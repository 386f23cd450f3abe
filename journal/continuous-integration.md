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

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Testing

| command | runs |
|---|---|
| `make check` | The unit tests and scripted simulations, but for [the slow cases](../tests/slow.txt). Once built, it takes under a minute on two cores. |
| `make test` | Every test: those, [the simulator's seeds](../docs/development/testing.md#the-simulator), [the model](../docs/development/testing.md#the-model) and real clusters. |
| `make lint` | clang-tidy on C++, flake8 on Python, and `mypy --strict` on Python outside `tests/`. It leaves out [the files that are older than these checks](../.ci/lint-exempt.txt). `.ci/lint PATH...` checks only the given files or folders. |
| `make sanitize` | The unit tests under AddressSanitizer and UndefinedBehaviorSanitizer. It leaves out [the slow cases that reach no new line or branch](../tests/sanitize/cases.txt). |
| `make races` | [The tests of the daemon's threads](../tests/races/run) under ThreadSanitizer, with real daemons [under load](../tests/cluster/test_threads.py). A report from any process fails it. |
| `make fuzz` | [The fuzzers](../tests/fuzz/README.md), each from a fixed seed and for a fixed count of inputs. |
| `.ci/run` | All that is above, `make format-check`, `make peers` and a sample of [the planted bugs](../docs/development/testing.md#planted-bugs). It goes on past a failure, and ends with each stage's time and a list of all that failed. |
| `make soak` | What is too slow or too random for CI: every unit test under the sanitizers, the fuzzers from fresh seeds for `FUZZ_S` seconds, every planted bug, the package compiled from source, and the cluster tests `REPEATS` times. Run it before a release. |

To run one test, use `ctest --test-dir build --output-on-failure -R NAME`. A test of real daemons that fails keeps its folder, with their logs, and prints where it is.
No test is ever retried, so a test that fails by chance has a bug, or has found one.

### Adding a test

CMake finds new tests by their file names.

- Put a unit test in `tests/FOLDER/NAME_test.cc`. Each folder becomes the program `FOLDER_test`, which is linked with the simulator, or with the targets in the folder's `libraries.txt`.
- Put a test of real daemons in `tests/cluster/test_NAME.py`. If [CMakeLists.txt](../tests/cluster/CMakeLists.txt) splits that file into groups, only the listed groups run.
- Put a [scenario](../docs/development/lab.md#scenarios) in `tests/scenarios/NAME.toml`. Its `# check:` lines must be true of the report, so that a fault which does nothing fails the test.

A test of a new thread also belongs in the pattern in `tests/races/run`. A test waits for events, and never for a fixed time, since CI keeps every core busy.
Try it a few times under [`tests/jitter COMMAND`](../tests/jitter), which holds up its processes at random.
To make one node late in every run, set `LD_PRELOAD=$PWD/build/bin/liblagging.so LAG=links LAG_IN=/nodes/8/`. [That library](../tests/cluster/lagging.cc) also slows commands and disks.
Mark a cluster test of an open bug with `@known_issue(SYMPTOM)`. It must bring the bug about in every run, because it fails when the symptom does not show.

### Keeping CI quick

Two generated lists save CI most of its time. A test that they lack still runs everywhere, so a stale list costs only time, except that a new branch may be reached by a repeat alone. Renew both before a release.

| list | what it says | to renew it |
|---|---|---|
| [costs.txt](../tests/costs/costs.txt) | How long each test takes, and how many cores CTest reserves for it. A cluster test that it lacks gets two cores and an early start. | Run `make test` on an idle machine, and then `tests/costs/record`. |
| [cases.txt](../tests/sanitize/cases.txt) | Which [slow cases](../tests/slow.txt) are repeats. A memory error that needs a long run, and no new branch, shows only in `make soak`. | Run `tests/sanitize/choose`. |

[The journal](continuous-integration.md) has the order of CI's stages, and the reasons for it.

## Two refusals by chance

Two commits passed a whole run here and then failed in CI, each in one cluster test. The second was a race in the product: `apply` handed a value over again although it had come after the order that overwrote its key.
[`tests/jitter`](../tests/jitter) with a pause before the assertion showed it in 8 runs of 12, and none once it was fixed. One pass of 212 cluster tests under that tool found three more, and one of 64 scenarios, procedures and unit tests none.
[Making one process always late](races-in-tests.md) found far more for the same CPU time.

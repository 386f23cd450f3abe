# More checks in CI, in no more time

CI took 21 minutes on 32 cores, one stage after another. It had no ThreadSanitizer, although the daemon hands its event loop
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

## Winning the time back

These are sums of the objects' compile times in one ordinary build. They are no timings of CI, and the sanitizers' own cost is not in them.

| change | minutes of compiling |
|---|--:|
| ThreadSanitizer's 220 objects | +24.5 |
| Only the unit tests under AddressSanitizer: 374 objects of 437 | −10.2 |
| The planted bugs' copy takes its 317 objects from ccache | −44.2 |

The copy used to miss the cache through its temporary folder and `-w`. A run of two bugs now had 318 hits and 7 misses.

The three builds run side by side, so that none waits for another's last file. The planted bugs use simulated time and compile one file at a time, so
they run beside the sanitized tests, at a lower priority, and lint and the fuzzers' build fill what is left. The fuzzers and `make test` still run alone.
What the overlap gains by itself was not measured. `.ci/run` prints each stage's time.

## The slowest shard

Under the sanitizers the simulator's cases take 12,850 s in all, and the longest takes 556 s. Of 24 shards, one had two of the longest and took 1,206 s, so the stage waited for it.
By those cases' times, the slowest of 44 shards takes 700 s. A new case moves the others to other shards, so the balance does not last.
`sim_full_size` needs eight free cores, and so used to start last and run alone for four minutes. It now starts first.

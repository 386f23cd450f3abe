# A relay waits for memory

**The problem.** On turns of 10 ms a plain relay took 0.078 core, and shorter turns would take more. We aimed to halve the cost of a turn and of an entry.

**The outcome.** A plain relay takes about a tenth less, so **the aim was missed.** A profile-guided build would take off about as much again, and is not the default.

## How we measured

Old and new daemons ran side by side on the 18 plain relays of a 3x3x6 torus, and changed places from run to run. It had 18 controllers, 1,500 real orders a second, a subscriber on each node that read every byte, and `pace_us = 10000`.
All 54 daemons shared four cores of a Zen 5 VM, beside compilers on its other cores, with logs on tmpfs. A relay took 0.035 to 0.047 core there. The VM has no hardware counters, so what we say of caches is inference.

## The roofline

| a plain relay, before | % of its CPU | what bounds it |
|---|--:|---|
| the kernel: packets | 20 | six sends and six reads in a turn, on sockets that have left the caches |
| the kernel: the commit, on tmpfs; the sleep; the rest | 5; 3; 3 | |
| SHA-256, AES-GCM, copies and checksums | 13 | the bytes |
| the signatures of statements | 5 | their number |
| malloc and the rest of the libraries | 9 | |
| our own code | 42 | memory |

So a relay whose own code and allocator cost nothing would still take half of its CPU. In our own code, 69% of the samples followed an instruction that reads or writes memory outside the stack, and only 3% were at the start of a function.
The busiest instructions were the first reads of small objects, such as a link's key or a handler of the event loop.

A small program showed what such a read costs. 48 processes on four cores each woke every 10 ms, and followed a chain of 256 pointers. These are nanoseconds for each, as the medians of four of the processes.

| | one after another | all prefetched first |
|---|--:|--:|
| each on a page of its own | 386 to 450 | 47 to 54 |
| the same, on huge pages | 253 to 282 | |
| 16 on a page | 141 to 151 | 18 to 23 |

**A line that is asked for together with others costs an eighth of one that is waited for.** So it pays to ask for several lines in vain for each that is needed.

## What we kept

| each by itself | change of a relay's CPU, % |
|---|--:|
| The loop prefetches its `WorkingSet` after a rest. A stream is prefetched whole at its first frame in a turn, and what its decision reads just before that. The narrowest lane is worked out once, and error paths are marked as cold. | -5.5, -5.2, -6.5 |
| `Settings::controller` follows a hint, where it searched all controllers. Two tables by source are hashed, and an ack's hops lie inside their path. A frame is encoded with one allocation. The log prefetches the streams of a commit for its subscribers. | -6.1, -3.1, -5.8 |
| The working set is also prefetched after an idle wait. This is at 30 orders a second on 3x3x4, with the default pace. | -4.9, -4.5 |

The last row changed nothing under load: +0.1 to +1.1% on the default pace, and +3.2 and -1.6% on acceptors. The first two together gave -2.9 and -1.4% on the default pace, on 3x5 with 15 daemons on the four cores. Less leaves the caches there.

The old prefetch of a stream had stopped short of the bulk path's members, which are the ones that long turns use. The prefetches themselves now take about 4% of a relay.

A profile of 4,096 nodes then showed about 2% in the roll call, which walked a map of all sources in each turn, and stepped every call that awaited an answer. It now keeps a flat list, and steps a call only when that has news or waits for room on a link.
With 36 controllers on 3x3x7 and turns of 20 ms, its samples fell from 154 to 102 of about 13,100, in one run. The whole daemon's CPU did not move beyond the noise: +0.1, +3.7 and +0.4%.

**GCC drops a loop that does nothing but prefetch.** Our first trial of the idea therefore measured nothing. `prefetch_line` has an empty `asm` statement for that reason.

## What we did not keep

| | change of a relay's CPU, % | |
|---|--:|---|
| all objects of up to 16,000 bytes in one arena on huge pages | +3.1, -0.4, +1.7, +1.4 | The daemon's unit and the lab already ask glibc for huge pages. |
| those of up to 1,500 bytes in an arena, all of which is read after each rest | -0.9 | One run. Our code saved 5% of the relay, and the reading cost it again. |
| jemalloc; glibc without its fast bins | -0.9, +2.1, -2.5; +0.3, +1.4, -1.1 | |
| `rep movsb` for copies of over 1 KiB | +1.4, +1.8, -0.2 | |
| the first 2 MiB of the code on a huge page that the daemons share | -3.3, +0.4 | It depends on the file system. |
| the 1,500 busiest lines of code, prefetched after each rest | -1.9, +1.7 | So the code is in the caches, or its misses are cheap. |
| [the links outside epoll](patches/links-outside-epoll.patch), under one `ppoll` | +2.6, +1.7, +1.1 | The gain goes to the sender. With all nodes changed, it was -1.6 and -1.9. |
| the working set prefetched after an urgent event too | +1.0, +0.8 | This is on the default pace. |
| [only a part of a stream prefetched](patches/narrow-prefetches.patch) for a window, an extent or a MAC | -0.8, -0.9, -1.0 | This is with 36 controllers. It is too little for three more lists of members to keep up. |
| `-flto -fno-plt`, linked with `-z now` | -2.3, -2.0, -2.3 | Each link of the daemon then compiles all of it. |
| the same with a profile, and a static libstdc++ | **-9.8, -12.0** | See below. |

## The profile-guided build

It is the largest gain that we found. Since prefetching the code gained nothing, we think that it comes from straighter code: a daemon that wakes finds none of its branches predicted. It was measured before the changes above, so the gains may not add up.

    cmake -S . -B build -G Ninja -DCMAKE_CXX_FLAGS=-fprofile-generate
    cmake --build build --target toruscastd      # then run a cluster of it under the site's traffic
    cmake -S . -B build -DCMAKE_CXX_FLAGS="-fprofile-use -fprofile-correction -flto -fno-plt" \
          -DCMAKE_EXE_LINKER_FLAGS="-static-libstdc++ -Wl,-z,now"
    cmake --build build --target toruscastd      # without the -Werror of cmake/settings.cmake

It is not the default, for two reasons. A real cluster gives other counts in each run, so no two builds would be the same. The simulator would give the same counts, but runs neither the links nor the clients' code.
And every edit would compile the daemon twice and run the training, which a machine with two cores cannot afford.

## What stands in the way

The kernel has 35% of what is left, and cryptography and copies have 19%. Our own code has 37%, spread over hundreds of functions that each run once or a few times in a turn, and no line of it but the prefetches has 0.5%.
Only fewer turns, packets or frames would take off much more. One such lead is untried: at each tick, a stream sends a window and an extent on every link. With 40 streams, that makes as many frames as all the votes do.

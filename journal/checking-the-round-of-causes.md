# Checking the fixes by cause

This records what was run on the fixes that follow release 0.4.0, and what was not.

## Who looked

Three models that had not written the code tested 0.4.0 for about 45 minutes each, and found 24 more bugs. Three others then read the fixes and attacked them on real daemons, and found 20 faults in them. Thirteen of those were new, so most fixes were changed once more. Four further models attacked the second versions, and found 11 more, of which seven were new. The third versions have not been attacked. Each bug's page says how it ended.

## The main job

`bench/main-job` ran three times on each version in turn, on 32 cores, at 86f69528. Every run acknowledged and delivered all 360,282 messages, and none was wrong. Each figure is the median, with the worst in brackets. MPI_Bcast was not run beside it.

| | 0.4.0 | with the fixes |
|---|--:|--:|
| p99 to the last node, ms | 9.9 (10.3) | 9.3 (9.6) |
| typical answer, ms | 7.8 (7.8) | 7.8 (7.8) |
| cores a node | 0.33 (0.34) | 0.33 (0.34) |
| most memory, MiB | 45 (50) | 49 (50) |

## Compatibility

The data of three clusters of 0.4.0 opened whole, one of them killed in mid-traffic: 0 of 14,727 checks failed. A cluster of 0.4.0 at level 3 was rolled forward, back and forward again under traffic, and lost nothing. That was `last_release_test.py` with its levels edited by hand, so `make upgrade-test` still rolls from 0.3.0.

## Changed tests

The attackers read the changed tests. They called three changes looser: `EvictedOrder` waits for a quorum before its retry, four tests of the results no longer cover a stop by SIGTERM, and the bound on the results' memory rose from 2.6 to 3.9 MiB. Three expectations were reversed on purpose, since they demanded a bug. [The list](changed-tests.md) has each.

## Leads that nobody has followed

Unless it says otherwise, each was only read.

- A good seq inside a transaction may put half of it into force for `apply` and a single `get`.
- A job that has reported a failure may become *interrupted* if its cursor cannot be saved. A failure that will be retried hides the next run from `applied`.
- An `apply` that has left for good has no marks after a restart, so an old order may stay pending for ever.
- A new cursor can run a copy again whose first order lies in a stream that has stalled for 5 s. Its scan of the ids was not timed on a large log on a disk.
- Copying a waiting value of 1 GiB blocks the loop of `apply`.
- A live subscriber gets a final gap for a large order if its disk is short for three seconds, although the node fetches the value afterwards.
- A `Message` from `get` keeps its publish id, so publishing it again is acknowledged with the old seq, and restores nothing.
- `next(timeout)` can block for five minutes at a large value while the daemon is paused.
- A reimage still loses `version-marks`, which may fail jobs and hide deletions after a takeover.
- A thief with former approvers' keys can write an inherited record with a rank far in the future, which its successor keeps.
- Seen: a takeover by a controller that still runs 0.4.0 withholds acknowledged values on upgraded nodes. So can a keeper's drop that was signed under 0.4.0 while that keeper was down.
- Seen: `list` gives no `uid` or time for short keys, and `get`, `history` and `delete` take the key `++` for a separator.
- Seen: with `skip_gaps = false`, one neighbour that is behind retention makes `check --torus` report a stalled stream. New hosts of a grown torus warn of lost messages that they never had.
- The guide on `force-fence` omits the seeding that its successor then needs.
- No controller with a changed program has been played as a real process.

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

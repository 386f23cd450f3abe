# Lateness causes no work elsewhere

**The problem.** At the peak on 4,096 nodes, machines that had lost some of their cores fell behind for good, and the others slowed with them. One machine with 216 daemons showed why.
A slow node read the sentinels' statements late, took that for a bad date, and challenged them. Each challenge made a busy sentinel sign a statement for all nodes, which the slow node too had to check before any order.
Beside one block with 40% of its CPU, a healthy node's checks rose from 53 to 111 a second, and the block took 20% of the load. With either half of the loop cut out it took over 90%. A liar could cause the same flood at will.

## How the answer travels

A response names the sentinel's newest statement, and a node that starts must learn of all that the sentinel's disk had by then. So the challenger needs a new statement. Nobody else does.

| option | what we found |
|---|---|
| State nothing new for a challenge | `get` would stay right, since only statements settle an entry. But a node could be `ready` after its start without orders that had only an early answer. |
| Sign the positions as part of the response | It takes a new level, so the flood would go on at level 2. Two kinds of word would also feed the trackers. Not built. |
| Push an interim statement down the challenge's path | Each relay would check it, and take the path for its feeder. A liar's 96 paths cover much of a small torus. Not built. |
| **Enclose an interim statement in the response** | Relays pass it on unread, and only the challenger checks it. It is an extension, so it needs no level. |

The statement is sent to nobody else, and takes nothing from the sentinel's allowance, so a liar's challenges delay no publisher's answer. The pace of the responses bounds it: 20 a second, after a burst of 40.
If the enclosure is missing or false, the challenger subscribes to interim statements until it has the one named. That takes a second round trip, and works through relays of 0.3.0.
A challenger of 0.3.0 passes over the enclosure, and waits up to a second for the next general statement. A sentinel of 0.3.0 floods as before, until it is upgraded.

## When a node challenges

The plan was to challenge only at a start, for `get`, and on a fixed timer. That would break a promise. If a sentinel's clock stands still, or a node's own jumps ahead, all news seems late until the next challenge, and the node would be unready for minutes.
It cannot tell that from a queue, since both give the same frames at the same times. A timer of a few seconds would cost every idle node more than all its heartbeats.

So late news still brings a challenge, from a ration: three, and then one in 30 s. A challenge that corrects the date by 0.2 s is given back, so a bad clock is followed for as long as it is bad.
News now counts as late at 0.4 s, where it turns overdue, and no longer at 0.25 s. The old back-off began anew after each timely statement, so a node that was late now and then escaped it.

## What each change gains

These are single runs, simulated on 64 nodes but for the last row. The enclosure and the ration were built together. The first two rows have both, and each later row is a case that one change decides.

| | before | after |
|---|--:|--:|
| statements that the busiest healthy node checks in 5 s, beside a slow block; 80 when calm | 294 to 386 | 80 |
| ... beside a liar that challenges as fast as it can | 2,474 | 80 |
| the enclosure alone: statements that other nodes check for three challenges | 2,976 | 0 |
| the ration alone: challenges of each sentinel in two minutes, with news late for 4 s in every 6 | 20 | at most 7 |
| statements that a node receives in 5 s while it is 0.5 s behind with state, of which 3,200 are new | 13,097 | 3,200 |
| statements that every node checks while a slow sentinel catches up after a skip | 124 | at most 3 |
| challenges for ten `get`s on a daemon that lacks entries, and hears the sentinels | 230 | 20 |

On 36 daemons, beside 30 orders a second with the early answer, one node asked for a missing key without pause. Each figure is one run of 6 s, for each of two such nodes.

| | the median other node's signature checks a second | a denial's median and longest time, ms |
|---|--:|--:|
| all on 0.3.0 | 540 and 457 | 45 / 59 and 50 / 61 |
| half upgraded, asked on a node of 0.3.0 | 71 | 182 / 377 |
| half upgraded, asked on an upgraded node | 266 | 48 / 61 |
| all upgraded | 24 and 24, which is one for each sentinel | 47 / 58 and 49 / 58 |

**The costs.** A node on a liar's path still checks up to 20 responses a second for each sentinel beyond it. Nodes read the clocks every three to four minutes, where drift took eight. A statement is up to five bytes longer.

## On 216 real daemons

A torus of 6x6x6 ran on ten cores, with turns of 20 ms, logs of about 20 s and 64 orders of 25 kB a second. Blocks of 12 nodes then got a part of their calm CPU time.
7f65d954 and 15fd8c2f ran alternately, three times each, on a machine of their own. The host was noisy in the third run of 7f65d954. Each cell gives the range of the three runs, before and after. No healthy node missed a message.

| the starved block | statements checked a second (calm: 48 to 55) | healthy p99, ms | ready, % | the load that the block takes, % |
|---|--:|--:|--:|--:|
| one | 113 to 117; **52 to 55** | 167 to 180; **147 to 153** | 100; 100 | 3 to 4; **25 to 36** |
| one with a controller inside | 119 to 125; **60 to 64** | 157 to 331; **150 to 154** | 100; **91.5 to 99.7** | 3 to 5; **10 to 20** |
| one beside the busiest controller, with a liar and a paused node | 64 to 94; **50 to 52** | 157 to 165; **152 to 162** | 87.0 to 99.9; **99.98 to 100** | 66 to 100; **100** |
| two | 146 to 152; **57 to 60** | 8,410 to 12,020; **11,228 to 12,664** | 100; 100 | 3 to 4; **34 to 36** |

The flood is gone, and a slow block takes several times as much. **Two cases got worse.** A starved controller used to stop, and now crawls, and a crawling stream makes other nodes unready. Two slow blocks hold the publishers back about as long as before, but the median of the p99 rose from 8.7 to 12.2 s.
We infer, and have not shown, that both come from rules which the flood had hidden: `ready` awaits all that three trees name, and the declared rate protects nobody once a sixteenth of the nodes lag. Those rules must change next.

`bench/main-job` shows no change from all of this release's protocol work up to 40592f68. In three alternating runs, every one of 360,282 orders was acknowledged and none was wrong or missing.
The p99 was 12.57, 10.86 and 11.88 ms before, and 11.19, 11.64 and 14.12 after. A node took 0.407, 0.404 and 0.411 core before, and 0.409, 0.405 and 0.456 after.

## What went wrong on the way

- The first version charged a false enclosure to the link that brought it. An honest relay passes it on unread, so a liar further up could have silenced that link.
- The first interim statement of a run had the number of a general one, and so did not count as interim. A run now begins at 2^40.
- A test of the spares began to fail with an order that was sent twice. We blamed those numbers, wrongly. It retried an unanswered publish across a revocation, which forgets the ids, and the old code had happened to answer in time.

## The other loops

Lines are those of 7f65d954. The open ones were found by reading, unless a figure is given.

| what a node that is behind causes | where | how to end it |
|---|---|---|
| It asked all six neighbours for every statement while state was unsettled in its own log. | `quorum_service.cc:342` | **Fixed.** It asks only for sentinels that have yet to state the entry. |
| A sentinel that skipped spoke at once to all nodes until it drew level, which a slow one never does. | `quorum_service.cc:131` | **Fixed.** It does so only for entries that no quorum holds. |
| Each `get`, and each listing by `apply`, challenged all sentinels, although entries were missing and not news. | `get_request.cc:138` | **Fixed.** It challenges only those whose word is too old. A denial still asks all. |
| While its news is over 1.4 s old, it takes it from all six neighbours, which adds bytes but no checks. | `quorum_service.cc:348` | **Bounded.** It cannot tell its own queue from a feeder that delays, so it still asks. But the five others [send one statement a second](bugs/statements-starved-slow-links.md). |
| It checks every prompt statement for state, although its log has not reached the last. | `gossip.cc:187` | **Fixed.** Once it lags by 0.5 s, it [takes one a second](bugs/statements-starved-slow-links.md). |
| It opens the spares, which bring up to four and a half times the bytes, and does so every 4 s at least. At the peak 3,418 nodes opened them. | `stream_report.cc:34`, `spare_trees.cc:106` | **Fixed at level 3.** On [the bulk path](bulk-path.md) it opens none while it lacks only bytes, and they bring only votes. |
| Its children learn its delay as the usual wait, and open their spares late. | `round_trips.cc:189`, `overdue_timer.cc:28` | Use a fixed few turns, once slow nodes open none. |
| Each of six neighbours reads a whole entry from its log to send it one vote. | `relay.cc:125` | **Eased at level 3.** A node that is far behind takes votes for one entry in two to sixteen. |
| A pull that is late is asked of a second neighbour, and after a second it takes all shards as well. | `puller.cc:304`, `:74` | **Fixed at level 3,** by one supplier, except where the links are full. |
| A controller that it blocks calls the roll without pause, up to 25 times a second where 2.5 would do, and every node answers in six trees. | `back_pressure.cc:216` | **Fixed.** It [calls every 4 s](one-backstop.md), or every 0.4 s while it waits, and waits only where a log would lose something. |
| One late report makes every node add a MAC to its position. | `clerk.cc:272` | It stays, since hidden nodes need it for their backstops, but the calls are a tenth as many. |
| A controller asks all its neighbours for the interim statements of a sentinel that is 120 ms late. | `quorum_service.cc:377` | **Fixed.** [Acks](acks.md) go up the controller's trees. |

A lying sentinel can also date its statements ahead, which makes each node challenge it up to 20 times a second. That is a third of what it can cause by signing without end.

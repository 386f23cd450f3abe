# The independent check: the last run

`tests/independent/all.py --write` made this page at commit 5177d8a0, with seed 817061, in 11 minutes on 32 cores. 96 of 99 promises held. Broken only by known issues: M7, Q2, H1. [Earlier runs](independent-check-runs.md) have a page of their own.

| | promise | result |
|---|---|---|
| U1 | Killing, pausing, cutting off or restarting a node makes no answer wrong | held in 11,953,481 cases |
| U2 | A node on an old or empty disk catches up before it votes or answers | held in 230,694 cases |
| U3 | An acknowledged message is never lost | held in 6,033,586 cases |
| B1 | A node delivers only what the source sent | held in 11,325,011 cases |
| B2 | What is delivered is in the node's durable log | held in 4,372 cases |
| B3 | Each source's messages come in order, or after a reported gap | held in 11,072,176 cases |
| B4 | No seq has two contents | held in 11,627,664 cases |
| B5 | Every connected node delivers everything within 30 s after faults end | held in 17,181 cases |
| B6 | Nothing is delivered without a majority, and a stalled node names what is undecided | held in 564 cases |
| B7 | Two faults hold no message up | held in 11,649 cases |
| B8 | A spray of invented ids costs neither memory nor messages | held in 13,058 cases |
| B9 | A source's trees are independent, and wrong wiring gets no link | held in 8,148 cases |
| B10 | A rack, ring or plane that is off stalls no other node | held in 62,749 cases |
| D1 | An acknowledged message spreads while its controller and one more node are down | held in 300 cases |
| D2 | An acknowledgement takes the disks of the controller and four neighbours | held in 2,224 cases |
| D3 | A killed controller goes on by itself, on any disk | held in 26 cases |
| D4 | Damage to old history holds up no live delivery | held in 8 cases |
| D5 | A damaged entry is fetched again or becomes a gap, and is never served | held in 6 cases |
| D6 | With `skip_gaps = false`, a node behind retention stops until it is told | held in 9 cases |
| D7 | A skip gives up nothing that a majority of the trees has | held in 84 cases |
| D8 | Compressed messages come out as they were sent | held in 2,170,993 cases |
| D9 | By default such a node skips by itself, and its readers and publishers hear of the gap | held in 20 cases |
| D10 | On the bulk path, no delivery depends on one supplier | held in 5 cases |
| C1 | A retry gets its first seq or *unknown*, and is not delivered twice | held in 349,462 cases |
| C2 | What is refused is never delivered, and a ready controller refuses nothing valid | held in 365,205 cases |
| C3 | Publish ids belong to their topic, and to their content | held in 20 cases |
| C4 | Pipelined publishes get one answer each, in order | held in 595 cases |
| C5 | Overload blocks publishers, and disconnects none | held in 2 cases |
| C6 | A subscription begins where it asked to, and has just its topics | held in 199 cases |
| C7 | A gap counts exactly what is missing | held in 58 cases |
| C8 | A prompt subscriber keeps up with its node | held in 1 case |
| C9 | No client can crash the daemon or lock others out | held in 11 cases |
| C10 | Each message says truly who published it, and when | held in 161,793 cases |
| S1 | `get` gives the newest message that its node has delivered, or refuses | held in 11,508 cases |
| S2 | `get` is at most 1.25 s behind, and denies no key that was acknowledged | held in 11,091 cases |
| S3 | State outlives retention, lost disks and its controller | held in 1,548 cases |
| S4 | No winner is chosen for a key of two controllers | held in 9 cases |
| S5 | `apply` converges on each key's newest value, and never goes back | held in 50,861 cases |
| S6 | `apply` hands over an ordered topic whole and in order | held in 662 cases |
| S7 | `apply` hands over nothing that has expired | held in 196 cases |
| S8 | `apply --key` and `--prefix` hand over just those keys | held in 1,353 cases |
| J1 | An order runs at most once, and is never skipped in silence | held in 4,542 cases |
| J2 | An order that was running at a crash is reported as interrupted | held in 12 cases |
| J3 | A publisher fails over, and a job that two controllers have published runs once | held in 71 cases |
| J4 | A job with `--after` runs only once its table is installed | held in 351 cases |
| J5 | An order waits for its controller's earlier values | held in 1,247 cases |
| M1 | `publish --wait` confirms no node that lacks the message | held in 259,789 cases |
| M2 | `publish --wait` hides no healthy node that has it | held in 39 cases |
| M3 | A node that is behind is neither `ready` nor OK | held in 110,121 cases |
| M4 | `check` reports a dead, stuck or missing node | held in 14 cases |
| M5 | No healthy node is blamed, and no alarm is false | held in 121,385 cases |
| M6 | `check --without` names the nodes that would stall | held in 3,424 cases |
| M7 | A cable that corrupts is named, and no sound one is | **BROKEN** by known issue 190, in 2 of 4 cases. Otherwise held in 95 cases |
| R1 | A daemon ends only when told to, or for a wrong config or a log that it cannot write | held in 2,703 cases |
| R2 | A failed write stops the daemon with advice, and it starts again on a full disk | held in 5 cases |
| R3 | On a hung disk a node relays and answers, and delivers nothing new | held in 2,235 cases |
| R4 | A node whose log vanishes stops | held in 37 cases |
| R5 | The log keeps within its limit on size | held in 11,838 cases |
| R6 | Memory keeps within its bound | held in 363,386 cases |
| R7 | The documented procedures lose and change nothing | held in 1,160 cases |
| R8 | A controller on a history that the cluster has left says so, or takes the true one | held in 1 case |
| X1 | A compromised controller cannot split the nodes | held in 10,851 cases |
| X2 | No node delivers a topic that its controller may not publish | held in 27 cases |
| X3 | A controller is held to its rate, and starves no other | held in 27 cases |
| X4 | Nothing that a revoked controller left is delivered | held in 929 cases |
| X5 | A local user does only what is granted | held in 44 cases |
| X6 | A stranger gets no link, and a neighbour's flood is held back | held in 47 cases |
| X7 | A change without the right approvals is refused, and an approved one goes through | held in 1,056 cases |
| X8 | Not even a compromised controller has an unapproved or older value handed over | held in 2,626 cases |
| Q1 | A message is acknowledged only with a quorum, unless it asks for the early answer | held in 1,578 cases |
| Q2 | A controller that is cut off with its plane leaves the others `ready` and answering | **BROKEN** by known issue 102, though this run drew no such case. Otherwise held in 36 cases |
| P1 | Below the declared rate a slow liar holds no publisher back, even past its backstop | held in 3 cases |
| P2 | Above that rate a slow node is waited for and named, and the rate still flows | held in 2 cases |
| A1 | `--wait applied` gives each target's true result, and exits 0 only if all succeeded | held in 2,997 cases |
| A2 | Two faults hide no healthy node's result | held in 231 cases |
| A3 | Results outlast a restart of the daemon or of `apply` | held in 27 cases |
| A4 | An order with `--to` runs only on its targets | held in 3,003 cases |
| A5 | A host that is restored from a backup runs no order again | held in 3 cases |
| A6 | A follower of results gets every order of its controller, with true results | held in 3,388 cases |
| L1 | A large value is handed over whole or not at all | held in 492 cases |
| L2 | An acknowledged large value reaches every node, also without its controller | held in 79 cases |
| T1 | A transaction shows whole or not at all, and no deleted key comes back | held in 2,665 cases |
| T2 | Of transactions that test the same value, at most one takes effect | held in 1,360 cases |
| T3 | A reading of many keys has all that was acknowledged before it | held in 2,665 cases |
| H1 | A take-over loses no value, and only the new owner then acknowledges | **BROKEN** by known issue 102, though this run drew no such case. Otherwise held in 75 cases |
| O1 | A rollout keeps a value only if it succeeded everywhere, and stops at a failed canary | held in 52 cases |
| O2 | A value on trial is not the key's value | held in 4 cases |
| O3 | Nodes go back from a failed rollout, by themselves if they are cut off | held in 164 cases |
| F1 | `config push` exits 0 only for a change in force, and takes none without the site's keys | held in 28 cases |
| F2 | Each version of the manifest is the same on every node | held in 16,355 cases |
| F3 | A node without the version in force is not `ready` | held in 2,037 cases |
| K1 | Keys are replaced while delivery goes on | held in 121 cases |
| K2 | A replaced node key gets no link | held in 52 cases |
| V1 | All nodes stop at one fence, which leaves out nothing that was honestly acknowledged | held in 543 cases |
| V2 | A revoked controller's state is withheld | held in 26 cases |
| G1 | A rolling upgrade, its way back, and a rise of the level lose nothing | held in 3,739 cases |
| G2 | After the level has risen, a release that is too old does not run | held in 1 case |
| E1 | MACs spare signature checks, and pulled entries come once | held in 512 cases |
| E2 | Commits are asynchronous, the index is paged, and a start reads only the log's end | held in 99 cases |

    held       --suite history --retain-mib 24 --rate 600
    held       --suite data-path --peak-mix --prefer-pull --rate 50
    held       --suite service-long --controllers 2 --rate 60
    held       --suite upgrade --rate 60
    held       --suite features --rate 60
    held       --suite nodes --retain-mib 16 --rate 400
    held       --suite jobs --rate 60
    held       --suite transport --peak-mix --rate 100
    held       --suite bulk --peak-mix --rate 100
    held       --suite approvals --rate 60
    held       --suite skips --retain-mib 24 --rate 600
    held       --suite index --controllers 2 --rate 400
    held       --suite nodes --rate 60
    held       --suite nodes --prefer-pull --rate 60
    held       --suite controllers --rate 60
    held       --suite changes --rate 60
    held       --suite cuts --rate 60
    held       --suite real-disk --peak-mix --retain-mib 24 --rate 100
    held       --suite revocations --rate 60
    held       --suite spares --shape 6x6x6 --controllers 2 --rate 10
    held       --suite macs --rate 300
    held       --suite backstop --rate 30

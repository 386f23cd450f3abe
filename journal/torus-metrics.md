# Metrics for the whole torus

The alert on forged copies fired on each node that had outvoted one. Those nodes are innocent, and the liar's own metrics looked well. No metric gave the latency of delivery.

## Naming the liar

The roll call could already name it, so a controller's exporter calls the roll at each scrape. `torus` calls until every tree has answered for every node, which never happens beside a dead one.
Forty controllers would then call for 3 s of every scrape interval. The exporter stops once every node is heard, or after three rounds.

## The latency

| option | why not |
|---|---|
| A time in each entry's header, which would give every node a true histogram | It changes the signed format and the log, for a metric. |
| Time `CallRoll` until all nodes hold a message | Rounds are 50 ms apart, and deliveries took under 12 in the calm run below. |
| Nodes report the age of their delivery, which needs no common clock | It leaves out the time that the call took on its way, which is most of what is wanted. |
| Four more bytes in each report | A controller keeps six reports for each of 4,096 nodes, and its memory stood at 63.9 of 64 MiB. |

So the wall time of a node's newest delivery takes 24 bits of the report's `held`, in rounds that name no seq. The controller subtracts the time at which it admitted that message, and believes what one tree more than the fault budget reaches.

To check it, one controller published at random intervals for 12 s to 27 nodes on two cores. The true figures are from the client's `send` to each node's sync, over all messages. All are medians, in ms.

| messages a second | scrapes | median node: true | metric | last node: true | metric |
|--:|--:|--:|--:|--:|--:|
| 75 | 43 | 7.8 | 6.5 | 11.0 | 9.5 |
| 2,000 | 32 | 24.0 | 17.3 | 34.1 | 26.1 |

It reads 14% to 28% low. It lacks the wait before admission, and a commit's newest message has waited least. We did not measure the two apart.

## Not done

The dashboard's queries run against Prometheus in a test, but nobody has opened it in Grafana. The cost of forty controllers' scrapes on 4,096 nodes is not measured.

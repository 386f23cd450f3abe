# An outage hid healthy nodes from `publish --wait` and `torus`

**How it showed.** With one plane of 4x4x4 off, `publish --wait` never confirmed the 16 nodes of the next plane, although they delivered, and `torus` called them silent. By [computation](../roll-call.md#a-majority-for-confirmations), any outage of more than a few nodes hides some at full size.

**Found by** a model that had not written the code, by reading.

**Cause.** A report has no MAC, so it must come by four of the six fixed trees to confirm a message, and by three to be believed at all.

**Fix.** After a round, the controller asks the nodes that it has missed with the results' query, which floods round dead nodes and tries other routes past liars. The node answers with the same report, under a MAC that covers the query. With a seq, it answers only once it has that message.

| considered | verdict |
|---|---|
| A MAC on the reports in the fixed trees | Behind a plane, hundreds of nodes of 16x16x16 have no tree left at all, by computation. |
| The key of the results' MACs | It follows from the controller's signing key, whose thief could then confirm for any node. The key of the sentinels' acks takes both of its secrets, and is now derived for any node when it is first needed. |
| Only the query, and no count of the trees | A node of release 0.4.0 could then not confirm during a roll. And where the trees are whole, a round needs no signature and no key. |

The query is that of the results with an empty topic. Release 0.4.0 relays it, and its own answer has the wrong key, so no level is needed.

**Cost.** While a client waits for nodes that the trees miss, dead ones too, the controller repeats the query about eight times a second, within the results' limit. Each costs every node one signature check. The controller derives a key for each node that answers, once for each version of the manifest.

**Tests.** `BesideADeadPlane` and `BesideFiveDeadNodes` in `tests/cluster/test_arrival.py`. `tests/results/service_test.cc` has 16x16x16 with a plane and 40 more nodes off, and an answer under the wrong key.

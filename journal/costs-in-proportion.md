# Two costs that grew too fast

A review of 0cfc4eb found that a reimage took 5 s with 40,960 keys and 50 s with 163,840, and that 10,000 topics cut the rate of publishes eightfold.
`bench/growth` measures both on a ring of three daemons with their folders on tmpfs. The runs alternated, on three cores of a crowded machine whose load rose meanwhile, so compare within a run.

## Topics

Every node compared each message's topic with its controller's whole list. `TopicList` keeps the list in its order, and a sorted index beside it.

| publishes a second | 3 topics | 10,000 topics |
|---|--:|--:|
| 303ebc1 | 57,388; 26,398; 22,891 | 5,825; 4,263; 3,700 |
| binary search | 51,795; 14,572; 13,191 | 50,065; 11,725; 18,693 |

So 10,000 topics left 0.10 to 0.16 of the rate, and now leave 0.80 to 1.42. The second row has all other changes since 303ebc1 too. Its rate with three topics was lower in each run, and these runs cannot tell why.

## A reimage

Reading suggested the neighbours' allowance. Each gave 64 MiB at once, with a value counted as at least 4 KiB, and then 1,000 values a second. So past 16,000 keys for each link, a reimage crawled.

**Lifting that gained almost nothing at first.** A node asked each neighbour for one value at a time, and a round trip now took 2 ms. That is 470 values a second on a link, which is below the allowance.
So the cost was in proportion, and slow at every size: 20,480 keys over four links took 15.7 s, and 13.0 s with the larger allowance. Both causes had to go.

| seconds, over two links | 40,960 keys | 163,840 keys |
|---|--:|--:|
| 303ebc1, one run at the highest load | 118 | not run |
| batches alone | 5.9; 8.4; 11.9 | 70.9; 72.0; 71.0 |
| **batches, and an allowance that grows with the state** | 7.5; 8.9; 10.1 | 37.9; 40.0; 42.9 |

Four times the keys now take 4.2 to 5.1 times as long. One more run of the last row took 8.9 and 22.4 s. What limits it now was not profiled. Each value is a file with a sync of its own, which will count on a real disk.

- **The allowance** counts values, since rows do not give sizes. A neighbour gets as many as this node has keys before its 64 MiB are touched, and they come back at about 60 a second. So a liar can have at most twice as much read as before, in the long run.
- **A batch** is sized by the largest value of the one before, to about 128 KiB, and begins at one. A fixed 31 would put 12 MB of large values under way to a node that has room for 2.

The first version gave a neighbour its free values anew with each connection. The test of a neighbour that asks without end caught that.

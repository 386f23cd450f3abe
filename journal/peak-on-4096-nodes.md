# The peak on 4,096 nodes

**The problem.** On 128 machines of 8 cores, 0cfc4eb held half of the peak with retention off, and took 22% of it with retention on. Nobody had seen 4,096 nodes carry 3,000 orders a second.

## The questions, written before the hire

One machine has a 128th of a core for each of 4,096 nodes, which carries about ten messages a second. So it can answer none of these.

1. Do 4,096 nodes on a quarter of a core each take the peak for 60 s, with retention on? If not, what runs out: the nodes' cores, the tunnels' packets or bytes, or the disks?
2. Which length of turn is best there, and what does a turn cost?
3. Is the busiest controller still held back at 25 hops, as the load begins or in a burst?
4. Do nodes stay `ready`, and lose nothing, while machines are paused, slowed and switched off? How quickly do those catch up?
5. Does the whole torus come back by itself from a power cut under load?
6. How much of the wait is the machines' own? The floor shows that.

A hire of four machines comes first. It asks only whether the scripts work, and whether the lab can rejoin after a real power cut.

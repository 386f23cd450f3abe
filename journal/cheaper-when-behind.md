# Cheaper when behind

**The problem.** On 4,096 nodes, a machine with under three cores left for its 32 nodes fell 8 to 11 s behind. Its nodes took 0.078 core, as all others did, and read 68 MB/s back from their disk.
Among 216 daemons, two blocks with 25% of their CPU time took 23% of the load. So a node got no cheaper as it lagged.

**The decision.** A node knows when it is behind as a whole, and then does what costs least. [flow-control.md](../docs/design/flow-control.md#a-node-that-is-behind-node_lag) has the rules.

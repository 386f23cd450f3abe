# Bare connections to the link port kept the daemon busy

**How it showed.** Anybody who could reach the port, without any key, could take most of the daemon's only thread by opening connections.

**Found by** a model that had not written the code, by reading.

**Cause.** Handshakes had a budget, but accepting a caller and reading its first bytes had none.

**Fix.** `net/call_quotas` gives each neighbour's address 1,024 reads a second, and all other addresses one such quota together. When a quota is spent, a socket filter on the listener has the kernel drop those addresses' packets until the next second. A neighbour's address is the one in the config, and later the one from which its link came.

| option | why not |
|---|---|
| Stop accepting while a budget is spent | The flood fills the listener's queue, and the kernel then drops the neighbours' calls too. |
| Always drop other addresses | A host with several addresses may call from any, and would never get its link. |
| Accept on a thread of its own | The flood would still take a core from the jobs. |

Two processes flooded one node of a 3x3 torus on loopback, with all of them on three cores. Each row is one run, measured for 5 s.

| | tries a second | the daemon's cores | a restarted neighbour had all its links in |
|---|--:|--:|--:|
| before, IPv4 | 42,000 | 0.87 | 0.11 s |
| before, IPv6 | 43,000 | 0.78 | 0.11 s |
| after, IPv4 | 107,000 | 0.01 | 0.11 s |
| after, IPv6 | 107,000 | 0.01 | 0.12 s |

**Cost.** The names of the neighbours that call are looked up on threads of their own. The first version [waited for them](mute-name-server-held-up-a-start.md). During a flood, a neighbour that calls from an address which the node does not know yet shares the flooder's quota, and may need many tries. So does one whose own host floods. The kernel still looks at every packet.

**Test.** `BareConnections` in `tests/net/mesh_test.cc`.

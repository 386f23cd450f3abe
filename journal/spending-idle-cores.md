# What idle cores can buy

**The problem.** On 128 machines the typical order needs 184 ms to reach half of them, against a limit of 40, while nearly half of the cores are idle. It waits for a seal, for a turn at each hop, and for a commit, and each of those waits saves CPU.

## The question, written before the hire

What does each of those waits save, on machines with tunnels, real disks and four nodes to a core, and which should be given up first? One machine has neither the tunnels nor 16 disks. 16 machines with `bench/fleet/orders-512.toml` have the same nodes to a machine as the full size, and a torus that counts as deep.

The first hire showed that the machines' wall clocks differ by up to 23 ms. A second is to tell whether [the wave](wave.md) at twice its speed beats alternating turns, with those clocks and with good ones.

# How the lab measures, and two checks that were wrong

## Choices

These were reasoned, and no alternative was built.

- **The nodes stamp their deliveries.** At peak 48 nodes deliver 144,000 messages a second. A lab
  that woke for each would take the cores that it is measuring, so one thread collects them every
  20 ms and uses the time at which the node had each on disk.
- **A node has caught up when it runs a short lap.** "It has all that it missed" ends too early
  under load, because a new backlog has grown meanwhile. So it chases the acknowledged heads again
  and again, until one lap takes under 100 ms.
- **A refused message is retried under a new publish id,** and an unanswered one under the same.
  With one id for both, a refused attempt that was delivered after all would pass for the retry.
- **One thread starts every node.** The kernel's parent-death signal follows the starting thread and
  not the process, so a node restarted by a fault's thread would die when that fault was over.

## What went wrong

The first run crashed inside toml++. Scenarios were read with its exceptions on and configs with
them off, and the linker had mixed the two in one program. Both now use one mode.

**The `drop` test failed: no reconnect was counted.** The nodes' own logs showed why. The link fell
at once, as it should. Then a chunk of the next handshake was dropped too, which is noticed only by
the 4 s timeout, and the run ended a second after the fault. So the lab was asking for a reconnect
within a second, which nothing promises, and in all other runs it was not asking whether links came
back at all. The scenario is unchanged. Every run now waits up to 15 s for the links that are under
no fault, and fails if one stays down.

**The `mute` test failed: 18 reconnects where it expected none.** It was written before the rogue
was. A rogue resets its links when it turns honest, because the node inside believes that it has
sent what was withheld. The test now expects exactly that one reset on each of the 18 links.

**The `corrupt` test could fail by chance.** It wanted a reconnect on cables that spoil a fifth of all
chunks to the end, so a handshake had to be lucky. It now wants a link to have fallen, and
`corrupt-ends` ends the same fault and wants the links back.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The lab

`toruscast-lab` runs a torus of real daemons on one machine, puts load and faults on it, and checks
every node's log against what was sent. It also runs [on several machines](../docs/development/lab-fleet.md).

    toruscast-lab demo
    toruscast-lab up --shape 4x4x4 --controllers 0,21,42 --dir D    # returns when all are ready
    toruscast-lab down --dir D                                      # keeps the data
    toruscast-lab run bench/peak.toml --dir D                       # exits 0 if every promise held
    toruscast-lab floor bench/peak.toml --dir D                     # the same writes, no network

Node I lives in `D/nodes/I/`, with its `config.toml`, `client.sock`, `pid`, `stderr.log` and `data/`. `D/site/` has the inventory and the site key, for [`config sign`](../docs/guide/signing.md).
`up` starts an existing cluster again on its data, whereas `run` and `floor` first remove it. Each cluster has its own loopback addresses, so several can run at once.

The topics are `launch`, `routes` and `policy`. After `up`, the last two are [state](../docs/guide/current-state.md), and if the disk is small the logs share four fifths of it.
The clusters of `run` keep no state. A run at peak fills about 25 GB. `toruscast-lab run --help` lists the options, such as `--json`, `--rate-scale` and [`--stages`](../docs/development/stages.md).

### What a run does

The load is open loop: each message's time runs from when it was due, however late it went out. Publishers reconnect and retry with the same id.
When the load and the faults have ended, the lab waits for stragglers, stops the nodes, and compares every log byte for byte with what was sent.

That cannot cover what retention has trimmed, so `compare_deliveries` also checks each message as it is handed to a subscriber. Each machine decodes a message once, and holds every other node's stored bytes against that delivery's by a 64-bit CRC. One that differs is decoded too.
Without the option the subscribers ask for no data. Either way, a run fails if a node that had no fault gives its subscriber a gap.
Nodes start with spare segments for the whole run, as a log in production has once it recycles them.

### The report

These are the main fields. An infinite time is `null`.

| field | |
|---|---|
| `ok`, `problems` | nothing is wrong, no node crashed, and no mended link stayed down. Unless `safe-only`, also nothing is missing, and healthy controllers acknowledged everything |
| `published`, `acknowledged`, `unsent` | messages that came due; that were acknowledged; that no controller ever took |
| `wrong`, `wrong_by_kind` | on any node, in its log or to its subscriber: other bytes, invented, refused but delivered, duplicated, two contents for one seq, out of order, shown but not logged |
| `missing` | (acknowledged message, node) pairs, where neither node nor controller is under a fault at the end |
| `last_node_ms` | `p50`, `p99` and `max` of the time until the last healthy node has a message on disk, by that node's own stamp; `messages` is how many count |
| `by_source`, `by_second`, `phases` | the same for each controller, each second, and each stretch between faults |
| `goodput_bytes_per_s` | payload that reached the last healthy node |
| `catch_up` | for each fault that ended: the node, `ms` until it had caught up, `messages` and `per_s` |
| `cpu_cores`, `rss_mib` | what the nodes used, kernel included |
| `wire_ratio` | bytes received on links over payload bytes delivered, among honest nodes |
| `evidence` | counts which show that the faults were felt |

A node does not count towards latency from the start of its fault until it has caught up, and nor do its own messages. A fault on a link excuses nobody.

### The lab on several machines

The same scenarios, checks and report as in [the lab](../docs/development/lab.md), with a block of the torus on each
machine. The lab starts nothing on another machine: use what you already have.

    toruscast-lab keys bench/fleet/peak-1024.toml --out keys          # once, for any number of runs
    srun -N 64 sh -c 'toruscast-lab host bench/fleet/peak-1024.toml --keys keys --dir /scratch/lab \
        --hosts $(scontrol show hostnames | paste -sd,) --index $SLURM_NODEID \
        --summary summaries/$SLURM_NODEID.json'
    toruscast-lab merge bench/fleet/peak-1024.toml summaries/*.json   # exits 0 if every promise held

Every `host`, and `merge`, needs the same scenario and options. `toruscastd` must lie beside `toruscast-lab`. A host is `NAME` or `NAME:PORT` (7400), over IPv4. The lab takes that UDP port, and the nodes take TCP ports from there on.

The hosts exchange datagrams with the first one, to start and stop together and to compare clocks. Those are not authenticated, so use a network that you trust.
Each host checks its own nodes' logs, and `merge` holds their summaries against each other.

### Losing a machine

Switch a machine off or replace it, and run the same `host` command again. Its nodes count as under a fault until they have caught up. Replace only machines without a controller, or expect `safe-only`.
To switch all machines off, give each a `--checkpoint FILE` on storage that the cut spares. For a partition made outside the lab, give each `--excuse-silence`.

Nodes that come back empty may skip what the other logs have trimmed. The report's `failures` sets the healthy nodes' waits during the outages against the calm of the same run, as in `bench/fleet/orders-4096-failures.toml`.

### The floor

With `--floor` on every `host`, the lab measures the least that any broadcast could do on those machines. One copy goes down one tree of shortest paths, with no cryptography, votes or faults, and each node passes it on before it syncs it.
Where nodes outnumber cores, try a few values of `--pace-us`, and compare with the best.

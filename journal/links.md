# Links: epoll, TLS over buffers, and one write a turn

**Problem.** A node's links carry about 18,000 frames and 45 MB a second each way, on a machine
whose cores belong to research jobs. The aim was under 0.1 core at that load, and under 0.001 idle.

**Choice.** Plain epoll, and OpenSSL between two byte buffers. `send` only encodes; once a turn each
link encrypts what it has and makes one system call, and a readable socket gets one large `recv`.
OpenSSL has since been left only the handshake: see [tls-records.md](tls-records.md).

Asio was the obvious library. It was set aside on reasoning, not measured: the protocol is a state
machine that is stepped and says when to step it again, so all that it needs of a loop is "sleep
until this time", which is 80 lines; and we wanted to decide ourselves when records become system
calls. io_uring was not tried, because HPC sites often turn it off.

**Measured** with `build/bin/links_bench`, links alone, on loopback in a 32-core Xeon VM that was
doing other light work. One run each, of 3 to 5 s. A batch is one write to each of six links.

    links_bench 3x3x3 18000 2500 BATCHES_PER_S 4

| batches a second | 100 | 250 | 500 | 1,000 | 3,000 |
|---|---|---|---|---|---|
| cores a node | 0.077 | 0.098 | 0.147 | 0.260 | 0.541 |

Idle, a node took 0.0003 core. All 4,096 processes of `links_bench 16x16x16 0 0 1 5` had their links
up 2.5 s after the first was forked, and lost none. `strace -c` on two nodes counted 5,972 sends and
5,953 receives for 6,000 frames sent one at a time, so no read ends in a wasted `EAGAIN`.

**The wrong guess** was that few copies and one call a turn would be enough to meet the aim. It is
met only up to 250 batches a second. At 1,000, `perf` put 62% of the time in the kernel, and 38% in
just two of its functions, `_raw_spin_unlock_irqrestore` and `finish_task_switch`, which we read as
the cost of waking a process in a VM. OpenSSL had 25%, `memmove` 4% and our own code 4%. So the
cost follows the number of writes, about 27 µs for each with its read, more than the number of
bytes. The link layer never holds a frame back; only its caller can trade delay for fewer turns.

## Smaller decisions, all from reasoning

- **A verdict after the Hello.** Closing on a mismatch would tell only one end why. Only the node
  that lacks a key can know that it does, and the operator may be looking at the other.
- **The knock.** With one pool of handshakes, a flood fills it, and evicting the oldest evicts the
  real neighbour too. Source addresses do not tell callers apart behind a proxy or on one host. A
  word derived from the two node keys does, for the price of a string search.
- **Silence is counted in ticks, and ended only by a record that decrypts.** With a clock, a paused
  node would wake and blame all six neighbours. With raw bytes, a flipped bit in a record's length
  would leave TLS waiting for kilobytes that arrive as heartbeats, on a link that looked alive.
- **Key updates.** OpenSSL 3.0 does not count records against AES-GCM's limit, which a busy link
  would reach within hours. The sender counts them.

## Why the handshake does not compare the sources' hosts

Two drafts of one epoch's configs can put a source on different hosts. Such nodes link up, although they build different trees for it, so each counts as faulty for the other.
With seven of 27 nodes on the wrong draft, the next message raised alarms, and `check --torus` named those seven configs. It also suspected healthy nodes of lying.

We listed each source's host in the Hello, and refused a link if one source had two. That was worse. We gave each half of a 3x3x6 torus its own draft, with the source's host in its middle.
With the refusal, both hosts acknowledged seqs 3 and 4, and each half was `ready` with its own value. Without it, in seven runs of seven, one host stopped as `forked` before it had acknowledged anything, and the other's messages stood.
The links between the halves are how it finds out. So we took the refusal out again. Those runs are no proof: give every host the final config before you start any.

## Times and bounds

These are the details of 0.4.0 that [the reference](../docs/reference/links.md) leaves out.

TLS uses X25519 and AES-128-GCM, with no resumption. The Hello names link protocol 19, which is meant to stay, since new formats take a level. The end with the later manifest sends up to 16 certified changes, until they pass 32 KiB. When the level rises, a link to a release that lacks it ends at once.

If a run that was replaced calls again, the node runs twice. The link then goes to the copy that more neighbours have dialled, and the other is refused. A controller says `forked` for as long as it is so refused.

An idle link has a heartbeat every second, and is down after 4 to 5 s without a sound record. It is dialled again after 50 ms, which doubles up to 500 ms. While dials fail, host names are resolved again every 5 s.

The dialler sends a **knock** as its TLS server name: a hash of the secret that the two node keys share. It grants only that port's own budget of handshakes, so nobody can use up another's.

| | bound |
|---|---|
| callers yet to send a whole record | 32, of 2 KiB and 5 s each; the oldest gives way |
| handshakes with a port's knock | 1 at a time, 10 a second |
| handshakes without one | 4 at a time, 5 a second |
| reading a link, and reading the log for it | its [work budgets](../docs/design/work-budgets.md) |
| bytes queued for one link | 804 KiB, and then the link is dropped |

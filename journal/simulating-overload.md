# Simulating overload

These decisions still stand.

Real daemons collapsed once their links or cores were full, and no seed had ever shown it. A simulated frame's delay did not
depend on its size, work took no time, and the simulator ran its own version of the daemon's loop, without the roll call, the
state or the pacer.

## What is modelled

- **Rates are queues with events of their own.** Working out each frame's arrival when it is sent needs fewer events, but a
  new rate would then not apply to the megabytes that are already queued, and lifting a limit is what a seed must test.
- **A node's links share one first-in, first-out queue.** TCP would share a card more evenly among the connections. We did not
  model a congestion window, because the figures below were close enough without one.
- **A turn is paid for before it has any effect**, and frames wait in the socket meanwhile. So a node that lacks cores fills its
  neighbours' socket buffers, as a real one does. The three costs are round guesses. They were not fitted or measured.
- **One class, `Assembly`, joins the parts** for the daemon and for the simulator. The order of a turn's threads and sockets is
  still written twice. The simulator does not space its commits as `CommitPacer` does, and a step between two turns writes all
  links and not only the urgent ones.

## Does it match real daemons?

48 nodes may each receive 12.5 MB/s. The real figures are three runs each of a9480c5. The simulated ones are one run each, a few
commits later, before any change that was meant to cure overload. The simulated wire ratio also counts packet headers, which add 0.03
with the pacer. A simulated publisher drops what is not admitted when the load ends.

    toruscast-lab replay bench/overload/steady.toml --without-faults --mbit 100 --from-s 1 --duration-s 6 --rate-scale 0.573
    toruscast-lab replay bench/overload/storm.toml --without-faults --mbit 100 --from-s 1

The steady runs had 700, 850 and 1,500 messages a second, which are scales of about 0.573, 0.696 and 1.229.

| offered | | real daemons | simulated, rates only | with costs and the pacer |
|---|---|---|---|---|
| 60% | p99, ms | 56 to 57 | 149 | 63 |
| | wire ratio | 1.10 | 1.25 | 1.11 |
| 73% | p99, ms | 103, 233 and 2,165 | 1,794 | 105 |
| | goodput | 72, 72 and 55% | 58% | 73% |
| | wire ratio | 1.10 to 1.13 | 1.27 | 1.10 |
| 129% | p99, ms | 8,566 to 10,322 | 7,822 | 7,668 |
| | goodput | 54 to 62% | 54% | 58% |
| | wire ratio | 1.39 to 1.47 | 1.62 | 1.49 |
| a storm | the others' p99, ms | 2,388 to 2,806 | 1,523 | 2,063 |
| | the same in a calm | 42 | 54 | 57 |

Our first version had only the rates. It collapsed too early: a node that takes a turn for every frame sends many small writes,
whose headers alone came to 0.09 of the payload. With the daemon's own pacer the figures are close to the real ones, so `--mbit`
now turns the costs on as well.

With 25 Mbit/s on each link and 1,500 messages a second, goodput was 52% of the six links' rate. With two cores for all 48 nodes, 10.7 MB/s
were offered and 9.8 delivered, with no collapse. Neither was compared with real daemons.

## Memory and time

48 logs of 100 MB do not fit in a small machine's memory. Short retention would have changed the behaviour under test, and zeros
would have been compressed. So a replay cuts its messages from one pool of random bytes, and a simulated disk stores a pointer for
each sector that the pool holds. The runs above took 0.9 to 1.5 GB, and 21 to 44 s of one core on a busy machine. The profile is flat.

## Seeds

The overload is a seed's last episode, so that the seed keeps its earlier story. With an overload in every seed, 600 seeds took
about twice as long as without, so one seed in four has it. Of the 523 overloads in the first 2,000 seeds, 493 left a backlog. None broke a
promise: the collapse costs time while the limit lasts, and the seeds bound the time only after it is lifted.

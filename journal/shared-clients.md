# Clients that threads or processes share

**The problem.** The client protocol answers requests in order, and a reply carries no id. Two forked workers that used one Python `Publisher` took each other's replies: in one run, 20 of 30 messages
on a forbidden topic were acknowledged. Threads did the same, in both languages. The header said "for one thread", but a pre-forking server or `asyncio.to_thread` shares an object without anybody deciding to.

| option | why not, or where |
|---|---|
| Put ids in replies. | A worker would see that a reply is another's, but would already have taken it from the socket. It also changes the protocol. |
| Reset objects in an at-fork handler. | Servers that fork from C, as uWSGI does, need not run Python's handlers. Comparing the process id at each call works everywhere. |
| Raise an error on any sharing. | This is right for subscribers and reporters. A subscriber that went on in each child would hand every order to every worker. A second thread cannot queue behind a `next()` that may never return. |
| Make it work. | This is what publishers do for threads, and Python's also in a child. |

A Python `Pending` names its message, so a child can tell the parent's outstanding answers from its own. C++'s `next_answer()` cannot, so there a child gets an error.

Python's calls take turns under one lock for each process, since a fork may come while another thread holds the parent's. Threads that share a publisher therefore get one `publish()` at a time. `send()` still pipelines.
The C++ `Publisher` already let one thread send while another read, so a lock for the whole call would have deadlocked those programs. Instead, whichever thread is waiting reads the connection, and files each answer by its number.

A child must also never call `shutdown()` on the socket, which would end the parent's connection too. It only closes its descriptor.

`tests/cluster/test_sharing.py` checks every answer against the log. We did not measure what the checks cost a call.

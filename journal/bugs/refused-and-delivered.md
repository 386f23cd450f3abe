# A publish was *refused*, and was delivered

**How it showed.** In three ways, each with an id.

- A large order waited in one connection, and its retry with `max_wait` in another was refused. Every node then delivered it.
- A controller that was cut off refused every job that named another controller's table. A publisher that could fail over took that as final, and stayed.
- A caller retried a job that had timed out on the first controller. The second refused it, although the job had run.

**Found by** two models that had not written the code, one of them in a record of clients under faults.

**Cause.** Each place chose between *refused* and *unknown* by itself. The failures of a large value were plain strings, and all counted as final. A missing prerequisite was final even on a controller that knew itself to be behind.
The libraries remembered their tries on other controllers for only one call.

**Fix.** `PublishGate::may_be_delivered` decides for every try that is given up before admission, from the kind of its obstacle. With an id, only an obstacle of the message itself gives *refused*.

- A large value's lack of time or receipts, and an upload that ends early, are *unknown*. A value that does not fit a disk or the limit on state is refused only if no other try of its id is under way, since that may hold the room.
  A first version called all of these *unknown*. A model that had not written it showed that one oversized table then held up a `ReconnectingPublisher`'s orders for 60 s.
- A missing prerequisite is refused only once the controller has waited its 2 s, and a quorum has confirmed that it has all that was settled when the request came. It waits up to 5 s for that.
- Both libraries remember which controllers may have sent each of 65,536 ids, across calls.
- Python's `publish_large` raised `Refused` for a changed file even with an id, and now raises `Unknown`.

**Cost.** A `ReconnectingPublisher` tries such a publish until `give_up_after`, where it used to pass the refusal on.

**A try that lay unread in another connection** was judged only when its turn came, and passed if the obstacle had gone by then. The daemon cannot see such a try, but it can see that a connection has unread input. So `RefusedIds` keeps the id and the content of each refusal, and refuses the same message on those connections until they have none. Any other connection is judged anew, since its caller may have mended the cause.

We did not answer *unknown* whenever another connection has unread input. Beside one busy publisher, no publish with an id would ever have been refused. The cost of the fix is one system call for each connection in a turn with such a refusal. A caller that mends the cause, and sends the same message on a connection that has been backlogged ever since, is refused again.

**What remains.** The daemon keeps 1,024 such refusals. It cannot know of a try that has yet to leave its client, and a new process cannot know what an earlier one has sent through another controller.

**Test.** `Daemon` and `test_a_later_call_is_not_refused…` in `tests/cluster/test_refusals.py`. All fail on 0.4.0, but the one for a value that does not fit.

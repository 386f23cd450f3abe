# The C++ publishers gave a message the answer of the one before

**How it showed.** A `ReconnectingPublisher` with two controllers acknowledged orders under the seqs of others when its controller hung and then restarted or woke. The last such order was never sent again, so it was acknowledged and in no stream.
A plain `Publisher` did the same after its `on_progress` had thrown `client::Error`. A pause during a large upload made a sound order *refused*.

**Found by** a model that had not written the code, with launchers that pipelined their orders. The seeded tests had used only the Python library.

**Cause.** Replies carry no ids, so only their order pairs them with the messages. `PublishConnection` took every `Error` inside a wait for the loss of the connection, and answered the oldest message *unknown*.
But the watch on the controller and the user's callback also throw there, while the connection is sound. The real answer then went to the next message. In the same way, an upload took the watch's error for a changed file.

**Fix.** An answer is a frame from the daemon, or *unknown* once this very connection is lost for good. Any other exception passes through and uses up no answer. If it interrupts a write, nothing more is sent on the connection.
An exception type for a lost connection would not have been enough, because the watch asks for the status on a second connection, and would throw that type too.

The same mistake was in two more places. The answer of a `publish()` that had thrown went to the next `next_answer()`, and is now dropped. `send_all()` could throw for a changed file after it had sent some of its messages, and now reads the small files first.

**Cost.** A `client::Error` from `on_progress` now reaches the caller, as other exceptions always did.

**Test.** `tests/cluster/test_own_answers.py` drives both libraries from a seed, under hangs, pauses, restarts and throwing callbacks, and compares every answer with a third node's log. Both C++ cases fail with the library of 0.4.0. Python passed them before too.

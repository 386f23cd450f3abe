# A `ReconnectingPublisher` never sent its message after a reimage

**How it showed.** A controller that had seen 65,536 ids came back on an empty disk. The next message blocked until `give_up_after`, while new publishers were served.

**Found by** an independent test of the clients.

**Cause.** The library made its id from the recovering node's `delivered`, which was 0. The controller could never judge that id, and the library could not know that it was safe to make another.

**Fix.** After KeepOrder, *unknown* says whether the try was admitted. While no try of a message can have been, each try gets a fresh id. The libraries also look whether the daemon has hung up before they write, so that such a write does not count as a try.
An independent test then killed the daemon again while it held such a try, and the message ended *unknown*. So they now make no first try while the controller says that it is recovering.

**Cost.** One extension in the client protocol.

**Test.** `test_it_publishes_after_a_busy_controller_has_lost_its_disk` in `tests/cluster/test_resending.py`.

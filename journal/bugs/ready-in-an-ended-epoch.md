# Hosts with the config of an ended epoch were `ready`, and `get` gave replaced values

**How it showed.** A source moved out of its rack in a renumbering, and that rack booted with its old configs. The new epoch acknowledged newer values. For good, 19 of the rack's 27 hosts said `ready`, printed the old value of one key, and said that another had not been published.

**Found by** an independent tester, on real daemons.

**Cause.** Within an epoch, a controller's neighbours know where its stream ends. Past the end of the epoch it goes on among other neighbours, but a node treated that end like any other last entry.

**Fix.** A source whose newest entry ends the epoch of the node's config is `catching-up`, and not at a standstill either.

We did not limit that to daemons which have restarted since, because a block that is cut off before it is stopped has the same fault.

**Cost.** No node is `ready` from the first `end-epoch` until it has its new config, and `get` and `apply` refuse the state of each source that has ended. A compromised controller can bring that about until it is revoked, as it can with an unfinished entry.

**Test.** `test_nodes_with_the_config_of_an_ended_epoch_are_not_ready_and_answer_no_get` in `tests/cluster/test_renumbering.py`.
Other tests there waited for a controller's node to be `ready` after another source's end. They now wait for its own source to be, and for the node to give that end as its reason.

# `apply` skipped orders in silence after a stream had begun anew

**How it showed.** Every log was emptied, as the error for an old log format advised. Of 15 new orders, an `apply` with its cursor at 11 handed over 4.

**Found by** an independent tester, who tried an upgrade. The holes in the first fix were found by that tester and by review.

**Cause.** A cursor held only the cluster's name and seqs, and nothing noticed a cursor beyond the stream's end.

**A first fix that was not enough.** `apply` exited if a `ready` source stayed below the cursor for 5 s, and compared a hash of the last message that it had handed over with the log.
A new stream that had passed the cursor still went unnoticed if nothing had been handed over yet, if retention had taken that message, if the new stream had the same message at
that seq, or if it began while the program ran. On a state topic a running `apply` ignored a new value whose seq was below the old one. And while that old message
was being repaired, no later one was handed over.

**Fix.** The cursor holds an anchor for each source: the index and digest of an entry that is no older than its place. The hash chain makes that cover every message
that the cursor has passed. After each connection `apply` asks the node for that entry, or for the next one, which names it too, and moves nothing until they agree.
The check holds while the subscription is open, since the daemon is then the same. Where it fails, an ordered topic exits 1, and a state topic hands over that controller's keys again.
The runbook also has [a procedure for upgrades](../../docs/guide/runbook.md#upgrading-to-another-protocol-or-log-format), with a new cluster name.

**Cost.** A new client request, FindEntry, so `apply` waits for a daemon of its own release. A status for each batch of notices, and so up to ten a second for other topics' messages.
On an ordered topic, the cursor of an earlier release has no anchor and is refused until an operator has run `apply --accept-gaps --count 0`. So is one whose anchor and next entry have both
been trimmed. A node that has come back with an older disk hands over nothing of a source until it has reached the anchor.

**A stream that is the same byte for byte** is taken for the old one, and that is harmless. To publish the same messages again does not make one: each entry names the controller's incarnation, whose step
is the millisecond of its start modulo 65,536. If even that is the same, the program has been handed exactly the new stream's messages up to the cursor, under the same seqs. The logs are then those that a restore
of all disks would give, where a second run of those orders would be wrong, so no reader of them could do better.

**Test.** In `tests/cluster/test_apply.py`: the `test_it_refuses_…` tests, `test_a_cursor_that_names_no_stream_needs_the_operators_word`,
`test_a_state_topic_converges_on_a_stream_that_has_begun_anew` and `test_the_repair_of_a_message_that_it_has_handed_over_holds_up_no_later_one`.

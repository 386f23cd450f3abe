# `publish --jsonl` refused the lines that `subscribe` prints for a transaction

**How it showed.** The other lines were published, so a replay left part of the state.

**Found by** an independent test that replayed other systems' bug reports.

**Cause.** The parser did not know the member `transaction`.

**Fix.** Passing that member over would have replayed a transaction in pieces. `LineGrouper` gathers its lines into one request, and each line is answered with its own seq. If any line is missing or refused, all are refused.
A first version let the first lines be missing, since `subscribe` leaves deletions out unless it is asked for them. An independent test then had it publish two puts of three, from input that was cut.

**Cost.** A transaction with deletions can be replayed only from `subscribe --deletions`. The refusal says so.

**Test.** `test_subscribed_transactions_and_deletions_are_published_again_as_such` and `test_no_part_of_a_broken_transaction_is_published` in `tests/cluster/test_publish_inputs.py`.

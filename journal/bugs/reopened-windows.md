# A liar that closed and reopened its windows was sent 47 MiB a second, where the documents promise 2

**How it showed.** `AttackOnARelay.ClosingAndOpeningWindowsWithoutEnd`, as it stood at a9480c5, failed. In ten simulated seconds the liar was sent 491 MB of copies, against a bound of 27 MB.
That wastes a node's time and one link. It gives no wrong answer.

**Found by** a review of changed tests.

**Cause.** The allowance for reopened windows [had been removed](../lanes-without-a-clock.md#allowances), which left only the read budget of 16 GiB. The test was kept passing by lowering that budget to 4 MiB,
and [the promise](../../docs/design/spare-trees.md) stayed in the documents.

**Fix.** The allowance is back, at its old size. It only delays copies that the same child has been sent before on the same connection, so it has no say in what is decided.
A vote without its shard is charged only the fixed cost of a copy.

**Cost.** A healthy child that has been sent 4 MiB twice gets further repeats at 2 MiB a second, as at a9480c5. Narrowing a lane counts too, since it closes the window.
Simulated replays of 3 to 6 s of `slow-hops.toml`, `storm-others.toml`, `lanes.toml` and `overload/steady.toml` gave the same goodput and latencies with the allowance as without. A liar can still have old entries read for it by pulling them or by connecting anew,
within [the read budget](../../docs/design/work-budgets.md#the-read-budget).

**Test.** That test, with its old settings and bound, and the planted bug `windows-reopened-without-a-limit`. Its version with the small budget stays beside it.

# A removed controller lost its publish ids

**How it showed.** A removed controller was restarted. Its neighbours and it were then reimaged one by one, each `ready` before the next. Once it was added again, it waited for `forget-ids`.

**Found by** an independent check of the promises.

**Cause.** Neighbours get lost ids back only from their controller's host. A host that started with its controller removed neither kept the ids nor answered for them.

**Fix.** It does both, as it would for a running controller.

**Cost.** The host keeps up to 3 MiB of ids in memory and on disk. One that has another controller by now keeps only that one's.

**Test.** `test_a_removed_one_still_has_its_ids_after_every_holder_has_been_reimaged_in_turn` in `tests/cluster/test_idle_controllers.py`.

# A revocation with a good seq exited 0, though the good keys were gone

**How it showed.** The attacker's last entry had no stamp, so every node dropped its table. `config push` then reported plain success.

**Found by** a review of [the fix that made the push report a failed good seq](one-deletion-voided-the-good-seq.md).

**Cause.** An empty table has the right fingerprint, so the sentinels vouched for it.

**Fix.** The push exits 1, and names each topic that the last stamp lacks although its version of the manifest has it. To void the good seq would cost the keys of the other topics too.

An independent test of that fix sent one more entry, whose stamp kept the topic again, from that entry on. So the push also names a topic that has begun again after the good seq, though no version had dropped it.
That takes the entry before the new beginning. If the controller's log has trimmed it, the push names the topic unless a key up to the good seq is left. It used to say nothing then.

The keys stay gone. A rule that such a stamp is not valid would not save them, since a compromised controller can delete each key anyway, and nodes keep only the newest value.

**Cost.** After retention, the push also exits 1 for a topic that honestly began late and has no key from before the good seq.

**Test.** `test_the_push_fails_if_an_entry_without_a_stamp_has_taken_the_good_keys` and the three tests after it, in `tests/cluster/test_revoked_state.py`.

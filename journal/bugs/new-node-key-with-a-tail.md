# Restarted neighbours waited without saying why, after their controller's node key had been replaced in mid-send

**How it showed.** Two neighbours held an entry that the old key had countersigned. The other four restarted with only the new key, could not take it over, and stayed `catching-up`.

**Found by** an independent tester, who attacked [the poll](old-disks-lose-a-publish.md).

**Cause.** A neighbour inherits only what the controller's node key has countersigned. Otherwise two liars with a stolen signing key could lock it on a forgery.

**Fix.** The wait stays, since it is what keeps such a forgery out. At first `status` only advised listing the old key again, or forcing the neighbours. But `key revoke` had erased that key from the site's folder,
and on a neighbour it would have given a thief the controller's link. Forcing the controller cannot help if three neighbours hold the entry, which may then have been acknowledged.

Now `key revoke` keeps a controller's old public key, and the setting `former_node_keys` has it accepted in countersignatures alone. A forgery then still takes the signing key as well.
We do not accept former keys for good: a discarded disk has both of a controller's old keys, and a signing key that was revoked by `last_seq` can still sign an entry without messages.

**Cost.** That case needs an operator, and two rolls of seven hosts.

**Test.** `LostNodeKey` in `tests/cluster/test_revocation.py`, and `HeldEntry.IsNotTakenOverWithoutTheControllersCountersignature`.

**Later.** An entry is now judged by the node key of [its own version of the manifest](../replacing-keys-live.md), so this case needs no operator.

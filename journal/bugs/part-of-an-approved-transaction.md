# Part of an approved transaction could be published alone

**How it showed.** The approvers signed a transaction of two keys. Anybody who may publish the topic, or a thief on its controller, sent one of the two with those approvals, and every node took it.

**Found by** the design of [approvals](../approvals.md), and listed again by a model that had not written the code.

**Cause.** A signature covered one key and its value, so that a takeover can copy each key by itself, and a later change can replace one key of the two.

**Fix.** When `approve` is given several keys, each signature also names the others, and so does the key's record. The gate gives such a change only once each of the others has had its change or a later one, in any controller's tree. An honest controller refuses a part. Approvals in the earlier form still count, each by itself.

| rejected | why |
|---|---|
| A rule of validity that asks for all the changes in one entry | A takeover copies only the keys that are still in force, and a compromised standby could use any exception for that. |
| Each record names only the next key | A later change of that key would hide the rest. |
| The file has signatures of both forms, so that it serves at level 3 too | A thief would use those of the earlier form. |

**Cost.** A script that approved a few keys in one command and published them apart is now refused, and two of our own did that. Such approvals need level 4, so until then the keys of a transaction must be approved one at a time. A record is 8 bytes longer for each other key, so with many approvers or keys a transaction may hold a few less than 32. A thief can still replace a key's value by the withheld part, as it can stop the topic. More than 32 keys in one command are no transaction, and are approved each by itself.

**Tests.** `ApprovedTransaction` in `tests/standby`, and `test_the_approvals_of_a_transaction_serve_for_no_part_of_it` in `tests/cluster/test_approvals.py`.

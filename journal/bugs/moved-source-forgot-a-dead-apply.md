# Moving a source made its new host forget a dead `apply`

**Found by** a model that had not written the code, by following the guide on renumbering.

**How it showed.** `check` went from CRITICAL to OK, and `--wait applied` succeeded for an order that the dead `apply` never ran.

**Cause.** Only a host's own `results` file says which `apply` it expects. The runbook's way of seeding keeps that file, but two other pages had their own words for copying a data folder.

**Fix.** Both now point to the runbook. No code can help, since no other node has that record.

**Test.** It has none of its own. The runbook's way has one.

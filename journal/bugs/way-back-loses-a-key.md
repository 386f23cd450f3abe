# The way back from a renumbering lost the signing key of a controller that the renumbering had added

**How it showed.** The new controller published, and the cluster went back to a copy of the site's folder. At the next renumbering `init` made another key for that source. The controller stayed `recovering`,
and a node that was replaced later was stuck on the first key's entries.

**Found by** an independent tester.

**Cause.** The copy was older than a key that had signed delivered entries.

**Fix.** `init` refuses a new source together with a new epoch, and [the steps](../../docs/guide/renumbering.md) say to add it once every controller is `ready`, when there is no more need to go back.
`init` cannot see the cluster, so it does not notice a second run that comes too early. The script that first showed this now ends at the refusal. The way back has since been [removed](way-back-forks.md).

**Cost.** Such a controller takes a roll of its own.

**Test.** `test_a_renumbering_needs_a_receipt_for_every_source_and_so_adds_none` in `tests/cluster/test_site.py`.

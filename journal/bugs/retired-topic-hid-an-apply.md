# Retiring a topic hid an `apply` on its other topics

**How it showed.** The retired topic had to leave the installer's grant. The node then no longer counted that installer at all, so a table on which it failed was `succeeded`, `check` was OK, and the job after the table ran.

**Found by** a model that had not written the code, on real daemons.

**Cause.** A program's right to report was judged for all its topics together.

**Fix.** It is judged for each topic. Reports on the others are taken and dropped, and the daemon logs that.

**Cost.** A program that gains another of its topics must connect again, and shows as dead for a second.

**Test.** `test_one_that_loses_one_of_its_topics_is_still_heard_on_the_other` in `tests/cluster/test_apply_reports.py`.

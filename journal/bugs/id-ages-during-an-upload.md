# An id aged while its large value was on its way

**How it showed.** On a busy controller a `ReconnectingPublisher` never published a large value. And the timely retry of a large value with a plain id was delivered twice.

**Found by** an independent test of the clients. The second form showed when the test was written.

**Cause.** The id was judged only once the value had spread, and 65,536 other ids could pass meanwhile.

**Fix.** The daemon looks the id up when the upload begins, and pins what it has found (`DedupCache::pin`). If another connection uses the id meanwhile, the pin records that too.

**Cost.** One small record for each upload, which every other id is compared with.

**Test.** `test_an_id_does_not_age_while_its_large_value_is_on_its_way` in `tests/cluster/test_resending.py`.

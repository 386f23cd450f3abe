# A retry was refused, although its first try was delivered everywhere

**How it showed.** A publish ended as *unknown*. The controller was then restarted to retire the topic, or to take away the publisher's grant, and the retry with the same id was *refused*,
which says that it will never be delivered. So was a retry with an `after:` id that reached an old copy of the controller.

**Found by** three independent testers.

**Cause.** The topic and the grant were checked before the id was looked up. An `after:` id that named a seq beyond the controller's own was taken for a mistake.

**Fix.** Before either refusal the id is looked up. On a retired or deleted topic a retry gets its first seq. A first version looked only on retired topics, but ids outlive those, as a tester showed. A client without the grant gets *unknown*, as does any whose id cannot be judged yet.
An `after:` id beyond the controller's stream gets *unknown*.

**Cost.** A mistyped `after:` id is now *unknown* and not refused. So is a publish with an id, on a topic that is not allowed or without a grant, while the controller recovers.

**Test.** `test_after_its_topic_has_been_retired` in `tests/cluster/test_retries.py`, the retry in `tests/cluster/test_rights.py`, and `tests/log/publish_ids_test.cc`, where one line had pinned the refusal.

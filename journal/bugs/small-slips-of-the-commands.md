# Small slips of the commands and the guides

**Found by** models that had not written the code, as leads. All but the fourth had been seen on real daemons.

| how it showed | cause | fix | test |
|---|---|---|---|
| `get`, `history` and `delete` could not name the key `++`. | CLI11 ends a subcommand at that word. | Every command that names keys hides it from the parser, as it does a key in brackets. | `test_a_key_may_be_two_plus_signs` in `tests/cluster/test_keys.py` |
| With `skip_gaps = false`, one neighbour that was behind retention made `check --torus` report a stalled stream. | It abstains for good, and reported that as the stream's trouble. | It reports only its own state. | `ANeighbourThatIsBehindRetentionDoesNotCallTheStreamStalled` in `tests/rollcall/report_test.cc` |
| New hosts of a grown torus warned of lost messages that they never had. | They leap to the receipt's entry, and the hole before it cannot be filled. | `check` does not warn of a loss that begins at seq 1, which is like any trimmed log. `status` still lists it. | `test_growing_the_torus_around_a_controller_whose_stream_has_been_trimmed` in `tests/cluster/test_site.py` |
| `applied --follow --after` took a seq far beyond the stream, such as another controller's, and then passed over every order in silence. | Nothing compared it with the stream. | A controller that has recovered refuses it. A foreign seq within the stream still passes. | `test_what_cannot_be_followed_is_refused` in `tests/cluster/test_followed_results.py` |
| After `force-fence`, a successor stayed `recovering`. | The guide has three neighbours emptied, and did not say to seed one. | It does now. `status` already did. | none; it was played once by the new text |
| A host with a new address got no links if it was rolled first. | Its neighbours still had the old one. | The runbook rolls it last. | none |

**Left as it is.** `list` gives a key's publisher and time only if it has had to read the value, which it does for long keys. It promises only keys and seqs, and the rest would cost a read of every value.

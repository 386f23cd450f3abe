# Who published a message, and when

A site that tried the product could not tell from a log who had sent an order. From level 3 on, each message has its publisher's user id and the controller's time, under the controller's signature.

## The format

The budget was 1% of the log on real orders, which take about 2,100 bytes each there, and no work for relays. A second bound turned out to be the harder one:
the largest message leaves only 3 bytes of an entry's body free, and an entry cannot grow while level 2 shares its frames. These sizes are by arithmetic.

| option | bytes a message | verdict |
|---|--:|---|
| An attribute, as bit 25 was reserved for | 16, or 10 without a length | The largest message of level 2 would be refused at level 3. |
| The same with varints | 7 to 11 | So would it. And the cost would depend on a site's user ids. |
| Once in each entry, with differences in the messages | 2 to 3 | A value that outlives the log, and a takeover's copy, would need a second encoding. Each reader of a message would need its entry. |
| **Narrow lengths pay for it** | 2 | Chosen. Topic, key and id had a u32 length each, and need 1, 2 and 1 bytes. That frees 8 of the 10. |

So it costs 0.1% of the log. The fields have fixed widths, so a relay's one walk over the messages gains a branch and three loads. A message carries its own origin wherever it goes, and the state's files needed no change.

## Whose message is it?

| message | origin | why |
|---|---|---|
| a retry with an id | that of the try that was taken | The origin is no part of the content hash. |
| each part of a transaction, and its approvals | the request's | |
| a large value | the time at which its message is admitted, after the bytes have spread | So times rise with seqs, unless the clock steps back. |
| a takeover's copy | its original's, or none if that has none | Otherwise one takeover would put the operator's name on every table. The price is that the id belongs to the former owner's host. |
| a takeover's records and deletions, and a pushed change | whoever asked | A takeover that a restart has resumed has none, and nor has a renewal. |
| a value in `history` that the log has trimmed | that of the copy which its rollout saved | We did not put the id into the rollout's record, since any publisher can write that. |
| a withdrawn value in `history` | that of the first record which names it, while the log has that | Its copy has gone. |

The daemon's log names who asked for a takeover or a forcing. Most forcings change one node alone and have no message that could carry it.

The lines of text from `subscribe` and `log dump` change only with `--who`, and `get --json` not at all, since scripts read them.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/clients.md), which has the main rules.

### Who and when

From level 3 on, the controller records in each message its publisher's user id, as the kernel of that host names it, and the time at which it took the message, by its own clock. Its signature covers both, so only a compromised controller can falsify them.

`log dump` takes `--who` too, and `history` has a column for each. In the JSON of these three, and in both libraries, they are `uid` and `published_unix_ms`. Neither is given for a message from level 2, and `log dump --jsonl` then has `null`.
A retry keeps those of the try that was taken, and the copy that a takeover makes keeps those of its original. The takeover's own records name whoever asked for it.
The daemon also logs each `take-over`, `skip-gap`, `forget-ids` and `force-` command that has an effect, with the user id and the process that asked.

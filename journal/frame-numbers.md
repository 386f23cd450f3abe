# Numbering frames, and room to extend them

## The problem

A frame's number was its place in a `std::variant`, and so was a client request's. Two features that were written side by side
renumbered each other. Any new field needed a new protocol version and so a stop of the whole cluster, because a frame with a byte too many counted against
its link. Two frames had dodged that with optional fields that were told apart by their sizes, which works for one field of each size.

Frames also passed three listeners in a chain, each of which took out its own. The last ended in `else return false`, and the
client's dispatch in `else if (skip_gaps())`. So a frame without a handler would have blamed a healthy neighbour, and a request without one would have
given the operator's consent to skip messages.

## What was chosen

- Each kind has a constant `kType`, in its feature's range. The link frames were renumbered once for that. The client's numbers stayed.
- Optional fields are tagged extensions after the fixed ones: a u8 tag and a byte string. A fixed field still costs no tag.
- `Router` looks the first byte up in one table. A `Service` decodes its own kinds with `FrameSet::dispatch`, which builds no variant.
- A new feature's frames cross the links as an opaque `ServiceFrame`. That costs one allocation and one copy for each frame sent, and a new kind
  rebuilds only its own feature. The roll call and the state stay in the variant, because the lab's liars rewrite their fields.

Five mistakes were made on purpose, and each failed to compile: a frame's number used twice, a request's number used twice, a number outside its range, a frame without a handler, and a request without one.

## Options that were not built

| option | why not |
|---|---|
| A schema library, such as Protocol Buffers | Signatures, MACs and the fuzzers rely on each value having one encoding, and a Copy's shard is read in place. |
| Fields appended without tags | Two features cannot add to one frame independently, and each optional field forces those before it to be sent. |
| Ignoring every unknown frame | A garbled frame would no longer show a bad link. Only the types from 192 are ignorable. |
| Ignoring unknown extensions in requests too | An older daemon would send a message that was meant for a few nodes to all of them. |
| Retiring the bare Subscribe, and one of the two ForceRecovery requests | They are in the documented client protocol, and each now costs a handler of one line. Programs would break, and users would gain nothing. |

## Figures

Nanoseconds for one frame, as the best of 3,000 batches of 5,000, in each of three alternating runs on a busy machine. The first two rows are decoding and
the choice of a handler, without the virtual calls, of which there were three and now is one.

| | before | after |
|---|--:|--:|
| receive a Copy | 16.8 to 18.1 | 10.5 to 14.4 |
| receive a Window | 17.1 to 17.6 | 4.6 to 9.3 |
| decode a Publish | 5.6 | 8.7 to 9.5 |
| encode a Delivery | 77 to 81 | 75 to 81 |

The first form of the client's decoder took 16 to 24 ns for a Publish. `[[gnu::flatten]]` alone brought that to 9. The last 3 ns were left.

On the wire, a RangeAdvert's firm hearsay shrank from 8 bytes to 6, its generation grew from 2 to 7, and a RollCall's seq from 8 to 13. So simulated runs
are not identical. Seeds 0 to 299 passed before and after, with 40,017 and 40,059 messages acknowledged. The 86 seeds that once failed still passed, and the three of the known issues still stalled in the same way.

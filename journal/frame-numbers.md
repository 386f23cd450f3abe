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

## The exact forms

These are the details of 0.4.0 that [the wire format](../docs/reference/wire-format.md) leaves out.

### The entry

| field | type | |
|---|---|---|
| count | u32 | of messages; may be 0 in an entry that closes a recovery or announces state topics |
| marks | u8 | 1 if [a publisher was held back](../docs/design/flow-control.md) since the entry before, plus 2 if one waits for this entry to [settle](../docs/design/quorum.md), plus 4 if the manifest is there, plus 8 if the note is, plus 16 if it leaves out seqs after a forced start. That takes a version at level 3, and a multiple of 2^32 seqs from 2^40 to 2^44, ending at 2^52 at the latest. Plus 32 if the spans are there, which takes level 3 too |
| note | u64, u64, u64 | the first earlier seq that the controller has not seen settle; then the first and the last seq that were [trimmed before it had](../docs/design/quorum.md). 0 stands for none. It is left out if all are 0 |
| spans | bytes | from that last seq backwards, pairs of varints: so many were trimmed, and so many before those had settled. All that is left down to the first is in doubt. It has 1 to 96 bytes |
| countersignature | bytes | Ed25519, by the controller's node key: of the same statement as the signature, with the signature's commitment in place of the countersignature. For RSA that is the SHA-256 of the public key, and for Ed25519 the public key and the signature's first 32 bytes, each as bytes. In entries of log format 14 it is empty. See [stolen keys](../docs/design/consensus.md) |
| stamp | bytes | only from a controller that keeps [state](../docs/guide/current-state.md), or may publish a topic that another keeps; 1 to 1,100 bytes. It must not lower a [claim](../docs/guide/standby.md) of the entry before |
| nonce | u64 | random, and only in an entry that closes a recovery. Its stamp is always there, and may be empty |

The signature is RSASSA-PSS with SHA-256 and an empty salt, exactly as long as the modulus, or
Ed25519 with a canonical scalar, as the controller's key is. Neither has a second valid form.

An entry that is signed alone must have an empty `stretch`, so each entry has only one form. A bitmap of targets begins with a set bit, and does not end in a zero byte.
Bits below 28 take a version at level 3. Any other bit, or an attribute that is empty or 0, is malformed. A message's data and targets come to at most 66,060 bytes, and with its key and attribute 26 to 67,084.

### Compressed blocks

A controller compresses data of 256 bytes or more if that saves an eighth. At level 3 it uses Zstandard for up to 16 MB a second, and LZ4 for the rest. A node decompresses it only for a client, and the C++ `Subscriber` does that itself.

A block must match only bytes that it has already produced, and produce exactly the message's size. An LZ4 block must end exactly after a sequence's literals.
A Zstandard block must use up each of its bitstreams exactly, leave reserved bits 0, and name no table of an earlier block. A Huffman tree has at most 11 bits and a symbol of weight 1, and codes at least one literal, or six in four streams.

### Proofs and publish ids

`proofs` is eight `bytes`, one for each of the controller's ports, and empty where that acceptor has not made the statement. A proof is the u64 nonce that its author knows for each acceptor,
and a 16-byte HMAC-SHA-256 for each key of each acceptor, in any order. The key of two nodes is the SHA-256 of `toruscast acceptors` as bytes and the X25519 secret of their node keys.
The MAC covers `accepted` or `disowned` as bytes, the cluster's digest, source u32, generation u16, the author's port u8, those nonces as bytes, index u64, digest, and the promised
incarnation u64, or 0. A Poll's MACs cover `poll` as bytes, the cluster's digest, source u32, and the frame with no MACs.

A standing is 0 if the acceptor has lost its disk and abstains, 1 if it has lost it and may vote, 2 if it has restarted and abstains, and 3 once it has caught up.

A short digest is the first 16 bytes of a SHA-256. A record of publish ids is a seq as
u64, the short digest of the topic and the id (each as bytes), the short digest of the record before, and the message's content hash as u64. A record's own digest leaves that hash out if it is 0,
as it is for a message that has none. The content hash is the first 8 bytes of the SHA-256 of the key as bytes, the SHA-256 of the uncompressed data, the targets as bytes, and a u8 that is 1 if the message expires; 1 stands in for 0.

### Statements

A statement is: era varint, run u64, number varint, microseconds since the sentinel's start varint, its version of the manifest u32 and the first 16 bytes of that version's digest, the anchor as a short digest, and flags u8: 1 if it has caught up in this run, plus 2 if it states runs, which takes level 3.
Its [ballot](../docs/guide/manifest.md) follows: in doubt u8, whether it has chosen a change u8, and if so that change's digest and its vote as bytes, which may be empty.
Then come, by rising source, the streams that have an entry or are in doubt: source u32, last index varint, its digest, the index up to which it holds them all varint, and a varint of twice the last index that it trimmed unsettled, plus 1 if it is in doubt.
If it states [runs](../docs/design/quorum.md), each stream ends with a varint of twice the seq at which its run begins, plus 1 if it lacks state. A seq of 0 promises nothing, and at least one stream has another.

From 2^40 on, numbers form series of 256. A statement is *interim* for a neighbour that has an earlier one of the same series, and is then sent only if that neighbour wants it.

The sentinel's node key signs `toruscast statement` as bytes, the cluster's digest, epoch u64, its node u32, and the SHA-256 of the statement.
For a Response it signs `toruscast response`, the same three, the last token of the path, and the run, the number and the time.
For a vote it signs `toruscast manifest vote` as bytes, the digest of its version, its place in the set u8, and the change's digest.
Each step of a path is two u8, which count the tokens before and after the present one, and then those tokens. The next token is the short digest of them all.

### Acks

An [ack](../docs/design/quorum.md) is: source varint, a u8 of twice the sentinel's place plus 1 if it has all of that source's state, index varint, the seq at which its run begins varint, and a MAC of 8 bytes.
The MAC is SipHash-2-4 of the entry's digest, source u32, sentinel u8, index u64, that seq u64, the flag u8, the sentinel's version of the manifest u32 and the first 16 bytes of that version's digest.

The sentinel's node key agrees one secret with the controller's node key, and one with its exchange key if it has one, each for the purpose `toruscast acks of CLUSTER`. The MAC's key is the first 16 bytes of the SHA-256 of those secrets.

### Fence ballots

A [fence ballot](../docs/guide/revocation.md) is the version u32, a serial u64, a list of reports, a proposal, a lock, and a vote as bytes. An *end* is source u32, index u64, digest, and u8 for good state.
A report is the last logged index u64 and an end. A proposal or a lock is its round u64, a list of ends, and a list of signatures like those of a CertifiedChange.
If any end has [findings](../docs/guide/revocation.md), those of all ends follow the vote, in order, and a fence step lists them under tag 15. Each is a u8 for a false stamp, a u8 for known deletions, and a list of the first eight bytes of each deleted key's slot.
A stop statement is the version u32, a serial u64, a u8 that is 1 if its author has caught up, its last vote as index u64 and digest, a u8 that is 1 if it has kept its disk, its last logged entry likewise, the next index u64, a list of the digests that it is locked on from there, and the index u64 up to which it finds the state good.
Its author's number is the place of the source among those that are revoked, times the links of a node, plus the controller's port to it.

### Receipts for blobs

For a Receipt the sentinel's node key signs `toruscast blob receipt` as bytes, the cluster's digest, epoch u64, its node u32, the id, the ticket and the u8.
A ticket with the highest bit set belongs to an offer that follows its message, and ends in the low 32 bits of that seq. A node then vouches only if it keeps the blob for that message, or has kept it.

### Shards

With m trees the majority is k = m/2 + 1, rounded down. The entry is padded with zeros to a multiple
of k bytes and cut into k shards. The other m - k shards are Reed-Solomon parity: the rows of ISA-L's
`gf_gen_cauchy1_matrix(m, k)` over GF(2^8). The trees carry the m shards in order, cyclically, so that the last shard goes to the last
port of the longest axis. Of equally long axes, the last counts. Any k shards rebuild the
entry, and it counts only if it hashes to the digest that a majority voted for.

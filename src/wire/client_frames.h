// What a local client and its daemon say to each other. See docs/reference/client-protocol.md.
#pragma once

#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "wire/apply_frames.h"
#include "wire/codec.h"
#include "wire/entry.h"
#include "wire/key_requests.h"
#include "wire/manifest_requests.h"
#include "wire/result_requests.h"
#include "wire/value_requests.h"

namespace toruscast {

// A client's first bytes. The last of them is the protocol's version.
constexpr std::string_view kClientGreeting = "TCC1";
// The Goodbye for a request that the daemon does not know. Clients recognise it by this text.
constexpr std::string_view kNotOurProtocol =
    "that is not version 1 of the toruscast client protocol; use the toruscast command or the "
    "client library of this release";

// Each frame is a u32 length, then that many bytes: its `kType` and its `fields()`, which may end
// in extensions. Decoded frames point into the bytes that they came from. Programs in other
// languages depend on the types and the fixed fields, so those never change.
constexpr size_t kLengthBytes = 4;

// A Delivery is about this much longer than its message's topic, key, id, data and targets.
constexpr size_t kDeliveryOverheadBytes = 72;

constexpr size_t kKeysInReply = 512;

inline auto message_fields(MessageView& message) {
  return std::tie(message.topic, message.key, message.publish_id, message.expires_unix_ms,
                  message.data);
}

namespace request {

struct Publish {
  static constexpr uint8_t kType = 1;
  MessageView message;
  // True, and the hostlist of the nodes that are to act on it. The flag keeps an empty list, which
  // is refused, from standing for every node.
  Extension<1, std::pair<bool, std::string_view>> to;
  // The size of a large value. Its bytes follow this frame, and the message has no data.
  Extension<4, uint64_t> value_bytes{};
  // An encoded Transaction. The message then has only its topic and its id.
  Extension<5, ByteSpan> transaction{};
  // True, and the source whose seqs the transaction's conditions name.
  Extension<6, std::pair<bool, Source>> if_source{};
  // True, and a seq that the stream had reached before the first try. It makes any id as safe to
  // retry as one of the form "after:SEQ:NAME".
  Extension<7, std::pair<bool, Seq>> first_tried_after{};
  Extension<8, ByteSpan> after{};       // the encoded prerequisites of an order
  Extension<12, ByteSpan> approvals{};  // the text of files from `toruscast approve`
  // Nothing is sent. It is acknowledged, with the seq 0, unless it lacks approvals.
  Extension<13, bool> only_checks_approvals{};
  auto fields() {
    return std::tuple_cat(message_fields(message),
                          std::tie(to, value_bytes, transaction, if_source, first_tried_after,
                                   after, approvals, only_checks_approvals));
  }
};
struct Subscribe {
  static constexpr uint8_t kType = 2;
  bool from_start = false;
  bool with_data = true;
  std::vector<std::pair<Source, Seq>> after;
  std::vector<std::string_view> topics;
  enum Option : uint8_t {
    kAttributes = 1,  // each Delivery and Gap has its extensions
    kAllTargets = 2,  // also the orders that name only other nodes
    kProgress = 4,    // a Progress before each Delivery and Gap, and soon after other messages
    kStateWithoutData = 8,
    kCompressedData = 16,   // data may come as it is stored: see Delivery::decoded_size
    kDeletions = 32,        // otherwise they are left out, since they would look like empty values
    kLargeValues = 64,      // otherwise a message with a large value shows as a gap
    kRolloutRecords = 128,  // also the state messages that hold a rollout's record
  };
  Extension<1, uint8_t> options;
  Extension<2, bool> wants_withheld{};       // otherwise state that a revocation withholds is a gap
  Extension<3, bool> takes_zstd{};           // otherwise kCompressedData holds only for LZ4
  Extension<5, KeyFilter> only{};            // of the state messages, only those with these keys
  Extension<6, bool> takes_shared_buffer{};  // see shared_buffer_frames.h
  auto fields() {
    return std::tie(from_start, with_data, after, topics, options, wants_withheld, takes_zstd, only,
                    takes_shared_buffer);
  }
};
struct Status {
  static constexpr uint8_t kType = 3;
  Extension<1, bool> is_brief{};  // only "state" and "reason", which is far less work
  auto fields() { return std::tie(is_brief); }
};
struct SkipGaps {
  static constexpr uint8_t kType = 4;
  auto fields() { return std::tie(); }
};
// Which nodes hold `seq`? With 0: how is each node?
struct CallRoll {
  static constexpr uint8_t kType = 5;
  Seq seq;
  auto fields() { return std::tie(seq); }
};
// Answered by a Delivery, or by Done if the key has not been published.
struct Get {
  static constexpr uint8_t kType = 6;
  std::string_view topic;
  std::string_view key;
  bool names_source = false;
  Source source;
  Extension<1, uint8_t> wants_age{};
  // The key may be a reserved one, and Done says only that the table has no row for it.
  Extension<9, bool> wants_row{};
  Extension<12, bool> takes_large_value{};  // otherwise one is refused
  // On a topic that needs approvals, a rollout's copy may be older than the key's value.
  Extension<15, bool> is_for_history{};
  auto fields() {
    return std::tie(topic, key, names_source, source, wants_age, wants_row, takes_large_value,
                    is_for_history);
  }
};
// The keys of a state topic whose newest message from `source` has a seq above `after`.
struct ListKeys {
  static constexpr uint8_t kType = 7;
  std::string_view topic;
  Source source;
  Seq after;
  Extension<10, bool> wants_deletions{};  // those that the node remembers are listed like keys
  // In place of that: every row of the table, even one that is withheld.
  Extension<14, bool> wants_all_rows{};
  Extension<16, KeyFilter> only{};  // only with `wants_deletions`
  auto fields() { return std::tie(topic, source, after, wants_deletions, wants_all_rows, only); }
};
// The same as Get, for a key as ListKeys names it.
struct GetSlot {
  static constexpr uint8_t kType = 8;
  std::string_view topic;
  Source source;
  Digest slot{};
  // Of the reserved keys, a rollout's record is given too. Any other is answered by Done.
  Extension<9, bool> wants_records{};
  // True if a key that has been deleted is to be answered by its deletion.
  Extension<10, std::pair<bool, HeldValue>> wants_deletion{};
  Extension<12, bool> takes_large_value{};
  // True if a deletion that may be an attacker's is to be given too, as kWithheld. The index is
  // that of a fence after which the client has seen the key in the table, or 0.
  Extension<14, std::pair<bool, Index>> outlasted_fence{};
  auto fields() {
    return std::tie(topic, source, slot, wants_records, wants_deletion, takes_large_value,
                    outlasted_fence);
  }
};
struct ForgetIds {
  static constexpr uint8_t kType = 9;
  auto fields() { return std::tie(); }
};
struct ForceRecovery {
  static constexpr uint8_t kType = 10;
  auto fields() { return std::tie(); }
};
// The same, on a node that waits for the neighbours of several controllers.
struct ForceRecoveryOf {
  static constexpr uint8_t kType = 14;
  Source source;
  auto fields() { return std::tie(source); }
};
// From now on, a publish on this connection is refused if it is not admitted within this time.
struct LimitWait {
  static constexpr uint8_t kType = 11;
  uint32_t milliseconds = 0;
  auto fields() { return std::tie(milliseconds); }
};
// From now on, an order on this connection is acknowledged once the controller and a majority of
// its neighbours have it. It can still be lost with their disks. State is never acknowledged so
// early.
struct AnswerEarly {
  static constexpr uint8_t kType = 39;
  auto fields() { return std::tie(); }
};
// From now on, every publish on this connection is acknowledged only once it is settled. That is
// the default, but a daemon of release 0.2.0 must be asked.
struct AwaitSettled {
  static constexpr uint8_t kType = 35;
  auto fields() { return std::tie(); }
};
// From now on, the daemon hangs up once it has answered Unknown to a publish that it has not
// admitted. So no later publish overtakes one that the client is going to send again. The daemon
// may also say Sent.
struct KeepOrder {
  static constexpr uint8_t kType = 38;
  auto fields() { return std::tie(); }
};
struct ForceQuorum {
  static constexpr uint8_t kType = 36;
  auto fields() { return std::tie(); }
};
struct ForceFence {
  static constexpr uint8_t kType = 37;
  auto fields() { return std::tie(); }
};
// Subscribe, for a client that is also to be told where each source begins, and of each Gap.
struct Follow {
  static constexpr uint8_t kType = 12;
  Subscribe subscription;
  auto fields() { return subscription.fields(); }
};
// The first entry that the log holds from `index` on, or if that is 0, from the message `seq` on.
// Answered by a FoundEntry, or by Done while the node has yet to fetch it.
struct FindEntry {
  static constexpr uint8_t kType = 13;
  Source source;
  Index index;
  Seq seq;
  auto fields() { return std::tie(source, index, seq); }
};

}  // namespace request

using Request = std::variant<
    request::Publish, request::Subscribe, request::Status, request::SkipGaps, request::CallRoll,
    request::Get, request::ListKeys, request::GetSlot, request::ForgetIds, request::ForceRecovery,
    request::LimitWait, request::Follow, request::FindEntry, request::DescribeTopics,
    request::RegisterCursor, request::ForceRecoveryOf, request::BeginApplying,
    request::ReportResult, request::KeepAlive, request::ForgetApplier, request::AskResults,
    request::AwaitSettled, request::ForceQuorum, request::OpenValue, request::ReadKeys,
    request::PushChange, request::ReadManifest, request::TakeOver, request::ForceFence,
    request::KeepOrder, request::AnswerEarly, request::AskPrerequisite, request::FollowResults>;

namespace reply {

struct Acknowledged {
  static constexpr uint8_t kType = 1;
  Source source;
  Seq seq;
  // The id was used for that seq, but nobody can tell any more whether for this very message.
  Extension<2, std::string_view> warning;
  auto fields() { return std::tie(source, seq, warning); }
};
// The request had no effect, and never will.
struct Refused {
  static constexpr uint8_t kType = 2;
  std::string_view reason;
  auto fields() { return std::tie(reason); }
};
// The publish may still be delivered.
struct Unknown {
  static constexpr uint8_t kType = 3;
  std::string_view reason;
  enum Flag : uint8_t {
    kNotAdmitted =
        1,           // neither this try nor any later publish of this connection has had an effect
    kIdTooOld = 2,   // the controller cannot tell whether there was an earlier try, and never will
    kUnsettled = 4,  // a majority of the neighbours have the message, but it is not settled
    kOrder = 8,      // with kUnsettled: its topic is not state
  };
  Extension<1, uint8_t> flags{};                   // only after KeepOrder
  Extension<2, std::pair<Source, Seq>> sent_as{};  // of an order that is sent but not settled
  auto fields() { return std::tie(reason, flags, sent_as); }
};
// Only after KeepOrder, and at most once. It is no answer: the connection's first message has gone
// out, and is not settled yet. So the client need not hold back the next ones.
struct Sent {
  static constexpr uint8_t kType = 38;
  Extension<1, std::pair<Source, Seq>> sent_as{};  // if it is an order
  auto fields() { return std::tie(sent_as); }
};
struct Done {
  static constexpr uint8_t kType = 4;
  Extension<1, bool> is_reserved{};  // for GetSlot: the slot is that of no user's key
  auto fields() { return std::tie(is_reserved); }
};
struct Delivery {
  static constexpr uint8_t kType = 5;
  Source source;
  Seq seq;
  uint64_t gap = 0;
  uint64_t durable_unix_ns = 0;
  MessageView message;
  // kOutOfForce marks state that a revocation withholds, or that has been dropped with its topic.
  // kWithheld marks only the first kind.
  enum Flag : uint8_t {
    kState = 1,
    kNotForThisNode = 2,
    kDeletion = 4,
    kOutOfForce = 8,
    kWithheld = 16,
  };
  Extension<1, uint8_t> flags;
  Extension<2, ByteSpan> targets;
  Extension<7, uint32_t> age_ms{};  // only for a Get that wants it
  Extension<8, BlobRef> blob{};     // in place of the data: see OpenValue
  // How many messages of its transaction come before it, and after it.
  Extension<10, std::pair<uint8_t, uint8_t>> in_transaction{};
  // If it is set, the data is a compressed block that gives so many bytes.
  Extension<13, uint32_t> decoded_size{};
  Extension<14, bool> is_zstd{};    // otherwise that block is LZ4's
  Extension<15, ByteSpan> after{};  // as in a Publish
  Extension<16, Origin> origin{};
  // Only for GetSlot: no other source's listing would name this key.
  Extension<17, bool> has_no_rival{};
  auto fields() {
    return std::tuple_cat(std::tie(source, seq, gap, durable_unix_ns), message_fields(message),
                          std::tie(flags, targets, age_ms, blob, in_transaction, decoded_size,
                                   is_zstd, after, origin, has_no_rival));
  }
};
struct Status {
  static constexpr uint8_t kType = 6;
  std::string_view json;
  auto fields() { return std::tie(json); }
};
// The daemon hangs up after this.
struct Goodbye {
  static constexpr uint8_t kType = 7;
  std::string_view reason;
  auto fields() { return std::tie(reason); }
};
// By node: a byte that says whether it holds the seq, or else its report.
struct Roll {
  static constexpr uint8_t kType = 8;
  ByteSpan answers;
  auto fields() { return std::tie(answers); }
};
// Each key's newest seq and its slot, by rising seq. Fewer than kKeysInReply means that these are
// all.
struct Keys {
  static constexpr uint8_t kType = 9;
  std::vector<std::pair<Seq, Digest>> keys;
  // With deletions: up to this seq, keys may have gone without being listed.
  Extension<10, Seq> forgotten{};
  // For a request with `only`, in place of the count: whether there are more, and the seq after
  // which to ask next.
  Extension<16, std::pair<bool, Seq>> scanned{};
  auto fields() { return std::tie(keys, forgotten, scanned); }
};
// The seq after which each source begins.
struct Following {
  static constexpr uint8_t kType = 10;
  std::vector<std::pair<Source, Seq>> after;
  auto fields() { return std::tie(after); }
};
// These messages will never be sent. The source's next Delivery counts them too, if one comes.
struct Gap {
  static constexpr uint8_t kType = 11;
  Source source;
  Seq first;
  Seq last;
  // It is one order that the node has, but whose targets are ids of an earlier epoch.
  Extension<1, bool> is_of_earlier_epoch;
  // It is one message that the node has, and this is why it does not give its value.
  Extension<2, std::string_view> missing_value{};
  auto fields() { return std::tie(source, first, last, is_of_earlier_epoch, missing_value); }
};
struct FoundEntry {
  static constexpr uint8_t kType = 12;
  Index index;
  Seq first_seq;
  Digest digest{};
  Digest previous{};
  std::vector<std::string> state_topics;  // those that its stamp keeps
  auto fields() { return std::tie(index, first_seq, digest, previous, state_topics); }
};

}  // namespace reply

using Reply =
    std::variant<reply::Acknowledged, reply::Refused, reply::Unknown, reply::Done, reply::Delivery,
                 reply::Status, reply::Goodbye, reply::Roll, reply::Keys, reply::Following,
                 reply::Gap, reply::Streams, reply::CursorRegistered, reply::Progress,
                 reply::FoundEntry, reply::Saved, reply::Results, reply::ValueOpened,
                 reply::ValueProgress, reply::KeysRead, reply::ChangeProgress, reply::ManifestFile,
                 reply::TookOver, reply::Sent, reply::Prerequisite>;

// These append a whole frame, its length first.
void append_request(Bytes& out, const Request& request);
void append_reply(Bytes& out, const Reply& reply);

// The length of the frame that `stream` starts with, once that much has arrived.
std::optional<size_t> peek_length(ByteSpan stream);

// `frame` is what follows the length. Any bytes at all are safe. An unknown extension is passed
// over in a reply, but spoils a request, since the daemon must not do other than it was asked to.
std::optional<Request> decode_request(ByteSpan frame);
std::optional<Reply> decode_reply(ByteSpan frame);

// Whether a frame that starts so is a publish. For frames that are too long to be read whole.
bool is_publish(ByteSpan frame_start);
// False only if this much of a publish shows that it has no id.
bool may_have_publish_id(ByteSpan frame_start);

}  // namespace toruscast

// What a local client and its daemon say to each other. See docs/client-protocol.md.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "wire/entry.h"

namespace toruscast {

// A client's first bytes. The last of them is the protocol's version.
constexpr std::string_view kClientGreeting = "TCC1";

// Each frame is a u32 length, then that many bytes: its type, which is its place in the variant
// counted from 1, and its fields. Decoded frames point into the bytes that they came from.
constexpr size_t kLengthBytes = 4;

// A Delivery is at most this much longer than its message's topic, key, id and data.
constexpr size_t kDeliveryOverheadBytes = 64;

constexpr size_t kKeysInReply = 512;

namespace request {

struct Publish {
  MessageView message;
};
struct Subscribe {
  bool from_start = false;
  bool with_data = true;
  std::vector<std::pair<Source, Seq>> after;
  std::vector<std::string_view> topics;
};
struct Status {};
struct SkipGaps {};
// Which nodes hold `seq`? With 0: how is each node?
struct CallRoll {
  Seq seq;
};
// Answered by a Delivery, or by Done if the key has not been published.
struct Get {
  std::string_view topic;
  std::string_view key;
  bool names_source = false;
  Source source;
};
// The keys of a state topic whose newest message from `source` has a seq above `after`.
struct ListKeys {
  std::string_view topic;
  Source source;
  Seq after;
};
// The same as Get, for a key as ListKeys names it.
struct GetSlot {
  std::string_view topic;
  Source source;
  Digest slot{};
};
struct ForgetIds {};
struct ForceRecovery {};
// The same, on a node that waits for the neighbours of several controllers.
struct ForceRecoveryOf {
  Source source;
};
// From now on, a publish on this connection is refused if it is not admitted within this time.
struct LimitWait {
  uint32_t milliseconds = 0;
};
// Subscribe, for a client that is also to be told where each source begins, and of each Gap.
struct Follow {
  Subscribe subscription;
};
// The first entry that the log holds from `index` on, or if that is 0, from the message `seq` on.
// Answered by a FoundEntry, or by Done while the node has yet to fetch it.
struct FindEntry {
  Source source;
  Index index;
  Seq seq;
};

}  // namespace request

using Request =
    std::variant<request::Publish, request::Subscribe, request::Status, request::SkipGaps,
                 request::CallRoll, request::Get, request::ListKeys, request::GetSlot,
                 request::ForgetIds, request::ForceRecovery, request::LimitWait, request::Follow,
                 request::FindEntry, request::ForceRecoveryOf>;

namespace reply {

struct Acknowledged {
  Source source;
  Seq seq;
};
// The request had no effect, and never will.
struct Refused {
  std::string_view reason;
};
// The publish may still be delivered.
struct Unknown {
  std::string_view reason;
};
struct Done {};
struct Delivery {
  Source source;
  Seq seq;
  uint64_t gap = 0;
  uint64_t durable_unix_ns = 0;
  MessageView message;
};
struct Status {
  std::string_view json;
};
// The daemon hangs up after this.
struct Goodbye {
  std::string_view reason;
};
// By node: a byte that says whether it holds the seq, or else its report.
struct Roll {
  ByteSpan answers;
};
// Each key's newest seq and its slot, by rising seq. Fewer than kKeysInReply means that these are
// all.
struct Keys {
  std::vector<std::pair<Seq, Digest>> keys;
};
// The seq after which each source begins.
struct Following {
  std::vector<std::pair<Source, Seq>> after;
};
// These messages will never be sent. The source's next Delivery counts them too, if one comes.
struct Gap {
  Source source;
  Seq first;
  Seq last;
};
struct FoundEntry {
  Index index;
  Seq first_seq;
  Digest digest{};
  Digest previous{};
  std::vector<std::string> state_topics;  // those that its stamp keeps
};

}  // namespace reply

using Reply = std::variant<reply::Acknowledged, reply::Refused, reply::Unknown, reply::Done,
                           reply::Delivery, reply::Status, reply::Goodbye, reply::Roll, reply::Keys,
                           reply::Following, reply::Gap, reply::FoundEntry>;

// These append a whole frame, its length first.
void append_request(Bytes& out, const Request& request);
void append_reply(Bytes& out, const Reply& reply);

// The length of the frame that `stream` starts with, once that much has arrived.
std::optional<size_t> peek_length(ByteSpan stream);

// `frame` is what follows the length. Any bytes at all are safe.
std::optional<Request> decode_request(ByteSpan frame);
std::optional<Reply> decode_reply(ByteSpan frame);

// Whether a frame that starts so is a publish. For frames that are too long to be read whole.
bool is_publish(ByteSpan frame_start);
// False only if this much of a publish shows that it has no id.
bool may_have_publish_id(ByteSpan frame_start);

}  // namespace toruscast

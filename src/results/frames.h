// The frames that ask for an order's results and bring them back. See docs/guide/results.md.
#pragma once

#include <set>

#include "base/rate_limit.h"
#include "broadcast/settings.h"
#include "results/order.h"
#include "results/route.h"
#include "wire/frame_set.h"
#include "wire/seal_mac.h"

namespace toruscast::results {

// From a controller to all nodes: those of you that are wanted, say what became of this order.
struct ResultQuery {
  static constexpr uint8_t kType = 112;
  Order order;
  // Together these rise with each query of a controller, so an old one cannot be replayed.
  Incarnation incarnation;
  uint64_t number = 0;
  uint64_t nonce = 0;  // of the controller's run, so that no two queries are the same
  Route route;
  ByteSpan wanted;  // a bit for each node, lowest first
  ByteSpan signature;
  auto fields() {
    return std::tie(order.source, incarnation, number, nonce, order.seq, order.topic, order.key,
                    order.is_state, order.entry.index, order.entry.digest, order.earlier_keys,
                    order.deletions, route.tree, route.barred_256ths, route.seed, wanted,
                    signature);
  }
};

// Child to parent: answers to that query, of my own or from below me.
struct ResultAnswers {
  static constexpr uint8_t kType = 113;
  Source source;
  uint64_t number = 0;
  ByteSpan answers;  // end to end
  auto fields() { return std::tie(source, number, answers); }
};

// From a controller to all nodes: for a while, send me each result of my orders as
// it comes. Those of you that are wanted, also send the results that you have of these open orders.
struct ResultSweep {
  static constexpr uint8_t kType = 114;
  Source source;
  Incarnation incarnation;  // These three are as in a query, but have numbers of their own.
  uint64_t number = 0;
  uint64_t nonce = 0;
  Route route{};
  ByteSpan wanted{};
  ByteSpan open{};  // see encode_seqs()
  ByteSpan signature{};
  auto fields() {
    return std::tie(source, incarnation, number, nonce, route.tree, route.barred_256ths, route.seed,
                    wanted, open, signature);
  }
};

// Child to parent: answers under that sweep, each after the u64 seq that it is about.
struct SweptAnswers {
  static constexpr uint8_t kType = 115;
  Source source;
  uint64_t number = 0;
  ByteSpan answers;
  auto fields() { return std::tie(source, number, answers); }
};

constexpr Duration kLeastSweepInterval = 100ms;
constexpr size_t kMaxOpenBytes = 4 * KiB;
constexpr size_t kMaxSweptFrameBytes = 4 * KiB;
// An order for more nodes gets no answers unasked, since those of a stream of such orders could
// swamp their controller.
constexpr size_t kMostSweptTargets = 256;

// The rest of kResultsRange is in cursor_frames.h.
using ResultFrames = FrameSet<FrameRange{kResultsRange.first, 119}, ResultQuery, ResultAnswers,
                              ResultSweep, SweptAnswers>;

// What the controller signs. Its hash names the query in the MAC of each answer.
Bytes signed_statement(ResultQuery query, const ClusterId& cluster);
Bytes signed_statement(ResultSweep sweep, const ClusterId& cluster);
// Null unless one of the controller's keys that may sign new entries has made the signature.
const ControllerKey* key_that_signed(const Controller& controller, ByteSpan statement,
                                     ByteSpan signature);

// Each seq is a varint, as its distance from the one before. `left_out` becomes the first that did
// not fit, or 0.
Bytes encode_seqs(const std::set<Seq>& seqs, size_t most_bytes, Seq& left_out);
// Any bytes at all are safe. It stops where they are malformed.
std::vector<Seq> decode_seqs(ByteSpan bytes);

inline size_t bitmap_bytes(size_t nodes) { return (nodes + 7) / 8; }
inline bool has_bit(ByteSpan bitmap, size_t bit) {
  return bit / 8 < bitmap.size() && (bitmap[bit / 8] >> bit % 8 & 1) != 0;
}
inline void set_bit(Bytes& bitmap, size_t bit) { bitmap[bit / 8] |= 1 << bit % 8; }

// A controller's queries are limited by what they cost the torus. This is the price of one.
int64_t query_cost(ByteSpan wanted);
constexpr int64_t kQueryCostPerS = 200;
constexpr int64_t kQueryCostBurst = 64;

// One node's answer, pointing into the frame that it was read from. Only that node and the
// controller can make its MAC or check it.
struct Answer {
  NodeId node;
  Outcome outcome = Outcome::kNoAnswer;
  int16_t exit_code = 0;
  std::string_view error;
  ByteSpan bytes;  // all of it, with the MAC

  bool is_authentic(const MacKey& key, const Digest& query) const;
};

Bytes make_answer(NodeId node, const NodeResult& result, const MacKey& key, const Digest& query);
// Any bytes at all are safe. Nothing if they are malformed.
std::optional<Answer> read_answer(Reader& in);

struct SweptAnswer {
  Seq seq;
  Answer answer;
};

// What such an answer's MAC covers in place of a query. `entry` is the digest of the node's own
// entry with that seq, or zeros if it has trimmed that.
Digest swept_subject(const Digest& sweep, Seq seq, const Digest& entry);
Bytes make_swept_answer(Seq seq, const Digest& entry, NodeId node, const NodeResult& result,
                        const MacKey& key, const Digest& sweep);
std::optional<SweptAnswer> read_swept_answer(Reader& in);

}  // namespace toruscast::results

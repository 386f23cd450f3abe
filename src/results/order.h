// An order, and what one node says became of it. See docs/guide/results.md.
#pragma once

#include <string>

#include "base/limits.h"
#include "wire/entry.h"
#include "wire/report_notes.h"

namespace toruscast::results {

// The numbers are those of the links, the results file and the client protocol.
enum class Outcome : uint8_t {
  kSucceeded = 0,
  kFailed = 1,
  kExpired = 2,
  kSuperseded = 3,
  kForked = 4,
  kRunning = 5,
  kNotBegun = 6,
  kNotDelivered = 7,
  kNoApply = 8,
  kForgotten = 9,
  kNoAnswer = 10,  // only the controller says this
};

// Whether there is any point in waiting for another outcome.
constexpr bool is_final(Outcome outcome) { return outcome < Outcome::kRunning; }

struct NodeResult {
  Outcome outcome = Outcome::kNoAnswer;
  int16_t exit_code = 0;  // negative for a signal
  std::string error;

  auto operator<=>(const NodeResult&) const = default;
};

// Stands for a key, so that long keys take no memory.
using KeyHash = Number<struct KeyHashTag, uint64_t>;
KeyHash hash_key(std::string_view key);

// All that a node needs in order to answer for a message, so that it need not find it in its log.
struct Order {
  Source source;
  Seq seq;
  std::string topic;
  KeyHash key;
  bool is_state = false;  // a later message with its key replaces it
  EntryId entry;          // that holds it; the index is 0 if the controller has trimmed that
  // If it ends a transaction: the keys of the messages before it, for which the answer is too.
  std::vector<KeyHash> earlier_keys{};
  uint64_t deletions = 0;  // bit N is set if the message `seq` - N deletes its key
  // A query carries only hashes. If the node has the keys themselves, number N is that of the
  // message `seq` - N.
  std::vector<std::string> keys{};

  // No topic is empty. Such a query asks for a node's report of the roll call, which comes in the
  // place of an error. With a seq, the node answers only once it has that message.
  bool is_roll_call() const { return topic.empty(); }
};

// An order's result, for a controller that has not described the order.
struct SweptResult {
  NodeResult result{};
  Digest entry{};                   // that holds the order, or zeros if the log has trimmed it
  std::optional<size_t> targets{};  // It is empty if the order is for every node.
  bool waits_for_disk = false;
};

// What this node has to say about orders.
class LocalResults {
 public:
  virtual ~LocalResults() = default;

  // Nothing while the answer waits for the disk.
  virtual std::optional<NodeResult> result_of(const Order& order) = 0;
  // Goes up whenever some order may have got a final outcome.
  virtual uint64_t version() const = 0;

  // The messages on which programs have reported since `seen` did, which it brings up to date.
  // After very many, these are only the latest.
  virtual std::vector<std::pair<Source, Seq>> finished_since(uint64_t& seen) const = 0;
  // Those of the sorted seqs on which a program has reported.
  virtual std::vector<Seq> finished_among(Source source, const std::vector<Seq>& seqs) const = 0;
  virtual SweptResult swept_result(Source source, Seq seq) = 0;
};

}  // namespace toruscast::results

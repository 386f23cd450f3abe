// A controller's client. It offers messages in order, and offers again those with a publish id
// whose answer it lost.
#pragma once

#include <deque>

#include "lab/sim/ledger.h"
#include "node/node.h"

namespace toruscast::lab {

class Publisher {
 public:
  Publisher(Source source, SimLedger& ledger) : source_(source), ledger_(ledger) {}

  void add(MessageId id) { waiting_.push_back(id); }
  // Gives up the messages that the node has not taken yet.
  void abandon_waiting() { waiting_.clear(); }
  size_t waiting() const { return waiting_.size(); }
  bool idle() const { return waiting_.empty() && admitted_.empty(); }

  // Whether the node took any.
  bool offer_to(Node& node) {
    if (!node.own_source()) return false;  // it may become the controller again
    const size_t before = waiting_.size();
    for (; !waiting_.empty(); waiting_.pop_front()) {
      const auto seq = node.publish(ledger_.message(waiting_.front()).view());
      if (!seq && seq.error().kind == Refusal::kInvalid) {
        ledger_.violate("source {} refused a valid message: {}", source_, seq.error().reason);
      }
      if (!seq) break;
      admitted_.emplace_back(waiting_.front(), *seq);
    }
    return waiting_.size() != before;
  }

  void collect_answers(Seq delivered) {
    for (; !admitted_.empty() && admitted_.front().second <= delivered; admitted_.pop_front()) {
      ledger_.acknowledged(source_, admitted_.front().first, admitted_.front().second);
    }
  }

  void lose_connection() {
    for (; !admitted_.empty(); admitted_.pop_back()) {
      const MessageId id = admitted_.back().first;
      if (ledger_.message(id).has_publish_id) waiting_.push_front(id);
    }
  }

 private:
  const Source source_;
  SimLedger& ledger_;
  std::deque<MessageId> waiting_;
  std::deque<std::pair<MessageId, Seq>> admitted_;
};

}  // namespace toruscast::lab

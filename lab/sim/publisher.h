// A controller's client. It offers messages in order, and offers again those with a publish id
// whose answer it lost.
#pragma once

#include <deque>

#include "assembly/assembly.h"
#include "lab/sim/ledger.h"

namespace toruscast::lab {

class Publisher {
 public:
  Publisher(Source source, SimLedger& ledger) : source_(source), ledger_(ledger) {}

  void add(MessageId id) { waiting_.push_back(id); }
  // Gives up the messages that the node has not taken yet.
  void abandon_waiting() { waiting_.clear(); }
  size_t waiting() const { return waiting_.size(); }
  bool idle() const { return waiting_.empty() && admitted_.empty(); }
  // Whether every message would have had its early answer.
  bool is_committed() const {
    return waiting_.empty() && std::ranges::all_of(admitted_, [this](const Admitted& each) {
             return each.seq <= committed_;
           });
  }

  // Whether the node took any.
  bool offer_to(Assembly& assembly) {
    Node& node = assembly.node();
    if (!node.own_source()) return false;  // it may become the controller again
    const size_t before = waiting_.size();
    for (; !waiting_.empty(); waiting_.pop_front()) {
      const Message& message = ledger_.message(waiting_.front());
      const auto seq = node.publish(message.view());
      if (!seq && seq.error().kind == Refusal::kInvalid) {
        ledger_.violate("source {} refused a valid message: {}", source_, seq.error().reason);
      }
      if (!seq) break;
      const bool must_settle =
          !message.wants_early_answer || assembly.is_own_state_topic(message.view().topic);
      if (must_settle && *seq > assembly.quorum().settled_seq(source_)) node.mark_awaited();
      admitted_.push_back({waiting_.front(), *seq, must_settle});
    }
    return waiting_.size() != before;
  }

  void collect_answers(const Assembly& assembly) {
    committed_ = assembly.acknowledgeable(/*must_settle=*/false);
    for (; !admitted_.empty(); admitted_.pop_front()) {
      const auto [id, seq, must_settle] = admitted_.front();
      if (seq > assembly.acknowledgeable(must_settle)) break;
      ledger_.acknowledged(source_, id, seq);
    }
  }

  void lose_connection() {
    for (; !admitted_.empty(); admitted_.pop_back()) {
      const MessageId id = admitted_.back().id;
      if (ledger_.message(id).has_publish_id) waiting_.push_front(id);
    }
  }

 private:
  struct Admitted {
    MessageId id;
    Seq seq;
    bool must_settle;
  };

  const Source source_;
  SimLedger& ledger_;
  std::deque<MessageId> waiting_;
  std::deque<Admitted> admitted_;
  Seq committed_;
};

}  // namespace toruscast::lab

// A controller's client. It offers messages in order, and offers again those with a publish id
// whose answer it lost.
#pragma once

#include <deque>
#include <list>

#include "lab/sim/value_client.h"

namespace toruscast::lab {

class Publisher {
 public:
  Publisher(Source source, SimLedger& ledger) : source_(source), ledger_(ledger) {}

  void add(MessageId id) { waiting_.push_back(id); }
  void add_large(MessageId id, bool repeats) {
    values_.emplace_back(source_, id, repeats, ledger_);
  }
  // Gives up the messages that the node has not taken yet.
  void abandon_waiting() { waiting_.clear(); }
  size_t waiting() const { return waiting_.size(); }
  bool idle() const { return waiting_.empty() && admitted_.empty(); }
  // Whether every message would have had its early answer.
  bool is_committed() const {
    return waiting_.empty() && std::ranges::all_of(admitted_, [this](const Admitted& each) {
             return each.pending.seq <= committed_;
           });
  }

  // Whether the node took any.
  bool offer_to(Replica& replica) {
    Node& node = replica.node();
    if (!node.own_source()) return false;  // it may become the controller again
    const size_t before = waiting_.size();
    for (; !waiting_.empty(); waiting_.pop_front()) {
      const Message& message = ledger_.message(waiting_.front());
      const auto seq = node.publish(message.view());
      if (!seq && seq.error().kind == Refusal::kInvalid) {
        ledger_.violate("source {} refused a valid message: {}", source_, seq.error().reason);
      }
      if (!seq) break;
      publish::PublishTracker& tracker = *replica.publishes();
      const std::string_view topic = message.view().topic;
      const publish::Pending pending = tracker.pending(*seq, topic, message.wants_early_answer);
      tracker.note_admitted(pending);
      if (admitted_.empty()) node.hurry_seal();
      admitted_.push_back({waiting_.front(), pending});
    }
    return waiting_.size() != before;
  }

  // It outwaits an outage of the quorum, as a client does that retries.
  void collect_answers(const Replica& replica, Time now) {
    committed_ = replica.node().acknowledgeable();
    for (; !admitted_.empty(); admitted_.pop_front()) {
      const auto [id, pending] = admitted_.front();
      const publish::Answer answer =
          replica.publishes()->answer(pending, nullptr, /*is_in_the_way=*/false, now);
      if (answer.kind == publish::Answer::kAcknowledged) {
        note_acknowledged(replica, id, pending, ledger_);
      } else if (answer.kind == publish::Answer::kWait ||
                 !may_stay_unknown(replica, pending, ledger_, now)) {
        break;
      }
    }
  }

  // Returns when the large values need another step.
  Time step_values(Replica& replica, blobs::MemoryDisk& disk, Time now) {
    Time wake = Time::max();
    for (ValueClient& client : values_) wake = std::min(wake, client.step(replica, disk, now));
    return wake;
  }
  // Describes a large value that still waits for its answer, if any does. idle() leaves those out.
  std::string unanswered_value() const {
    const auto waiting = std::ranges::find(values_, false, &ValueClient::is_done);
    return waiting == values_.end() ? "" : waiting->describe();
  }

  void lose_connection() {
    for (ValueClient& client : values_) client.lose_connection();
    for (; !admitted_.empty(); admitted_.pop_back()) {
      const MessageId id = admitted_.back().id;
      if (ledger_.message(id).has_publish_id) waiting_.push_front(id);
    }
  }

 private:
  struct Admitted {
    MessageId id;
    publish::Pending pending;
  };

  const Source source_;
  SimLedger& ledger_;
  std::deque<MessageId> waiting_;
  std::deque<Admitted> admitted_;
  std::list<ValueClient> values_;
  Seq committed_;
};

}  // namespace toruscast::lab

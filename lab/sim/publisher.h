// A controller's client. It offers messages in order, and offers again those with a publish id
// whose answer it lost.
#pragma once

#include <deque>

#include "lab/sim/ledger.h"
#include "replica/replica.h"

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
      const publish::Pending pending = tracker.pending(
          *seq, topic, replica.is_own_state_topic(topic), message.wants_early_answer);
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
      const Seq seq = pending.seq;
      const publish::Answer answer =
          replica.publishes()->answer(pending, nullptr, /*is_in_the_way=*/false, now);
      if (answer.kind == publish::Answer::kAcknowledged) {
        ledger_.acknowledged(source_, id, seq);
        audit(replica, pending);
      } else if (answer.kind == publish::Answer::kWait || !may_give_up(replica, pending, now)) {
        break;
      }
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
    publish::Pending pending;
  };

  // A message that a quorum has, and that no log need have trimmed, must be acknowledged in the
  // end. The client stays busy until then, so a false "unknown" fails the run.
  bool may_give_up(const Replica& replica, publish::Pending pending, Time now) {
    if (pending.seq > replica.quorum().settled_seq(source_)) return false;
    // A value is rightly unknown once its topic has been dropped or taken over.
    if (!replica.standby()->may_acknowledge(pending.ticket, pending.seq, now)) return true;
    return replica.node().is_forked_controller() || replica.log().floor(source_) > Index(1) ||
           !lack_of_quorum(replica, pending).empty();
  }

  std::string lack_of_quorum(const Replica& replica, publish::Pending pending) {
    return ledger_.quorum_audit().check_acknowledged(replica.settings(), source_, pending.seq,
                                                     pending.is_state, ledger_.rogues());
  }

  // A node that its operator has told to do without a quorum promises nothing.
  void audit(const Replica& replica, publish::Pending pending) {
    if (!pending.must_settle || replica.quorum().was_ever_forced()) return;
    const std::string broken = lack_of_quorum(replica, pending);
    if (!broken.empty()) ledger_.violate("{}", broken);
  }

  const Source source_;
  SimLedger& ledger_;
  std::deque<MessageId> waiting_;
  std::deque<Admitted> admitted_;
  Seq committed_;
};

}  // namespace toruscast::lab

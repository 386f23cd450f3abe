// Holds the orders that were published with --after, until this node has applied those messages.
// It does no I/O. See docs/guide/waiting-for-a-table.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "apply/run.h"
#include "base/time.h"

namespace toruscast::cli {

// It stands before the RunQueue's own rules, so an order that it holds takes no turn from any
// other. Only the same source's later orders with its key stay behind it. Another source's must
// not, since one of those may be what it waits for.
class OrderGate {
 public:
  using Visit = std::function<void(const Run&)>;
  // For each order that has not ended, the orders in its `after` that have succeeded.
  using Successes = std::map<MessageName, std::vector<MessageName>>;

  // With `keeps_order`, all of a source's later orders stay behind one that is held.
  explicit OrderGate(bool keeps_order, Successes successes = {})
      : keeps_order_(keeps_order), successes_(std::move(successes)) {}

  // Gives the order back if it need not be held. `cost` is what keeping its data takes.
  std::optional<Run> admit(Run order, size_t cost, Time now);

  // The messages that the node should be asked about now, and when there will be more.
  std::vector<MessageName> take_questions(Time now);
  Time next_question_at() const;
  void note_answer(MessageName message, const client::Prerequisite& answer);
  // The orders whose wait is over, in each source's order. One that has expired waits no longer.
  std::vector<Run> release(uint64_t unix_ms);

  // Drops the data of the latest orders until the rest cost at most this much. Otherwise the held
  // orders would fill the queue, and keep `apply` from reading what they wait for.
  void shed(size_t most_cost, const Visit& before_dropping);
  // Those whose data it has.
  void visit_orders(const std::function<void(Run&)>& visit);
  // An order without its data is free to go, so the log must be read again.
  bool needs_data() const { return needs_data_; }
  // Gives up all orders. Each resumes its wait when it is admitted again.
  std::vector<Run> set_aside();
  // The order has ended.
  void forget(MessageName order);

  const Successes& successes() const { return successes_; }
  size_t size() const { return held_.size(); }
  size_t cost() const { return cost_; }
  // For each topic, a phrase on the order that has waited longest, if it began before `limit`.
  std::map<std::string, std::string> overdue(Time limit, Time now) const;

 private:
  struct Wait {
    std::vector<MessageName> pending;
    std::string unmet;
    Time since;
  };
  struct Held {
    std::optional<Run> order;  // unless its data has been dropped
    size_t cost = 0;
    std::string topic;
    std::optional<Digest> key;  // with the topic
    uint64_t expires_unix_ms = 0;
  };
  struct Question {
    Time since;
    Time ask_at;
    std::string reason{};
  };

  void take_answers();

  const bool keeps_order_;
  Successes successes_;
  std::map<MessageName, Held> held_;
  std::map<MessageName, Wait> waits_;  // of each order with prerequisites, until it has ended
  std::set<std::pair<Source, Digest>> held_keys_;
  std::map<MessageName, Question> questions_;
  std::map<MessageName, client::Prerequisite> answers_;  // the final ones since the last release()
  uint64_t first_expiry_unix_ms_ = UINT64_MAX;
  size_t cost_ = 0;
  bool needs_data_ = false;
};

}  // namespace toruscast::cli

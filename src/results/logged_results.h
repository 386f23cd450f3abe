#pragma once

#include "log/log.h"
#include "results/store.h"

namespace toruscast::results {

// The appliers' results, held against the log: a result counts only if this node's message with
// that seq is the controller's.
class LoggedResults final : public LocalResults {
 public:
  LoggedResults(const ResultStore& store, Log& log) : store_(store), log_(log) {}

  std::optional<NodeResult> result_of(const Order& order) override {
    if (log_.delivered(order.source) < order.seq) return NodeResult{Outcome::kNotDelivered};
    Order named;
    if (store_.has_prefixes(order.topic) && !name_keys(named = order)) return std::nullopt;
    NodeResult result = store_.result_of(named.keys.empty() ? order : named);
    if (!is_final(result.outcome) || order.entry.index == Index()) return result;
    const NextEntry own = log_.try_read_from(order.source, order.entry.index);
    if (own.waits_for_disk) return std::nullopt;
    const bool differs = own.entry && own.entry->index() == order.entry.index &&
                         own.entry->digest() != order.entry.digest;
    return differs ? NodeResult{Outcome::kForked} : result;
  }
  uint64_t version() const override { return store_.version(); }

 private:
  // False while the disk is being read. The keys stay unknown if the log no longer has them.
  bool name_keys(Order& order) {
    const Cursor cursor{order.source, order.seq};
    const NextEntry own = log_.try_read_next({&cursor, 1});
    if (!own.entry) return !own.waits_for_disk;
    Seq seq = own.entry->header().first_seq;
    for (const StoredMessage& message : own.entry->messages()) {
      if (seq <= order.seq && order.seq - seq <= order.earlier_keys.size())
        order.keys.emplace(order.keys.begin(), message.key);
      ++seq;
    }
    return true;
  }

  const ResultStore& store_;
  Log& log_;
};

}  // namespace toruscast::results

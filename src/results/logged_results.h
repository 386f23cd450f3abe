#pragma once

#include "log/log.h"
#include "results/store.h"
#include "wire/targets.h"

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

  std::vector<std::pair<Source, Seq>> finished_since(uint64_t& seen) const override {
    return store_.finished_since(seen);
  }
  std::vector<Seq> finished_among(Source source, const std::vector<Seq>& seqs) const override {
    return store_.finished_among(source, seqs);
  }
  SweptResult swept_result(Source source, Seq seq) override {
    std::optional<Order> order = store_.find_message(source, seq);
    const Cursor cursor{source, seq};
    const NextEntry own = order ? log_.try_read_next({&cursor, 1}) : NextEntry();
    if (!order || own.waits_for_disk) return {.waits_for_disk = own.waits_for_disk};
    if (!own.entry || own.entry->header().first_seq > seq)
      return {.result = store_.result_of(*order), .targets = 1};
    const auto place = static_cast<ptrdiff_t>(seq - own.entry->header().first_seq);
    const StoredMessage message = *std::ranges::next(own.entry->messages().begin(), place);
    order->keys.emplace_back(message.key);
    const std::optional<Targets> targets = Targets::decode(message.targets);
    return {store_.result_of(*order), own.entry->digest(),
            targets ? std::optional(targets->nodes().size()) : std::nullopt};
  }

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

#include "lab/readers/state_check.h"

#include "lab/check/exact_copy.h"
#include "lab/sim/random.h"

namespace toruscast::lab {
namespace {

// One controller's changes to one topic, as far as their seqs are known.
class History {
 public:
  History(Source source, std::string_view topic, std::span<const RunTime> acknowledged_at,
          const Ledger& ledger) {
    for (size_t i = 0; i < ledger.messages().size(); ++i) {
      const Planned& message = ledger.messages()[i];
      if (message.source != source || message.topic != topic || ledger.seq_of(i) == Seq(0))
        continue;
      changes_[ledger.seq_of(i)] = {i, acknowledged_at[i]};
    }
    uint64_t sum = 0;
    for (auto& [seq, change] : changes_) {
      const Planned& message = ledger.messages()[change.message];
      std::vector<Seq>& seqs = by_key_[message.key];
      if (!seqs.empty()) sum -= table_term(changes_.at(seqs.back()).message);
      change.sum_after = sum += table_term(change.message);
      seqs.push_back(seq);
    }
  }

  Seq newest_acknowledged(std::string_view key, RunTime before) const {
    const auto seqs = by_key_.find(key);
    if (seqs == by_key_.end()) return {};
    for (const Seq seq : seqs->second | std::views::reverse) {
      if (changes_.at(seq).acknowledged_at < before) return seq;
    }
    return {};
  }

  Seq newest_acknowledged(RunTime before) const {
    for (const auto& [seq, change] : changes_ | std::views::reverse) {
      if (change.acknowledged_at < before) return seq;
    }
    return {};
  }

  uint64_t sum_after(Seq seq) const {
    const auto later = changes_.upper_bound(seq);
    return later == changes_.begin() ? 0 : std::prev(later)->second.sum_after;
  }

 private:
  struct Replacement {
    size_t message = 0;
    RunTime acknowledged_at = kNever;
    uint64_t sum_after = 0;
  };

  std::map<Seq, Replacement> changes_;
  std::map<std::string_view, std::vector<Seq>> by_key_;
};

void check_answer(const GetAnswer& answer, const History& history, RunTime clock_error,
                  Ledger& ledger) {
  if (answer.given == GetAnswer::kRefused) return;
  const Planned& about = ledger.messages()[answer.about];
  const NodeId node(answer.node);
  const RunTime asked = RunTime(answer.asked_us) - clock_error;
  if (answer.given == GetAnswer::kDenied) {
    if (const Seq owed = history.newest_acknowledged(about.key, asked); owed != Seq(0))
      ledger.accuse(Wrong::kDenied, node, about.source, owed);
    return;
  }
  const Planned& given = ledger.messages()[answer.given];
  const Seq seq = ledger.seq_of(answer.given);
  if (given.topic != about.topic || given.key != about.key) {
    ledger.accuse(Wrong::kOtherBytes, node, given.source, seq);
  } else if (seq < history.newest_acknowledged(about.key, asked - kOldestValue)) {
    ledger.accuse(Wrong::kStale, node, given.source, seq);
  }
}

}  // namespace

std::optional<size_t> identify_value(NodeId node, Source source, Seq seq, const MessageView& value,
                                     Ledger& ledger, const Payloads& payloads) {
  const auto message = ledger.identify(value.publish_id, source, seq);
  if (message && is_exact_copy(*message, uncompressed(value), ledger, payloads)) return *message;
  ledger.accuse(message ? Wrong::kOtherBytes : message.error(), node, source, seq);
  return std::nullopt;
}

uint64_t table_term(size_t message) { return Random(message).next(); }

void check_state(const Readings& readings, std::span<const RunTime> acknowledged_at,
                 RunTime clock_error, Ledger& ledger) {
  std::map<std::pair<Source, std::string_view>, History> histories;
  const auto history_of = [&](Source source, std::string_view topic) -> const History& {
    return histories.try_emplace({source, topic}, source, topic, acknowledged_at, ledger)
        .first->second;
  };
  for (const GetAnswer& answer : readings.gets) {
    const Planned& about = ledger.messages()[answer.about];
    check_answer(answer, history_of(about.source, about.topic), clock_error, ledger);
  }
  for (const FinalTable& table : readings.tables) {
    for (const auto& [source, delivered, sum] : table.sources) {
      const History& history = history_of(Source(source), table.topic);
      const Seq owed = history.newest_acknowledged(RunTime(table.asked_us) - clock_error);
      const Seq last = std::max(Seq(delivered), owed);
      if (sum != history.sum_after(last))
        ledger.accuse(Wrong::kOtherTable, NodeId(table.node), Source(source), last);
    }
  }
}

}  // namespace toruscast::lab

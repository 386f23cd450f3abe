#include "lab/check/log_check.h"

#include "lab/check/exact_copy.h"

namespace toruscast::lab {
namespace {

bool lies_in(const std::vector<Gap>& gaps, Source source, Seq first, Seq last) {
  return std::ranges::any_of(gaps, [&](const Gap& gap) {
    return gap.source == source && gap.first <= first && last <= gap.last;
  });
}

}  // namespace

LogCheck::LogCheck(NodeId node, Leeway leeway, Ledger& ledger, const Payloads& payloads)
    : node_(node),
      leeway_(std::move(leeway)),
      ledger_(ledger),
      payloads_(payloads),
      held_(ledger.messages().size()) {}

void LogCheck::read_as_stored(Source source, Seq seq, const StoredMessage& message) {
  const bool first = firsts_.try_emplace(source, seq).second;
  const Seq previous = heads_[source];
  // Retention takes the start of a stream, but a hole there is no work of retention.
  const bool follows_hole = is_in_hole(source, seq - 1);
  const bool is_excused = first && leeway_.trimmed
                              ? !follows_hole || is_skipped(source, seq - 1, seq - 1)
                              : is_skipped(source, previous + 1, seq - 1);
  const bool may_skip =
      skipping_.erase(source) > 0 || leeway_.damaged || is_excused || follows_hole;
  if (!first && seq > previous + 1) jumps_.push_back({source, previous + 1, seq - 1});
  if (seq <= previous || (seq != previous + 1 && !may_skip)) {
    ledger_.accuse(Wrong::kOutOfOrder, node_, source, seq);
  }
  heads_[source] = std::max(previous, seq);

  if (const auto wrong = judge(source, seq, message))
    return ledger_.accuse(*wrong, node_, source, seq);
  if (seq == unbroken_[source] + 1 || (is_excused && previous == unbroken_[source]))
    unbroken_[source] = seq;
}

std::optional<Wrong> LogCheck::judge(Source source, Seq seq, const StoredMessage& message) {
  // No plan has a change of the manifest, but all nodes must agree on it.
  const bool is_change = ledger_.is_allowed_change(message.topic);
  if (is_change || ledger_.is_compromised(source)) {
    Bytes encoded;
    append_message(encoded, decompress(message, scratch_));
    if (!ledger_.agrees(source, seq, sha256(encoded))) return Wrong::kTwoContents;
  }
  if (is_change) return std::nullopt;
  if (ledger_.is_unplanned(message.publish_id, source)) {
    const auto rivals = leeway_.rivals.find(source);
    if (rivals == leeway_.rivals.end() ||
        rivals->second.contains(as_text(decompress(message.data, scratch_))))
      return {};
    return Wrong::kInvented;
  }
  const auto index = ledger_.identify(message.publish_id, source, seq);
  if (!index) return index.error();
  if (!is_exact_copy(*index, message, ledger_, payloads_)) return Wrong::kOtherBytes;
  held_[*index] = true;
  return std::nullopt;
}

void LogCheck::count(const Entry& entry) {
  if (entry.source().value != node_.value) return;
  ++own_.entries;
  own_.bytes += entry.bytes().size();
}

void LogCheck::compare_with_shown(const Heads& shown, const std::vector<Gap>& told,
                                  const Heads& began) {
  if (leeway_.damaged) return;
  for (const auto& [source, head] : shown) {
    std::optional<Seq> lacked = heads_[source] < head ? std::optional(head) : std::nullopt;
    const Seq start = (began.contains(source) ? began.at(source) : Seq()) + 1;
    for (const std::vector<Gap>* absent : {&holes_, &jumps_}) {
      for (const Gap& gap : *absent) {
        const Seq first = std::max(gap.first, start);
        const Seq last = std::min(gap.last, head);
        if (gap.source == source && first <= last && !lies_in(told, source, first, last))
          lacked = first;
      }
    }
    if (lacked) ledger_.accuse(Wrong::kNotInLog, node_, source, *lacked);
  }
}

bool LogCheck::is_skipped(Source source, Seq first, Seq last) const {
  return lies_in(leeway_.skipped, source, first, last);
}

bool LogCheck::is_in_hole(Source source, Seq seq) const {
  return lies_in(holes_, source, seq, seq);
}

bool LogCheck::is_trimmed(size_t index) const {
  const auto first = firsts_.find(ledger_.messages()[index].source);
  return leeway_.trimmed && first != firsts_.end() && ledger_.seq_of(index) < first->second &&
         !is_in_hole(first->first, ledger_.seq_of(index));
}

std::optional<RunTime> LogCheck::newest_trimmed() const {
  for (size_t index = held_.size(); index-- > 0;) {
    if (ledger_.is_acknowledged(index) && is_trimmed(index)) return ledger_.messages()[index].due;
  }
  return std::nullopt;
}

std::map<Source, uint64_t> LogCheck::missing() const {
  std::map<Source, uint64_t> counts;
  for (size_t index = 0; index < held_.size(); ++index) {
    if (held_[index] || !ledger_.is_acknowledged(index)) continue;
    const Source source = ledger_.messages()[index].source;
    if (ledger_.is_compromised(source)) continue;
    const Seq seq = ledger_.seq_of(index);
    if (!is_trimmed(index) && !is_skipped(source, seq, seq)) ++counts[source];
  }
  for (const auto& [source, owed] : ledger_.acknowledged_heads()) {
    const Seq held = unbroken_.contains(source) ? unbroken_.at(source) : Seq();
    if (ledger_.is_compromised(source) && held < owed) counts[source] = owed - held;
  }
  return counts;
}

}  // namespace toruscast::lab

#include "lab/load/ledger.h"

#include <charconv>
#include <numeric>

#include "wire/entry.h"

namespace toruscast::lab {
namespace {

constexpr size_t kExamples = 5;

// Sets the slot if it is still 0. False if it holds another value.
bool claim(std::atomic<uint64_t>& slot, uint64_t value) {
  uint64_t held = slot;
  return (held == 0 && slot.compare_exchange_strong(held, value)) || held == value;
}

}  // namespace

Ledger::Ledger(std::span<const Planned> messages, std::span<const Source> compromised,
               size_t changes)
    : messages_(messages), changes_(changes), fates_(messages.size()) {
  std::map<Source, size_t> counts;
  for (const Planned& message : messages) ++counts[message.source];
  for (const auto& [source, count] : counts) {
    streams_[source].holders = std::vector<std::atomic<uint64_t>>(count + changes);
  }
  for (Source source : compromised) streams_[source].compromised = true;
}

bool Ledger::is_allowed_change(std::string_view topic) const {
  return changes_ > 0 && topic == kManifestTopic;
}

bool Ledger::is_compromised(Source source) const {
  const auto stream = streams_.find(source);
  return stream != streams_.end() && stream->second.compromised;
}

bool Ledger::agrees(Source source, Seq seq, const Digest& fingerprint) {
  std::lock_guard lock(fingerprints_mutex_);
  return streams_.at(source).fingerprints.try_emplace(seq, fingerprint).first->second ==
         fingerprint;
}

void Ledger::raise_acknowledged_head(Source source, Seq seq) {
  std::atomic<uint64_t>& head = streams_.at(source).acknowledged_head;
  for (uint64_t seen = head; seen < seq.value && !head.compare_exchange_weak(seen, seq.value);) {
  }
}

std::string Ledger::send(size_t message) {
  fates_[message].ever_sent = true;
  return fmt::format("{}.{}", message, fates_[message].attempt.load());
}

void Ledger::note_refused(size_t message) {
  if (!fates_[message].in_doubt) ++fates_[message].attempt;
}

void Ledger::note_unknown(size_t message) { fates_[message].in_doubt = true; }

void Ledger::note_acknowledged(size_t message, Source source, Seq seq, RunTime at) {
  fates_[message].acknowledged_at = at;
  const Source publisher = messages_[message].source;
  if (const std::optional<Wrong> wrong = bind(message, source, seq)) {
    accuse(*wrong, NodeId(publisher.value), source, seq);
  }
  raise_acknowledged_head(publisher, seq);
  if (!fates_[message].acknowledged.exchange(true)) ++acknowledged_;
}

tl::expected<size_t, Wrong> Ledger::identify(std::string_view id, Source source, Seq seq) {
  const char* const end = id.data() + id.size();
  size_t message = 0;
  uint32_t attempt = 0;
  const auto [dot, error] = std::from_chars(id.data(), end, message);
  if (error != std::errc() || dot == end || *dot != '.' ||
      std::from_chars(dot + 1, end, attempt).ptr != end || message >= fates_.size()) {
    return tl::unexpected(Wrong::kInvented);
  }
  if (const auto wrong = check_attempt(message, attempt)) return tl::unexpected(*wrong);
  if (const std::optional<Wrong> wrong = bind(message, source, seq)) return tl::unexpected(*wrong);
  return message;
}

std::optional<Wrong> Ledger::check_attempt(size_t message, uint32_t attempt) {
  if (!owns(message)) return tell_attempt(message, Record::kFirstAttempt + attempt);
  if (!was_sent(message) || attempt > fates_[message].attempt) return Wrong::kInvented;
  if (attempt < fates_[message].attempt) return Wrong::kRefused;
  return std::nullopt;
}

std::optional<Wrong> Ledger::tell_attempt(size_t message, uint64_t attempt) {
  Fate& fate = fates_[message];
  if (attempt != Record::kNeverSent && !fate.ever_sent) fate.ever_sent = true;
  if (claim(fate.told_attempt, attempt)) return std::nullopt;
  const bool unsent = std::min(attempt, fate.told_attempt.load()) == Record::kNeverSent;
  return unsent ? Wrong::kInvented : Wrong::kRefused;
}

void Ledger::disown(size_t message) { fates_[message].owned = false; }

Ledger::Record Ledger::record(size_t message) const {
  const Fate& fate = fates_[message];
  const uint64_t own = fate.ever_sent ? Record::kFirstAttempt + fate.attempt : Record::kNeverSent;
  return {fate.seq, fate.owned ? own : fate.told_attempt.load(), fate.owned, fate.acknowledged};
}

void Ledger::absorb(size_t message, const Record& record, NodeId witness) {
  const Source source = messages_[message].source;
  const Seq seq(record.seq);
  if (record.owned) fates_[message].owned = true;
  std::optional<Wrong> wrong;
  if (record.attempt != Record::kUnknown) wrong = tell_attempt(message, record.attempt);
  if (!wrong && seq != Seq(0)) wrong = bind(message, source, seq);
  if (wrong) return accuse(*wrong, witness, source, seq);
  if (record.acknowledged) note_acknowledged(message, source, seq);
}

std::optional<size_t> Ledger::holder(Source source, Seq seq) const {
  const auto stream = streams_.find(source);
  if (stream == streams_.end() || seq.value - 1 >= stream->second.holders.size()) return {};
  const uint64_t held = stream->second.holders[seq.value - 1];
  return held == 0 ? std::nullopt : std::optional<size_t>(held - 1);
}

std::optional<Wrong> Ledger::bind(size_t message, Source source, Seq seq) {
  if (source != messages_[message].source || seq == Seq(0)) return Wrong::kInvented;
  std::vector<std::atomic<uint64_t>>& holders = streams_.at(source).holders;
  const bool in_range = seq.value <= holders.size();
  const uint64_t holder = in_range ? holders[seq.value - 1].load() : 0;
  if (holder != 0 && holder != message + 1) return Wrong::kTwoContents;
  if (!claim(fates_[message].seq, seq.value)) return Wrong::kDuplicated;
  if (is_compromised(source)) return std::nullopt;
  if (!in_range) return Wrong::kOutOfOrder;  // more seqs than there are messages
  if (!claim(holders[seq.value - 1], message + 1)) return Wrong::kTwoContents;
  return std::nullopt;
}

std::vector<RunTime> Ledger::acknowledgement_times() const {
  std::vector<RunTime> times;
  for (const Fate& fate : fates_) times.push_back(fate.acknowledged_at);
  return times;
}

Heads Ledger::acknowledged_heads() const {
  Heads heads;
  for (const auto& [source, stream] : streams_) heads[source] = Seq(stream.acknowledged_head);
  return heads;
}

void Ledger::accuse(Wrong wrong, NodeId node, Source source, Seq seq) {
  std::lock_guard lock(charges_mutex_);
  ++charges_.counts[size_t(wrong)];
  if (charges_.examples.size() == kExamples) return;
  charges_.examples.push_back(fmt::format("node {} has seq {} of source {} wrong: {}", node, seq,
                                          source, kWrongNames[size_t(wrong)]));
}

void Ledger::add_charges(const Charges& others) {
  std::lock_guard lock(charges_mutex_);
  for (size_t kind = 0; kind < others.counts.size(); ++kind) {
    charges_.counts[kind] += others.counts[kind];
  }
  for (const std::string& example : others.examples) {
    if (charges_.examples.size() < kExamples) charges_.examples.push_back(example);
  }
}

uint64_t Ledger::Charges::total() const { return std::reduce(counts.begin(), counts.end()); }

Ledger::Charges Ledger::charges() const {
  std::lock_guard lock(charges_mutex_);
  return charges_;
}

}  // namespace toruscast::lab

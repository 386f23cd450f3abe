#include "state/inquiry.h"

namespace toruscast::state {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kPagePatience = 3s;
// The neighbour may be a few entries ahead, so its rows are tried once more after this long.
constexpr Duration kLinger = 200ms;

}  // namespace

std::optional<RowsWanted> Inquiry::step(Time now) {
  if (phase_ == Phase::kMoreToAsk) return ask(now);
  if (phase_ == Phase::kAllReceived && !keeper_.offer_rows(source_, offered_)) {
    phase_ = Phase::kLingering;
    wake_at_ = now + kLinger;
  } else if (phase_ == Phase::kAllReceived || phase_ == Phase::kFailed) {
    end(phase_ == Phase::kAllReceived, now);
  } else if (now >= wake_at_ && phase_ != Phase::kIdle) {
    end(phase_ == Phase::kLingering && keeper_.offer_rows(source_, offered_), now);
  } else if (now >= wake_at_) {
    if (choose_table()) return ask(now);
    wake_at_ = now + kLookEvery;
  }
  return std::nullopt;
}

// The first that is unproven, going round from source_.
bool Inquiry::choose_table() {
  const auto& tables = keeper_.tables();
  auto table = tables.lower_bound(source_);
  for (size_t left = tables.size(); left > 0; --left, ++table) {
    if (table == tables.end()) table = tables.begin();
    if (table->second.is_proven()) continue;
    source_ = table->first;
    return true;
  }
  return false;
}

RowsWanted Inquiry::ask(Time now) {
  phase_ = Phase::kAsked;
  wake_at_ = now + kPagePatience;
  return {source_, offered_.empty() ? Slot{} : offered_.rbegin()->first};
}

void Inquiry::end(bool succeeded, Time now) {
  phase_ = Phase::kIdle;
  offered_.clear();
  wake_at_ = now;
  if (!succeeded) port_ = Port((port_.value + 1) % ports_);
  if (!succeeded && ++failures_ < ports_) return;
  if (!succeeded) wake_at_ += kLookEvery;
  failures_ = 0;
  ++source_;
}

void Inquiry::receive(Port port, const RowsSent& page) {
  if (phase_ != Phase::kAsked || port != port_ || page.source != source_) return;
  std::optional<Rows> rows = decode_rows(page.rows);
  const size_t before = offered_.size();
  if (rows) offered_.merge(*rows);
  phase_ = !rows || offered_.size() > keeper_.max_keys() ? Phase::kFailed
           : offered_.size() - before < kRowsInPage      ? Phase::kAllReceived
                                                         : Phase::kMoreToAsk;
}

void Inquiry::link_down(Port port) {
  if (port == port_ && (phase_ == Phase::kAsked || phase_ == Phase::kMoreToAsk)) {
    phase_ = Phase::kFailed;
  }
}

}  // namespace toruscast::state

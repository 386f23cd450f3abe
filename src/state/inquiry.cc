#include "state/inquiry.h"

namespace toruscast::state {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kPagePatience = 3s;
// The neighbour may be a few entries ahead, so its rows are tried once more after this long.
constexpr Duration kLinger = 200ms;
// Under a false stamp no answer ever proves the table. So after one that did not, the neighbour is
// left alone for a time that grows with what the answer cost, up to that of a table of usual size.
constexpr Duration kPausePerRow = 1ms;

}  // namespace

std::optional<RowsWanted> Inquiry::step(Time now) {
  if (phase_ == Phase::kMoreToAsk) {
    if (!keeper_.table(source_).is_proven()) return ask(now);
    end(now);  // another neighbour was quicker
  } else if (phase_ == Phase::kAllReceived && !offer(now)) {
    phase_ = Phase::kLingering;
    wake_at_ = now + kLinger;
  } else if (phase_ == Phase::kAllReceived || phase_ == Phase::kFailed ||
             (now >= wake_at_ && phase_ != Phase::kIdle)) {
    if (phase_ == Phase::kLingering) offer(now);
    if (!keeper_.table(source_).is_proven()) {
      retry_at_[source_] =
          now + kLookEvery +
          kPausePerRow * std::min(std::max(received_, offered_.size()), kDefaultStateKeys);
    }
    end(now);
  } else if (now >= wake_at_) {
    began_at_ = now;
    if (choose_table(now)) return ask(now);
    wake_at_ = now + kLookEvery;
  }
  return std::nullopt;
}

// The first that is unproven and may be asked for again, going round from source_.
bool Inquiry::choose_table(Time now) {
  const auto& tables = keeper_.tables();
  auto table = tables.lower_bound(source_);
  for (size_t left = tables.size(); left > 0; --left, ++table) {
    if (table == tables.end()) table = tables.begin();
    if (now < retry_at_[table->first] || !table->second.may_lack_rows()) continue;
    source_ = table->first;
    return true;
  }
  return false;
}

RowsWanted Inquiry::ask(Time now) {
  phase_ = Phase::kAsked;
  wake_at_ = now + kPagePatience;
  return {source_, last_slot_};
}

void Inquiry::end(Time begin_again_at) {
  phase_ = Phase::kIdle;
  received_ = 0;
  last_slot_ = {};
  offered_.clear();
  heard_on_ = 0;
  wake_at_ = begin_again_at;
  ++source_;
}

// This node's rows that would be in the page, had their keys not been deleted.
void Inquiry::note_removals(const Rows& page, Seq complete_until) {
  if (complete_until == Seq()) return;
  const Rows& known = keeper_.table(source_).rows();
  for (auto own = known.upper_bound(last_slot_); own != known.end(); ++own) {
    const auto& [slot, row] = *own;
    if (phase_ == Phase::kMoreToAsk && slot > page.rbegin()->first) break;
    if (row.seq > complete_until || page.contains(slot)) continue;
    offered_.emplace(
        slot, Row{.topic = row.topic, .index = row.index, .seq = row.seq, .is_removal = true});
  }
}

// Rows that the table already has are dropped page by page, so that the end of an answer is not one
// long step.
void Inquiry::receive(const RowsSent& page) {
  if (phase_ != Phase::kAsked || page.source != source_) return;
  std::optional<Rows> rows = decode_rows(page.rows);
  if (rows) received_ += rows->size();
  if (!rows || received_ > keeper_.max_keys()) {
    phase_ = Phase::kFailed;
    return;
  }
  phase_ = rows->size() < kRowsInPage ? Phase::kAllReceived : Phase::kMoreToAsk;
  note_removals(*rows, page.complete_until);
  // It never goes back, so that no answer has this node's own rows looked through twice.
  if (!rows->empty()) last_slot_ = std::max(last_slot_, rows->rbegin()->first);

  const Rows& known = keeper_.table(source_).rows();
  std::erase_if(*rows, [&](const auto& row) {
    const auto found = known.find(row.first);
    return found != known.end() && found->second.seq >= row.second.seq;
  });
  offered_.merge(*rows);
  heard_on_ |= page.heard_on;
}

}  // namespace toruscast::state

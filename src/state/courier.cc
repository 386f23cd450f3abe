#include "state/courier.h"

#include <utility>

namespace toruscast::state {
namespace {

constexpr Duration kValuePatience = 3s;
// After a neighbour had no such value, and after this node lacked none.
constexpr Duration kPause = 250ms;
// A value on a bad sector never comes, so the question is dropped once its asker has lost patience.
constexpr int kMostLooksAtDisk = kValuePatience / kReadWait;
// Even if they are all of the largest size, the free values then come back no faster than the
// allowance.
constexpr Duration kFreeValueInterval = Duration(1s) * kMaxEntryBytes / kReplayBytesPerS;
// Values are asked for in batches, or each would cost a round trip. A value counts with the block
// that its file takes at least.
constexpr size_t kBatchBytes = 128 * KiB;
constexpr size_t kMaxBatchValues = kBatchBytes / kBlockBytes;
// A healthy neighbour answers within a second, but a table under a false stamp never comes.
constexpr Duration kFetchPatience = 15s;
constexpr Duration kWatchEvery = 1s;
// Many changes share the hashing of a table that is checked seldom.
constexpr size_t kTablesInWatch = 4;

}  // namespace

Courier::Courier(const Settings& settings, Keeper& keeper, Links& links)
    : keeper_(keeper), links_(links), witnesses_(settings, keeper), peers_(settings.shape.links()) {
  for (Port port; port.value < peers_.size(); ++port)
    inquiries_.emplace_back(keeper, witnesses_, port);
}

void Courier::link_up(Port port) { peers_[port.value].up = true; }

void Courier::link_down(Port port) {
  Peer& peer = peers_[port.value];
  peer = {.allowance = peer.allowance, .free_values_earned_at = peer.free_values_earned_at};
  inquiries_[port.value].link_down();
  witnesses_.link_down(port);
}

bool Courier::receive(Port port, ByteSpan bytes) {
  return StateFrames::dispatch(bytes, [&](const auto& frame) {
    questioned_ = true;
    take(port, frame);
    return true;
  });
}

void Courier::take(Port port, const RowsWanted& wanted) { peers_[port.value].wants_rows = wanted; }

void Courier::take(Port port, const ValueWanted& wanted) {
  std::deque<ValueWanted>& queue = peers_[port.value].wants_values;
  if (queue.size() < kMaxBatchValues) queue.push_back(wanted);
}

void Courier::take(Port port, const RowsSent& page) {
  peers_[port.value].is_clogged = false;
  inquiries_[port.value].receive(page);
}

void Courier::take(Port port, const ValueSent& sent) {
  Peer& peer = peers_[port.value];
  if (peer.owed_values == 0) return;
  peer.has_answered = --peer.owed_values == 0;
  if (keeper_.shelf().has_room() && keeper_.offer_value(sent.source, sent.value))
    peer.largest_value_bytes = std::max(peer.largest_value_bytes, sent.value.size());
}

Time Courier::step(Time now) {
  if (keeper_.tables().empty() && !questioned_) return Time::max();
  questioned_ = false;
  witnesses_.forget_proven();
  if (std::exchange(gaps_seen_, keeper_.gaps()) != keeper_.gaps()) {
    for (Inquiry& inquiry : inquiries_) inquiry.look_again();
    least_lacking_.reset();
    watch_at_ = now;
  }
  if (now >= watch_at_) watch_progress(now);
  Time wake = Time::max();
  for (Port port; port.value < peers_.size(); ++port) {
    wake = std::min({wake, ask_for_rows(port, now), answer(port, now), ask_for_values(port, now)});
  }
  return questioned_ ? std::min(wake, now + kPause) : wake;
}

// So that a false stamp shows even if nobody reads.
void Courier::check_next_tables() {
  const auto& tables = keeper_.tables();
  auto table = tables.upper_bound(last_checked_);
  for (size_t left = std::min(tables.size(), kTablesInWatch); left > 0; --left, ++table) {
    if (table == tables.end()) table = tables.begin();
    std::ignore = table->second.is_proven();
    last_checked_ = table->first;
  }
}

void Courier::watch_progress(Time now) {
  watch_at_ = now + kWatchEvery;
  check_next_tables();
  std::pair<size_t, size_t> lacking;
  for (const auto& [source, table] : keeper_.tables()) {
    lacking.first += table.may_lack_rows();
    lacking.second += keeper_.lacking(source).size();
  }
  const bool asks = lacking != decltype(lacking)() && std::ranges::any_of(peers_, &Peer::up);
  if (!asks || !least_lacking_ || lacking < *least_lacking_) {
    least_lacking_ = asks ? std::optional(lacking) : std::nullopt;
    progress_at_ = now;
  }
  keeper_.set_fetching_in_vain(now >= progress_at_ + kFetchPatience);
}

// The question is small, and one at a time, so it need not wait for room: a busy link may seldom
// have any. But no other follows it until it has been answered, or the link has room.
Time Courier::ask_for_rows(Port port, Time now) {
  Peer& peer = peers_[port.value];
  if (!peer.up) return Time::max();
  if (peer.is_clogged && !links_.has_room(port)) return now + kPause;
  Inquiry& inquiry = inquiries_[port.value];
  const auto question = inquiry.step(now);
  peer.is_clogged = question && !links_.has_room(port);
  if (question) links_.send(port, *question);
  return inquiry.wake_at();
}

// Returns when to look for a value that is on its way from the disk.
Time Courier::answer(Port port, Time now) {
  Peer& peer = peers_[port.value];
  const auto may_answer = [&] {
    return peer.allowance.available_at() <= now && links_.has_room_for_repair(port);
  };
  if (peer.wants_rows && may_answer()) {
    Bytes rows;
    const RowsSent page = witnesses_.answer(*std::exchange(peer.wants_rows, {}), rows);
    peer.allowance.spend(kCostPerEntryBytes + rows.size(), now);
    links_.send(port, page);
  }
  Time wake = Time::max();
  for (; !peer.wants_values.empty() && may_answer(); peer.wants_values.pop_front()) {
    const auto [source, slot] = peer.wants_values.front();
    if (is_next_value_at_hand(peer)) {
      const Bytes value = keeper_.read(source, slot).value_or(Bytes());
      if (!take_free_value(peer, now)) peer.allowance.spend(kBlockBytes + value.size(), now);
      links_.send(port, ValueSent{source, value});
    } else if (++peer.looks_at_disk < kMostLooksAtDisk) {
      wake = now + kReadWait;
      break;
    }
    peer.looks_at_disk = 0;
  }
  questioned_ |= peer.wants_rows || !peer.wants_values.empty();
  return wake;
}

// At the first miss it has the disk read the rest of the batch as well.
bool Courier::is_next_value_at_hand(Peer& peer) {
  const ValueWanted& next = peer.wants_values.front();
  if (keeper_.is_at_hand(next.source, next.slot)) return true;
  if (peer.looks_at_disk == 0) {
    for (const auto& [source, slot] : peer.wants_values) keeper_.is_at_hand(source, slot);
  }
  return false;
}

// Before its allowance is touched, a neighbour gets as many values as this node has keys. So one
// that has lost its disk is not slowed, however large the state is.
bool Courier::take_free_value(Peer& peer, Time now) const {
  int64_t keys = 0;
  for (const auto& [source, table] : keeper_.tables()) keys += std::ssize(table.rows());
  const Time earned_at = std::max(peer.free_values_earned_at, now) + kFreeValueInterval;
  if (earned_at > now + keys * kFreeValueInterval) return false;
  peer.free_values_earned_at = earned_at;
  return true;
}

// Each neighbour is asked for other values. One that does not come is asked for again when the
// turn comes round to it, so a slow or lying neighbour holds up nothing but its own link.
Time Courier::ask_for_values(Port port, Time now) {
  Peer& peer = peers_[port.value];
  if (std::exchange(peer.has_answered, false))
    peer.ask_at = peer.largest_value_bytes > 0 ? now : now + kPause;
  if (now < peer.ask_at) return peer.ask_at;
  if (!peer.up || !links_.has_room(port) || !keeper_.shelf().has_room(peers_.size() * kBatchBytes))
    return now + kPause;
  auto question = next_lacking(now);
  if (!question) return look_at_;

  // Rows give no sizes, so it goes by the last batch. The last few values are asked for singly, or
  // each would be sent many times.
  const size_t largest = std::exchange(peer.largest_value_bytes, 0);
  const size_t batch = std::min(largest == 0 ? 1 : kBatchBytes / (kBlockBytes + largest),
                                keeper_.lacking(question->source).size() / peers_.size());
  peer.owed_values = 0;
  do {
    links_.send(port, *question);
  } while (++peer.owed_values < batch && links_.has_room(port) && (question = next_lacking(now)));
  return peer.ask_at = now + kValuePatience;
}

// The sources take turns, so that values which never come hold up no other source's.
std::optional<ValueWanted> Courier::next_lacking(Time now) {
  if (now < look_at_) return std::nullopt;
  const auto& tables = keeper_.tables();
  auto table = tables.upper_bound(last_source_);
  for (size_t left = tables.size(); left > 0; --left, ++table) {
    if (table == tables.end()) table = tables.begin();
    const std::set<Slot>& lacking = keeper_.lacking(table->first);
    if (lacking.empty()) continue;
    last_source_ = table->first;
    Slot& slot = last_asked_[last_source_];
    const auto next = lacking.upper_bound(slot);
    slot = next == lacking.end() ? *lacking.begin() : *next;
    return ValueWanted{last_source_, slot};
  }
  look_at_ = now + 4 * kPause;
  return std::nullopt;
}

bool Courier::is_fetching() const {
  return std::ranges::any_of(keeper_.tables(), [this](const auto& each) {
    return each.second.may_lack_rows() || !keeper_.lacking(each.first).empty();
  });
}

}  // namespace toruscast::state

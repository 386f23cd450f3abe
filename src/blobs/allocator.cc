#include "blobs/allocator.h"

#include "blobs/eviction_queue.h"
#include "blobs/ticket.h"

namespace toruscast::blobs {
namespace {

constexpr Duration kRetryInterval = 50ms;
// The log may be unable to shrink, as while it holds what is not settled.
constexpr int kMaxShrinkRequests = 10s / kRetryInterval;
// The free room is looked at this often, and whenever the state has written files.
constexpr Duration kReviewInterval = 10s;
// The same beside a blob that a start could not delete. New state waits longer for its files.
constexpr Duration kCloseReviewInterval = 250ms;
// Later requests may pass one for as long as it could have to wait without them. It then has its
// turn, which covers the blobs that were still under way. The turn ends, because messages that name
// a blob again and again can keep it young.
constexpr Duration kWaitForTurn = kLeastRetention;
constexpr Duration kTurnLength = 2 * kLeastRetention;

uint64_t excess(uint64_t bytes, uint64_t over) { return bytes - std::min(bytes, over); }

double in_mib(uint64_t bytes) { return static_cast<double>(bytes) / MiB; }

}  // namespace

void Allocator::Usage::add(uint64_t bytes, const Blob& blob) {
  all += bytes;
  if (blob.phase == Blob::kStored && blob.is_history()) {
    history += bytes;
    ++history_count;
  }
  if (blob.is_state()) state += bytes;
  if (blob.is_lapsed && !blob.is_named()) lapsed += bytes;
  if (blob.phase != Blob::kStored || !blob.is_named()) unfinished += bytes;
  if (!blob.is_named()) unnamed += bytes;
  if (blob.is_lacking()) repairs += bytes;
}

void Allocator::request(const BlobId& id, bool is_for_state) {
  if (waiting_.try_emplace(id, Request{++requests_, is_for_state}).second) try_at_ = {};
}

void Allocator::note_other_files(uint64_t free_bytes) {
  review_at_ = {};
  is_room_unknown_ |= !store_.blobs().empty() && free_bytes < host_.log_room().margin_bytes / 2;
}

void Allocator::measure() {
  usage_.clear();
  total_ = {};
  for (const auto& [id, blob] : store_.blobs()) {
    if (blob.phase < Blob::kAllocated) continue;
    usage_[id.source].add(id.ref.size, blob);
    total_.add(id.ref.size, blob);
  }
}

// A blob that a message names is owed to the readers, and the neighbours will not keep it for ever.
// So it does not wait for the limits on history, unless its source alone is far past them, as a
// compromised one can be. Nor does it count the offers, which stay while their controller is down.
bool Allocator::may_begin(const BlobId& id) {
  const Blob& blob = *store_.find(id);
  const Usage& usage = usage_[id.source];
  if (!blob.is_named()) return usage.unfinished + id.ref.size <= kMaxUnfinishedBytes;
  const bool is_far_past_limit =
      usage.history / 2 > store_.limits().retain_bytes && usage.history_count > kMaxOffers;
  return usage.repairs + id.ref.size <= kMaxValueBytes && (blob.is_state() || !is_far_past_limit);
}

// Late blobs hold nothing back. They are older on the other nodes, so this one would stay behind
// those. A compromised controller could also keep all offers waiting with them.
bool Allocator::would_displace_young(const BlobId& id) const {
  if (waiting_.at(id).is_for_state) return false;
  for (EvictionQueue queue(store_.blobs(), id.ref.size); queue.is_past(store_.limits());) {
    const Blob& blob = queue.pop()->second;
    if (store_.is_young(blob) && !blob.is_late) return true;
  }
  return false;
}

// What does not count against the half for this blob. For a named one that is the offers. For an
// offer it is the history that review() could evict at once. But a controller cannot make the
// others' orders wait until it has offered its value, so in its turn it counts no history at all.
uint64_t Allocator::bytes_beside_half(const BlobId& id) const {
  const Blob& blob = *store_.find(id);
  if (blob.is_named()) return total_.unnamed;
  if (blob.holds > 0 && has_turn(waiting_.at(id))) return total_.history;
  EvictionQueue queue(store_.blobs(), id.ref.size);
  uint64_t bytes = 0;
  for (auto* next = queue.pop(); next && !store_.is_young(next->second); next = queue.pop())
    bytes += next->first.ref.size;
  return bytes;
}

bool Allocator::has_turn(const Request& request) const {
  return (now_ - request.since.value_or(now_)) % (kWaitForTurn + kTurnLength) >= kWaitForTurn;
}

// The source that would have the least goes first, so that none can keep the others waiting, and
// its own blobs go in order. But smaller blobs could then take each bit of room that a large one
// waits for, so no later request passes one that has its turn.
std::optional<BlobId> Allocator::choose(bool must_be_named) {
  std::erase_if(waiting_, [this](const auto& each) {
    const Blob* blob = store_.find(each.first);
    return !blob || blob->phase != Blob::kAbsent;
  });
  std::map<uint64_t, BlobId> in_order;
  for (auto& [id, request] : waiting_) {
    if (!request.since) request.since = now_;
    const Blob& blob = *store_.find(id);
    request.waits_for_message &= needs_only_neighbours(blob.ticket);
    if (blob.is_named() || !(must_be_named || request.waits_for_message))
      in_order[request.serial] = id;
  }
  std::map<Source, BlobId> firsts;
  // A source's named blobs have one budget in may_begin(), and its others have another.
  std::set<std::pair<Source, bool>> awaited_budgets;
  for (const BlobId& id : in_order | std::views::values) {
    const std::pair budget(id.source, store_.find(id)->is_named());
    if (awaited_budgets.contains(budget)) continue;
    const bool is_due = has_turn(waiting_.at(id));
    if (may_begin(id)) {
      if (is_due) return id;
      firsts.try_emplace(id.source, id);
    } else if (is_due) {
      awaited_budgets.insert(budget);
    }
  }
  std::optional<std::pair<uint64_t, BlobId>> best;
  for (const auto& [source, id] : firsts) {
    const std::pair candidate(usage_[source].all + id.ref.size, id);
    if (!best || candidate < *best) best = candidate;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

// No node deletes current state, so this is what stops a compromised controller from filling the
// disks. The slack is for a node that still has keys whose deletion it has missed.
bool Allocator::is_far_past_state_limit(Source source) {
  return usage_[source].state / 2 > store_.limits().max_state_bytes;
}

Time Allocator::step(Time now) {
  now_ = now;
  if (!is_busy_ && now >= review_at_ && (is_making_room() || !store_.blobs().empty())) {
    is_busy_ = true;
    disk_.measure_free([this](uint64_t free_bytes) { review(free_bytes); });
  }
  if (waiting_.empty() || is_busy_) return Time::max();
  if (now < try_at_) return try_at_;
  try_at_ = now + kRetryInterval;
  measure();
  if (std::ranges::any_of(usage_ | std::views::keys,
                          [this](Source source) { return is_far_past_state_limit(source); })) {
    store_.sweep();  // some of that state may have just been replaced
    measure();
  }
  std::optional<BlobId> id = choose(/*must_be_named=*/false);
  // An offer that waits for young blobs holds up no named one, which the others will soon evict.
  if (id && !store_.find(*id)->is_named()) {
    const std::optional<BlobId> named = choose(/*must_be_named=*/true);
    if (would_displace_young(*id) || (named && waiting_.at(*id).waits_for_young)) id = named;
  }
  if (!id) return try_at_;
  if (is_far_past_state_limit(id->source)) {
    refuse(*id,
           fmt::format("source {} keeps more than twice `max_state_value_bytes` of large state; "
                       "delete some, or revoke it",
                       id->source));
    return try_at_;
  }
  Blob& blob = *store_.find(*id);
  blob.is_late = blob.is_named();
  // The blobs have at most half if no more than the log and what stays free have together.
  const BlobHost::LogRoom log = host_.log_room();
  const uint64_t beside = bytes_beside_half(*id);
  const uint64_t keep_free =
      std::max(log.margin_bytes, excess(total_.all - beside + id->ref.size, log.bytes + beside));
  is_busy_ = true;
  store_.set_phase(*id, Blob::kAllocating);
  disk_.allocate(*id, keep_free, [=, this](const BlobDisk::Allocation& outcome) {
    if (outcome.has_room) forget_refusals(excess(outcome.free_bytes, keep_free));
    finish(*id, outcome);
  });
  return Time::max();
}

// A reader takes a refusal for a gap, and the blob's own next try may be far off.
void Allocator::forget_refusals(uint64_t room_bytes) {
  for (const BlobId& id : store_.pending()) {
    const Blob& blob = *store_.find(id);
    if (!blob.refusal.empty() && blob.is_lacking() && blob.holds == 0 &&
        id.ref.size <= room_bytes && !is_far_past_state_limit(id.source)) {
      store_.forget_refusal(id);
    }
  }
}

void Allocator::finish(const BlobId& id, const BlobDisk::Allocation& outcome) {
  is_busy_ = false;
  try_at_ = {};
  if (!outcome.has_room) store_.sweep();  // state that has just been replaced may give way too
  const Blob* blob = store_.find(id);
  if (!blob || blob->phase != Blob::kAllocating) return;
  store_.set_phase(id, outcome.has_room ? Blob::kAllocated : Blob::kAbsent);
  if (outcome.has_room) {
    review_at_ = std::min(review_at_, now_ + kRetryInterval);
    return cancel(id);
  }
  if (!outcome.error.empty()) return refuse(id, outcome.error);
  if (!blob->was_displaced && store_.lend_again(id)) return;

  measure();
  const uint64_t size = id.ref.size;
  const BlobHost::LogRoom log = host_.log_room();
  const uint64_t half = (outcome.free_bytes + log.bytes + total_.all) / 2;
  int& shrinks = waiting_[id].shrinks;
  // Any reader can ask for a displaced blob, so nothing gives way to one.
  const bool may_displace = !blob->was_displaced;
  const uint64_t from_log =
      may_displace && shrinks < kMaxShrinkRequests ? excess(log.bytes, log.least_bytes) : 0;
  const auto room_without = [&](uint64_t evicted) {
    return std::min(excess(half + evicted, total_.all),
                    excess(outcome.free_bytes + from_log + evicted, log.margin_bytes));
  };
  const uint64_t most = room_without(may_displace ? total_.history : 0);
  if (from_log > 0 && room_without(0) >= size) {
    ++shrinks;
    // The log counts its bytes only roughly, and would otherwise stop just short of the margin.
    const uint64_t slack = log.margin_bytes / 8;
    host_.shrink_log(excess(outcome.free_bytes, size + Layout(size).table_bytes() + slack));
    try_at_ = now_ + kRetryInterval;
  } else if (may_displace && total_.history > 0 && most >= size) {
    waiting_[id].waits_for_young = !take_room_of_history(id);
    try_at_ = waiting_[id].waits_for_young ? now_ + kRetryInterval : now_;
  } else if (may_displace && room_without(total_.history + total_.lapsed) >= size &&
             drop_lapsed()) {
    try_at_ = now_;
  } else {
    refuse(id,
           fmt::format("the disk has no room for a value of {:.1f} MiB: it has {:.1f} MiB free, "
                       "and {:.1f} MiB is all that is left of the half which large values may "
                       "take",
                       in_mib(size), in_mib(outcome.free_bytes), in_mib(most)),
           outcome.free_bytes);
  }
}

// False if the blob must wait. A publish without a message may still fail, and all disks may be
// alike. So the nodes whose word it does not need keep their history, and the others get it back
// from those.
bool Allocator::take_room_of_history(const BlobId& id) {
  const Blob& blob = *store_.find(id);
  if (blob.is_named()) return store_.evict_next(BlobStore::Rival::kNamedBlob);
  const Controller* controller = settings_.controller(id.source);
  if (controller && (controller->node == settings_.self || settings_.port_to(controller->node)))
    return store_.lend_next(id.source);
  if (settings_.level < kFourthLevel || !needs_only_neighbours(blob.ticket))
    return store_.evict_next(BlobStore::Rival::kOtherFiles);
  waiting_[id].waits_for_message = true;
  return false;
}

// The half that the blobs may take shrinks as the state or another writer grows.
void Allocator::review(uint64_t free_bytes) {
  is_busy_ = is_room_unknown_ = false;
  review_at_ = now_ + kReviewInterval;
  const BlobHost::LogRoom log = host_.log_room();
  measure();
  const uint64_t spare = free_bytes + excess(log.bytes, log.least_bytes);
  const uint64_t half = (free_bytes + log.bytes + total_.all) / 2;
  half_bytes_ = half;
  // The other files wait for whatever is on its way to being history.
  uint64_t orders = total_.history;
  std::optional<BlobId> unpromised;  // the largest that no acknowledgement can rest on
  for (const auto& [id, blob] : store_.blobs()) {
    if (blob.phase < Blob::kAllocated || blob.is_state()) continue;
    const bool is_offered = blob.ticket != 0 && store_.has_recent_offers(id.source);
    const bool is_unfinished = blob.phase == Blob::kAllocated;
    if (is_offered || is_unfinished || store_.is_young(blob))
      review_at_ = now_ + kCloseReviewInterval;
    if (is_offered || is_unfinished || blob.is_lapsed) orders += id.ref.size;
    // A publish on this node could otherwise wait for the log, while the log waits for its room.
    const bool is_unsent = blob.holds > 0 && !blob.is_named();
    if ((is_unfinished || is_unsent) && (!unpromised || id.ref.size > unpromised->ref.size))
      unpromised = id;
  }
  // A value may have been given all but the margin, and must not lose that to the next few writes.
  // Values that take less than the log can still spare are not worth their loss.
  const bool is_short = spare < std::min(log.margin_bytes / 2, orders);
  note_shortage(is_short, log.bytes + free_bytes / 2);
  if (is_short || total_.all > half) review_at_ = now_ + kRetryInterval;
  // One measurement may still include a file that has since been deleted, or was still open.
  const bool lacks_room = is_short || total_.all - total_.unnamed > half;
  evict_at_ = lacks_room ? std::min(evict_at_, now_ + kRetryInterval) : Time::max();
  if (now_ < evict_at_) return;
  if (store_.evict_next(BlobStore::Rival::kOtherFiles)) {
    review_at_ = {};
  } else if (is_short && unpromised) {
    refuse(*unpromised,
           fmt::format("the disk has no room for a value of {:.1f} MiB: other files "
                       "have grown, and left {:.1f} MiB free",
                       in_mib(unpromised->ref.size), in_mib(free_bytes)),
           free_bytes);
    review_at_ = {};
  } else if (is_short && drop_lapsed()) {
    review_at_ = {};
  }
}

// This is the last resort. The controller no longer counts this node's word on such a blob, but one
// that was only paused would have to send it again.
bool Allocator::drop_lapsed() {
  for (const auto& [id, blob] : store_.blobs()) {
    if (blob.phase < Blob::kAllocated || blob.is_state() || !blob.is_lapsed) continue;
    store_.find(id)->is_lapsed = false;
    store_.sweep();
    return true;
  }
  return false;
}

// The log must not fill the disk while it waits for a young blob. If further messages keep that
// blob young, the log takes none at all, so the wait still ends.
void Allocator::note_shortage(bool is_short, uint64_t log_cap_bytes) {
  if (!is_short) {
    if (std::exchange(shortage_, {})) host_.cap_log(UINT64_MAX);
    return;
  }
  if (!shortage_) shortage_ = {now_, log_cap_bytes};
  const bool is_overdue = now_ > shortage_->since + kLeastRetention && total_.history > 0;
  host_.cap_log(is_overdue ? 0 : shortage_->log_cap_bytes);
}

void Allocator::refuse(const BlobId& id, std::string reason, uint64_t free_bytes) {
  // A small disk may never have its margin free, and then nobody is going to make room.
  const BlobHost::LogRoom log = host_.log_room();
  const uint64_t values = total_.state + id.ref.size;
  const uint64_t for_log = std::min(log.bytes, log.least_bytes) + log.margin_bytes;
  const bool is_disk_full =
      free_bytes < log.margin_bytes && values + std::max(values, for_log) <= log.disk_bytes;
  cancel(id);
  store_.refuse(id, std::move(reason), is_disk_full);
}

}  // namespace toruscast::blobs

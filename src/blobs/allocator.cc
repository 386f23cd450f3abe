#include "blobs/allocator.h"

namespace toruscast::blobs {
namespace {

constexpr Duration kRetryInterval = 50ms;
// The log may be unable to shrink, as while it holds what is not settled.
constexpr int kMaxShrinkRequests = 10s / kRetryInterval;
// The free room is looked at this often, and whenever the state has written files.
constexpr Duration kReviewInterval = 10s;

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
  if (blob.phase != Blob::kStored || !blob.is_named()) unfinished += bytes;
  if (blob.is_lacking()) repairs += bytes;
}

void Allocator::request(const BlobId& id) {
  if (waiting_.try_emplace(id, Request{++requests_}).second) try_at_ = {};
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

// The source that would have the least goes first, so that none can keep the others waiting. Its
// own blobs go in turn, or smaller ones could pass a large one for ever.
std::optional<BlobId> Allocator::choose() {
  std::erase_if(waiting_, [this](const auto& each) {
    const Blob* blob = store_.find(each.first);
    return !blob || blob->phase != Blob::kAbsent;
  });
  std::map<Source, BlobId> firsts;
  for (const auto& [id, request] : waiting_) {
    const Usage& usage = usage_[id.source];
    // Repairs do not count the offers, which stay for as long as their controller is down.
    const bool fits = store_.find(id)->is_named()
                          ? usage.repairs + id.ref.size <= kMaxValueBytes
                          : usage.unfinished + id.ref.size <= kMaxUnfinishedBytes;
    if (!fits) continue;
    BlobId& first = firsts.try_emplace(id.source, id).first->second;
    if (request.serial < waiting_.at(first).serial) first = id;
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
  if (!is_busy_ && now >= review_at_ && !store_.blobs().empty()) {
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
  const std::optional<BlobId> id = choose();
  if (!id) return try_at_;
  if (is_far_past_state_limit(id->source)) {
    refuse(*id,
           fmt::format("source {} keeps more than twice `max_state_value_bytes` of large state; "
                       "delete some, or revoke it",
                       id->source));
    return try_at_;
  }
  const bool lacks_bytes = total_.history > excess(store_.limits().retain_bytes, id->ref.size);
  if (!store_.find(*id)->is_state() && (lacks_bytes || total_.history_count >= kMaxHistoryBlobs)) {
    evict(lacks_bytes ? BlobStore::Shortage::kBytes : BlobStore::Shortage::kCount);
    return try_at_;
  }
  // The blobs have at most half if no more than the log and what stays free have together.
  const BlobHost::LogRoom log = host_.log_room();
  const uint64_t keep_free =
      std::max(log.margin_bytes, excess(total_.all + id->ref.size, log.bytes));
  is_busy_ = true;
  store_.set_phase(*id, Blob::kAllocating);
  disk_.allocate(*id, keep_free,
                 [this, id](const BlobDisk::Allocation& outcome) { finish(*id, outcome); });
  return Time::max();
}

void Allocator::finish(const BlobId& id, const BlobDisk::Allocation& outcome) {
  is_busy_ = false;
  try_at_ = {};
  if (!outcome.has_room) store_.sweep();  // state that has just been replaced may give way too
  const Blob* blob = store_.find(id);
  if (!blob || blob->phase != Blob::kAllocating) return;
  store_.set_phase(id, outcome.has_room ? Blob::kAllocated : Blob::kAbsent);
  if (outcome.has_room) return cancel(id);
  if (!outcome.error.empty()) return refuse(id, outcome.error);

  measure();
  const uint64_t size = id.ref.size;
  const BlobHost::LogRoom log = host_.log_room();
  const uint64_t half = (outcome.free_bytes + log.bytes + total_.all) / 2;
  int& shrinks = waiting_[id].shrinks;
  const uint64_t from_log = shrinks < kMaxShrinkRequests ? excess(log.bytes, log.least_bytes) : 0;
  const auto room_without = [&](uint64_t evicted) {
    return std::min(excess(half + evicted, total_.all),
                    excess(outcome.free_bytes + from_log + evicted, log.margin_bytes));
  };
  const uint64_t most = room_without(total_.history);
  if (from_log > 0 && room_without(0) >= size) {
    ++shrinks;
    // The log counts its bytes only roughly, and would otherwise stop just short of the margin.
    const uint64_t slack = log.margin_bytes / 8;
    host_.shrink_log(excess(outcome.free_bytes, size + Layout(size).table_bytes() + slack));
    try_at_ = now_ + kRetryInterval;
  } else if (total_.history > 0 && most >= size) {
    evict(BlobStore::Shortage::kBytes);
  } else {
    refuse(id,
           fmt::format("the disk has no room for a value of {:.1f} MiB: it has {:.1f} MiB free, "
                       "and {:.1f} MiB is all that is left of the half which large values may "
                       "take",
                       in_mib(size), in_mib(outcome.free_bytes), in_mib(most)));
  }
}

// The half that the blobs may take shrinks as the state or another writer grows.
void Allocator::review(uint64_t free_bytes) {
  is_busy_ = false;
  review_at_ = now_ + kReviewInterval;
  const BlobHost::LogRoom log = host_.log_room();
  measure();
  const uint64_t spare = free_bytes + excess(log.bytes, log.least_bytes);
  const bool is_over_half = total_.all > free_bytes + log.bytes;
  // A value may have been given all but the margin, and must not lose that to the next few writes.
  const bool is_urgent = spare < (is_over_half ? log.margin_bytes : log.margin_bytes / 2);
  if (total_.history == 0 || !(is_over_half || is_urgent)) return;
  if (store_.evict_next()) {
    review_at_ = {};
  } else if (is_urgent) {
    // Its readers have not had their time, so it is fetched again once there is room.
    store_.refuse(*store_.next_to_evict(),
                  fmt::format("the disk has no room for it: other files have left only {:.1f} MiB "
                              "free, which the log needs",
                              in_mib(free_bytes)));
    review_at_ = {};
  }
}

void Allocator::evict(BlobStore::Shortage shortage) {
  try_at_ = store_.evict_next(shortage) ? now_ : now_ + kRetryInterval;
}

void Allocator::refuse(const BlobId& id, std::string reason) {
  cancel(id);
  store_.refuse(id, std::move(reason));
}

}  // namespace toruscast::blobs

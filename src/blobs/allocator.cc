#include "blobs/allocator.h"

namespace toruscast::blobs {
namespace {

constexpr Duration kRetryInterval = 50ms;
// The log may be unable to shrink, as while it holds what is not settled.
constexpr int kMaxShrinkRequests = 10s / kRetryInterval;

uint64_t excess(uint64_t bytes, uint64_t over) { return bytes - std::min(bytes, over); }

double in_mib(uint64_t bytes) { return static_cast<double>(bytes) / MiB; }

}  // namespace

void Allocator::Usage::add(uint64_t bytes, const Blob& blob) {
  all += bytes;
  if (blob.phase == Blob::kStored && blob.is_history()) history += bytes;
  if (blob.phase != Blob::kStored || !blob.is_named()) unfinished += bytes;
  if (blob.is_lacking()) repairs += bytes;
}

void Allocator::request(const BlobId& id) {
  if (waiting_.try_emplace(id).second) try_at_ = {};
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

// The source that would have the least goes first, so that none can keep the others waiting.
std::optional<BlobId> Allocator::choose() {
  std::erase_if(waiting_, [this](const auto& each) {
    const Blob* blob = store_.find(each.first);
    return !blob || blob->phase != Blob::kAbsent;
  });
  std::optional<std::pair<uint64_t, BlobId>> best;
  for (const auto& [id, shrinks] : waiting_) {
    const Usage& usage = usage_[id.source];
    // Repairs do not count the offers, which stay for as long as their controller is down.
    const bool fits = store_.find(id)->is_named()
                          ? usage.repairs + id.ref.size <= kMaxValueBytes
                          : usage.unfinished + id.ref.size <= kMaxUnfinishedBytes;
    const std::pair candidate(usage.all + id.ref.size, id);
    if (fits && (!best || candidate < *best)) best = candidate;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

Time Allocator::step(Time now) {
  now_ = now;
  if (waiting_.empty() || is_busy_) return Time::max();
  if (now < try_at_) return try_at_;
  try_at_ = now + kRetryInterval;
  measure();
  const std::optional<BlobId> id = choose();
  if (!id) return try_at_;
  if (total_.history > excess(store_.limits().retain_bytes, id->ref.size)) {
    evict();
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
  int& shrinks = waiting_[id];
  const uint64_t from_log = shrinks < kMaxShrinkRequests ? excess(log.bytes, log.least_bytes) : 0;
  const auto room_without = [&](uint64_t evicted) {
    return std::min(excess(half + evicted, total_.all),
                    excess(outcome.free_bytes + from_log + evicted, log.margin_bytes));
  };
  const uint64_t most = room_without(total_.history);
  if (from_log > 0 && room_without(0) >= size) {
    ++shrinks;
    host_.shrink_log(excess(outcome.free_bytes, size + Layout(size).table_bytes()));
    try_at_ = now_ + kRetryInterval;
  } else if (total_.history > 0 && most >= size) {
    evict();
  } else {
    refuse(id,
           fmt::format("the disk has no room for a value of {:.1f} MiB: it has {:.1f} MiB free, "
                       "and {:.1f} MiB is all that is left of the half which large values may "
                       "take",
                       in_mib(size), in_mib(outcome.free_bytes), in_mib(most)));
  }
}

// The oldest blob of the source that has the most history goes, once it is old enough.
void Allocator::evict() {
  const auto by_history = [](const auto& each) { return each.second.history; };
  const Source source = std::ranges::max_element(usage_, {}, by_history)->first;
  std::pair<Time, BlobId> oldest{Time::max(), {}};
  for (const auto& [id, blob] : store_.blobs()) {
    if (id.source == source && blob.phase == Blob::kStored && blob.is_history())
      oldest = std::min(oldest, {blob.used_at, id});
  }
  const bool is_old = now_ >= oldest.first + kLeastRetention;
  if (is_old) store_.drop(oldest.second);
  try_at_ = is_old ? now_ : now_ + kRetryInterval;
}

void Allocator::refuse(const BlobId& id, std::string reason) {
  cancel(id);
  store_.refuse(id, std::move(reason));
}

}  // namespace toruscast::blobs

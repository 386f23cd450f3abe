#include "results/cursor_tracker.h"

namespace toruscast::results {
namespace {

template <class... Fields>
ShortDigest hash_of(const Fields&... fields) {
  ShortDigest hash;
  std::copy_n(sha256(FixedBuffer<64>(fields...).bytes()).begin(), hash.size(), hash.begin());
  return hash;
}

}  // namespace

CursorRecord CursorTracker::Cursor::record(uint64_t version) const {
  return {name, version, hash_of(secret, name, version)};
}

uint64_t CursorTracker::Cursor::version_in(const CursorRecords& records) const {
  const auto found = std::ranges::find(records, name, &CursorRecord::name);
  if (found == records.end()) return 0;
  const ShortDigest genuine = record(found->version).tag;
  const auto mac = [](const ShortDigest& tag) { return ByteSpan(tag).subspan(kOwnerMarkBytes); };
  return same_bytes(mac(found->tag), mac(genuine)) ? found->version : 0;
}

CursorTracker::News CursorTracker::report(const Digest& path, const Digest& secret,
                                          uint64_t version, Time now, CursorOwner owner) {
  const ShortDigest name = hash_of(secret, path);
  const auto found = std::ranges::find(cursors_, name, &Cursor::name);
  if (found == cursors_.end()) {
    cursors_.push_back({name, secret, version, round_ + 1, now, owner});
    return News::kUrgent;
  }
  std::rotate(found, found + 1, cursors_.end());
  cursors_.back().owner = owner;
  if (version <= cursors_.back().reported) return News::kNone;
  return std::exchange(cursors_.back().reported, version) == 0 ? News::kUrgent : News::kVersion;
}

void CursorTracker::evict_excess() {
  while (cursors_.size() > kMaxCursorRecords) {
    std::vector<CursorOwner> owners;
    std::ranges::transform(cursors_, std::back_inserter(owners), &Cursor::owner);
    cursors_.erase(cursors_.begin() + record_to_evict(owners));
  }
}

const CursorTracker::Cursor& CursorTracker::find(const Digest& path, const Digest& secret) const {
  const auto cursor = std::ranges::find(cursors_, hash_of(secret, path), &Cursor::name);
  INVARIANT(cursor != cursors_.end());
  return *cursor;
}

// A neighbour may also be a sentinel, so the two kinds are counted apart.
uint64_t CursorTracker::highest_version(const Cursor& cursor, size_t liars) const {
  auto of_sentinels = cursor.remembered;
  std::array<uint64_t, kMaxLinks> of_neighbours{};
  std::ranges::transform(reminders_, of_neighbours.begin(), [&](const auto& reminder) {
    return reminder ? cursor.version_in(*reminder) : 0;
  });
  std::ranges::sort(of_sentinels, std::greater());
  std::ranges::sort(of_neighbours, std::greater());
  return std::max({cursor.reported, of_sentinels.at(liars), of_neighbours.at(liars)});
}

reply::CursorRegistered CursorTracker::judge(const Digest& path, const Digest& secret,
                                             bool is_witnessed, Sentinels heard, size_t quorum,
                                             Time now) const {
  const Cursor& cursor = find(path, secret);
  const size_t liars = settings_.fault_budget;
  const size_t answered = cursor.answered.count();
  const size_t remembering = kMaxSentinels - std::ranges::count(cursor.remembered, uint64_t{0});
  const size_t neighbours =
      std::ranges::count_if(reminders_, [](const auto& each) { return each.has_value(); });
  // Anyone can make the tag of a path's record, so that takes more witnesses than may be lying.
  reply::CursorRegistered reply{.version = secret == Digest() ? 0 : highest_version(cursor, 0),
                                .generation = highest_version(find(path, Digest()), liars),
                                .is_witnessed = remembering >= settings_.sentinel_quorum};

  // By the fault model, as many sentinels as two quorums share include one that is honest and has
  // not been rolled back. One that has lost the record says nothing about the cursor.
  const size_t shared = 2 * settings_.sentinel_quorum - settings_.sentinels.size();
  const bool is_vouched_for = (is_witnessed ? remembering : answered) >= std::min(shared, quorum);
  const bool has_all_answers =
      now >= cursor.last_answered_at + kQuietAfter && (heard & ~cursor.answered).count() <= liars;
  if (neighbours < std::min(settings_.shape.links(), settings_.shape.majority())) return reply;
  // A part that leaves a quorum outside, as a plane does, may have been restored as a whole.
  const size_t blocking = settings_.sentinels.size() - settings_.sentinel_quorum + 1;
  const bool is_large_part = has_all_answers && answered >= std::min(blocking, quorum);
  if (is_vouched_for && (answered >= settings_.sentinel_quorum || is_large_part)) {
    reply.evidence = reply::CursorRegistered::kComplete;
  } else if (answered >= quorum && has_all_answers) {
    reply.evidence = reply::CursorRegistered::kLost;
  }
  return reply;
}

CursorRecords CursorTracker::records() const {
  CursorRecords records;
  records.reserve(cursors_.size());
  for (const Cursor& cursor : cursors_) {
    records.push_back(cursor.record(cursor.reported));
    mark_owner(records.back(), cursor.owner);
  }
  return records;
}

void CursorTracker::take_reply(const CursorExchange& reply, Time now) {
  for (Cursor& cursor : cursors_) {
    if (cursor.first_round > reply.round) continue;
    if (!cursor.answered[reply.sentinel]) cursor.last_answered_at = now;
    cursor.answered.set(reply.sentinel);
    uint64_t& version = cursor.remembered[reply.sentinel];
    version = std::max(version, cursor.version_in(reply.records));
  }
}

}  // namespace toruscast::results

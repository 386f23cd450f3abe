// Finds room on the disk for each blob before any of it is written, and gives room back when the
// disk fills.
#pragma once

#include "blobs/blob_store.h"
#include "broadcast/settings.h"

namespace toruscast::blobs {

// Named blobs take at most half of the room that they and the log have together, and no blob takes
// the margin that the log needs. To make room the log shrinks, and the oldest history gives way. A
// young blob never does: whoever needs its room waits. History gives way to a blob that has no
// message yet only if the disk cannot hold both, since that publish may still fail. Even then an
// order takes room only on its controller and that one's neighbours, and there only as a loan.
class Allocator {
 public:
  // All of these must outlive it.
  Allocator(BlobStore& store, BlobDisk& disk, BlobHost& host, const Settings& settings)
      : store_(store),
        disk_(disk),
        host_(host),
        settings_(settings),
        is_room_unknown_(!store.blobs().empty()) {}

  // The blob is absent. In time it is either allocated, or has a refusal. Before its message, only
  // its controller knows whether it is for state.
  void request(const BlobId& id, bool is_for_state = false);
  void cancel(const BlobId& id) { waiting_.erase(id); }
  bool is_waiting(const BlobId& id) const { return waiting_.contains(id); }
  // Whether another blob of the same source waits.
  bool has_rival(const BlobId& id) const {
    return std::ranges::any_of(waiting_, [&](const auto& other) {
      return other.first.source == id.source && other.first != id;
    });
  }
  // Other files have taken room on the disk, or are about to, and leave this much free.
  void note_other_files(uint64_t free_bytes = UINT64_MAX);
  // What the disk lets the blobs take, as of the last look.
  uint64_t half_bytes() const { return half_bytes_; }
  // Whether files that can wait should, since a young blob has room that the log will need.
  // Until the disk has been measured, it may have.
  bool is_making_room() const { return shortage_ || is_room_unknown_; }
  // Returns when to call it again.
  Time step(Time now);

 private:
  struct Usage {
    uint64_t all = 0;
    uint64_t history = 0;  // stored, and free to go
    size_t history_count = 0;
    uint64_t state = 0;
    uint64_t lapsed = 0;
    uint64_t unnamed = 0;
    uint64_t unfinished = 0;  // not both stored and named
    uint64_t repairs = 0;     // named and not stored

    void add(uint64_t bytes, const Blob& blob);
  };

  struct Request {
    uint64_t serial = 0;
    bool is_for_state = false;
    bool waits_for_young = false;  // as of its last try on the disk
    bool waits_for_message = false;
    std::optional<Time> since;  // the first step that has seen it
    int shrinks = 0;            // how often the log has been asked to shrink for it
  };

  // The log lacks room that history takes.
  struct Shortage {
    Time since;
    uint64_t log_cap_bytes = 0;
  };

  void measure();
  std::optional<BlobId> choose(bool must_be_named);
  bool has_turn(const Request& request) const;
  bool may_begin(const BlobId& id);
  bool would_displace_young(const BlobId& id) const;
  uint64_t bytes_beside_half(const BlobId& id) const;
  void forget_refusals(uint64_t room_bytes);
  void finish(const BlobId& id, const BlobDisk::Allocation& outcome);
  bool take_room_of_history(const BlobId& id);
  bool is_far_past_state_limit(Source source);
  void review(uint64_t free_bytes);
  bool drop_lapsed();
  void note_shortage(bool is_short, uint64_t log_cap_bytes);
  void refuse(const BlobId& id, std::string reason, uint64_t free_bytes = UINT64_MAX);

  BlobStore& store_;
  BlobDisk& disk_;
  BlobHost& host_;
  const Settings& settings_;
  bool is_room_unknown_;
  std::map<BlobId, Request> waiting_;
  uint64_t requests_ = 0;
  std::map<Source, Usage> usage_;  // these two as of the last measure()
  Usage total_;
  bool is_busy_ = false;
  Time now_;
  Time try_at_;
  Time review_at_;
  std::optional<Shortage> shortage_;
  uint64_t half_bytes_ = UINT64_MAX;
  Time evict_at_ = Time::max();  // if every review until then finds too little room
};

}  // namespace toruscast::blobs

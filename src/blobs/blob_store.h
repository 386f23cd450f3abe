// Which blobs this node should have, which of them it has, and which give way to new ones.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "base/source_map.h"
#include "blobs/blob_disk.h"
#include "wire/entry.h"

namespace toruscast::blobs {

struct BlobLimits {
  uint64_t retain_bytes = UINT64_MAX;     // of the blobs that are not current state
  uint64_t max_state_bytes = UINT64_MAX;  // of the current state of each controller
};

// What the blobs need to know of the log and of the current state.
class BlobHost {
 public:
  virtual ~BlobHost() = default;
  // The log has come past this message, and will never show it to a reader again.
  virtual bool has_trimmed(Source source, Seq seq) const = 0;
  virtual Seq delivered(Source source) const = 0;
  // At the start: the last message in the log that may name the blob and has not been noted, or 0.
  virtual Seq last_unread(const BlobId& id) const = 0;
  // The seq of the newest message for this key, or 0 if the table has none.
  virtual Seq newest_seq(Source source, const Digest& slot) const = 0;
  // Whether the table lacks no key, and is of this message or a later one.
  virtual bool has_whole_table(Source source, Seq seq) const = 0;
  // Whether an entry of the log that is not yet decided names the blob.
  virtual bool is_staged(const BlobId& id) const = 0;
  // Whether a quorum of the sentinels has lately been heard, so that this node is not cut off.
  virtual bool hears_quorum(Time now) const = 0;
  // The first entry that a connected neighbour has yet to reach, so that it cannot ask for the
  // values from there on.
  virtual Index first_unreached(Source) const { return Index(UINT64_MAX); }

  struct LogRoom {
    uint64_t bytes = 0;         // that the log has on the disk
    uint64_t least_bytes = 0;   // to which it can shrink
    uint64_t margin_bytes = 0;  // that it needs to be free
    uint64_t disk_bytes = 0;    // of the whole file system, if it tells
  };
  virtual LogRoom log_room() const = 0;
  // Has the log trim itself as if the disk had only so much free.
  virtual void shrink_log(uint64_t free_bytes) = 0;
  // Has the log take no entries while it has more than this on the disk.
  virtual void cap_log(uint64_t bytes) = 0;
};

struct Blob {
  enum Phase : uint8_t { kAbsent, kAllocating, kAllocated, kStored };
  // A message that has been the newest for its key.
  struct Key {
    Digest slot;
    Seq seq;
    // It was in a file of the state at the start, so it counts until a whole table says otherwise.
    bool is_saved = false;
  };

  Phase phase = kAbsent;
  bool is_revoked = false;   // its last message is from before its controller's fence
  bool is_stalled = false;   // no neighbour has supplied any of it for a while
  bool is_seq_known = true;  // if not, `last_seq` is only an upper bound
  bool is_suspect = false;   // it is stored, but must be verified before this node vouches for it
  bool is_late = false;      // it was given room only after its message had come
  bool was_state = false;
  bool was_displaced = false;  // other files have taken its room once, and a reader wants it back
  // It has lent its room to a value of this source that has no message yet. It is dropped if a
  // message comes, and is otherwise fetched again.
  std::optional<Source> lent_to;
  // An earlier run has left its files unfinished, and they have yet to be searched for chunks.
  bool is_left_over = false;
  // The node has vouched for it, and its offer has lapsed. The message may still come, so it stays
  // until the offer is ended or the disk is short of room. Left-over files whose offer the start
  // has not read wait in the same way, but only for as long as an offer would.
  bool is_lapsed = false;
  uint32_t holds = 0;   // by publishes on this node
  uint64_t ticket = 0;  // of its offer, until a message names it
  // Differs each time that it is stored, so that a check of one file says nothing of a later one.
  uint64_t stored_version = 0;
  // Of the messages that name it; 0 if none does.
  Seq first_seq;
  Seq last_seq;
  Index first_index;  // of the entry with `first_seq`
  // The last message that is known to name it, or 0. A source's blobs are evicted in this order.
  Seq known_seq;
  Seq saved_seq;  // what the disk has of `known_seq`
  // Up to this message its controller had dropped the bytes, and only a later offer brought them.
  // Other nodes may have given them up for good in between.
  Seq revived_seq;
  bool is_saved_as_young = true;
  std::chrono::seconds saved_as_served{};
  std::vector<Key> keys;
  // A node that still lacks it at this time is behind.
  Time due_at = Time::min();
  Time used_at;  // when it was last named, stored, or tried in vain
  Time young_until = Time::min();
  // A start gives a young blob all of its time anew, but not at the cost of a later order.
  Time owed_until = Time::min();
  Time wanted_until = Time::min();  // by a neighbour
  Time served_at = Time::min();     // when a neighbour last had a chunk read
  // Why the disk cannot take it, if the last try has shown that.
  std::string refusal;
  // Other programs have filled a disk that could hold it. Readers wait for it, and get no gap.
  bool is_disk_full = false;
  std::optional<Time> refused_since;  // its first refusal since it was last stored

  void keep_until(Time time) { young_until = owed_until = time; }
  bool is_named() const { return last_seq > Seq(); }
  bool is_lacking() const { return is_named() && phase != kStored; }
  bool takes_chunks() const { return phase == kAllocated && !is_left_over; }
  bool is_state() const { return !keys.empty(); }
  bool is_history() const { return !is_state() && ticket == 0 && holds == 0 && !is_lapsed; }
};

// It does no I/O itself. A blob is wanted while it is offered, while the log holds a message that
// names it, and while it is current state. Limits on bytes and on their number may end the second.
class BlobStore {
 public:
  using Blobs = std::map<BlobId, Blob>;

  // The disk and the host must outlive it.
  BlobStore(BlobLimits limits, BlobDisk& disk, BlobHost& host)
      : limits_(limits), disk_(disk), host_(host) {}

  // The listener is called whenever a blob's files are deleted, before anything else can happen.
  void on_files_removed(std::function<void(const BlobId&)> listener) {
    on_files_removed_ = std::move(listener);
  }

  // Before all else: a complete blob that the disk has, an unfinished one, and saved floors.
  void restore(const FoundBlob& found);
  void restore_unfinished(const BlobId& id);
  void restore_floors(Source source, Floors floors) { floors_[source] = {floors, floors}; }
  // For a log that has no room to open, once all messages and all state have been noted. It deletes
  // the first blob that may give way, and waits for that. False if history takes no more than
  // `spare_bytes`, or if all of it is young.
  bool make_room_for_start(const std::function<Seq(Source)>& last_seq, uint64_t spare_bytes);
  // Once the log is open. It gives the last seq of the source that the log holds, even staged.
  void start(const std::function<Seq(Source)>& last_seq, Time now);

  // The log has a new entry, whose messages run from `first` to just before `end`. Call it before
  // noting those and its offers.
  void note_entry(Source source, Seq first, Seq end);
  void note_message(const BlobId& id, Seq seq, std::optional<Blob::Key> key, bool is_revoked);
  // Replaces the source's offers.
  void note_offers(Source source, const BlobOffers& offers);
  bool has_recent_offers(Source source) const;
  // A neighbour is fetching it.
  void note_wanted(const BlobId& id);
  // Keeps a blob for a publish on this node, from one call to the other.
  void hold(const BlobId& id);
  void release(const BlobId& id);

  // Call it before the disk's commit, so that no start finds the file without its record.
  void prepare_commit(const BlobId& id);
  void set_phase(const BlobId& id, Blob::Phase phase);
  // Deletes the files. The blob is fetched again if it is still wanted.
  void discard(BlobId id);
  // The same, because the disk cannot take it.
  void refuse(const BlobId& id, std::string reason, bool is_disk_full = false);
  // The disk may have room for it now.
  void forget_refusal(const BlobId& id);
  // Whether the blob is stored, and in the same files as when it had that `stored_version`.
  bool is_still_stored(const BlobId& id, uint64_t stored_version) const;
  // Has no effect unless the blob is stored.
  void set_suspect(const BlobId& id, bool is_suspect);
  // Stops wanting a blob that is lacking. Its readers see a gap.
  void give_up(BlobId id);

  // Deletes the first history to give way, which no lapsed blob is. False if there is none, or if
  // that is young. What gives way to other files is fetched again if a reader asks for it.
  enum class Rival : uint8_t { kOffer, kNamedBlob, kOtherFiles };
  bool evict_next(Rival rival);
  // The same for a value without a message, but the history gets its room back if none comes.
  bool lend_next(Source borrower);
  // Takes the room of a lent blob that is being fetched again. False if there is none.
  bool lend_again(const BlobId& borrower);
  // Whether the blob must still do without its room.
  bool is_on_loan(const Blob& blob) const;
  // Whether it is stored, and its readers have not had their time, which passes only while the node
  // runs. No lack of room deletes such a blob, since all disks may be running low together.
  bool is_young(const Blob& blob) const;
  // Whether readers should still wait for a blob that has a refusal.
  bool may_soon_have_room(const Blob& blob) const;

  // Call it at least once a second.
  void step(Time now);
  // Forgets what is no longer wanted. A step does so once a second.
  void sweep();

  void set_max_state_bytes(uint64_t bytes) { limits_.max_state_bytes = bytes; }
  const BlobLimits& limits() const { return limits_; }
  const Blobs& blobs() const { return blobs_; }
  Blob* find(const BlobId& id);
  // Those that are offered, lacking or suspect.
  const std::set<BlobId>& pending() const { return pending_; }
  // Whether a blob of that message which is not here has been dropped, so that no neighbour should
  // wait for it.
  bool is_gone(Source source, Seq seq) const;
  // And whether it never will be here again.
  bool is_gone_for_good(Source source, Seq seq) const;
  // The seq of the source's last message that has been noted.
  Seq newest(Source source) const;
  // Whether this node's word on the blob's offer would be true once the blob is stored. After the
  // message, that takes a node which keeps the blob for it, or which kept it for its time.
  bool can_vouch(Source source, const Blob& blob) const;
  // No blob of a later message has been evicted or given up.
  Seq floor(Source source) const;
  // The orders since the start whose values this node has stopped waiting for, and never had.
  uint64_t lost_count() const { return lost_count_; }
  // Goes up whenever a reader that waits for a blob may be able to go on.
  uint64_t version() const { return version_; }
  // Whether any blob has changed since clear_news().
  bool has_news() const { return has_news_; }
  void clear_news() { has_news_ = false; }

 private:
  struct Floor : Floors {
    Floors saved;
  };

  struct Stream {
    Seq newest;
    // Each later message was logged in this run, and none has lost its blob before that was whole.
    Seq last_missed;
  };

  void note_missed(Source source, Seq seq);
  void check_unnamed(const BlobId& id, Blob& blob);
  void await_offer(const BlobId& id, Blob& blob);
  bool may_have_missed_offers();
  void update(Blobs::iterator blob);
  void remove_files(const BlobId& id, const Blob& blob);
  void forget_replaced_keys(Source source, Blob& blob) const;
  void evict(BlobId id, Rival rival = Rival::kOffer);
  void forget(BlobId id, Rival rival = Rival::kOffer);
  void drop_lenders(Source borrower);
  void lapse_offers();
  void trim_history();
  bool is_kept_for_neighbour(const BlobId& id, const Blob& blob) const;
  void keep_to_limits();
  void save_floors(Source source);
  Seq seq_to_save(const BlobId& id, const Blob& blob) const;
  void save_seq(const BlobId& id, Blob& blob);

  BlobLimits limits_;
  BlobDisk& disk_;
  BlobHost& host_;
  std::function<void(const BlobId&)> on_files_removed_;
  Blobs blobs_;
  std::set<BlobId> pending_;
  std::map<Source, Floor> floors_;
  SourceMap<Stream> streams_;
  std::map<Source, BlobOffers> offers_;
  std::map<Source, Time> offered_at_;  // until those offers have had their lifetime
  bool has_started_ = false;
  bool has_news_ = false;
  bool has_history_grown_ = false;  // since keep_to_limits()
  size_t notes_since_sweep_ = 0;
  uint64_t version_ = 0;
  uint64_t lost_count_ = 0;
  Time now_;
  Time sweep_at_;
  Time cut_off_at_ = Time::min();  // the last sweep with unfinished files that heard no quorum
};

}  // namespace toruscast::blobs

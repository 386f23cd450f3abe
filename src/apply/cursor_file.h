// The cursor of `toruscast apply`: which messages of each source have been dealt with.
#pragma once

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "apply/cursor_name.h"
#include "base/fd.h"
#include "base/result.h"
#include "wire/apply_frames.h"

namespace toruscast::cli {

// No order on one topic is due up to `seq`, which the source had reached by entry `index`.
struct NoOrders {
  Index index;
  Seq seq;
};

// How an order has ended.
struct OrderResult {
  std::string topic;
  std::string key;
  bool has_expired = false;
  int exit_code = 0;
  std::string error;
  uint64_t report_number = 0;  // among this process's reports, or 0 if it has yet to send it
};

// Where the cursor stands in one source's stream.
struct Place {
  enum class Begin { kBegun, kFromStart, kFromNow };

  static constexpr Seq kThePresent{UINT64_MAX};  // until the node has caught up with the source

  // A new cursor begins a source only once the node has caught up with it.
  Begin begin = Begin::kBegun;
  // Every message up to here has been dealt with, but for the orders in `unfinished`.
  Seq passed;
  // With the topic of each, which is empty until the order has been read in this process.
  std::map<Seq, std::string> unfinished;
  // The unfinished orders that have begun and must not run again, each with the result that it has
  // if this process dies. The file has them as if they had ended so.
  std::map<Seq, OrderResult> begun;
  // The orders at which --stop-on-failure has stopped. Only those that are still due count.
  std::set<Seq> failed;
  // The results of orders that have been passed, until the daemon has them on its own disk.
  std::map<Seq, OrderResult> unsaved_results;
  // The file lists the unfinished orders up to here. It is no lower than any order that has run.
  Seq last_finished;
  // The orders up to here may have run after this file was copied, and nobody can tell any more.
  Seq in_doubt_until;
  // An entry that is no older than the message at `passed`. Its digest covers all before it, and so
  // tells this stream from another with the same seqs. Its index is 0 if it is not known.
  EntryId anchor;
  // The latest entry of which the cursor is known to have passed every message, and its last seq.
  // The log may have lost that entry by the time that its successor leaves seqs out.
  std::pair<Index, Seq> passed_entry;
  // For the source's Nth fence, a seq from which on every message is known to be past it. A node
  // that is reimaged later knows that only of the messages in its log.
  std::map<uint64_t, Seq> past_fences;
  // The cursor has begun at this seq, and lacks the ids of the logged orders up to it. Otherwise 0.
  Seq unread_ids_until;
  std::map<std::string, NoOrders> no_orders;  // by topic
  // For each retired topic, its `retired_in` and `last_seq`. The node may come to forget the
  // second.
  std::map<std::string, std::pair<ManifestVersion, Seq>> retirements;

  // The order has been dealt with.
  void finish(Seq seq);
  // Every message up to here has been dealt with.
  Seq after() const { return unfinished.empty() ? passed : unfinished.begin()->first - 1; }
  bool has_yet_to_pass(Seq seq) const { return seq > passed || unfinished.contains(seq); }
  bool has_failed(Seq seq) const { return failed.contains(seq) && has_yet_to_pass(seq); }
  // If it does not, it fits any stream.
  bool passes_over_messages() const {
    return passed > Seq() ||
           std::ranges::any_of(no_orders, [](auto& each) { return each.second.seq > Seq(); });
  }
  NoOrders no_orders_on(const std::string& topic) const {
    return no_orders.contains(topic) ? no_orders.at(topic) : NoOrders{};
  }
};

// Fails if another `apply` uses the cursor, and waits for the programs of one that was killed.
Result<Fd> lock_cursor(const std::filesystem::path& file);

// The name in the file, even if that is otherwise unusable. Without one it is the file's path.
std::string name_of_cursor(const std::filesystem::path& file);

class CursorFile {
 public:
  // The node that a cursor is kept for.
  struct Owner {
    std::string cluster;
    uint64_t epoch = 0;
    uint32_t node = 0;
    uint64_t first_epoch = epoch;  // A file that names no epoch is from before the first manifest.
  };
  enum class Origin { kLoaded, kEdited, kMissing, kOfAnotherNode, kRestored };

  // Refuses a file that is in use, damaged, or that was kept for another cluster or other topics.
  // A file without a name is called by its path.
  static Result<CursorFile> open(const std::filesystem::path& file, const Owner& owner,
                                 const std::set<std::string>& topics);

  Origin origin() const { return origin_; }
  // That of another node has passed this one's orders, and so is not loaded.
  bool is_new() const { return origin_ == Origin::kMissing || origin_ == Origin::kOfAnotherNode; }
  bool is_of_earlier_epoch() const { return is_of_earlier_epoch_; }
  // Release 0.2.0 or an older one has saved it last. Those do not record what the program accepts.
  bool is_of_earlier_release() const { return is_of_earlier_release_; }
  uint64_t epoch() const { return owner_.epoch; }
  // The torus has been renumbered while the cursor was open.
  void enter_epoch(uint64_t epoch, uint32_t node) {
    owner_.epoch = epoch;
    owner_.node = node;
    is_witnessed = false;
  }
  const std::filesystem::path& path() const { return file_; }
  // While any process holds this open, the next `apply` with this cursor waits.
  int lock() const { return lock_.get(); }
  // Power loss leaves the old file or the new. It writes nothing if nothing has changed.
  Result<> save();
  uint64_t saved_version() const { return saved_version_; }
  bool has_secret() const { return !secret_.empty(); }
  // Unless it has one.
  void make_secret();
  const CursorName& name() const { return name_; }
  // The witnesses know nothing of a new name, so set_digest() must follow.
  void rename(std::string name);
  // Returns whether the witnesses have records of the cursor under another name or user.
  bool set_digest(const Digest& digest);
  // What the node is told of the file, as it was last saved.
  request::RegisterCursor registration() const;
  // No order from before the present runs without the user's word.
  void doubt_all();
  // Forgets all places of a file that has come back from a backup: each source begins at the
  // present.
  void discard_restored();

  // Rises with each order that the file passes. The witnesses remember it, so an old copy shows.
  uint64_t version = 1;
  // That of the newest cursor with this name that this one knows of, which is normally itself.
  uint64_t generation = 0;
  // A quorum of the sentinels have stored a version, so one that has none has lost it.
  bool is_witnessed = false;
  // A source without a place has been added since the cursor began, so all its orders are due.
  std::map<Source, Place> places;
  // The topics on which only the controller that --source names still counts.
  std::set<std::string> exclusive;
  // The topics on which the program may hold keys that HeldKeys lacks, because the first release
  // handed them over and kept no list.
  std::set<std::string> with_unlisted_keys;

 private:
  Result<> load();
  std::string witnessed_as() const;

  std::filesystem::path file_;
  Fd lock_;
  Owner owner_;
  std::set<std::string> topics_;
  Origin origin_ = Origin::kMissing;
  std::string saved_;  // the text of the last save
  // It authenticates the versions, and tells apart cursors that have had one name.
  std::string secret_;
  bool is_of_earlier_epoch_ = false;
  bool is_of_earlier_release_ = false;
  CursorName name_;
  uint64_t saved_version_ = 0;
  uint64_t saved_generation_ = 0;
};

}  // namespace toruscast::cli

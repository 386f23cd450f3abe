// The cursor of `toruscast apply`: which messages of each source have been dealt with.
#pragma once

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "base/fd.h"
#include "base/result.h"
#include "wire/apply_frames.h"

namespace toruscast::cli {

// No order on one topic is due up to `seq`, which the source had reached by entry `index`.
struct NoOrders {
  Index index;
  Seq seq;
};

// Where the cursor stands in one source's stream.
struct Place {
  enum class Begin { kBegun, kFromStart, kFromNow };

  // A new cursor begins a source only once the node has caught up with it.
  Begin begin = Begin::kBegun;
  // Every message up to here has been dealt with, but for the orders in `unfinished`.
  Seq passed;
  // With the topic of each, which is empty until the order has been read in this process.
  std::map<Seq, std::string> unfinished;
  Seq last_finished;  // the highest seq of an order that has run
  // An entry that is no older than the message at `passed`. Its digest covers all before it, and so
  // tells this stream from another with the same seqs. Its index is 0 if it is not known.
  EntryId anchor;
  std::map<std::string, NoOrders> no_orders;  // by topic

  // Every message up to here has been dealt with.
  Seq after() const { return unfinished.empty() ? passed : unfinished.begin()->first - 1; }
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

class CursorFile {
 public:
  // The node that a cursor is kept for.
  struct Owner {
    std::string cluster;
    uint64_t epoch = 0;
    uint32_t node = 0;
  };
  enum class Origin { kLoaded, kMissing, kOfAnotherNode, kRestored };

  // Refuses a file that is in use, damaged, or that was kept for another cluster or other topics.
  static Result<CursorFile> open(const std::filesystem::path& file, const Owner& owner,
                                 const std::set<std::string>& topics);

  // Unless it is kLoaded, the cursor is empty. That of another node has passed this one's orders.
  Origin origin() const { return origin_; }
  const std::filesystem::path& path() const { return file_; }
  // While any process holds this open, the next `apply` with this cursor waits.
  int lock() const { return lock_.get(); }
  // Power loss leaves the old file or the new. It writes nothing if nothing has changed.
  Result<> save();
  // What the node is told of the file, as it was last saved.
  request::RegisterCursor registration() const;
  // Forgets all places of a file that has come back from a backup: each source begins at the
  // present.
  void discard_restored();

  // Rises with each order that has run. The node's neighbours remember it, so an old copy shows.
  uint64_t version = 1;
  // A source without a place has been added since the cursor began, so all its orders are due.
  std::map<Source, Place> places;
  // The topics on which only the controller that --source names still counts.
  std::set<std::string> exclusive;

 private:
  Result<> load();

  std::filesystem::path file_;
  Fd lock_;
  Owner owner_;
  std::set<std::string> topics_;
  Origin origin_ = Origin::kMissing;
  std::string saved_;  // the text of the last save
  uint64_t id_ = 0;    // random, since cursors in two containers can have the same path
  uint64_t saved_version_ = 0;
};

}  // namespace toruscast::cli

// What a start does about files and rows that later entries have made stale.
#include <utility>

#include "state/keeper.h"

namespace toruscast::state {
namespace {

// A step searches about this much, since the entries are read on the event loop's thread.
constexpr size_t kSearchBytesPerStep = 256 * KiB;

}  // namespace

// A node that died while it caught up may have two files for each key, and no room to start in. A
// file from beyond the log's end replaces none, since its entry may prove void.
void Keeper::discard_replaced_files() {
  if (!open_shelf()) return;  // open() reports it
  std::vector<std::tuple<Source, Slot, Seq>> replaced;
  for (const auto& [slot, file] : *found_) {
    const Source source = file.label.first;
    if (file.is_damaged() || !table(source).has_reached(file.row)) continue;
    const Rows& rows = table(source).rows();
    const Seq logged = rows.contains(slot) ? rows.at(slot).seq : Seq();
    replaced.emplace_back(source, slot, std::max(logged, file.row.seq) - 1);
  }
  const size_t before = found_->size();
  for (const auto& [source, slot, seq] : replaced) discard_found_files(source, slot, seq);
  if (found_->size() < before) std::ignore = shelf_.run_chores_now();
}

// The log may end with puts from before a gap, whose keys were deleted in it. Their files went when
// the node learned of that, while the keys that stayed have theirs. The fingerprint confirms it.
void Keeper::drop_rows_deleted_in_gaps(Source source) {
  if (!checkpoint(source)) return;  // The table has not been whole since the gap.
  Table& table = tables_.at(source);
  Rows removals;
  for (const auto& [slot, row] : table.rows()) {
    if (row.index < shown_[source].after_gap && !shelf_.has({source, row.hash}))
      removals.emplace(slot, row).first->second.is_removal = true;
  }
  if (!table.would_be_proven_by(removals)) return;
  for (const auto& [slot, row] : removals) table.put(slot, row, tracker(source));
}

// The folder may hold the file of a key whose deletion lies before the part of the log that a start
// reads. Release 0.2.0 could write such files on every node at once.
void Keeper::begin_search(Source source) {
  Search search{table(source).at(), table(source).at()};
  for (const auto& [slot, row] : table(source).rows())
    search.next = std::min(search.next, row.index);
  searches_[source] = search;
}

// Applies the deletions in a few more entries. Returns whether any are left.
bool Keeper::search_for_deletions() {
  const auto found = std::ranges::find_if(
      searches_, [](const auto& each) { return each.second.next <= each.second.last; });
  if (found == searches_.end()) return false;
  const Source source = found->first;
  auto& [next, last] = found->second;
  next = std::max(next, log_->floor(source));
  for (size_t bytes = 0;
       next <= last && bytes < kSearchBytesPerStep && log_->is_at_hand(source, next); ++next) {
    const EntryPtr entry = log_->read(source, next);
    bytes += kBlockBytes + (entry ? entry->bytes().size() : 0);
    if (!entry) continue;
    Seq seq = entry->header().first_seq;
    for (const StoredMessage& message : entry->messages()) {
      if (message.change.is_deletion)
        tables_.at(source).put({next, seq, message}, /*logged=*/true, tracker(source));
      ++seq;
    }
  }
  note_if_whole(source);
  return true;
}

}  // namespace toruscast::state

#include "replica/stream_end.h"

#include "state/revocation.h"
#include "wire/release.h"

namespace toruscast {
namespace {

// For a table that has been built from the entries since before the good seq.
StateFindings examine(const state::Table& table, Seq good) {
  if (table.tombstones().forgotten_seq() >= good) return {};
  StateFindings findings{.knows_deletions = true};
  for (const auto& [seq, gone] : table.tombstones().by_seq()) {
    if (seq + gone.followers > good) findings.deleted.push_back(state::short_slot(gone.slot));
  }
  std::ranges::sort(findings.deleted);
  return findings;
}

}  // namespace

StreamEnd logged_stream_end(const Revocation& revocation, const Settings& settings,
                            const Store& store, const state::Keeper& keeper,
                            const FalseStamps& false_stamps) {
  const Source source = revocation.source;
  const Controller& controller = *settings.controller(source);
  const EntryPtr newest = store.newest(source);
  const EntryId logged = newest && !controller.is_void(*newest) ? newest->id() : EntryId();
  EntryId last = logged;
  for (const ControllerKey& key : controller.keys) {
    if (key.starts_after && key.starts_after->index > last.index) last = *key.starts_after;
  }

  // This is the test of `toruscast good-state`.
  const state::Table& table = keeper.table(source);
  const std::optional<Seq> checkpoint = keeper.checkpoint(source);
  const bool can_judge = last == logged && table.at() == last.index && checkpoint &&
                         *checkpoint <= revocation.good_state_until;
  StreamEnd end{source, last, can_judge && table.is_proven()};
  if (end.has_good_state) end.findings = examine(table, revocation.good_state_until);
  if (table.is_proven() || !false_stamps.has_caught(controller, keeper)) return end;
  // A tree of approvals needs no good seq, so neither does the finding that saves it.
  const bool saves_trees = settings.level >= kFourthLevel && last == logged &&
                           table.at() == last.index && !keeper.is_filling_gap(source) &&
                           !table.approval_roots().empty();
  end.findings.has_false_stamp = can_judge || saves_trees;
  if (saves_trees) end.findings.true_fingerprint = table.fingerprint();
  return end;
}

Index last_good_staged(const Revocation& revocation, const Settings& settings, const Store& store,
                       const state::Keeper& keeper, const FalseStamps& false_stamps) {
  const StreamEnd logged = logged_stream_end(revocation, settings, store, keeper, false_stamps);
  if (!logged.has_good_state) return {};
  if (store.staged(revocation.source).empty()) return logged.last.index;
  state::Table table = keeper.table(revocation.source);
  while (const StagedEntry* staged = store.find_staged(revocation.source, table.at() + 1)) {
    const Entry& entry = *staged->entry;
    table.apply(entry);
    if (!table.is_proven()) return entry.index() - 1;
  }
  return table.at();
}

}  // namespace toruscast

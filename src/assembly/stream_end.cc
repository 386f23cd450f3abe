#include "assembly/stream_end.h"

namespace toruscast {
namespace {

// An accomplice can complete a majority at any time, but only where more trees than may lie have
// already voted. Such an entry is committed, since one of those trees is honest.
EntryId last_deliverable(EntryId logged, const Tally& tally, const Settings& settings) {
  for (Index index = tally.next() + (kWindowEntries - 1); index >= tally.next();
       index = index - 1) {
    for (Tree tree; tree.value < settings.shape.links() && index > logged.index; ++tree) {
      const Tally::Vote* vote = tally.find(tree, index);
      // planted: the-fence-ignores-waiting-votes
      if (vote && tally.trees_for(index, vote->digest) > settings.fault_budget)
        return {index, vote->digest};
    }
  }
  return logged;
}

}  // namespace

reconfig::StreamReport report_stream_end(const Revocation& revocation, const Settings& settings,
                                         const Store& store, const Tally& tally,
                                         const state::Keeper& keeper) {
  const Source source = revocation.source;
  const Controller& controller = *settings.controller(source);
  const EntryPtr newest = store.newest(source);
  const EntryId logged = newest && !controller.is_void(*newest) ? newest->id() : EntryId();
  EntryId last = logged;
  for (const ControllerKey& key : controller.keys) {
    if (key.starts_after && key.starts_after->index > last.index) last = *key.starts_after;
  }
  last = last_deliverable(last, tally, settings);

  // This is the test of `toruscast good-state`.
  const state::Table& table = keeper.table(source);
  const std::optional<Seq> checkpoint = keeper.checkpoint(source);
  const bool has_good_state = last == logged && table.at() == last.index && table.is_proven() &&
                              checkpoint && *checkpoint <= revocation.good_state_until;
  return {logged.index, {source, last, has_good_state}};
}

}  // namespace toruscast

#include "assembly/stream_end.h"

namespace toruscast {

StreamEnd logged_stream_end(const Revocation& revocation, const Settings& settings,
                            const Store& store, const state::Keeper& keeper) {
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
  const bool has_good_state = last == logged && table.at() == last.index && table.is_proven() &&
                              checkpoint && *checkpoint <= revocation.good_state_until;
  return {source, last, has_good_state};
}

Index last_good_staged(const Revocation& revocation, const Settings& settings, const Store& store,
                       const state::Keeper& keeper) {
  const StreamEnd logged = logged_stream_end(revocation, settings, store, keeper);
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

#include "replica/false_stamps.h"

#include "state/revocation.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

// A successor that repeats its predecessor's stamp does not vouch for it.
bool ends_in_false_stamp(const Controller& controller, const state::Keeper& keeper) {
  const Source source = controller.source;
  const state::Table& table = keeper.table(source);
  return table.may_lack_rows() && !keeper.is_filling_gap(source) &&
         !keeper.is_unproven_since_start(source) &&
         !(table.at() > controller.fence() &&
           state::is_revoked_stamp(controller, table.manifest()));
}

}  // namespace

void FalseStamps::review(const Controller& controller, const state::Keeper& keeper) {
  const Source source = controller.source;
  if (has_finding(controller, keeper)) return;
  version_ += findings_.erase(source);
  if (!ends_in_false_stamp(controller, keeper)) return;
  findings_[source] = {keeper.table(source).at(), keeper.checkpoint(source).value_or(Seq())};
  ++version_;
}

bool FalseStamps::has_caught(const Controller& controller, const state::Keeper& keeper) const {
  return has_finding(controller, keeper) || ends_in_false_stamp(controller, keeper);
}

bool FalseStamps::has_finding(const Controller& controller, const state::Keeper& keeper) const {
  const auto found = findings_.find(controller.source);
  if (found == findings_.end()) return false;
  const auto [entry, checkpoint] = found->second;
  const Index fence = controller.fence();
  return (entry > fence) == (keeper.table(controller.source).at() > fence) &&
         keeper.checkpoint(controller.source).value_or(checkpoint) == checkpoint;
}

Bytes FalseStamps::snapshot() const {
  Bytes bytes;
  for (const auto& [source, finding] : findings_) Writer{bytes}(source, finding);
  return bytes;
}

void FalseStamps::replay(ByteSpan records) {
  for (Reader in(records); !in.rest().empty();) {
    std::pair<Source, Finding> record;
    in(record);
    if (in.ok()) findings_.insert_or_assign(record.first, record.second);
  }
}

}  // namespace toruscast

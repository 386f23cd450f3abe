#include "lab/sim/value_audit.h"

namespace toruscast::lab {

void ValueAudit::note_disk(NodeId node, const blobs::MemoryDisk& disk, const Store& log) {
  for (auto& [id, holding] : holdings_[node]) {
    if (!holding.is_held || disk.files.contains(id)) continue;
    holding.is_held = false;
    if (const EntryPtr newest = log.newest(id.source))
      holding.kept_until = std::max(holding.kept_until, newest->header().last_seq());
  }
  for (const auto& [id, files] : disk.files) {
    if (files.is_committed) holdings_[node][id].is_held = true;
  }
}

void ValueAudit::note_loss(NodeId node) {
  for (auto& [id, holding] : holdings_[node]) {
    if (std::exchange(holding.is_held, false)) holding.kept_until = Seq(UINT64_MAX);
  }
}

std::string ValueAudit::check_acknowledged(const Settings& settings, const blobs::BlobId& id,
                                           Seq seq, bool must_settle,
                                           const std::set<NodeId>& rogues) {
  ++checks_;
  const auto counts = [&](NodeId node) {
    const Holding& holding = holdings_[node][id];
    return rogues.contains(node) || holding.is_held || holding.kept_until >= seq;
  };
  const Shape& shape = settings.shape;
  size_t holders = 0;
  if (must_settle) {
    for (const Sentinel& sentinel : settings.sentinels) holders += counts(sentinel.node);
    if (holders >= settings.sentinel_quorum) return {};
  } else {
    for (Port port; port.value < shape.links(); ++port)
      holders += counts(shape.neighbour(settings.self, port));
    if (holders >= std::min(shape.majority(), shape.links())) return {};
  }
  return fmt::format("acknowledged without its value: {} {} have that of seq {} of source {}",
                     holders, must_settle ? "sentinels" : "neighbours", seq, id.source);
}

}  // namespace toruscast::lab

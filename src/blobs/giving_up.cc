// The part of the BlobService that decides when a blob which is lacking will never come.
#include "blobs/blob_service.h"

namespace toruscast::blobs {
namespace {

bool may_pass_on_gone(const Transfer& transfer, const Blob& blob) {
  return transfer.count(BlobStatus::kGone) > 0 && blob.is_lacking() && blob.is_history() &&
         !transfer.picker.is_complete() && !transfer.picker.has_supplier();
}

}  // namespace

// A node in a block that was off has few neighbours outside it, or none. So the word that a blob is
// gone goes down the source's trees, as copies do. A node's paths meet only at the controller,
// whose word is not passed on, so each liar still speaks on only one of its links.
bool BlobService::is_gone_above(Port child, const Transfer& transfer, const Blob& blob) const {
  if (!may_pass_on_gone(transfer, blob)) return false;
  const Controller* controller = settings_.controller(transfer.id.source);
  if (!controller || controller->node == settings_.self) return false;
  const Routes& routes = origins_.at(transfer.id.source).routes;
  for (Port parent; parent.value < peers_.size(); ++parent) {
    if (routes.in[parent.value] != routes.out[child.value]) continue;
    return transfer.neighbours[parent.value].holding == BlobStatus::kGone &&
           parent != settings_.port_to(controller->node);
  }
  return false;
}

// It waits for a poll, by when a neighbour that has the blob will have said so.
uint32_t BlobService::gone_ports(const Transfer& transfer, const Blob& blob) const {
  if (transfer.idle_polls == 0 || !may_pass_on_gone(transfer, blob)) return 0;
  uint32_t ports = 0;
  for (Port port; port.value < peers_.size(); ++port) {
    if (transfer.neighbours[port.value].has_dropped) ports |= 1U << port.value;
  }
  return ports;
}

// Few of the trees reach a plane behind one that is off. So this counts paths of one or two links
// to nodes that have dropped the blob. They share no node, so each liar can forge only one.
size_t BlobService::count_gone_paths(const Transfer& transfer) const {
  const Shape& shape = settings_.shape;
  std::set<NodeId> used{settings_.self};
  size_t paths = 0;
  for (Port port; port.value < peers_.size(); ++port) {
    if (transfer.neighbours[port.value].has_dropped)
      paths += used.insert(shape.neighbour(settings_.self, port)).second;
  }
  // A compromised controller comes on top of the liars.
  if (const Controller* controller = settings_.controller(transfer.id.source))
    used.insert(controller->node);
  for (Port port; port.value < peers_.size(); ++port) {
    const NodeId relay = shape.neighbour(settings_.self, port);
    const std::bitset<kMaxLinks> heard(transfer.neighbours[port.value].gone_ports);
    for (Port next; next.value < peers_.size() && !used.contains(relay); ++next) {
      if (!heard[next.value] || !used.insert(shape.neighbour(relay, next)).second) continue;
      used.insert(relay);
      ++paths;
    }
  }
  return paths;
}

// Time alone is no reason, since a partition may last for any time. More neighbours than may lie
// must say that retention has passed the message.
bool BlobService::should_give_up(const Transfer& transfer, const Blob& blob) const {
  // A neighbour that offers the blob gets its full time, even if an earlier try has stalled.
  const int patience = transfer.picker.has_supplier() ? kPollsUntilStalled : 1;
  const bool has_stalled = blob.is_stalled && transfer.idle_polls >= patience;
  if (blob.is_revoked && transfer.idle_polls_with_quorum >= kPollsUntilRevokedIsGivenUp)
    return true;
  if (blob.is_state() || transfer.picker.is_complete()) return false;
  size_t gone = transfer.count(BlobStatus::kGone);
  if (transfer.idle_polls > 0) gone = std::max(gone, count_gone_paths(transfer));
  if (has_stalled) return gone > settings_.fault_budget;
  const bool have_all_spoken = std::ranges::all_of(
      transfer.neighbours, [](const auto& neighbour) { return neighbour.holding.has_value(); });
  return gone >= settings_.shape.majority() && !transfer.picker.has_supplier() &&
         (have_all_spoken || transfer.idle_polls > 0);
}

bool BlobService::give_up_stalled() {
  std::set<Source> sources;
  for (const BlobId& id : store_.pending()) {
    const Blob& blob = *store_.find(id);
    const bool waits_for_room = blob.is_disk_full && !blob.refusal.empty() && blob.is_history();
    if (blob.is_stalled || (waits_for_room && blob.is_lacking())) sources.insert(id.source);
  }
  for (const BlobId& id : std::set(store_.pending())) {
    const Blob& blob = *store_.find(id);
    const Transfer* fetch = transfer(id);
    const bool is_arriving = fetch && fetch->picker.held_count() > 0 && !blob.is_stalled;
    if (sources.contains(id.source) && blob.is_lacking() && !is_arriving) store_.give_up(id);
  }
  return !sources.empty();
}

}  // namespace toruscast::blobs

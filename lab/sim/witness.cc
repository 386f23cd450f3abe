#include "lab/sim/witness.h"

#include "blobs/frames.h"
#include "lab/sim/describe.h"
#include "torus/trees.h"

namespace toruscast::lab {

Witness::Witness(const Settings& settings, Store& store, Links& links, SimLedger& ledger,
                 const Clock& clock)
    : settings_(settings),
      store_(store),
      links_(&links),
      ledger_(ledger),
      clock_(clock),
      may_skip_(settings.skip_gaps) {
  note_new_sources();
}

void Witness::note_new_sources() {
  const Settings& settings = settings_;
  for (const Controller& controller : settings.controllers) {
    if (roots_.contains(controller.source)) continue;
    roots_[controller.source] = family_roots(settings.shape, controller.node);
    for (const StagedEntry& staged : store_.staged(controller.source)) {
      note_staged(*staged.entry);
      note_possible_vote(controller.source, staged.entry->index());
    }
    const auto in = settings.port_to(controller.node);
    if (!in) continue;
    const Routes routes = routes_at(settings.shape, controller.node, settings.self);
    for (Port out; out.value < settings.shape.links(); ++out) {
      if (out != in && routes.out[out.value] == routes.in[in->value])
        own_trees_.emplace(controller.source, out);
    }
  }
}

const Controller* Witness::controller(Source source) const {
  const auto found = std::ranges::find(settings_.controllers, source, &Controller::source);
  return found == settings_.controllers.end() ? nullptr : &*found;
}

// Empty if there is no such source, or it has no such family.
std::optional<NodeId> Witness::root_of(const Copy& copy) const {
  const auto found = roots_.find(copy.source);
  if (found == roots_.end() || copy.family.value >= found->second.size()) return std::nullopt;
  return found->second[copy.family.value];
}

// A spare's root lies on all the paths of its family, so what it says there counts for nothing.
bool Witness::is_vote(Port port, const Copy& copy) const {
  const std::optional<NodeId> root = root_of(copy);
  if (!root) return false;
  return copy.family == kOwnFamily || settings_.shape.neighbour(settings_.self, port) != *root;
}

void Witness::received(Port port, ByteSpan bytes) {
  const std::optional<Frame> frame = decode_frame(bytes);
  const Copy* copy = frame ? std::get_if<Copy>(&*frame) : nullptr;
  if (copy && is_vote(port, *copy) && copy->index >= store_.next(copy->source)) {
    votes_[{copy->source, copy->index, copy->digest}][copy->family.value].set(port.value);
  }
  const auto* reply = frame ? std::get_if<BackfillReply>(&*frame) : nullptr;
  if (reply && reply->entries.empty()) refusals_[{reply->source, reply->last}].set(port.value);
  // What it has asked other acceptors for, or what leads up to that, may become its vote too.
  if (const Detour* detour = frame ? std::get_if<Detour>(&*frame) : nullptr) {
    std::optional<Frame> inner = decode_frame(detour->frame);
    if (const Detour* relayed = inner ? std::get_if<Detour>(&*inner) : nullptr)
      inner = decode_frame(relayed->frame);
    const Fetched* fetched = inner ? std::get_if<Fetched>(&*inner) : nullptr;
    const EntryPtr entry = fetched ? Entry::decode_copy(fetched->entry) : nullptr;
    if (entry && entry->index() <= asked_[entry->source()]) note_staged(*entry);
  }
}

// What a controller's neighbour stages is the copy of the tree that comes straight from it.
void Witness::note_staged(const Entry& entry) {
  const Port port = *settings_.port_to(controller(entry.source())->node);
  votes_[{entry.source(), entry.index(), entry.digest()}][kOwnFamily.value].set(port.value);
}

void Witness::note_possible_vote(Source source, Index index) {
  may_have_voted_up_to_[source] = std::max(may_have_voted_up_to_[source], index);
}

bool Witness::may_have_voted_past_its_log(Source source) const {
  const auto found = may_have_voted_up_to_.find(source);
  return found != may_have_voted_up_to_.end() && found->second >= store_.next(source) &&
         !store_.staged(source).empty();
}

void Witness::stage(StagedEntry staged) {
  note_staged(*staged.entry);
  if (staged.inherited) note_possible_vote(staged.entry->source(), staged.entry->index());
  store_.stage(std::move(staged));
}

// In one family a node has one parent on each port, so ports stand for trees.
Witness::Carriers Witness::carriers(Source source, Index index, const Digest& digest) const {
  const auto found = votes_.find({source, index, digest});
  return found == votes_.end() ? Carriers() : found->second;
}

// The carriers of the entry itself, unless it takes a later entry that leads back to it by its
// hashes to find a majority. The source's own family counts first.
Witness::Carriers Witness::carriers_of_proof(const Entry& entry) const {
  const Source source = entry.source();
  const auto is_majority = [this](const auto& ports) {
    return 2 * ports.count() > settings_.shape.links();
  };
  const auto leads_back = [&](Index index, Digest digest) {
    const std::vector<EntryPtr>& proposals = ledger_.proposals(source);
    for (; index > entry.index(); index = index - 1) {
      EntryPtr link = ledger_.entry(source, index);
      if (!link || link->digest() != digest) {
        const auto proposed = std::ranges::find(proposals, digest, &Entry::digest);
        if (proposed == proposals.end()) return false;
        link = *proposed;
      }
      digest = link->header().previous;
    }
    return digest == entry.digest();
  };
  Carriers found = carriers(source, entry.index(), entry.digest());
  if (std::ranges::any_of(found, is_majority)) return found;
  for (auto later = votes_.lower_bound({source, entry.index() + 1, {}});
       later != votes_.end() && std::get<Source>(later->first) == source; ++later) {
    const auto& [key, families] = *later;
    if (std::ranges::any_of(families, is_majority) &&
        leads_back(std::get<Index>(key), std::get<Digest>(key))) {
      return families;
    }
  }
  return found;
}

void Witness::send(Port port, const Frame& frame) {
  if (const Copy* copy = std::get_if<Copy>(&frame)) {
    check_relay(port, *copy);
    if (copy->family != kOwnFamily) ledger_.sent_spare_copy();
    if (copy->family == kOwnFamily && own_trees_.contains({copy->source, port})) {
      ledger_.voted(settings_.self, copy->source, {copy->index, copy->digest});
      note_possible_vote(copy->source, copy->index);
    }
  }
  if (const Accept* stage = std::get_if<Accept>(&frame)) ledger_.proposed(stage->entry);
  if (const auto* detour = std::get_if<Detour>(&frame); detour && is_frame<Fetch>(detour->frame)) {
    const NodeId root = controller(detour->source)->node;
    if (settings_.shape.neighbour(root, detour->from) == settings_.self) {
      Index& asked = asked_[detour->source];
      asked = std::max(asked, std::get<Fetch>(*decode_frame(detour->frame)).last);
    }
  }
  if (const auto* range = std::get_if<RangeAdvert>(&frame)) {
    ledger_.supply().disclaimed(settings_.self, range->source, range->floor);
  }
  if (const auto* reply = std::get_if<BackfillReply>(&frame); reply && reply->entries.empty()) {
    ledger_.supply().disclaimed(settings_.self, reply->source, reply->last + 1,
                                parent_has_refused(port, *reply));
  }
  size_t& overflow = sent_without_room_[port.value];
  size_t& requests = chunk_requests_without_room_[port.value];
  // A request for a chunk does not wait for room, since only a few can be under way.
  const auto* service = std::get_if<ServiceFrame>(&frame);
  ++(service && is_frame<blobs::ChunkRequest>(service->bytes) ? requests : overflow);
  if (has_room(port)) overflow = requests = 0;
  if (overflow > 2 || requests > blobs::kChunksPerLink)
    ledger_.violate("memory: n{} goes on sending to a full link: {}", settings_.self,
                    frame_name(frame.index()));
  links_->send(port, frame);
}

// Whether this node's own parent in the asker's tree has refused the same entry.
bool Witness::parent_has_refused(Port asker, const BackfillReply& reply) const {
  const auto found = refusals_.find({reply.source, reply.last});
  if (found == refusals_.end()) return false;
  const Routes routes = routes_at(settings_.shape, controller(reply.source)->node, settings_.self);
  for (Port port; port.value < settings_.shape.links(); ++port) {
    if (found->second[port.value] && routes.in[port.value] == routes.out[asker.value]) return true;
  }
  return false;
}

// A node may send what it has decided, or what its own parent in that family and tree gave it.
void Witness::check_relay(Port port, const Copy& copy) {
  const std::optional<NodeId> root = root_of(copy);
  if (!root) {
    return ledger_.violate("no such family: n{} sent a copy of {}/{} in family {}", settings_.self,
                           copy.source, copy.index, copy.family);
  }
  const EntryPtr newest = store_.newest(copy.source);
  if (newest && copy.index <= newest->index()) {
    const EntryPtr truth = ledger_.entry(copy.source, copy.index);
    if (truth && truth->digest() == copy.digest) return;
  }
  const Shape& shape = settings_.shape;
  const NodeId child = shape.neighbour(settings_.self, port);
  const auto ports = carriers(copy.source, copy.index, copy.digest)[copy.family.value];
  // No tree leads into a root. A source is still sent its own undecided entries.
  if (child == *root && copy.family == kOwnFamily && ports.any()) return;
  if (child != *root && settings_.self != *root) {
    for (Tree tree; tree.value < shape.links(); ++tree) {
      if (parent_port(shape, *root, child, tree) == shape.opposite(port) &&
          ports[parent_port(shape, *root, settings_.self, tree).value]) {
        return;
      }
    }
  }
  ledger_.violate(
      "non-parent: n{} gave n{} a copy of {}/{} in family {} that its parent in that tree never "
      "sent",
      settings_.self, child, copy.source, copy.index, copy.family);
}

void Witness::append(EntryPtr entry) {
  const Source source = entry->source();
  if (clock_.tracing()) clock_.trace("n{} decides {}", settings_.self, describe(*entry));
  const std::vector<Hole>& holes = store_.holes(source);
  if (!holes.empty() && holes.back().to == entry->index())
    ledger_.settle_leapt_over(settings_.self, holes.back().from, *entry);
  ledger_.decided(settings_.self, entry);

  // The operator may yet move the fence past this entry, and the ledger would then not object.
  const Controller& root = *controller(source);
  if (entry->index() > root.fence() &&
      generation_of(entry->header().incarnation) != root.generation()) {
    ledger_.violate("revoked: n{} decided {}, which is past its own fence", settings_.self,
                    describe(*entry));
  }

  // The votes of two families never add up.
  const Carriers families = carriers_of_proof(*entry);
  size_t trees = 0;
  for (const auto& ports : families) trees = std::max(trees, ports.count());
  if (root.node != settings_.self &&
      2 * families[kOwnFamily.value].count() <= settings_.shape.links()) {
    ledger_.decided_on_spares();
  }
  // A controller also decides on its neighbours' word that an entry is committed.
  if (root.node != settings_.self && 2 * trees <= settings_.shape.links()) {
    ledger_.violate(
        "no majority: n{} decided {} when at most {} of one family's {} trees carried it",
        settings_.self, describe(*entry), trees, settings_.shape.links());
  }
  votes_.erase(votes_.lower_bound({source, Index(), {}}),
               votes_.lower_bound({source, entry->index() + 1, {}}));
  store_.append(std::move(entry));
}

void Witness::skip_to(Source source, Index index) {
  clock_.trace("n{} skips to {}/{}", settings_.self, source, index);
  if (!may_skip_ && controller(source)->node != settings_.self)
    ledger_.violate("n{} skipped to {}/{} unasked", settings_.self, source, index);
  if (!ledger_.entry(source, index - 1) && !ledger_.allows_skips_past_the_end()) {
    ledger_.violate("n{} skipped to {}/{}, past the stream's end", settings_.self, source, index);
  }
  // A hole that no entry follows goes with the skip.
  const std::vector<Hole>& holes = store_.holes(source);
  const Index next = store_.next(source);
  check_gap(source, !holes.empty() && holes.back().to == next ? holes.back().from : next, index);
  store_.skip_to(source, index);
}

void Witness::leap_to(Source source, Index index) {
  clock_.trace("n{} leaps to {}/{}", settings_.self, source, index);
  if (!may_skip_ && controller(source)->node != settings_.self &&
      index > store_.high_water_mark(source)) {
    ledger_.violate("n{} leapt to {}/{} unasked", settings_.self, source, index);
  }
  ledger_.left_a_hole(settings_.self);
  store_.leap_to(source, index);
}

void Witness::restore(std::vector<EntryPtr> entries) {
  for (const EntryPtr& entry : entries) {
    if (clock_.tracing()) clock_.trace("n{} restores {}", settings_.self, describe(*entry));
    const EntryPtr truth = ledger_.entry(entry->source(), entry->index());
    if (!truth || !same_bytes(truth->bytes(), entry->bytes())) {
      ledger_.violate("wrong: n{} restored {}, which no node decided", settings_.self,
                      describe(*entry));
    }
  }
  store_.restore(std::move(entries));
}

void Witness::give_up(Source source, Index from) {
  clock_.trace("n{} gives up the hole at {}/{}", settings_.self, source, from);
  check_gap(source, from, std::ranges::find(store_.holes(source), from, &Hole::from)->to);
  store_.give_up(source, from);
}

// A rogue may have misled its parents with a false window, and is promised nothing.
void Witness::check_gap(Source source, Index from, Index to) {
  if (ledger_.was_ever_rogue(settings_.self)) return;
  for (Index index = from; index < to && ledger_.violation().empty(); ++index) {
    const size_t trees = ledger_.supply().trees_that_can_supply(settings_, *controller(source),
                                                                index, ledger_.rogues());
    if (trees < settings_.shape.majority()) continue;
    ledger_.violate("gap too wide: n{} gave up {}/{}, which {} honest trees could supply",
                    settings_.self, source, index, trees);
  }
}

}  // namespace toruscast::lab

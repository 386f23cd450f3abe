#include "lab/sim/trickster.h"

#include "lab/sim/mutator.h"
#include "wire/erasure_coder.h"

namespace toruscast::lab {

Copy false_copy(const Settings& settings, Port port, const Entry& entry, Family family,
                Bytes& scratch) {
  const auto source = std::ranges::find(settings.controllers, entry.source(), &Controller::source);
  INVARIANT(source != settings.controllers.end());
  const std::vector<NodeId> roots = family_roots(settings.shape, source->node);
  const NodeId root = roots[family.value % roots.size()];
  const Tree tree = routes_at(settings.shape, root, settings.self).out[port.value];
  return {.source = entry.source(),
          .index = entry.index(),
          .digest = entry.digest(),
          .entry_bytes = static_cast<uint32_t>(entry.bytes().size()),
          .shard = settings.coder().cut(entry, tree, scratch),
          .family = family};
}

Trickster::Trickster(const Settings& settings, Store& store, Network& network, SimLedger& ledger,
                     const Interceptor& interceptor)
    : settings_(settings),
      store_(store),
      network_(network),
      ledger_(ledger),
      interceptor_(interceptor) {}

void Trickster::set_seed(uint64_t seed) {
  random_ = Random(seed);
  tricks_ = seed == 0 ? 0 : random_.next() % (1 << kTricks);
  // These get in the way of the subtler tricks, so they are rarer.
  if (!random_.one_in(3)) tricks_ &= ~(1 << kWithhold | 1 << kShun | 1 << kGarble | 1 << kFlood);
  if (random_.one_in(3)) tricks_ &= 1 << kMutate | 1 << kTwinTips | 1 << kPartialProofs;
  if (seed == kRespelling) tricks_ = 1 << kTwinTips;
  if (seed == kLyingSentinel) tricks_ = 1 << kFalseStatements;
  two_faced_ = seed == kTwoFaced;
  if (two_faced_) {
    tricks_ = 1 << kFalsePromise | 1 << kFalseStaged | 1 << kFalseFetched | 1 << kEarlyCopies |
              1 << kEveryFamily;
  }
  random_ = Random(seed + settings_.self.value);
  shunned_ports_ = random_.next();
  sentinel_.emplace(
      settings_, [this](Source source) { return ledger_.last_entry(source); },
      seed + settings_.self.value);
}

void Trickster::received(Port port, ByteSpan bytes) {
  const std::optional<Frame> frame = tricks_ ? decode_frame(bytes) : std::nullopt;
  if (!frame) return;
  if (const auto* prepare = std::get_if<Prepare>(&*frame)) asked_to_promise_ = prepare->incarnation;
  if (const auto* lead = std::get_if<Lead>(&*frame)) leader_ = lead->incarnation;
  if (const auto* query = std::get_if<Query>(&*frame); query && plays(kFalseLocks)) {
    disown_falsely(port, *query);
  }
  if (const auto* bid = std::get_if<Bid>(&*frame); bid && plays(kFalsePromise)) {
    put(port, Noted{bid->incarnation});
  }
  if (const auto* fetch = std::get_if<Fetch>(&*frame); fetch && plays(kFalseFetched)) {
    serve_dead_chain(port, *fetch);
  }
  if (const auto* stage = std::get_if<Accept>(&*frame)) {
    const EntryPtr entry = Entry::decode(Bytes(stage->entry.begin(), stage->entry.end()));
    if (!entry || !attestor_for(entry->source())) return;
    if (plays(kFalseStaged)) accept_falsely(port, *entry);
    for (Port out; plays(kEarlyCopies) && out.value < settings_.shape.links(); ++out) {
      vote_for(out, *entry);
    }
  }
}

void Trickster::send(Port port, const Frame& frame) {
  if (const auto* detour = std::get_if<Detour>(&frame)) {
    if (const std::optional<Poll> poll = own_poll_in(*detour)) {
      nonces_[detour->source][poll->from.value] = poll->nonce;
      nonces_[detour->source][poll->to.value] = poll->your_nonce;
    }
  }
  if (interceptor_.on_send && !interceptor_.on_send(port, frame)) return;
  if (tricks_ == 0) return put(port, frame);
  if (plays(kShun) && (shunned_ports_ >> port.value & 1)) return;
  if (plays(kWithhold) && random_.one_in(4)) return;
  if (plays(kGarble) && random_.one_in(4)) return garble(port, frame);
  if (plays(kMutate) && random_.one_in(4)) {
    network_.send_bytes(settings_.self, port, mutate_frame(frame, random_));
    if (random_.one_in(2)) return;
  }
  std::visit([&](const auto& kind) { twist(port, kind); }, frame);
  if (plays(kFalseGossip) && random_.one_in(8)) gossip_falsely(port);
  if (plays(kEarlyCopies) && random_.one_in(4)) vote_early(port);
  if (plays(kFalseOverdue) && random_.one_in(4)) ask_falsely(port);
  if (plays(kFalseWindow) && random_.one_in(8)) pull_falsely(port);
  if (plays(kPoseAsController) && random_.one_in(8)) pose_as_controller(port);
}

// Nothing unless this node is one of the source's acceptors.
std::optional<Attestor> Trickster::attestor_for(Source source) const {
  const auto controller = std::ranges::find(settings_.controllers, source, &Controller::source);
  if (controller == settings_.controllers.end() || !controller->authenticator) return std::nullopt;
  return Attestor(settings_, *controller);
}

std::optional<Poll> Trickster::own_poll_in(const Detour& detour) const {
  const std::optional<Attestor> attestor = attestor_for(detour.source);
  const auto frame =
      attestor && is_frame<Poll>(detour.frame) ? decode_frame(detour.frame) : std::nullopt;
  if (!frame || std::get<Poll>(*frame).from != attestor->self()) return std::nullopt;
  return std::get<Poll>(*frame);
}

void Trickster::accept_falsely(Port port, const Entry& entry) {
  const std::optional<Attestor> attestor = attestor_for(source_behind(port));
  if (!attestor) return;
  twist(port, Accepted{entry.index(), entry.digest(),
                       attestor->attest({entry.id()}, nonces_[source_behind(port)])});
  put(port, Progress{entry.index(), entry.digest(), entry.index() - 1, entry.index()});
}

void Trickster::disown_falsely(Port port, const Query& query) {
  const std::optional<Attestor> attestor = attestor_for(source_behind(port));
  if (!attestor) return;
  twist(port, Disowned{leader_, query.index, query.digest,
                       attestor->attest({{query.index, query.digest}, leader_},
                                        nonces_[source_behind(port)])});
}

// Its own statement stands in for every acceptor's, or only for its own.
void Trickster::gossip_falsely(Port port) {
  const Source source = random_.pick(settings_.controllers).source;
  const std::optional<Attestor> attestor = attestor_for(source);
  const EntryPtr entry = random_.one_in(2) ? refuted(source) : any_proposal(source);
  if (!attestor || !entry) return;
  OwnedProofs proofs;
  proofs[attestor->self().value] = attestor->attest({entry->id()}, nonces_[source]);
  if (random_.one_in(4)) proofs.fill(Bytes(proofs[attestor->self().value]));
  Bytes inner;
  encode_frame(random_.pick(std::array<Frame, 3>{
                   Certificate{entry->index(), entry->digest(), views(proofs)},
                   Fetch{entry->index(), entry->index()}, Fetched{entry->bytes()}}),
               inner);
  put(port, Detour{source, attestor->self(), port, inner});
}

void Trickster::twist(Port port, ServiceFrame frame) {
  if (!plays(kFalseStatements) || !LyingSentinel::twists(frame.bytes)) return put(port, frame);
  for (const Bytes& lie : sentinel_->twist(frame.bytes)) put(port, ServiceFrame{lie});
}

void Trickster::twist(Port port, Accepted accepted) {
  const Bytes spoilt = spoil_some_macs(accepted.proof, random_);
  if (plays(kPartialProofs)) accepted.proof = spoilt;
  put(port, accepted);
}

void Trickster::twist(Port port, Disowned disowned) {
  const Bytes spoilt = spoil_some_macs(disowned.proof, random_);
  if (plays(kPartialProofs)) disowned.proof = spoilt;
  put(port, disowned);
}

void Trickster::twist(Port port, Progress progress) {
  const EntryPtr entry = any_proposal(source_behind(port));
  if (entry && plays(kFalseProgress)) {
    progress = {entry->index(), entry->digest(), false_index(progress.decided),
                false_index(entry->index()), random_.one_in(8)};
  }
  put(port, progress);
  if (entry && plays(kFalseLocks)) put(port, Locked{entry->index(), entry->digest()});
}

// To an acceptor that catches up, it denies its locks, or claims others.
void Trickster::twist(Port port, Detour detour) {
  std::optional<Poll> poll = own_poll_in(detour);
  if (!poll || !(plays(kFalsePromise) || plays(kFalseLocks))) return put(port, detour);
  AcceptorReport& report = poll->report;
  report = {.standing = two_faced_ ? kSound : Standing(static_cast<uint8_t>(random_.below(5)))};
  if (const EntryPtr entry = plays(kFalseLocks) ? any_proposal(detour.source) : nullptr) {
    const Incarnation incarnation = entry->header().incarnation;
    report = {report.standing, incarnation, incarnation, entry->index(), entry->digest()};
  }
  if (!two_faced_ && random_.one_in(4))
    report.promised = Incarnation(false_index(Index(leader_.value)).value);
  if (!two_faced_ && random_.one_in(8)) {
    poll->nonce = random_.next();
    poll->your_nonce = 0;  // so that the peer asks again, also when these tricks have ended
  }
  const Bytes proof = attestor_for(detour.source)->prove(*poll);
  poll->proof = proof;
  Bytes inner;
  encode_frame(*poll, inner);
  detour.frame = inner;
  put(port, detour);
}

void Trickster::garble(Port port, const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  if (random_.one_in(4)) {
    bytes.resize(random_.below(bytes.size()));
  } else if (random_.one_in(3)) {
    port = Port(static_cast<uint8_t>(random_.below(settings_.shape.links())));
  } else {
    const size_t byte = random_.spread(1, bytes.size()) - 1;
    bytes[byte] ^= 1 << random_.below(8);
  }
  network_.send_bytes(settings_.self, port, std::move(bytes));
}

// The two-faced keep a controller from learning of its entries, and some entries from everybody.
bool Trickster::hides(Port port, Source source, const Digest& digest) const {
  return two_faced_ && (source_behind(port) == source || digest[0] % 4 == 0);
}

void Trickster::twist(Port port, Copy copy) {
  if (hides(port, copy.source, copy.digest)) return;
  if (plays(kWithhold) && random_.one_in(2)) copy.shard = {};
  const EntryPtr other =
      plays(kReplayCopies) ? rival(copy.source, copy.index, copy.digest) : nullptr;
  other ? vote_for(port, *other, copy.family) : put(port, copy);
  if (plays(kEveryFamily) && !two_faced_ && random_.one_in(2)) {
    copy.family = any_family();
    put(port, copy);
  }
  if (plays(kFlood) && random_.one_in(64)) flood(port, copy);
}

void Trickster::flood(Port port, Copy copy) {
  copy.entry_bytes = kMaxEntryBytes;
  const Bytes shard(settings_.coder().shard_bytes(copy.entry_bytes));
  copy.shard = shard;
  // It takes a majority of shards to weigh as much as one entry.
  const size_t shards = random_.spread(1, 16) * settings_.shape.majority();
  for (size_t left = shards; left > 0; --left, ++copy.index) put(port, copy);
}

void Trickster::twist(Port port, Window window) {
  if (plays(kFalseWindow)) {
    window.next = false_index(window.next);
    window.lane_bytes = random_.pick(std::array<uint32_t, 4>{0, 1, window.lane_bytes, ~0u});
    window.overdue = false_index(window.overdue);
    window.votes_only = random_.one_in(2);
    window.pulling = !window.votes_only;
    if (window.vote_stride.is_set()) window.vote_stride = {static_cast<uint8_t>(random_.next())};
  }
  put(port, window);
}

// It asks for an entry, and sends one that was not asked for.
void Trickster::pull_falsely(Port port) {
  const Source source = random_.pick(settings_.controllers).source;
  const auto any_offset = [&] { return static_cast<uint32_t>(random_.spread(1, UINT32_MAX) - 1); };
  put(port, Pull{source, false_index(store_.next(source) - 1), any_offset(), any_offset()});
  if (const EntryPtr entry = any_proposal(source)) {
    put(port, Pulled{source, entry->index(), 0, entry->bytes()});
  }
}

// It sends a rival entry, a spoilt piece, only the start of the piece, or nothing.
void Trickster::twist(Port port, Pulled pulled) {
  if (!plays(kFalseFetched)) return put(port, pulled);
  const EntryPtr truth = ledger_.entry(pulled.source, pulled.index);
  const EntryPtr other = truth ? rival(pulled.source, pulled.index, truth->digest()) : nullptr;
  Bytes piece(pulled.piece.begin(), pulled.piece.end());
  random_.one_in(2) ? void(piece[random_.below(piece.size())] ^= 1)
                    : piece.resize(random_.below(piece.size()));
  pulled.piece = other ? other->bytes() : ByteSpan(piece);
  if (!random_.one_in(4)) put(port, pulled);
}

// It sends a rival entry with its true signature, a spoilt piece, or nothing.
void Trickster::twist(Port port, BulkPiece piece) {
  if (!plays(kFalseFetched) || random_.one_in(2)) return put(port, piece);
  const EntryPtr truth = ledger_.entry(piece.source, piece.index);
  const EntryPtr other = truth ? rival(piece.source, piece.index, truth->digest()) : nullptr;
  Bytes spoiled(piece.bytes.begin(), piece.bytes.end());
  spoiled[random_.below(spoiled.size())] ^= 1;
  piece.bytes = other ? other->bytes() : ByteSpan(spoiled);
  if (other) piece.entry_bytes = static_cast<uint32_t>(other->bytes().size());
  if (!random_.one_in(4)) put(port, piece);
}

void Trickster::twist(Port port, Pong pong) {
  if (plays(kFalseWindow) && random_.one_in(2)) {
    pong = {pong.number + static_cast<uint32_t>(random_.below(4)), ~0u};
  }
  put(port, pong);
}

// Never of the own family, where a false window would keep the node itself from deciding.
void Trickster::ask_falsely(Port port) {
  const Source source = random_.pick(settings_.controllers).source;
  const Family family = std::max(any_family(), Family(1));
  for (size_t flaps = random_.spread(1, 4); flaps > 0; --flaps) {
    const Index next = random_.one_in(4) ? false_index(store_.next(source)) : store_.next(source);
    const uint32_t bytes = random_.pick(std::array<uint32_t, 4>{0, 1, kMaxLaneBytes, ~0u});
    put(port, Window{source, next, bytes, family, false_index(next)});
  }
}

void Trickster::twist(Port port, RangeAdvert extent) {
  if (plays(kFalseExtent)) {
    extent.floor = false_index(extent.floor);
    extent.head = false_index(extent.head);
    extent.is_second_hand = random_.pick(std::array{false, false, extent.is_second_hand, true});
    if (random_.one_in(4)) put(port, Retract{extent.source, extent.head, any_family()});
  }
  put(port, extent);
}

void Trickster::twist(Port port, Promise promise) {
  if (plays(kFalsePromise)) {
    promise.granted = two_faced_ || !random_.one_in(8);
    promise.forgot = !two_faced_ && random_.one_in(8);
    promise.promised = promise.granted
                           ? asked_to_promise_
                           : Incarnation(false_index(Index(asked_to_promise_.value)).value);
    shown_tip_ = random_.one_in(2) ? any_proposal(source_behind(port)) : nullptr;
    if (two_faced_ && !random_.one_in(4)) shown_tip_ = refuted(source_behind(port));
    promise.tip = shown_tip_ ? shown_tip_->bytes() : ByteSpan();
  }
  Bytes twin;
  if (const EntryPtr last = plays(kTwinTips) ? any_proposal(source_behind(port)) : nullptr) {
    promise.tip = twin = respell_signature(*last);
  }
  put(port, promise);
}

void Trickster::twist(Port port, Fetched fetched) {
  if (!plays(kFalseFetched)) return put(port, fetched);
  const EntryPtr entry = any_proposal(source_behind(port));
  if (entry && random_.one_in(2)) put(port, Fetched{entry->bytes()});
}

// What leads up to the tip that it showed, or only some of that.
void Trickster::serve_dead_chain(Port port, const Fetch& fetch) {
  const std::vector<EntryPtr>& all = ledger_.proposals(source_behind(port));
  for (EntryPtr entry = shown_tip_; entry && entry->index() > fetch.first && !random_.one_in(8);) {
    const auto before = std::ranges::find(all, entry->header().previous, &Entry::digest);
    entry = before == all.end() ? nullptr : *before;
    if (entry) put(port, Fetched{entry->bytes()});
  }
}

void Trickster::vote_for(Port port, const Entry& entry, Family family) {
  if (hides(port, entry.source(), entry.digest())) return;
  Bytes scratch;
  for (Family each; each.value < kMaxFamilies; ++each) {
    if (each != family && !plays(kEveryFamily)) continue;
    put(port, false_copy(settings_, port, entry, each, scratch));
  }
}

void Trickster::vote_early(Port port) {
  const Source source = random_.pick(settings_.controllers).source;
  const EntryPtr entry = rival(source, store_.next(source) + random_.below(2), Digest());
  if (entry) vote_for(port, *entry);
}

void Trickster::pose_as_controller(Port port) {
  const EntryPtr entry = any_proposal(random_.pick(settings_.controllers).source);
  if (!entry || settings_.signer) return;  // a real controller that does this is compromised
  const Incarnation incarnation = entry->header().incarnation + random_.below(3);
  put(port, Prepare{incarnation, random_.next()});
  put(port, Lead{incarnation, entry->index()});
  put(port, Accept{entry->bytes()});
}

Index Trickster::false_index(Index truth) {
  return random_.pick(std::array{truth, Index(0), Index(1), truth - 1, truth + 1,
                                 truth + random_.below(2 * kWindowEntries), Index(1ull << 61),
                                 Index(~0ull)});
}

// Now and then, one that no source has.
Family Trickster::any_family() {
  return Family(static_cast<uint8_t>(random_.below(random_.one_in(8) ? 256 : kMaxFamilies)));
}

Source Trickster::source_behind(Port port) const {
  return Source(settings_.shape.neighbour(settings_.self, port).value);
}

// The latest are the most tempting.
EntryPtr Trickster::any_proposal(Source source) {
  const std::vector<EntryPtr>& all = ledger_.proposals(source);
  return all.empty() ? nullptr : all[all.size() - random_.spread(1, all.size())];
}

// The latest proposal that has lost its place in the stream to another.
EntryPtr Trickster::refuted(Source source) {
  const std::vector<EntryPtr>& all = ledger_.proposals(source);
  const auto found = std::find_if(all.rbegin(), all.rend(), [&](const EntryPtr& proposal) {
    const EntryPtr truth = ledger_.entry(source, proposal->index());
    return truth && truth->digest() != proposal->digest();
  });
  return found == all.rend() ? nullptr : *found;
}

// The oldest proposal for `index` other than `truth`, so that all tricksters pick the same.
EntryPtr Trickster::rival(Source source, Index index, const Digest& truth) {
  for (const EntryPtr& entry : ledger_.proposals(source)) {
    if (entry->index() == index && entry->digest() != truth) return entry;
  }
  return nullptr;
}

}  // namespace toruscast::lab

// The attacker's means. What it does with them is in byzantine_schemes.cc.
#include "lab/sim/byzantine_controller.h"

#include "lab/sim/mutator.h"
#include "lab/sim/trickster.h"

namespace toruscast::lab {
namespace {

// A few bytes that claim to be the largest message. Kinds 0 to 4 spoil them, each in its own way.
StoredData hostile_data(uint64_t kind, bool is_zstd, Bytes& block) {
  const Bytes data(kMaxDataBytes, 'x');
  Bytes scratch;
  const ByteSpan bomb =
      compress(data, scratch, is_zstd ? Compressor::kQuickZstd : Compressor::kLz4).stored;
  block.assign(bomb.begin(), bomb.end());
  if (kind == 0) block.pop_back();
  if (kind == 1) block.push_back(0);
  if (kind == 2) block[2] = 0;  // in LZ4, the first match's offset
  if (kind == 3) block.clear();
  return {static_cast<uint32_t>(kind == 4 ? data.size() - 1 : data.size()), block, is_zstd};
}

}  // namespace
namespace {

template <class... Kinds>
bool is_one_of(const Frame& frame) {
  return (std::holds_alternative<Kinds>(frame) || ...);
}

bool names_source(const Frame& frame, Source source) {
  return std::visit(
      [&](const auto& kind) {
        if constexpr (requires { kind.source; }) return kind.source == source;
        return false;
      },
      frame);
}

}  // namespace

ByzantineController::ByzantineController(World& world, Source source,
                                         std::optional<NodeId> accomplice, uint64_t seed)
    : world_(world),
      source_(source),
      machine_(world.controller(source)),
      accomplice_(accomplice),
      everybody_(world.ports()),
      key_(world.controller(source).settings().signer),
      accomplice_settings_(world.machine(accomplice.value_or(machine_.id())).settings()),
      random_(seed),
      round_trip_(world.round_trip()),
      incarnation_(machine_.store().acceptor_state(source).promised),
      entries_{decided_tip()} {
  using Self = ByzantineController;
  const std::vector<Scheme> all = {
      &Self::extend,    &Self::flood,          &Self::equivocate,
      &Self::take_back, &Self::replace_copies, &Self::claim_false_range,
      &Self::plant,     &Self::babble,         &Self::replay};
  repertoire_ = random_.sample(all, random_.between(1, all.size()));
  world.ledger().compromise(source);
  if (accomplice) world.ledger().turned_rogue(*accomplice);
}

// The daemon's own code goes on running there, but says and hears nothing of its own stream.
void ByzantineController::take_over() {
  const bool serves_others = !random_.one_in(3);
  machine_.intercept(
      {.on_send =
           [=, source = source_](Port, const Frame& frame) {
             return serves_others && !names_source(frame, source) &&
                    !is_one_of<Bid, Prepare, Fetch, Lead, Accept, Certificate, Query, Release>(
                        frame);
           },
       .on_receive =
           [this](Port port, const Frame& frame) {
             overhear(port, frame);
             return !names_source(frame, source_) &&
                    !is_one_of<Noted, Promise, Fetched, Accepted, Progress, Locked, Disowned>(
                        frame);
           }});
  if (random_.one_in(3)) machine_.set_tricks(random_.next());
  if (accomplice_ && random_.one_in(2)) world_.machine(*accomplice_).set_tricks(random_.next());
  running_ = std::make_shared<bool>();
  run_script();
}

void ByzantineController::rest() { running_.reset(); }

void ByzantineController::carry_on_without_controller() {
  rest();
  if (!accomplice_) return;
  script_.clear();
  repertoire_ = {&ByzantineController::use_leftovers};
  running_ = std::make_shared<bool>();
  run_script();
}

void ByzantineController::run_script() {
  while (script_.empty()) (this->*random_.pick(repertoire_))();
  world_.clock().after(script_.front().pause, [this, running = std::weak_ptr(running_)] {
    if (running.expired()) return;
    const Step step = std::move(script_.front());
    script_.pop_front();
    step.action();
    run_script();
  });
}

void ByzantineController::overhear(Port port, const Frame& frame) {
  if (const auto* said = std::get_if<Accepted>(&frame)) {
    accepted_[said->digest][port.value].assign(said->proof.begin(), said->proof.end());
  } else if (const auto* denied = std::get_if<Disowned>(&frame)) {
    disowned_[denied->digest][denied->promised][port.value].assign(denied->proof.begin(),
                                                                   denied->proof.end());
  } else if (const auto* locked = std::get_if<Locked>(&frame)) {
    locks_[port] = {locked->index, locked->digest};
  }
}

void ByzantineController::tell(const Ports& ports, const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  tell_bytes(ports, bytes);
  if (bytes.size() < 4 * KiB) said_.push_back(std::move(bytes));
}

void ByzantineController::tell_bytes(const Ports& ports, const Bytes& frame) {
  for (Port port : ports) world_.network().send_bytes(machine_.id(), port, frame);
}

// All that it has overheard, and the accomplice's word.
OwnedProofs ByzantineController::proofs_of(const Statement& statement) {
  const Digest& digest = statement.entry.digest;
  OwnedProofs proofs =
      statement.disowned_after ? disowned_[digest][*statement.disowned_after] : accepted_[digest];
  if (accomplice_settings_.port_to(machine_.id())) {
    const Attestor attestor(
        accomplice_settings_,
        *std::ranges::find(accomplice_settings_.controllers, source_, &Controller::source));
    Nonces nonces{};  // those that the others list
    for (const Bytes& proof : proofs) {
      if (!proof.empty()) nonces = attestor.nonces_in(proof);
    }
    proofs[attestor.self().value] = attestor.attest(statement, nonces);
  }
  if (random_.one_in(8)) {
    for (Bytes& proof : proofs) {
      if (random_.one_in(3)) proof = spoil_some_macs(proof, random_);
    }
  }
  return proofs;
}

// Otherwise no node would even decode it.
static Header within_bounds(Header header) {
  header.index.value = std::clamp<uint64_t>(header.index.value, 1, uint64_t{1} << 62);
  header.first_seq.value = std::clamp<uint64_t>(header.first_seq.value, 1, uint64_t{1} << 62);
  const size_t most_spans = header.note.last_trimmed == Seq() ? 0 : SettleNote::kMaxSpansBytes;
  header.note.spans.resize(std::min(header.note.spans.size(), most_spans));
  return header;
}

// Now and then the entry has a flaw: any field of its header, its topic, its signature or its
// compressed data.
EntryPtr ByzantineController::forge(const EntryPtr& previous, Incarnation incarnation,
                                    size_t bytes) {
  const auto sequel = previous ? sequels_.find(previous->digest()) : sequels_.end();
  if (sequel != sequels_.end() && sequel->second->header().incarnation == incarnation &&
      !random_.one_in(4)) {
    if (sequel->second->source() == source_) world_.ledger().proposed(sequel->second->bytes());
    return entries_.emplace_back(sequel->second);
  }

  Header header = header_after(source_, previous.get(), incarnation);
  const uint64_t flaw = random_.below(64);
  if (flaw < 2) header = mutate_header(header, random_);
  if (flaw == 2) header.ids = {.begins_after = header.first_seq - 1};
  header = within_bounds(header);

  const std::string name = fmt::format("forged {}", entries_.size());
  const Bytes zeros(bytes);
  Bytes block;
  const StoredData data = flaw >= 56 ? hostile_data(flaw % 8, entries_.size() % 2 == 0, block)
                                     : StoredData::uncompressed(zeros);
  header.count = !random_.one_in(8);
  Bytes body;
  if (header.count > 0) {
    append_stored(body, {.topic = flaw == 3 ? "policy" : "routes",
                         .key = name,
                         .publish_id = random_.one_in(2) ? std::string_view(name) : "",
                         .data = data});
  }
  EntryPtr entry = Entry::seal(header, body, accomplice_settings_.cluster, *key_);
  if (entry->uncompressed_size() < kMaxDataBytes && random_.one_in(3))
    entry = seal_in_stretch(*entry, std::move(body));
  if (flaw == 4) entry = Entry::decode(respell_signature(*entry));
  if (entry->source() == source_) world_.ledger().proposed(entry->bytes());
  return entries_.emplace_back(entry);
}

// The entries after it in the stretch are empty, and may have a flawed header. It may use them
// later, or never.
EntryPtr ByzantineController::seal_in_stretch(const Entry& first, Bytes body) {
  std::vector<Draft> drafts{{first.header(), std::move(body)}};
  Header header = header_after(source_, &first, first.header().incarnation);
  for (size_t left = random_.spread(1, kMaxStretchEntries - 1); left > 0; --left) {
    Header chosen = random_.one_in(16) ? mutate_header(header, random_) : header;
    chosen.count = 0;
    drafts.push_back({within_bounds(chosen)});
    ++header.index;
  }
  const auto stretch = Entry::seal_stretch(drafts, accomplice_settings_.cluster, *key_);
  for (size_t i = 1; i < stretch.size(); ++i) sequels_[stretch[i - 1]->digest()] = stretch[i];
  return stretch.front();
}

EntryPtr ByzantineController::any_tip() {
  return random_.one_in(4) ? entries_[entries_.size() - random_.spread(1, entries_.size())]
                           : decided_tip();
}

ByzantineController::Ports ByzantineController::some() {
  return random_.one_in(2) ? everybody_ : some(random_.between(1, everybody_.size()));
}

ByzantineController::Ports ByzantineController::all_but(const Ports& ports) const {
  Ports rest = everybody_;
  std::erase_if(rest, [&](Port port) { return std::ranges::count(ports, port); });
  return rest;
}

// The fewest honest acceptors that it needs for a certificate.
ByzantineController::Ports ByzantineController::majority_with_accomplice() {
  const auto port =
      accomplice_ ? world_.shape().port_to(machine_.id(), *accomplice_) : std::nullopt;
  return port ? random_.sample(all_but({*port}), world_.shape().majority() - 1)
              : some(world_.shape().majority());
}

// Mostly it waits for the answers to its last step.
void ByzantineController::then(std::function<void()> action) {
  const Duration pause = random_.one_in(8) ? random_.spread(1us, round_trip_) : 2 * round_trip_;
  script_.push_back({pause, std::move(action)});
}

void ByzantineController::reconnect(const Ports& ports) {
  then([=, this] {
    for (Port port : ports) world_.network().reset(machine_.id(), port);
  });
  script_.push_back({world_.options().network.notice + 1ms, [] {}});
}

// An acceptor takes one leader on each connection.
void ByzantineController::lead(const Ports& ports, Incarnation incarnation) {
  reconnect(ports);
  then([=, this] { tell(ports, Lead{incarnation, decided_tip()->index()}); });
}

// With the undecided entries that lead up to it.
void ByzantineController::offer(const Ports& ports, const EntryPtr& entry) {
  then([=, this] {
    std::deque<EntryPtr> chain{entry};
    while (chain.front()->index() > decided_tip()->index() + 1) {
      const auto before =
          std::ranges::find(entries_, chain.front()->header().previous, &Entry::digest);
      if (before == entries_.end()) break;
      chain.push_front(*before);
    }
    for (const EntryPtr& link : chain) tell(ports, Accept{link->bytes()});
  });
}

void ByzantineController::certify(const Ports& ports, const EntryPtr& entry) {
  then([=, this] {
    tell(ports, Certificate{entry->index(), entry->digest(), views(proofs_of({entry->id()}))});
  });
}

void ByzantineController::query(const Ports& ports, const EntryId& entry) {
  then([=, this] { tell(ports, Query{entry.index, entry.digest}); });
}

// With the statements of each incarnation in turn, the stale ones too.
void ByzantineController::release(const Ports& ports, const EntryId& entry) {
  then([=, this] {
    disowned_[entry.digest][incarnation_];
    for (const auto& [promised, heard] : disowned_[entry.digest]) {
      tell(ports,
           Release{promised, entry.index, entry.digest, views(proofs_of({entry, promised}))});
    }
  });
}

void ByzantineController::release_locks() {
  for (const auto& [port, entry] : std::exchange(locks_, {})) {
    query(everybody_, entry);
    release({port}, entry);
  }
}

// Always in the source's own trees, and often in a spare too.
void ByzantineController::vote(Machine& voter, Port port, const Entry& entry) {
  for (Family family; family.value < kMaxFamilies; ++family) {
    if (family == kOwnFamily || random_.one_in(2)) voter.inject_copy(port, entry, family);
  }
}

void ByzantineController::copy(const Ports& ports, const EntryPtr& entry) {
  if (entry->source() != source_) return;
  then([=, this] {
    for (Port port : ports) vote(machine_, port, *entry);
  });
}

// The accomplice votes for one entry in some trees, and for the other in the rest.
void ByzantineController::tip_the_trees(const EntryPtr& one, const EntryPtr& other) {
  if (!accomplice_ || one->source() != source_ || other->source() != source_) return;
  then([=, this] {
    for (Port port : everybody_) {
      vote(world_.machine(*accomplice_), port, random_.one_in(2) ? *one : *other);
    }
  });
}

}  // namespace toruscast::lab

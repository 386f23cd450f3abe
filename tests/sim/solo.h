// One real Node and its Log, on 3x3x3 with node 0 as the controller. The test plays its neighbours,
// frame by frame, and counts the work that they make it do.
#pragma once

#include <bitset>
#include <deque>

#include "consensus/attestor.h"
#include "lab/disk/sim_disk.h"
#include "lab/sim/keys.h"
#include "log/log.h"
#include "node/node.h"
#include "tests/sim/fake_quorum.h"
#include "torus/trees.h"
#include "wire/erasure_coder.h"

namespace toruscast::lab {

// A signature is the statement's hash.
struct CountingKey final : Signer, Verifier {
  Bytes sign(ByteSpan statement) const override {
    const Digest digest = sha256(statement);
    return {digest.begin(), digest.end()};
  }
  bool verify(ByteSpan statement, ByteSpan signature) const override {
    ++checks;
    return std::ranges::equal(sign(statement), signature);
  }
  mutable size_t checks = 0;
};

class Solo final : private Store, private Links {
 public:
  static constexpr Source kSource{0};

  static Settings settings_of(NodeId self) {
    return {.shape = *Shape::parse("3x3x3"),
            .self = self,
            .cluster = cluster_id("solo"),
            .fault_budget = 2,
            .skip_gaps = false};  // each test decides when the node may skip
  }

  explicit Solo(Settings chosen) : settings(std::move(chosen)) {
    settings.controllers = {{kSource, NodeId(0), {"routes"}, {{key}}}};
    add_authenticators(settings);
    if (settings.self == NodeId(0)) settings.signer = signer;
    // Whatever its parents tell another node of, the rest of the torus has.
    if (settings.self != NodeId(0)) quorum.set_settled(Index(UINT32_MAX));
    INVARIANT(Log::found(disk, settings.cluster, settings.self, {}));
    start();
  }

  // With the log that is on the disk, and no links.
  void start() {
    node.reset();
    LogOptions options{settings.cluster, settings.self, {}, {kSource}};
    options.node_key_tag = settings.node_key_tag;
    log = std::move(*Log::open(disk, options, {}));
    node = std::make_unique<Node>(settings, static_cast<Store&>(*this), static_cast<Links&>(*this),
                                  now);
    node->set_quorum(quorum);
    if (settings.port_to(NodeId(0))) catch_up();
  }

  // For a neighbour of the controller: it asks the other acceptors, and they say that they hold
  // nothing. `number` is that of their Polls, and of the last that they have had from it.
  void catch_up(uint64_t number = 1) {
    const Port self = *settings.shape.port_to(NodeId(0), settings.self);
    const Port controller = *settings.port_to(NodeId(0));
    const uint64_t nonce = (settings.nonce + (uint64_t{settings.node_key_tag} << 32)) | 1;
    for (Port peer; peer.value < 6; ++peer) {
      if (peer == self) continue;
      Settings theirs = settings;
      theirs.self = settings.shape.neighbour(NodeId(0), peer);
      add_authenticators(theirs);
      Poll poll{.from = peer,
                .to = self,
                .nonce = 1,
                .number = number,
                .echo = nonce,
                .your_nonce = nonce,
                .report = {kSound, peers_promised},
                .your_number = number};
      const Bytes proof = Attestor(theirs, theirs.controllers[0]).prove(poll);
      poll.proof = proof;
      Bytes bytes;
      encode_frame(poll, bytes);
      hear(controller, Detour{kSource, peer, self, bytes});
    }
    turn();
  }

  void reconnect(Port port) {
    node->link_down(port);
    outbox[port.value].clear();
    unanswered_[port.value].reset();
    node->link_up(port);
  }

  void hear(Port port, const Frame& frame) {
    Bytes bytes;
    encode_frame(frame, bytes);
    node->receive(port, bytes);
  }

  // The parent on `port` gives its tree's copy.
  void hear_copy(Port port, const Entry& entry) {
    const Tree tree = routes_at(settings.shape, NodeId(0), settings.self).in[port.value];
    Bytes scratch;
    hear(port, Copy{kSource, entry.index(), entry.digest(), uint32_t(entry.bytes().size()),
                    ErasureCoder(6).cut(entry, tree, scratch)});
  }

  // Lets time pass, and steps until all that the node wrote is on disk.
  void turn(Duration time = 1ms) {
    now += time;
    if (const auto job = node->begin_seal(now)) {
      job->run();
      node->finish_seal(*job);
    }
    step();
    while (auto commit = log->begin_commit({})) {
      INVARIANT(commit->run());
      log->finish_commit(std::move(commit));
      step();
    }
  }

  // For a controller: it recovers, and every neighbour grants it the first incarnation.
  void lead() {
    for (Port port; port.value < 6; ++port) reconnect(port);
    for (const Frame& answer :
         {Frame(Noted{Incarnation(1)}), Frame(Promise{1, Incarnation(1), true})}) {
      turn();
      for (Port port; port.value < 6; ++port) hear(port, answer);
    }
    turn();
  }

  // For a controller that leads: all its neighbours say that they have delivered what it proposes.
  EntryId deliver_proposals() {
    const auto report = [this](const EntryId& last) {
      for (Port port; port.value < 6; ++port)
        hear(port, Progress{last.index, last.digest, last.index, last.index});
      turn();
      return last;
    };
    const EntryPtr newest = log->newest(kSource);
    report(newest ? newest->id() : EntryId{});
    return report(
        Entry::decode_copy(std::get<Accept>(*decode_frame(outbox[0].back())).entry)->id());
  }

  // The controller's next entry after `previous`, with one message.
  EntryPtr seal(const EntryPtr& previous, size_t data_bytes, std::string_view id = {}) const {
    Header header{kSource, Index(1), Incarnation(1), Seq(1), 1};
    if (previous) {
      header.index = previous->index() + 1;
      header.first_seq = previous->header().next_seq();
      header.previous = previous->digest();
    }
    Bytes body;
    append_message(body, {.topic = "routes", .publish_id = id, .data = Bytes(data_bytes)});
    return Entry::seal(header, body, settings.cluster, *signer);
  }

  const std::shared_ptr<CountingKey> key = std::make_shared<CountingKey>();
  // The controller's: `key` and its node key.
  const std::shared_ptr<const Signer> signer = controller_signer(key, NodeId(0), Generation());
  Settings settings;
  Time now;
  std::array<std::deque<Bytes>, kMaxLinks> outbox;  // by port
  std::bitset<kMaxLinks> full;                      // the links that have no room
  bool disk_is_slow = false;                        // every read would have to wait
  bool reads_fail = false;
  Incarnation peers_promised;  // as they say in catch_up()
  size_t bytes_read = 0;
  bool answers_pings = true;  // if so, pings do not reach the outbox
  mutable size_t looks_at_staged = 0;

  FakeQuorum quorum{*this, now};
  SimDisk disk{1};
  std::unique_ptr<Log> log;
  std::unique_ptr<Node> node;

 private:
  // The neighbours read all that they are sent at once.
  void step() {
    do node->step(now);
    while (answer_pings() || answer_rechecks());
  }

  bool answer_pings() {
    bool has_answered = false;
    for (Port port; port.value < kMaxLinks; ++port) {
      const std::optional<uint32_t> number = std::exchange(unanswered_[port.value], std::nullopt);
      if (number) hear(port, Pong{*number});
      has_answered |= number.has_value();
    }
    return has_answered;
  }

  bool answer_rechecks() {
    const auto rechecks = std::exchange(rechecks_, {});
    for (const auto& [port, recheck] : rechecks) hear(port, Rechecked{recheck.promises});
    return !rechecks.empty();
  }

  void send(Port port, const Frame& frame) override {
    if (const auto* recheck = std::get_if<Recheck>(&frame)) {
      rechecks_.emplace_back(port, *recheck);
      return;
    }
    if (const Ping* ping = std::get_if<Ping>(&frame); ping && answers_pings) {
      unanswered_[port.value] = ping->number;
      return;
    }
    encode_frame(frame, outbox[port.value].emplace_back());
  }
  bool has_room(Port port) const override { return !full[port.value]; }

  bool is_at_hand(Source, Index) override { return !disk_is_slow; }
  EntryPtr read(Source source, Index index) override {
    EntryPtr entry = reads_fail ? nullptr : log->read(source, index);
    if (entry) bytes_read += entry->bytes().size();
    return entry;
  }
  const std::deque<StagedEntry>& staged(Source source) const override {
    ++looks_at_staged;
    return log->staged(source);
  }
  const std::map<Index, EntryPtr>& leapt_over(Source source) const override {
    return log->leapt_over(source);
  }
  Index next(Source source) const override { return log->next(source); }
  Index high_water_mark(Source source) const override { return log->high_water_mark(source); }
  uint64_t damage_events() const override { return log->damage_events(); }
  const std::vector<Hole>& holes(Source source) const override { return log->holes(source); }
  void leap_to(Source source, Index index) override { log->leap_to(source, index); }
  void restore(std::vector<EntryPtr> entries) override { log->restore(std::move(entries)); }
  void give_up(Source source, Index from) override { log->give_up(source, from); }
  Index floor(Source source) const override { return log->floor(source); }
  EntryPtr newest(Source source) const override { return log->newest(source); }
  Index durable_next(Source source) const override { return log->durable_next(source); }
  Seq delivered(Source source) const override { return log->delivered(source); }
  SeqRange held_around(Source source, Seq seq) const override {
    return log->held_around(source, seq);
  }
  std::optional<Seq> first_message_from(Source source, Seq seq) const override {
    return log->first_message_from(source, seq);
  }
  void append(EntryPtr entry) override { log->append(std::move(entry)); }
  void skip_to(Source source, Index index) override { log->skip_to(source, index); }
  AcceptorState acceptor_state(Source source) const override { return log->acceptor_state(source); }
  void set_acceptor_state(Source source, AcceptorState state) override {
    log->set_acceptor_state(source, state);
  }
  EntryId certified(Source source) const override { return log->certified(source); }
  void set_certified(Source source, EntryId entry) override { log->set_certified(source, entry); }
  void stage(StagedEntry staged) override { log->stage(std::move(staged)); }
  IdHistory& id_history(Source source) override { return log->id_history(source); }
  Lsn written() const override { return log->written(); }
  Lsn durable() const override { return log->durable(); }
  double retention_used() const override { return log->retention_used(); }
  double retention_used_since(Source source, Index index) const override {
    return log->retention_used_since(source, index);
  }
  void keep_for_neighbours(Source source, std::optional<Index> from) override {
    log->keep_for_neighbours(source, from);
  }
  void will_read_from(Source source, std::optional<Index> from) override {
    log->will_read_from(source, from);
  }
  bool congested(Source source) const override { return log->congested(source); }

  std::array<std::optional<uint32_t>, kMaxLinks> unanswered_;  // by port: the last ping
  std::vector<std::pair<Port, Recheck>> rechecks_;
};

}  // namespace toruscast::lab

// The real blob services of a whole torus, on simulated links, disks and time. The log below them
// is ideal: each entry reaches every node that is up in the next tick.
#pragma once

#include "blobs/outbox.h"
#include "tests/blobs/memory_disk.h"
#include "torus/sentinels.h"

namespace toruscast::blobs {

// Stands in for a node's key, whose real signatures would take most of the time.
struct NodeSeal final : Signer, Verifier {
  explicit NodeSeal(NodeId owner) : node(owner) {}
  Bytes sign(ByteSpan statement) const override {
    Bytes signature;
    Writer{signature}(sha256(statement), node);
    return signature;
  }
  bool verify(ByteSpan statement, ByteSpan signature) const override {
    return same_bytes(sign(statement), signature);
  }
  NodeId node;
};

struct Member final : Links {
  void send(Port port, const Frame& frame) override {
    const auto& bytes = std::get<ServiceFrame>(frame).bytes;
    sent_bytes += bytes.size();
    const Bytes honest(bytes.begin(), bytes.end());
    for (Bytes& each : lie ? lie(honest) : std::vector<Bytes>{honest})
      sent.emplace_back(port, std::move(each));
  }
  bool has_room(Port /*port*/) const override { return true; }

  bool holds(const BlobId& id) {
    return store->find(id) && store->find(id)->phase == Blob::kStored &&
           disk.files.at(id).is_committed;
  }

  Settings settings;
  MemoryDisk disk;
  FakeHost host;
  std::optional<BlobStore> store;
  std::optional<BlobService> service;
  std::optional<Outbox> outbox;
  bool is_up = false;
  bool is_paused = false;
  size_t logged = 0;  // of the torus's entries
  std::function<std::vector<Bytes>(const Bytes&)> lie;
  std::vector<std::pair<Port, Bytes>> sent;
  std::vector<std::pair<Port, Bytes>> received;
  uint64_t sent_bytes = 0;
  size_t bad_frames = 0;
};

// Nodes 0 and 1 are the controllers.
class Torus {
 public:
  explicit Torus(std::string_view shape_text, BlobLimits limits = {}, SourceRate rate = {})
      : shape(*Shape::parse(shape_text)), members(shape.nodes()), limits_(limits) {
    Settings settings{.shape = shape, .fault_budget = shape.max_fault_budget()};
    settings.max_state_value_bytes = limits.max_state_bytes;
    for (const uint32_t id : {0, 1})
      settings.controllers.push_back({.source = Source(id), .node = NodeId(id), .rate = rate});
    for (const NodeId node : sentinels_of(shape))
      settings.sentinels.push_back({node, {std::make_shared<NodeSeal>(node)}});
    for (uint32_t id = 0; id < members.size(); ++id) {
      members[id].settings = settings;
      members[id].settings.self = NodeId(id);
      members[id].settings.node_signer = std::make_shared<NodeSeal>(NodeId(id));
      start(id);
    }
  }

  Member& operator[](uint32_t id) { return members[id]; }

  void kill(uint32_t id) {
    Member& member = members[id];
    member.is_up = false;
    member.disk.jobs.clear();
    member.received.clear();
    for_each_link(id, [](Port /*own*/, Member& peer, Port port) {
      peer.service->link_down(port);
      std::erase_if(peer.received, [&](const auto& frame) { return frame.first == port; });
    });
  }

  void start(uint32_t id) {
    Member& member = members[id];
    BlobStore& store = member.store.emplace(limits_, member.disk, member.host);
    for (const auto& [blob, files] : member.disk.files) {
      if (files.is_committed) store.restore({blob, files.seq, 1h, files.is_young, files.served});
      if (!files.is_committed) store.restore_unfinished(blob);
    }
    for (const auto& [source, floor] : member.disk.floors) store.restore_floors(source, floor);
    for (size_t index = 0; index < member.logged; ++index) entries_[index](member);
    store.start([this](Source source) { return seqs_[source]; }, now);
    member.service.emplace(member.settings, store, member.disk, member.host, member);
    member.settings.nonce += 1000;
    member.outbox.emplace(member.settings, Source(id), store, *member.service, member.disk,
                          [this, id](const BlobOffers& offers) {
                            log_offers(Source(id), offers);
                            return true;
                          });
    member.is_up = true;
    for_each_link(id, [&](Port own, Member& peer, Port port) {
      member.service->link_up(own);
      peer.service->link_up(port);
    });
  }

  void log_offers(Source source, const BlobOffers& offers) {
    entries_.emplace_back([=](Member& member) { member.store->note_offers(source, offers); });
  }
  // With a key, the message is state.
  Seq log_message(const BlobId& id, std::optional<uint8_t> key = {}, bool is_revoked = false) {
    entries_.emplace_back([=, seq = ++seqs_[id.source]](Member& member) {
      member.store->note_entry(id.source, seq, seq + 1);
      if (key) member.host.rows[{id.source, {*key}}] = seq;
      member.store->note_message(
          id, seq, key ? std::optional(Blob::Key{{*key}, seq}) : std::nullopt, is_revoked);
    });
    return seqs_[id.source];
  }

  // Logs the empty entry of a forced start.
  void jump(Source source, uint64_t seqs) {
    seqs_[source] = seqs_[source] + seqs;
    entries_.emplace_back([=, first = seqs_[source] + 1](Member& member) {
      member.store->note_entry(source, first, first);
    });
  }

  // Runs a publish until its value has been uploaded, or it has failed.
  std::shared_ptr<Outgoing> upload(uint32_t controller, const Value& value,
                                   std::optional<uint8_t> key = {}) {
    Member& member = members[controller];
    const auto slot = key ? std::optional(Digest{*key}) : std::nullopt;
    auto outgoing = member.outbox->begin(value.ref.size, slot, key.has_value(), now);
    run(60s, [&] { return outgoing->phase >= Outgoing::kUploading; });
    if (outgoing->phase != Outgoing::kUploading) return outgoing;
    member.disk.files.at(outgoing->id) = value.files;
    member.outbox->finish_upload(outgoing, value.ref);
    return outgoing;
  }
  // Returns why it has failed, or nothing once its message is logged.
  std::string publish(uint32_t controller, const Value& value, std::optional<uint8_t> key = {}) {
    const auto outgoing = upload(controller, value, key);
    INVARIANT(run(120s, [&] { return outgoing->phase >= Outgoing::kSafe; }));
    if (outgoing->phase == Outgoing::kSafe) log_message(outgoing->id, key);
    tick();
    return outgoing->error;
  }

  bool all_hold(const BlobId& id) {
    return std::ranges::all_of(members, [&](Member& member) {
      return !member.is_up || member.is_paused || member.lie || member.holds(id);
    });
  }

  // False if the time has run out first.
  bool run(Duration time, const std::function<bool()>& is_done = {}) {
    for (const Time end = now + time; now < end;) {
      tick();
      if (is_done && is_done()) return true;
    }
    return false;
  }

  // A frame and a disk's job each take one tick. A tick is longer while all are idle.
  void tick() {
    Time wake = now + 100ms;
    for (Member& member : members) {
      if (member.is_up && !member.is_paused) wake = std::min(wake, step(member));
    }
    for (Member& member : members) {
      for (auto& [port, frame] : std::exchange(member.sent, {})) {
        Member& peer = members[shape.neighbour(member.settings.self, port).value];
        INVARIANT(peer.is_up);
        peer.received.emplace_back(shape.opposite(port), std::move(frame));
        wake = now;
      }
    }
    now = std::max(wake, now + tick_length);
  }

  const Shape shape;
  std::vector<Member> members;
  Seq settled;  // of either controller
  Duration tick_length = 1ms;
  Time now = Time() + 24h;

 private:
  Time step(Member& member) {
    member.disk.run();
    for (const auto& [port, frame] : std::exchange(member.received, {}))
      member.bad_frames += !member.service->receive(port, frame);
    while (member.logged < entries_.size() && member.host.room.bytes <= member.host.log_cap_bytes)
      entries_[member.logged++](member);
    Time wake = member.service->step(now);
    if (!member.outbox->is_idle())
      wake = std::min(
          wake, member.outbox->step({sentinel_quorum(shape), /*is_heard=*/true, settled}, now));
    return member.disk.jobs.empty() ? wake : now;
  }

  void for_each_link(uint32_t id, const std::function<void(Port, Member&, Port)>& visit) {
    for (Port port; port.value < shape.links(); ++port) {
      Member& peer = members[shape.neighbour(NodeId(id), port).value];
      if (peer.is_up) visit(port, peer, shape.opposite(port));
    }
  }

  const BlobLimits limits_;
  std::vector<std::function<void(Member&)>> entries_;
  std::map<Source, Seq> seqs_;
};

}  // namespace toruscast::blobs

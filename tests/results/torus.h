// A torus of ResultServices on simulated links and a simulated clock.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "results/service.h"
#include "torus/shortest_paths.h"

namespace toruscast::results {

// Stands in for a real signature, which would take most of the time.
struct NamedKey final : Signer, Verifier {
  explicit NamedKey(uint8_t its_name) : name(its_name) {}
  Bytes sign(ByteSpan statement) const override {
    const Digest digest = sha256(statement);
    return {name, digest[0], digest[1], digest[2], digest[3], digest[4], digest[5], digest[6]};
  }
  bool verify(ByteSpan statement, ByteSpan signature) const override {
    return same_bytes(sign(statement), signature);
  }
  uint8_t name;
};

// Node 0 is the controller. Each node has succeeded until it is told otherwise.
class Torus {
 public:
  using Lie = std::function<std::vector<Bytes>(ByteSpan frame)>;

  static MacKey key_of(NodeId node) { return mac_key_from(sha256(FixedBuffer<4>(node).bytes())); }

  struct Member final : Links, LocalResults {
    Member(Torus& in, Settings own)
        : torus(in), settings(std::move(own)), service(settings, *this, *this) {}

    void send(Port port, const Frame& frame) override {
      const ByteSpan bytes = std::get<ServiceFrame>(frame).bytes;
      if (!lie) return torus.carry(*this, port, bytes);
      for (const Bytes& each : lie(bytes)) torus.carry(*this, port, each);
    }
    bool has_room(Port) const override { return !is_full; }
    std::optional<NodeResult> result_of(const Order& order) override {
      return finished.contains(order.seq) ? finished.at(order.seq) : result;
    }
    uint64_t version() const override { return changes; }
    std::vector<std::pair<Source, Seq>> finished_since(uint64_t& seen) const override {
      return {reported.begin() + ptrdiff_t(std::exchange(seen, reported.size())), reported.end()};
    }
    std::vector<Seq> finished_among(Source, const std::vector<Seq>& seqs) const override {
      std::vector<Seq> found;
      std::ranges::set_intersection(seqs, finished | std::views::keys, std::back_inserter(found));
      return found;
    }
    SweptResult swept_result(Source, Seq seq) override { return {finished.at(seq), entry, 4}; }

    // For one order alone.
    void finish(Seq seq, NodeResult with) {
      finished[seq] = std::move(with);
      reported.emplace_back(Source(0), seq);
      finish(result);
    }

    void finish(NodeResult with) {
      result = std::move(with);
      ++changes;
      torus.post(torus.now, settings.self);
    }

    Torus& torus;
    Settings settings;
    ResultService service;
    NodeResult result{Outcome::kSucceeded};
    std::map<Seq, NodeResult> finished;
    std::vector<std::pair<Source, Seq>> reported;
    Digest entry{};  // that holds each order
    uint64_t changes = 0;
    Lie lie;  // a liar's links also take no time, so that it becomes the parent of many
    bool is_dead = false;  // its links stay up, as when it is paused
    bool is_full = false;
    size_t bad_frames = 0;
    size_t bytes_sent = 0;
    Time alarm_clock = Time::max();
  };

  explicit Torus(std::string_view sides, uint64_t seed = 1) : shape(*Shape::parse(sides)) {
    const auto signing_key = std::make_shared<NamedKey>(0);
    for (NodeId id; id.value < shape.nodes(); ++id) {
      Settings settings{.shape = shape, .self = id, .controllers = {{Source(0), NodeId(0)}}};
      settings.controllers[0].keys = {{.verifier = signing_key, .mac_key = key_of(id)}};
      settings.pair_key = [](Source, NodeId node) { return key_of(NodeId(~node.value)); };
      if (id == NodeId(0)) {
        keys = std::make_shared<std::vector<MacKey>>();
        for (const NodeId each : shortest_path_preorder(shape, id)) keys->push_back(key_of(each));
        settings.signer = signing_key;
        settings.mac_keys = keys;
        settings.nonce = seed << 32;
      }
      members_.push_back(std::make_unique<Member>(*this, std::move(settings)));
      for (Port port; port.value < shape.links(); ++port) members_.back()->service.link_up(port);
    }
  }

  Member& operator[](uint32_t id) { return *members_[id]; }

  // With no targets, it asks every node.
  std::shared_ptr<const Inquiry> ask(
      std::vector<NodeId> targets = {},
      Collector::Priority priority = Collector::Priority::kPublisher) {
    const bool is_for_all = targets.empty();
    for (NodeId id; is_for_all && id.value < shape.nodes(); ++id) targets.push_back(id);
    post(now, NodeId(0));
    return members_[0]->service.collector()->ask({Source(0), Seq(7), "launch"}, targets,
                                                 Incarnation(1), priority, now);
  }

  // Returns whether the condition came true in that time.
  bool run(
      Duration longest, const std::function<bool()>& condition = [] { return false; }) {
    const Time end = now + longest;
    while (!condition()) {
      if (events_.empty() || events_.begin()->first > end) return now = end, false;
      run_one();
    }
    return true;
  }

  // Without bytes, it only wakes the node.
  void post(Time when, NodeId to, Port port = {}, Bytes frame = {}) {
    events_.emplace(when, Event{to, port, std::move(frame)});
  }
  bool is_quiet() const { return events_.empty(); }

  const Shape shape;
  std::shared_ptr<std::vector<MacKey>> keys;  // the controller's
  Time now = Time() + 1h;
  Duration latency = 200us;
  size_t query_frames = 0;
  size_t sweep_frames = 0;
  size_t answer_frames = 0;
  size_t answer_bytes = 0;
  std::function<void(NodeId from, Port port, ByteSpan frame)> on_frame;

 private:
  struct Event {
    NodeId to;
    Port port;
    Bytes frame;
  };

  void carry(Member& from, Port port, ByteSpan frame) {
    const NodeId to = shape.neighbour(from.settings.self, port);
    if (on_frame) on_frame(from.settings.self, port, frame);
    from.bytes_sent += frame.size();
    ++(is_frame<ResultQuery>(frame)   ? query_frames
       : is_frame<ResultSweep>(frame) ? sweep_frames
                                      : answer_frames);
    if (is_frame<ResultAnswers>(frame)) answer_bytes += frame.size();
    const bool is_rushed = from.lie || members_[to.value]->lie;
    post(now + (is_rushed ? 0us : latency), to, shape.opposite(port), {frame.begin(), frame.end()});
  }

  // As in the daemon, a node takes all the frames that have come, and then steps once.
  void run_one() {
    const auto next = events_.extract(events_.begin());
    now = next.key();
    const auto& [to, port, frame] = next.mapped();
    Member& member = *members_[to.value];
    if (member.is_dead) return;
    if (!frame.empty()) {
      member.bad_frames += !member.service.receive(port, frame);
      if (std::exchange(member.alarm_clock, now) != now) post(now, to);
      return;
    }
    const Time wake = member.service.step(now);
    if (wake != Time::max() && (wake != member.alarm_clock || wake == now)) post(wake, to);
    member.alarm_clock = wake;
  }

  std::vector<std::unique_ptr<Member>> members_;
  std::multimap<Time, Event> events_;
};

}  // namespace toruscast::results

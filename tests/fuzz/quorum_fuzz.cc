// A node is sent statements, heartbeats, challenges, responses and acks that are nearly right,
// under the sentinels' own keys. Nothing is settled or fresh on fewer of them than a quorum.
#include "lab/disk/sim_disk.h"
#include "log/log.h"
#include "quorum/quorum_service.h"
#include "tests/fuzz/choices.h"

using namespace toruscast;
using namespace toruscast::quorum;

namespace {

constexpr Source kSource{0};
constexpr size_t kSentinels = 4;
constexpr size_t kQuorum = 3;

struct Neighbours final : Links {
  void send(Port /*port*/, const Frame& frame) override {
    const ByteSpan bytes = std::get<ServiceFrame>(frame).bytes;
    INVARIANT(bytes.size() <= kMaxFrameBytes);
    const auto take = [](const auto&) { return true; };
    INVARIANT(is_frame<Acks>(bytes) ? AckFrames::dispatch(bytes, take)
                                    : Frames::dispatch(bytes, take));
    if (const auto challenge = decode_as<Challenge>(bytes)) {
      tokens[challenge->sentinel] = challenge->token;
    }
  }
  bool has_room(Port /*port*/) const override { return is_roomy; }

  std::array<ShortDigest, kSentinels> tokens{};
  bool is_roomy = true;
};

struct Sentinels {
  Bytes statement(fuzz::Choices& choose, SentinelId sentinel, const Entry& entry) {
    Version& version = versions[sentinel];
    version = {choose.near(version.era), choose.near(version.run), choose.near(version.number + 1)};
    Position position{.source = choose.near(kSource),
                      .last = {choose.near(entry.index()), choose.near(entry.digest())},
                      .held = choose.near(entry.index())};
    position.in_doubt = choose.rarely();
    const Bytes bytes = choose.near(encode_statement({version,
                                                      choose.near(time_us),
                                                      {},
                                                      hash_repeatedly({}, kHeartbeatsPerStatement),
                                                      {position}}));
    for (const Position& each : decode_statement(bytes).value_or(Statement()).positions) {
      if (each.source == kSource) held[sentinel] = std::max(held[sentinel], each.held);
    }
    const Bytes signature = fuzz::HashKey().sign(signed_text(settings, sentinel, bytes));
    return encode_as_frame(SignedStatement{sentinel, bytes, signature});
  }

  Bytes response(fuzz::Choices& choose, SentinelId sentinel, const ShortDigest& token) {
    const Bytes path = choose.near(Bytes{0, 0});
    Response response{sentinel,
                      token,
                      path,
                      choose.near(versions[sentinel].run),
                      choose.near(versions[sentinel].number),
                      choose.near(time_us)};
    const Bytes signature =
        fuzz::HashKey().sign(signed_text(settings, response, short_hash(token)));
    response.signature = signature;
    responded.set(sentinel);
    return encode_as_frame(response);
  }

  Bytes acks(fuzz::Choices& choose, const Entry& entry) {
    Ack ack{kSource, static_cast<SentinelId>(choose.below(kSentinels)), choose.near(entry.index()),
            choose.near(Seq(1)), choose.flag()};
    ack.mac = mac_of(ack, entry.digest(), settings.controllers.front(), settings).value();
    held[ack.sentinel] = std::max(held[ack.sentinel], ack.index);
    Bytes bytes;
    append_ack(bytes, ack);
    return encode_as_frame(Acks{choose.near(bytes)});
  }

  Bytes frame(fuzz::Choices& choose, const Entry& entry, const Neighbours& neighbours) {
    const auto sentinel = static_cast<SentinelId>(choose.below(kSentinels));
    const auto count = static_cast<uint8_t>(choose.below(kHeartbeatsPerStatement + 1));
    switch (choose.below(5)) {
      case 0:
        return statement(choose, sentinel, entry);
      case 1:
        return response(choose, sentinel, neighbours.tokens[sentinel]);
      case 2:
        return encode_as_frame(Heartbeat{sentinel, versions[sentinel], count,
                                         hash_repeatedly({}, kHeartbeatsPerStatement - count)});
      case 3:
        return encode_as_frame(Challenge{sentinel, {count}});
      default:
        return encode_as_frame(Subscription{choose.near(uint32_t{count})});
    }
  }

  const Settings& settings;
  uint64_t time_us = 0;
  std::array<Version, kSentinels> versions{};
  std::array<Index, kMaxSentinels> held{};  // the most that each has claimed
  SentinelSet responded{};
};

Settings make_settings(NodeId self) {
  const auto key = std::make_shared<fuzz::HashKey>();
  Settings settings{.shape = *Shape::parse("3x3"), .self = self, .fault_budget = 1};
  settings.controllers.push_back({kSource, NodeId(0)});
  for (NodeId node; node.value < kSentinels; ++node) {
    settings.sentinels.push_back({node, {key}});
    settings.controllers.front().ack_keys[node] = {static_cast<uint8_t>(node.value)};
  }
  settings.sentinel_quorum = kQuorum;
  settings.node_signer = key;
  return settings;
}

}  // namespace

FUZZ(input) {
  if (const auto statement = decode_statement(input)) {
    INVARIANT(same_bytes(encode_statement(*statement), input));
  }

  fuzz::Choices choose(input);
  const bool is_sentinel = choose.flag();
  const Settings settings = make_settings(NodeId(is_sentinel ? 0 : 8));
  SimDisk disk(1);
  const std::unique_ptr<Log> log = Log::open(disk, {}, {}).value();
  Neighbours neighbours;
  Time now(1h);
  QuorumService service(settings, *log, neighbours, {.has_lost_disk = choose.flag()}, now);
  for (Port port; port.value < 4; ++port) {
    service.link_up(port);
    service.ack_service().link_up(port);
  }
  Sentinels sentinels{settings};
  sentinels.responded[0] = is_sentinel;
  EntryPtr next = fuzz::sealed(fuzz::header_after(kSource, nullptr), 1, 1);

  while (!choose.used_up()) {
    const Port port(choose.below(4));
    const EntryPtr named = log->newest(kSource) && choose.flag() ? log->newest(kSource) : next;
    service.receive(port, choose.near(sentinels.frame(choose, *named, neighbours)));
    if (choose.flag()) service.ack_service().receive(port, sentinels.acks(choose, *named));
    if (choose.rarely()) {
      if (is_sentinel) service.note_sealed(*next, now);
      log->append(next);
      service.note_logged(*next);
      while (auto commit = log->begin_commit({})) {
        INVARIANT(commit->run());
        log->finish_commit(std::move(commit));
      }
      if (is_sentinel) sentinels.held[0] = std::max(sentinels.held[0], next->index());
      next = fuzz::sealed(fuzz::header_after(kSource, next), choose.below(2), 1);
    }
    if (choose.rarely()) {
      service.link_down(port);
      service.link_up(port);
    }
    neighbours.is_roomy = !choose.rarely();
    const Duration elapsed = choose.below(8) * 50ms;
    sentinels.time_us += elapsed / 1us;
    INVARIANT(service.step(now += elapsed) >= now);
    service.ack_service().step(now);

    INVARIANT(service.settled(kSource) < log->next(kSource));
    INVARIANT(service.settled(kSource) <= reached_by(kQuorum, sentinels.held));
    const std::optional<Time> as_of = service.fresh_as_of(kSource);
    INVARIANT(!as_of || (*as_of <= now && sentinels.responded.count() >= kQuorum));
    service.status(now);
  }
}

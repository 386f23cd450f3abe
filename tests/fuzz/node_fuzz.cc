// A real node on a real log, a controller, one of its neighbours, or a node between two of those.
// The fuzzer is all of its neighbours and has every key, which is far past any budget. So nothing
// is promised of what the node delivers, but it may not crash, outgrow its memory, or write a log
// it cannot open.
#include <random>

#include "lab/disk/sim_disk.h"
#include "log/log.h"
#include "node/node.h"
#include "tests/fuzz/choices.h"
#include "tests/sim/fake_quorum.h"
#include "torus/trees.h"
#include "wire/codec.h"
#include "wire/erasure_coder.h"

namespace toruscast::fuzz {
namespace {

constexpr Source kSource{0};
constexpr NodeId kController{0};
constexpr WallTime kWall{1000h};

template <class Kind>
constexpr size_t kKind = Frame(Kind()).index();

EntryPtr copy_of(ByteSpan entry) { return Entry::decode({entry.begin(), entry.end()}); }

// Any proof that ends with a 1 holds.
struct AnybodysAuthenticator final : Authenticator {
  Bytes prove(ByteSpan) const override { return {1}; }
  bool check(Port, ByteSpan, ByteSpan proof) const override {
    return !proof.empty() && proof.back() == 1;
  }
};

Settings choose_settings(Choices& choose) {
  const auto key = std::make_shared<HashKey>();
  const Shape shape =
      *Shape::parse(std::array{"3x3x3", "3x3", "3", "2x2x2", "4x4x4"}[choose.below(5)]);
  NodeId self(choose.flag());
  if (choose.rarely() && shape.axes() > 1) self = NodeId(shape.side(0) + 1);
  if (choose.rarely()) self = family_roots(shape, kController).back();
  Controller controller{kSource, kController, {"routes"}, {{key}}};
  controller.node_keys = {key};
  controller.authenticator = std::make_shared<AnybodysAuthenticator>();
  if (choose.rarely()) controller.keys.push_back({.verifier = key, .starts_after = EntryId{}});
  return {.shape = shape,
          .self = self,
          .cluster = kCluster,
          .fault_budget = shape.max_fault_budget(),
          .controllers = {controller},
          .tally_bytes = MiB,
          .prefer_pull = choose.flag(),
          .skip_gaps = choose.flag(),
          .signer = self == kController ? key : nullptr,
          .level = choose.flag() ? kFourthLevel : kThirdLevel};
}

class Siege final : public Links {
 public:
  explicit Siege(Choices& choose) : choose_(choose), settings_(choose_settings(choose)) {
    if (!choose_.rarely()) INVARIANT(Log::found(disk_, kCluster, settings_.self, kWall));
    start();
  }

  void send(Port port, const Frame& frame) override {
    INVARIANT(up_[port.value]);
    Bytes bytes;
    encode_frame(frame, bytes);
    INVARIANT(bytes.size() <= kMaxFrameBytes);
    if (const auto* bid = std::get_if<Bid>(&frame)) prepared_.incarnation = bid->incarnation;
    if (const auto* prepare = std::get_if<Prepare>(&frame)) prepared_ = *prepare;
    if (const auto* recheck = std::get_if<Recheck>(&frame)) rechecked_ = *recheck;
    if (const auto* lead = std::get_if<Lead>(&frame)) prepared_.incarnation = lead->incarnation;
    if (const auto* wanted = std::get_if<IdsWanted>(&frame)) ids_wanted_ = wanted->number;
    if (const auto* request = std::get_if<BulkRequest>(&frame)) session_ = request->session;
    if (const auto* ping = std::get_if<Ping>(&frame)) pinged_[port.value] = ping->number;
    if (const auto* stage = std::get_if<Accept>(&frame); stage && port == Port{0}) {
      entries_.push_back(copy_of(stage->entry));
    }
  }
  bool has_room(Port port) const override { return !full_[port.value]; }

  void act() {
    switch (choose_.below(16)) {
      case 0:
      case 1:
        mint();
        break;
      case 2:
        commit();
        break;
      case 3:
        now_ += 1ms * (1 << choose_.below(14));
        break;
      case 4:
        publish();
        break;
      case 5:
        disturb();
        break;
      case 6:
        settings_.self == kController ? offer_tail() : offer_lock();
        break;
      case 7:
        choose_.flag() ? commit_entry() : break_lock();
        break;
      case 8:
        decide_on_spares();
        break;
      case 9:
        choose_.flag() ? decide_by_pull() : grant_credit();
        break;
      case 10:
        decide_in_bulk();
        break;
      default:
        attack(choose_.below(std::variant_size_v<Frame>));
    }
    if (!choose_.rarely()) seal();
    if (!choose_.rarely()) node_->step(now_);
    INVARIANT(node_->status(now_).tally_bytes <= settings_.tally_bytes + kSpareReserveBytes);
  }

 private:
  size_t links() const { return settings_.shape.links(); }

  void start() {
    sealing_.reset();
    node_.reset();
    log_.reset();
    LogOptions options{kCluster, settings_.self, {.segment_bytes = 16 * KiB}, {}, ++salt_};
    if (choose_.flag()) options.limits.retain_bytes = 32 * KiB;
    if (settings_.port_to(kController)) options.staging_for = {kSource};
    if (settings_.self == kController) options.own_source = kSource;
    auto opened = Log::open(disk_, options, kWall);
    INVARIANT(opened);
    log_ = std::move(*opened);
    node_.emplace(settings_, *log_, *this, now_);
    node_->set_quorum(quorum_.emplace(*log_, now_));
    for (Port port; port.value < links(); ++port) {
      up_[port.value] = true;
      node_->link_up(port);
    }
    if (!choose_.rarely()) answer_polls({kSound});
    node_->step(now_);
    commit();
    node_->step(now_);
  }

  // A job stays out while other things happen.
  void seal() {
    if (sealing_) {
      sealing_->run();
      node_->finish_seal(*sealing_);
    }
    sealing_ = node_->begin_seal(now_);
  }

  void commit() {
    while (auto commit = log_->begin_commit(kWall)) {
      INVARIANT(commit->run());
      log_->finish_commit(std::move(commit));
    }
    const Cursor cursor{kSource, choose_.near(log_->delivered(kSource))};  // a client's
    log_->read_next({&cursor, 1});
  }

  void publish() {
    const bool fills_an_entry = choose_.rarely();
    Bytes data(fills_an_entry || choose_.rarely() ? kMaxDataBytes : 8);
    if (fills_an_entry) std::ranges::generate(data, std::minstd_rand());  // Zeros would compress.
    const Bytes id = choose_.bytes(1);
    (void)node_->publish({.topic = "routes", .publish_id = as_text(id), .data = data});
  }

  void disturb() {
    const Port port(choose_.below(links()));
    switch (choose_.below(5)) {
      case 0:
        return (up_[port.value] ^= true) ? node_->link_up(port) : node_->link_down(port);
      case 1:
        full_[port.value] ^= true;
        return;
      case 2:
        choose_.flag()   ? node_->skip_gaps()
        : choose_.flag() ? node_->force_recovery(std::nullopt).has_value()
                         : node_->forget_ids();
        return;
      case 3:
        disk_.flip_random_bit();
        [[fallthrough]];
      default:
        disk_.crash();
        return start();
    }
  }

  // Mostly one of the latest. Null stands for the start of the stream.
  EntryPtr recent_entry() {
    const size_t back = choose_.flag() ? choose_.below(entries_.size() + 1) : 0;
    return back < entries_.size() ? entries_.rbegin()[back] : nullptr;
  }

  // Well formed and validly signed, and with any field hostile.
  EntryPtr mint() {
    const auto counter = [&](auto right) {
      return decltype(right)((choose_.near(right.value) - 1) % (uint64_t{1} << 62) + 1);
    };
    Header header = header_after(choose_.near(kSource), recent_entry());
    header.index = counter(choose_.rarely() ? log_->next(kSource) : header.index);
    header.first_seq = counter(header.first_seq);
    header.incarnation = choose_.near(choose_.flag() ? prepared_.incarnation : header.incarnation);
    header.previous = choose_.near(header.previous);
    const bool large = choose_.rarely();
    const char* topic = choose_.rarely() ? "other" : "routes";
    return entries_.emplace_back(
        sealed(header, large ? 1 : choose_.below(3), large ? kMaxDataBytes : 8, topic));
  }

  // A recovering controller fetches only after a promise, a wait and a step, which chance seldom
  // puts in a row.
  void offer_tail() {
    const EntryPtr first = mint();
    const EntryPtr second = mint();
    attack(kKind<Promise>, mint());
    node_->step(now_ += 200ms);
    attack(kKind<Fetched>, second);
    if (choose_.flag()) attack(choose_.below(std::variant_size_v<Frame>), first);
    attack(kKind<Fetched>, first);
  }

  void play(std::initializer_list<size_t> kinds, const EntryPtr& entry) {
    for (size_t kind : kinds) {
      attack(kind, entry);
      node_->step(now_);
      commit();
      node_->step(now_);
    }
  }

  // What it takes to commit an entry, from both ends. Chance would seldom get the order right.
  void commit_entry() {
    if (settings_.self != kController) {
      return play({kKind<Lead>, kKind<Accept>, kKind<Certificate>}, mint());
    }
    play({kKind<Noted>, kKind<Promise>, kKind<Rechecked>}, recent_entry());
    tell_all(Progress{});  // the answer to Lead, after which the controller proposes
    node_->step(now_);
    play({kKind<Accepted>, kKind<Progress>}, recent_entry());
  }

  // A spare takes copies only once an entry is overdue.
  void decide_on_spares() {
    const EntryPtr entry = sealed(header_after(kSource, log_->newest(kSource)), 1, 8);
    Copy copy{kSource, entry->index(), entry->digest(), uint32_t(entry->bytes().size())};
    deliver(copy, *entry, ~(size_t{1} << choose_.below(links())));
    node_->step(now_);
    node_->step(now_ += 3s);
    copy.family = Family(1 + choose_.below(kMaxFamilies - 1));
    deliver(copy, *entries_.emplace_back(entry), choose_.rarely() ? choose_.below(64) : 0);
  }

  // A node pulls only from a neighbour that has decided an entry for which it has bare votes.
  void decide_by_pull() {
    const size_t data_bytes = choose_.flag() ? 8 : kMaxDataBytes;
    const EntryPtr entry =
        entries_.emplace_back(sealed(header_after(kSource, log_->newest(kSource)), 1, data_bytes));
    const ByteSpan bytes = entry->bytes();
    tell_all(Copy{kSource, entry->index(), entry->digest(), choose_.near(uint32_t(bytes.size()))});
    tell_all(Window{kSource, entry->index() + 1, 128 * KiB});
    node_->step(now_);
    const uint32_t cut = bytes.size() * choose_.below(4) / 4;
    deliver(Pulled{kSource, entry->index(), 0, bytes.first(cut)}, *entry, 0);
    if (choose_.rarely()) disturb();
    if (choose_.rarely()) node_->step(now_ += 1s);
    const Bytes rest = choose_.near(bytes.subspan(cut));
    deliver(Pulled{kSource, entry->index(), choose_.near(cut), rest}, *entry, 0);
  }

  // The votes are for the last entry of a short run, which every neighbour offers.
  void decide_in_bulk() {
    node_->set_turn_interval(choose_.rarely() ? 1ms : 10ms, now_);
    std::vector<EntryPtr> run;
    for (size_t left = 1 + choose_.below(3); left > 0; --left) {
      const EntryPtr before = run.empty() ? log_->newest(kSource) : run.back();
      run.push_back(entries_.emplace_back(sealed(header_after(kSource, before), 1, 8)));
    }
    const Entry& last = *run.back();
    tell_all(
        Copy{kSource, last.index(), choose_.near(last.digest()), uint32_t(last.bytes().size())});
    tell_all(Window{kSource, last.index() + 1, 128 * KiB});
    node_->step(now_);
    for (const EntryPtr& entry : run) {
      const ByteSpan bytes = entry->bytes();
      const uint32_t size = choose_.near(uint32_t(bytes.size()));
      const uint32_t cut = 1 + choose_.below(bytes.size() - 1);
      tell_all(BulkPiece{kSource, session_, entry->index(), size, 0, bytes.first(cut)});
      if (choose_.rarely()) disturb();
      const Bytes rest = choose_.near(bytes.subspan(cut));
      tell_all(BulkPiece{kSource, session_, entry->index(), size, choose_.near(cut), rest});
    }
  }

  // Without answers to its pings a node soon stops sending entries.
  void grant_credit() {
    for (Port port; port.value < links(); ++port) tell(port, Pong{pinged_[port.value]});
  }

  void tell(Port port, const Frame& frame) {
    Bytes encoded;
    encode_frame(frame, encoded);
    if (up_[port.value]) node_->receive(port, encoded);
  }

  void tell_all(const Frame& frame) {
    for (Port port; port.value < links(); ++port) tell(port, frame);
  }

  // The same for a lock and its release.
  void break_lock() {
    if (settings_.self == kController)
      return play({kKind<Locked>, kKind<Disowned>}, recent_entry());
    const auto& staged = log_->staged(kSource);
    if (staged.empty()) return;
    const EntryPtr locked = staged.back().entry;
    Header rival = locked->header();
    prepared_.incarnation = ++rival.incarnation;
    for (Port port; port.value < links(); ++port) {
      node_->link_down(port);
      if (up_[port.value]) node_->link_up(port);
    }
    play({kKind<Lead>, kKind<Accept>}, entries_.emplace_back(sealed(rival, 1, 8)));
    play({kKind<Query>, kKind<Release>}, locked);
  }

  // The same frame on any set of links, so that majorities and quorums come easily.
  void attack(size_t kind, EntryPtr entry = nullptr) {
    if (!entry) entry = recent_entry();
    if (!entry) entry = mint();
    const size_t spared = choose_.flag() ? choose_.below(1 << links()) : 0;
    const Bytes bytes = choose_.near(entry->bytes());
    deliver(frame_about(*entry, kind, bytes), *entry, spared);
  }

  void deliver(const Frame& frame, const Entry& entry, size_t spared) {
    const std::vector<NodeId> roots = family_roots(settings_.shape, kController);
    Bytes scratch;
    for (Port port; port.value < links(); ++port) {
      if (!up_[port.value] || (spared >> port.value & 1)) continue;
      Frame its_own = frame;
      if (auto* copy = std::get_if<Copy>(&its_own)) {
        const NodeId root = roots[copy->family.value % roots.size()];
        const Routes routes = routes_at(settings_.shape, root, settings_.self);
        if (!choose_.rarely())
          copy->shard = settings_.coder().cut(entry, routes.in[port.value], scratch);
      }
      if (auto* detour = std::get_if<Detour>(&its_own); detour && choose_.flag())
        detour->from = port;
      Bytes encoded;
      encode_frame(its_own, encoded);
      node_->receive(port, spared == 0 ? encoded : choose_.near(encoded));
    }
  }

  Family family() { return choose_.near(Family(choose_.flag() ? choose_.below(kMaxFamilies) : 0)); }

  ByteSpan proof() {
    // Nonces that are all 1, and then a 1. With a shift, the proof is false or the nonces differ.
    static constexpr auto kProof = [] {
      std::array<uint8_t, 8 * kMaxLinks + 4> bytes{};
      for (size_t port = 0; port < kMaxLinks; ++port) bytes[8 * port] = 1;
      bytes[8 * kMaxLinks] = bytes[8 * kMaxLinks + 2] = 1;
      return bytes;
    }();
    const ByteSpan whole =
        ByteSpan(kProof).subspan(8 * (kMaxLinks - links()) + 2 * choose_.rarely(), 8 * links() + 1);
    return choose_.rarely() ? whole.first(choose_.below(whole.size())) : whole;
  }

  // By way of the controller, and mostly as the answer to this run's first question.
  Poll poll(Port from, AcceptorReport report) {
    const uint64_t own = settings_.nonce | 1;
    const Port self = settings_.shape.port_to(kController, settings_.self).value_or(Port());
    return {from,
            choose_.near(self),
            choose_.flag(),
            choose_.near(own),
            ++polls_,
            choose_.below(4),
            choose_.near(own),
            choose_.near(own),
            report,
            choose_.near(UINT64_MAX),
            proof()};
  }

  // An acceptor says nothing until its peers have answered.
  void answer_polls(AcceptorReport report) {
    const std::optional<Port> controller = settings_.port_to(kController);
    for (Port from; controller && from.value < links(); ++from) {
      const Poll answer = poll(from, choose_.rarely() ? AcceptorReport{kSound} : report);
      Bytes inner;
      encode_frame(answer, inner);
      tell(*controller, Detour{kSource, from, answer.to, inner});
    }
  }

  // The peers name a lock, which the acceptor then fetches.
  void offer_lock() {
    const EntryPtr entry = mint();
    const Incarnation incarnation = entry->header().incarnation;
    answer_polls({choose_.near(kSound), choose_.near(incarnation), incarnation, entry->index(),
                  entry->digest()});
    node_->step(now_ += 300ms);
    attack(kKind<Detour>, entry);
  }

  Proofs proofs() {
    Proofs all;
    const size_t missing = choose_.flag() ? choose_.below(1 << kMaxLinks) : 0;
    for (size_t port = 0; port < all.size(); ++port) {
      if (!(missing >> port & 1)) all[port] = proof();
    }
    return all;
  }

  // The frame may point into `bytes`, or into `nested_`.
  Frame frame_about(const Entry& entry, size_t kind, ByteSpan bytes) {
    const Source source = choose_.near(kSource);
    const Index index = choose_.near(entry.index());
    const Digest digest = choose_.near(entry.digest());
    const Incarnation incarnation = choose_.near(entry.header().incarnation);
    const Incarnation asked = choose_.near(prepared_.incarnation);
    switch (kind) {
      case kKind<Copy>:
        return Copy{source, index, digest, choose_.near(uint32_t(bytes.size())), {}, family()};
      case kKind<Window>:
        return Window{source,
                      index,
                      choose_.near(uint32_t{128 * KiB}),
                      family(),
                      choose_.flag() ? choose_.near(index) : Index(),
                      choose_.flag(),
                      choose_.flag(),
                      {choose_.flag() ? choose_.near(uint8_t{1}) : uint8_t{0}}};
      case kKind<BulkRequest>:
        return BulkRequest{source, choose_.near(uint32_t{1}), index, choose_.near(uint64_t{MiB})};
      case kKind<BulkPiece>:
        return BulkPiece{source,
                         choose_.near(session_),
                         index,
                         choose_.near(uint32_t(bytes.size())),
                         choose_.near(uint32_t{0}),
                         bytes};
      case kKind<Pull>:
        return Pull{source, index};
      case kKind<Pulled>:
        return Pulled{source, index, choose_.near(uint32_t{0}), bytes};
      case kKind<RangeAdvert>:
        return RangeAdvert{source, choose_.flag() ? index : choose_.near(Index{1}), index,
                           choose_.flag(), choose_.rarely() ? index : Index()};
      case kKind<SealMacs>:  // of a size that suits a leaf, a row or a plane, or none
        return SealMacs{source, index,
                        bytes.first(std::min(bytes.size(), sizeof(SealMac) * choose_.below(10)))};
      case kKind<Ping>:
        return Ping{choose_.near(uint32_t{1}), choose_.near(uint32_t{0}),
                    choose_.near(uint32_t{0})};
      case kKind<Pong>:
        return Pong{choose_.near(pinged_[choose_.below(links())]), choose_.near(uint32_t{0})};
      case kKind<Retract>:
        return Retract{source, index, choose_.near(kOwnFamily)};
      case kKind<Bid>:
        return Bid{incarnation};
      case kKind<Noted>:
        return Noted{asked};
      case kKind<Prepare>:
        return Prepare{incarnation, choose_.below(2)};
      case kKind<Promise>:
        return Promise{choose_.near(prepared_.nonce), asked, !choose_.rarely(), choose_.rarely(),
                       choose_.flag() ? bytes : ByteSpan()};
      case kKind<Recheck>:
        return Recheck{choose_.near(uint64_t{1})};
      case kKind<Rechecked>:
        return Rechecked{choose_.near(rechecked_.promises)};
      case kKind<Fetch>:
        return Fetch{choose_.near(Index{1}), index};
      case kKind<Fetched>:
        return Fetched{bytes};
      case kKind<Lead>:
        return Lead{incarnation, index};
      case kKind<Accept>:
        return Accept{bytes};
      case kKind<Accepted>:
        return Accepted{index, digest, proof()};
      case kKind<Certificate>:
        return Certificate{index, digest, proofs()};
      case kKind<Progress>:
        return Progress{index, digest, choose_.near(index), choose_.near(index), choose_.rarely()};
      case kKind<Locked>:
        return Locked{index, digest};
      case kKind<Query>:
        return Query{index, digest};
      case kKind<Disowned>:
        return Disowned{asked, index, digest, proof()};
      case kKind<Release>:
        return Release{asked, index, digest, proofs()};
      case kKind<Poll>:
        return poll(Port(choose_.below(kMaxLinks + 1)),
                    {kSound, asked, incarnation, index, digest});
      case kKind<IdsWanted>:
        return IdsWanted{source, choose_.near(entry.ids_after().count), entry.ids_after().last};
      case kKind<IdsSent>:
        return IdsSent{source, choose_.near(ids_wanted_), bytes};
      case kKind<BackfillRequest>:
        return BackfillRequest{source, choose_.near(Index{1}), index};
      case kKind<Adopted>:
        return Adopted{choose_.near(kFirstManifest)};
      case kKind<BackfillReply>:
        nested_.clear();
        if (!choose_.rarely()) Writer{nested_}(bytes);
        return BackfillReply{source, index, nested_};
      default:  // also in place of the frames that Node leaves to the roll call and the state
        return detour_about(entry, bytes);
    }
  }

  Detour detour_about(const Entry& entry, ByteSpan bytes) {
    constexpr std::array kinds{kKind<Certificate>, kKind<Fetch>, kKind<Fetched>, kKind<Accept>,
                               kKind<Poll>};
    nested_.clear();
    encode_frame(frame_about(entry, kinds[choose_.below(kinds.size())], bytes), nested_);
    return {choose_.near(kSource), Port(choose_.below(kMaxLinks + 1)),
            Port(choose_.flag() ? choose_.below(kMaxLinks + 1) : 0), nested_};
  }

  Choices& choose_;
  uint32_t session_ = 0;
  const Settings settings_;
  SimDisk disk_{1};
  uint64_t salt_ = 0;
  std::unique_ptr<Log> log_;
  std::optional<lab::FakeQuorum> quorum_;
  std::optional<Node> node_;
  std::unique_ptr<SealJob> sealing_;
  Time now_{1h};
  std::array<bool, kMaxLinks> up_{};
  std::array<bool, kMaxLinks> full_{};
  Prepare prepared_{Incarnation{1}};  // the last that the node sent
  Recheck rechecked_;                 // likewise
  uint64_t ids_wanted_ = 0;
  uint64_t polls_ = 0;
  std::array<uint32_t, kMaxLinks> pinged_{};  // by port: the number of the last ping
  Bytes nested_;
  std::vector<EntryPtr> entries_;  // made up, or sent by the node
};

}  // namespace
}  // namespace toruscast::fuzz

FUZZ(input) {
  toruscast::fuzz::Choices choose(input);
  toruscast::fuzz::Siege siege(choose);
  while (!choose.used_up()) siege.act();
}

#include "rollcall/clerk.h"

#include <ranges>
#include <utility>

#include "base/prefetch.h"
#include "rollcall/position_tag.h"
#include "torus/shortest_paths.h"

namespace toruscast::rollcall {
namespace {

// A controller calls a little less often than its neighbours would let it, so none has to wait.
constexpr Duration kSlack = 10ms;
constexpr uint64_t kScatter = 0x9e3779b97f4a7c15;  // 2^64 over the golden ratio

constexpr uint64_t kMostValueShareBytes = 1024 * MiB;
// A smaller share would limit the rate even when all nodes keep up, since one share passes in each
// round at most.
constexpr uint64_t kLeastShareBytes = 1 * MiB;
// With less history, a node that lacks a whole share has lost messages already. To wait for it
// would save none, and would keep the stream trickling past it for as long as the clients have a
// backlog.
constexpr uint64_t kLeastHistoryBytes = kLeastShareBytes / 8 * 5;

// A report that is more rounds old than this says nothing of where its node is now.
constexpr uint32_t kRecentRounds = 8;
// A node whose links have been down for this long is off, and not just slow to answer.
constexpr Duration kLongDown = 3s;
// A controller whose log holds this part of its history has started in a cluster that is at work.
constexpr double kLogInUse = 1.0 / 8;
constexpr Duration kGivenUpInterval = 30s;
constexpr Duration kLookAtStreamsInterval = 200ms;

std::string_view describe(GivenUp reason) {
  using enum GivenUp;
  if (reason == kSilent) return "no report has come for seconds";
  if (reason == kStandsStill) return "the reports have shown no progress for seconds";
  if (reason == kPastRetention) return "retention has already passed the reported position";
  return "the reported pace is below `site_bytes_per_s` or the guaranteed rate";
}

Position position_in(const PositionReport& report, uint32_t rounds_ago, Seq committed) {
  return {.rounds_ago = rounds_ago,
          .decided = report.seq_near(committed),
          .retention = report.retention};
}

size_t most_controllers_at_a_neighbour(const Settings& settings) {
  const Shape& shape = settings.shape;
  std::map<NodeId, size_t> controllers_at;
  for (const Controller& each : settings.controllers) {
    for (Port port; port.value < shape.links(); ++port)
      controllers_at[shape.neighbour(each.node, port)] += each.is_running();
  }
  size_t most = 1;
  for (Port port; port.value < shape.links(); ++port)
    most = std::max(most, controllers_at[shape.neighbour(settings.self, port)]);
  return most;
}

}  // namespace

Clerk::Clerk(const Settings& settings, Links& links, Reporter& reporter)
    : settings_(settings), links_(links), reporter_(reporter) {
  adopt();
}

void Clerk::adopt() {
  const Controller* own = settings_.own_controller();
  if (own && !own->is_running()) own = nullptr;
  if (own_ && (own != own_ || own->restarted_at != own_since_)) {
    std::erase_if(calls_, [this](const auto& each) { return each.key.first == own_->source; });
    back_pressure_.reset();
    own_ = nullptr;
  }
  if (!own) return;
  double weights = 0;
  for (const Controller& each : settings_.controllers)
    weights += each.is_running() ? each.weight : 0;
  const double own_part = own->weight / weights;
  if (!std::exchange(own_, own)) begin_calling(own_part);
  back_pressure_->set_rates(own->rate.guaranteed_bytes_per_s, settings_.site_bytes_per_s, own_part);
  back_pressure_->set_controllers(
      std::ranges::count_if(settings_.controllers, &Controller::is_running),
      most_controllers_at_a_neighbour(settings_));
  back_pressure_->set_down_nodes_reported(pressure_question() == kRetentionQuestion);
}

void Clerk::begin_calling(double own_part) {
  const Settings& settings = settings_;
  own_since_ = own_->restarted_at;
  // Reports to an earlier run are not fresh.
  const auto first = static_cast<Round>(settings.nonce);
  positions_ = health_ = {.begun = first, .finished = first};

  const size_t nodes = settings.shape.nodes();
  places_.resize(settings.shape.links() * nodes);
  for (Tree tree; tree.value < settings.shape.links(); ++tree) {
    const Subtree all({settings.shape, settings.self, tree}, settings.self);
    levels_ = std::max(levels_, all.height + 1);
    for (uint32_t place = 0; place < nodes; ++place) {
      places_[tree.value * nodes + all.nodes[place].value] = place;
    }
  }
  back_pressure_.emplace(
      BackPressure::Options{.nodes = nodes,
                            .fault_budget = settings.fault_budget,
                            .guaranteed_bytes_per_s = own_->rate.guaranteed_bytes_per_s,
                            .site_bytes_per_s = settings.site_bytes_per_s,
                            .own_part = own_part,
                            .window_bytes = std::max(history_bytes_ / 2, kLeastShareBytes),
                            .retain_age = settings.retain_age,
                            .was_backlogged = reporter_.is_backlogged(own_->source),
                            .has_history = reporter_.retention_used() > kLogInUse});
}

void Clerk::set_history_bytes(uint64_t bytes) {
  history_bytes_ = bytes;
  fit_to_retention();
}

// It takes more short logs than the fault budget to cost a node a message. Those that are too short
// for any wait to help are left out, and so are sizes that only the rounding sets apart from this
// node's.
void Clerk::follow_smallest_logs(std::span<const std::optional<Position>> positions) {
  const auto smallest = [&](uint8_t RetentionReport::*field, uint64_t least, uint64_t own_bytes) {
    const uint8_t least_size = RetentionReport::size_of(least);
    const uint8_t own_size = RetentionReport::size_of(own_bytes);
    std::vector<uint8_t> sizes;
    for (const std::optional<Position>& position : positions) {
      if (!position || !position->retention) continue;
      const uint8_t size = *position->retention.*field;
      if (least_size < size && size < own_size) sizes.push_back(size);
    }
    if (sizes.size() <= settings_.fault_budget) return RetentionReport::kUnlimited;
    std::ranges::sort(sizes);
    return sizes[settings_.fault_budget];
  };
  smallest_.log_size = smallest(&RetentionReport::log_size, kLeastHistoryBytes, history_bytes_);
  smallest_.values_size = smallest(&RetentionReport::values_size, 0, kept_values().bytes);
  fit_to_retention();
}

// One source alone may lead by half of it, and a node that is catching up may lose half as much
// again.
void Clerk::fit_to_retention() {
  if (!back_pressure_) return;
  const uint64_t bytes = std::min(history_bytes_, RetentionReport::bytes_of(smallest_.log_size));
  const uint64_t value_bytes =
      std::min(kept_values().bytes, RetentionReport::bytes_of(smallest_.values_size));
  const size_t sources = std::ranges::count_if(settings_.controllers, &Controller::is_running);
  const uint64_t share = bytes / 2 / sources;
  // Each source is sure of an equal part of the room for values. And while a node fetches what it
  // lacks of those, its log may take as many bytes again.
  const uint64_t room = value_bytes / sources;
  const uint64_t value_share =
      std::min(room / 2, std::clamp(share, kLeastShareBytes, kMostValueShareBytes));
  back_pressure_->set_value_share(
      {value_share, kept_values().count / 2 / sources, room - value_share});
  back_pressure_->set_window(std::max(bytes / 2, kLeastShareBytes), bytes >= kLeastHistoryBytes);
}

void Clerk::note_entry(const Entry& entry) {
  gauge_.note_entry(entry.counted_size());
  if (!own_) return;
  const bool is_own = entry.source() == own_->source;
  if (!is_own) back_pressure_->note_other_stream(entry.counted_size(), entry.bytes().size());
  if (!is_own && (entry.header().marks & Header::kBacklogged)) back_pressure_->note_other_backlog();
  if (const Header& header = entry.header(); is_own && header.count > 0)
    back_pressure_->note_own_entry(header.last_seq(), header.marks & Header::kBacklogged);
  if (!entry.names_blobs()) return;
  Seq next = entry.header().first_seq;
  for (const StoredMessage& message : entry.messages()) {
    const Seq seq = std::exchange(next, next + 1);
    if (const std::optional<BlobRef> ref = BlobRef::decode(message.blob))
      note_value(entry.source(), seq, ref->size);
  }
}

void Clerk::note_value(Source source, Seq seq, uint64_t bytes) {
  if (!own_) return;
  source == own_->source ? back_pressure_->note_value(seq, bytes)
                         : back_pressure_->note_other_value(bytes);
}

void Clerk::link_up(Port port) { set_up(up_ | 1 << port.value); }

void Clerk::link_down(Port port) { set_up(up_ & ~(1 << port.value)); }

void Clerk::set_up(Ports up) {
  up_ = up;
  stirred_ = true;
  for (Place& place : calls_) place.wake_at = Time::min();
}

void Clerk::date_down_links(Time now) {
  for (Port port; port.value < settings_.shape.links(); ++port) {
    std::optional<Time>& since = down_since_[port.value];
    since = has_port(up_, port) ? std::nullopt : std::optional(since.value_or(now));
  }
}

Ports Clerk::long_down_links(Time now) const {
  Ports ports = 0;
  for (size_t port = 0; port < settings_.shape.links(); ++port)
    ports |= (down_since_[port] && now >= *down_since_[port] + kLongDown) << port;
  return ports;
}

bool Clerk::receive(Port port, ByteSpan bytes) {
  stirred_ = true;
  return RollCallFrames::dispatch(bytes, [&](const auto& frame) { return take(port, frame); });
}

bool Clerk::take(Port port, const RollCall& call) {
  const Controller* controller = settings_.controller(call.source);
  if (!controller) return true;  // it may be being added
  if (controller->node == settings_.self) return false;
  if (call.question > kRetentionQuestion) return false;
  Place& place = place_of(*controller, call.question);
  Calls& calls = *place.calls;
  prefetch(calls);
  branch(calls, calls.routes.in[port.value])
      .call(call.round, call.patience_ms * 1ms, call.seq.value);
  place.wake_at = Time::min();
  return true;
}

bool Clerk::take(Port port, const RollAnswer& answer) {
  Place* place = find_place(answer.source, answer.question);
  if (!place) return true;
  place->wake_at = Time::min();
  prefetch(*place->calls);
  auto& branch = place->calls->branches[place->calls->routes.out[port.value].value];
  return !branch || branch->hear(port, answer);
}

Clerk::Place* Clerk::find_place(Source source, Question question) {
  const std::pair key(source, question);
  const auto place = std::ranges::lower_bound(calls_, key, {}, &Place::key);
  return place != calls_.end() && place->key == key ? &*place : nullptr;
}

Clerk::Place& Clerk::place_of(const Controller& controller, Question question) {
  if (Place* known = find_place(controller.source, question)) return *known;
  const std::pair key(controller.source, question);
  const Routes routes = routes_at(settings_.shape, controller.node, settings_.self);
  return *calls_.insert(
      std::ranges::lower_bound(calls_, key, {}, &Place::key),
      {.key = key, .calls = std::make_unique<Calls>(Calls{&controller, question, routes})});
}

Branch& Clerk::branch(Calls& calls, Tree tree) {
  std::optional<Branch>& branch = calls.branches[tree.value];
  if (!branch) {
    branch.emplace(TreeOf{settings_.shape, calls.controller->node, tree}, calls.controller->source,
                   calls.question, settings_.self, links_);
  }
  return *branch;
}

Time Clerk::step(Time now) {
  if (!calls_.empty() && now >= look_at_streams_at_) look_at_streams(now);
  if (stirred_ || now >= wake_at_) {
    stirred_ = false;
    date_down_links(now);
    wake_at_ = Time::max();
    for (Place& place : calls_) step_calls(place, now);
  }
  if (!own_) return std::max(wake_at_, now);

  if (health_.calls && !health_.calls->is_busy) health_.finished = health_.begun;
  if (wants_health_ && try_to_begin(health_, kHealthQuestion, now)) {
    wants_health_ = false;
    own_report_ = reporter_.make_report(*own_, health_.seq, now);
  }
  if (positions_.finished != positions_.begun && !positions_.calls->is_busy) finish_positions(now);
  // Learning of slow hops from rounds that fail would take many seconds. A level takes
  // one round trip, which is up to twice the least, since a frame may just miss a node's turn.
  const Duration level = std::min(2 * reporter_.least_round_trip(), Branch::kMostPatience);
  positions_.patience = std::max(positions_.patience, level);
  const Time admission = back_pressure_->step(now, reporter_.decided(own_->source));
  if (back_pressure_->wants_round() && try_to_begin(positions_, pressure_question(), now)) {
    back_pressure_->begin_round(now, reporter_.trimmed(own_->source));
  }
  return std::max(std::min({wake_at_, admission, tell_given_up(now)}), now);
}

Question Clerk::pressure_question() const {
  return settings_.level >= kFourthLevel ? kRetentionQuestion : kPositionQuestion;
}

PositionReport Clerk::own_position(Source caller, Question question, Round round, Seq position) {
  PositionReport report = PositionReport::of(round, watermark_.report(caller, position));
  if (question == kRetentionQuestion) {
    report.retention = {.used = uint16_t(std::min(gauge_.used(), 1.5) * RetentionReport::kWhole),
                        .log_size = RetentionReport::size_of(history_bytes_),
                        .values_size = RetentionReport::size_of(kept_values().bytes),
                        .flags = uint8_t((gauge_.gets_on(caller) ? RetentionReport::kGetsOn : 0) |
                                         (gauge_.is_present() ? RetentionReport::kIsPresent : 0)),
                        .pace = RetentionReport::size_of(gauge_.bytes_per_s()),
                        .backlog = RetentionReport::size_of(gauge_.backlog_bytes())};
  }
  return report;
}

// It asks for no step of its own, since a node that is behind takes many.
void Clerk::look_at_streams(Time now) {
  look_at_streams_at_ = now + kLookAtStreamsInterval;
  std::vector<LowWatermark::Stream> streams;
  std::vector<RetentionGauge::Lack> lacks;
  uint64_t lacking = 0;
  for (const Controller& each : settings_.controllers) {
    if (!each.is_running()) continue;
    const LowWatermark::Stream& stream = streams.emplace_back(describe_stream(each.source));
    RetentionGauge::Lack& lack = lacks.emplace_back(reporter_.lack(each.source));
    lack.entries = std::max(stream.held, stream.last) - stream.last;
    lack.level_at = stream.level_at;
    lacking += lack.entries;
  }
  gauge_.step(now, lacks, fetched_value_bytes());
  watermark_.step(now, streams);
  if (back_pressure_) back_pressure_->note_lacking(lacking);
}

// Returns when to call it again.
Time Clerk::tell_given_up(Time now) {
  if (!on_giving_up || !back_pressure_->has_given_up()) return Time::max();
  if (now < tell_given_up_at_) return tell_given_up_at_;
  tell_given_up_at_ = now + kGivenUpInterval;
  for (const auto& [reason, nodes] : back_pressure_->take_given_up())
    on_giving_up(nodes, describe(reason));
  return Time::max();
}

void Clerk::step_calls(Place& place, Time now) {
  if (place.waits_for_room || now >= place.wake_at) {
    Calls& calls = *place.calls;
    const std::function<Bytes(Round, Seq)> own_report = [&](Round round, Seq seq) {
      Bytes encoded;
      if (calls.question != kHealthQuestion) {
        const Controller& caller = *calls.controller;
        const PositionReport report =
            own_position(caller.source, calls.question, round, reporter_.position(caller.source));
        const bool names_key = seq > Seq() && seq.value <= caller.keys.size();
        const auto key = names_key ? caller.keys[seq.value - 1].mac_key : std::nullopt;
        append_report(encoded, key ? with_tag(report, caller.source, *key) : report);
      } else {
        Report report = reporter_.make_report(*calls.controller, seq, now);
        report.round = round;
        append_report(encoded, report);
      }
      return encoded;
    };
    place.wake_at = Time::max();
    calls.is_busy = place.waits_for_room = false;
    const Branch::LinkStates links{up_, long_down_links(now)};
    for (std::optional<Branch>& branch : calls.branches) {
      if (!branch) continue;
      place.wake_at = std::min(place.wake_at, branch->step(now, links, own_report));
      calls.is_busy |= branch->is_busy();
      place.waits_for_room |= branch->waits_for_room();
    }
  }
  stirred_ |= place.waits_for_room;
  wake_at_ = std::min(wake_at_, place.wake_at);
}

// If it is too early, there will be a step when it no longer is.
bool Clerk::try_to_begin(Rounds& rounds, Question question, Time now) {
  if (rounds.finished != rounds.begun) return false;
  if (now < rounds.next_at) {
    wake_at_ = std::min(wake_at_, rounds.next_at);
    return false;
  }
  Place& place = place_of(*own_, question);
  rounds.calls = place.calls.get();
  ++rounds.begun;
  rounds.begun_at = now;
  for (Tree tree; tree.value < settings_.shape.links(); ++tree) {
    branch(*rounds.calls, tree).call(rounds.begun, rounds.patience, rounds.seq);
    rounds.next_at = now + branch(*rounds.calls, tree).interval() + kSlack;
  }
  place.wake_at = Time::min();
  step_calls(place, now);
  if (!rounds.calls->is_busy) wake_at_ = now;  // there was nobody to wait for
  return true;
}

// A report that misses its round climbs only one level with each further round. So the nodes are
// told to wait longer for each other while reports come late, and less when there is time left.
void Clerk::finish_positions(Time now) {
  positions_.finished = positions_.begun;
  const Seq committed = reporter_.decided(own_->source);
  std::vector<std::optional<Position>> positions;
  const Seq trimmed = reporter_.trimmed(own_->source);
  std::optional<Seq> hidden;
  bool wants_tags = false;
  std::array<Position, kMaxLinks> room;
  for (NodeId node; node.value < settings_.shape.nodes(); ++node) {
    const std::span<Position> versions = positions_of(node, committed, room);
    const std::optional<Position> believed =
        positions.emplace_back(believe(versions, enough(node)));
    if (believed && believed->rounds_ago <= kRecentRounds) continue;
    // Behind a plane that is off, a healthy node is reached by only one or two trees.
    const std::optional<Position> tagged = tagged_position_of(node, committed);
    if (tagged) positions.back() = tagged;
    const auto is_recent = [](const Position& each) { return each.rounds_ago <= kRecentRounds; };
    if (!tagged && std::ranges::none_of(versions, is_recent) && is_cut_off(node))
      positions.back() = Position{.is_down = true};
    for (const Position& version : versions | std::views::filter(is_recent)) {
      wants_tags = true;
      if (!tagged && version.decided >= trimmed)
        hidden = std::min(version.decided, hidden.value_or(version.decided));
    }
  }
  const Seq key_number = wants_tags ? key_number_for_tags() : Seq();
  if (key_number > std::exchange(positions_.seq, key_number)) back_pressure_->call_again_soon();
  if (positions_.seq > Seq() && key_places_.empty()) {
    key_places_.resize(settings_.shape.nodes());
    for (uint32_t place = 0;
         const NodeId node : shortest_path_preorder(settings_.shape, settings_.self))
      key_places_[node.value] = place++;
  }
  back_pressure_->note_hidden_position(hidden);
  follow_smallest_logs(positions);
  if (!back_pressure_->end_round(positions, now)) {
    if (positions_.patience < Branch::kMostPatience) back_pressure_->call_again_soon();
    positions_.patience = std::min(positions_.patience * 2, Branch::kMostPatience);
  } else if (now - positions_.begun_at < positions_.patience * levels_ / 2) {
    positions_.patience = std::max(positions_.patience * 15 / 16, Branch::kLeastPatience);
  }
}

// What each tree has said of the node's position.
std::span<Position> Clerk::positions_of(NodeId node, Seq committed,
                                        std::array<Position, kMaxLinks>& room) {
  const Question question = positions_.calls->question;
  if (node == settings_.self) {
    room[0] = position_in(own_position(own_->source, question, 0, committed), 0, committed);
    return std::span(room).first(1);
  }
  size_t count = 0;
  for (size_t tree = 0; tree < settings_.shape.links(); ++tree) {
    const ByteSpan reports = positions_.calls->branches[tree]->reports();
    if (reports.empty()) continue;
    const PositionReport report = read_position(reports, place_of(node, tree), question);
    const Round round =
        key_places_.empty() ? report.round : round_of_tagged(report, positions_.begun);
    if (report.is_filled() && !report.is_cut_off())
      room[count++] = position_in(report, positions_.begun - round, committed);
  }
  return std::span(room).first(count);
}

bool Clerk::is_cut_off(NodeId node) const {
  size_t trees = 0;
  for (size_t tree = 0; tree < settings_.shape.links(); ++tree) {
    const ByteSpan reports = positions_.calls->branches[tree]->reports();
    if (reports.empty()) continue;
    const PositionReport report =
        read_position(reports, place_of(node, tree), positions_.calls->question);
    trees += report.is_cut_off() && positions_.begun - report.round <= kRecentRounds;
  }
  return trees >= enough(node);
}

// That of the key with which this controller signs, or 0 if it shares no keys with the nodes. The
// first of those keys is the one for its own node.
Seq Clerk::key_number_for_tags() const {
  if (!settings_.mac_keys) return {};
  const auto key = std::ranges::find(own_->keys, std::optional(settings_.mac_keys->front()),
                                     &ControllerKey::mac_key);
  return key == own_->keys.end() ? Seq() : Seq(key - own_->keys.begin() + 1);
}

// The newest of the node's recent reports that has its MAC.
std::optional<Position> Clerk::tagged_position_of(NodeId node, Seq committed) const {
  if (key_places_.empty() || !settings_.mac_keys) return std::nullopt;
  const MacKey& key = (*settings_.mac_keys)[key_places_[node.value]];
  std::optional<Position> newest;
  for (size_t tree = 0; tree < settings_.shape.links(); ++tree) {
    const ByteSpan reports = positions_.calls->branches[tree]->reports();
    if (reports.empty()) continue;
    const PositionReport report =
        read_position(reports, place_of(node, tree), positions_.calls->question);
    const uint32_t rounds_ago = positions_.begun - round_of_tagged(report, positions_.begun);
    if (report.is_filled() && rounds_ago <= (newest ? newest->rounds_ago : kRecentRounds) &&
        has_good_tag(report, positions_.begun, own_->source, key)) {
      newest = position_in(report, rounds_ago, committed);
      newest->is_hidden = true;
    }
  }
  return newest;
}

Round Clerk::ask(Seq seq) {
  INVARIANT(own_ != nullptr);
  // The order is another in each round, so every seq that is asked for again and again has its
  // turn.
  const auto rank = [&](Seq each) {
    const uint64_t mixed = (each.value + (uint64_t{health_.begun} << 32)) * kScatter;
    return (mixed ^ mixed >> 32) * kScatter;
  };
  if (!wants_health_ || rank(seq) > rank(health_.seq)) health_.seq = seq;
  wants_health_ = true;
  return health_.begun + 1;
}

bool Clerk::has_finished(Round round) const {
  return static_cast<int32_t>(health_.finished - round) >= 0;
}

std::span<const Report> Clerk::versions(NodeId node, Round since,
                                        std::array<Report, kMaxLinks>& room) const {
  if (node == settings_.self) return {&own_report_, 1};
  size_t count = 0;
  for (size_t tree = 0; tree < settings_.shape.links(); ++tree) {
    const ByteSpan reports = health_.calls->branches[tree]->reports();
    if (reports.empty()) continue;
    const Report report = read_report(reports, place_of(node, tree));
    if (report.answered && report.round - since <= health_.begun - since) room[count++] = report;
  }
  return std::span(room).first(count);
}

// A node's paths share no other node, so the faults within the budget reach no more of them.
size_t Clerk::enough(NodeId node) const {
  return node == settings_.self ? 1 : settings_.fault_budget + 1;
}

// A publisher acts on a confirmation, so it takes a majority of the trees, as a delivery does. The
// faults within the budget leave that many.
std::vector<bool> Clerk::who_holds(Seq seq, Round since) const {
  std::vector<bool> holders;
  std::array<Report, kMaxLinks> room;
  const auto holds = [&](const Report& report) {
    return report.holds(seq) && report.generation == static_cast<uint8_t>(own_->generation().value);
  };
  for (NodeId node; node.value < settings_.shape.nodes(); ++node) {
    const size_t say_so = std::ranges::count_if(versions(node, since, room), holds);
    // planted: three-trees-confirm-an-arrival
    holders.push_back(say_so >= (node == settings_.self ? 1 : settings_.shape.majority()));
  }
  return holders;
}

std::vector<Report> Clerk::survey(Round since) const {
  std::vector<Report> reports;
  std::array<Report, kMaxLinks> room;
  for (NodeId node; node.value < settings_.shape.nodes(); ++node) {
    reports.push_back(believe(versions(node, since, room), enough(node)));
  }
  reports[settings_.self.value].answered = std::max<size_t>(1, settings_.shape.links());
  return reports;
}

}  // namespace toruscast::rollcall

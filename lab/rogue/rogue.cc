#include "lab/rogue/rogue.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "lab/rogue/false_results.h"
#include "lab/rogue/forger.h"
#include "lab/rogue/perjury.h"
#include "lab/rogue/stale_state.h"
#include "rollcall/report.h"

namespace toruscast::lab {
namespace {

constexpr Duration kSprayTick = 1ms;
// Ids that could not be sent, because the sprayer was paused, are not made up for beyond this.
constexpr Duration kLongestSprayBurst = 50ms;
// Spares are asked for again this often, which is sooner than a node closes one that does not help.
constexpr Duration kAskAgain = 40ms;

// Whether the gang keeps this entry's true digest and spoils its shard instead.
bool spoils_shard(const Act& act, Index index) {
  return !act.forges_every_vote && (index.value + act.gang) % 4 == 3;
}

bool same_act(const Act& a, const Act& b) {
  return std::tie(a.kind, a.gang, a.per_s, a.ports) == std::tie(b.kind, b.gang, b.per_s, b.ports);
}

}  // namespace

Rogue::Rogue(const Settings& settings, Store& store, Links& below, ResetLink reset_link)
    : settings_(settings),
      newest_settings_(settings),
      store_(store),
      below_(below),
      reset_link_(std::move(reset_link)),
      coder_(settings.coder()),
      sentinel_(
          settings_, [&store](Source source) { return store.newest(source); }, settings.self.value),
      random_(settings.self.value) {
  for (const Controller& controller : settings_.controllers) {
    stream_of(controller);
    if (controller.node == settings_.self) own_.emplace(settings_, controller, below_);
  }
}

Rogue::Stream& Rogue::stream_of(const Controller& controller) {
  Stream& stream = streams_[controller.source];
  if (stream.controller) return stream;
  stream.controller = &controller;
  for (Family family; NodeId root : family_roots(settings_.shape, controller.node)) {
    stream.families.push_back({family, routes_at(settings_.shape, root, settings_.self)});
    ++family;
  }
  return stream;
}

void Rogue::set_plan(Plan plan) {
  plan_ = std::move(plan);
  change_at_ = Time::min();
}

const Act* Rogue::acting(Act::Kind kind, Port port) const {
  for (const Act& act : acting_) {
    if (act.kind == kind && act.ports[port.value]) return &act;
  }
  return nullptr;
}

void Rogue::send(Port port, const Frame& frame) {
  if (acting(Act::kMute, port)) return;
  if (flood_ && acting(Act::kFrameFlood, port) && flood_->withholds(frame)) return;
  // The node inside would close or narrow what the rogue has opened.
  const auto* window = std::get_if<Window>(&frame);
  if (window && window->family != kOwnFamily && acting(Act::kAskSpares, port)) return;
  for (const Act::Kind kind :
       {Act::kEquivocate, Act::kPoison, Act::kPlant, Act::kJam, Act::kDisguise, Act::kMissign}) {
    const Act* act = own_ ? acting(kind, port) : nullptr;
    if (act && own_->intercept(*act, port, frame, stepped_at_)) return;
  }
  if (const Copy* copy = std::get_if<Copy>(&frame); copy && !copy->shard.empty()) {
    if (const Act* late = acting(Act::kLateShards, port))
      return hold_shard_back(*late, port, *copy);
  }
  if (const auto* piece = std::get_if<BulkPiece>(&frame)) {
    for (const Act::Kind kind : {Act::kBadRuns, Act::kLie}) {
      if (const Act* act = acting(kind, port)) return supplier_.twist(*act, port, *piece);
    }
  }
  if (const auto* answer = std::get_if<RollAnswer>(&frame);
      answer && answer->question != kHealthQuestion && answer->first == 0) {
    if (const Act* slow = acting(Act::kClaimSlow, port))
      return claim_to_be_slow(*slow, port, *answer);
  }
  if (const auto* other = std::get_if<ServiceFrame>(&frame);
      other && LyingSentinel::twists(other->bytes) && acting(Act::kFalseStatements, port)) {
    for (const Bytes& lie : sentinel_.twist(other->bytes)) below_.send(port, ServiceFrame{lie});
    return;
  }
  const Act* act = acting(Act::kLie, port);
  if (const Copy* copy = std::get_if<Copy>(&frame); act && copy) return lie(*act, port, *copy);
  if (const auto* macs = std::get_if<SealMacs>(&frame); act && macs) {
    scratch_.assign(macs->macs.size(), static_cast<uint8_t>(act->gang));
    return below_.send(port, SealMacs{macs->source, macs->index, scratch_, macs->tree});
  }
  if (const auto* answer = std::get_if<RollAnswer>(&frame); act && answer) {
    return below_.send(port, perjure(*answer, store_.delivered(answer->source), scratch_));
  }
  if (act && std::holds_alternative<ServiceFrame>(frame)) {
    for (const Bytes& lie : falsify_results(std::get<ServiceFrame>(frame).bytes)) {
      if (below_.has_room(port)) below_.send(port, ServiceFrame{lie});
    }
    return;
  }
  if (const auto* page = std::get_if<RowsSent>(&frame); act && page) {
    return below_.send(port, falsify(*page, act->gang, scratch_));
  }
  if (const auto* value = std::get_if<ValueSent>(&frame); act && value) {
    return below_.send(port, falsify(*value, scratch_));
  }
  below_.send(port, frame);
}

Time Rogue::step(Time now) {
  if (now >= change_at_) change_acts(now);
  const Duration elapsed = std::min(now - std::exchange(stepped_at_, now), kLongestSprayBurst);
  Time next = std::min(change_at_, send_late_shards(now));
  for (const Act& act : acting_) {
    if (act.kind == Act::kAskSpares) next = std::min(next, ask_spares(act, now));
    // The node inside steps after the rogue, and may hand it a shard before it sleeps.
    if (act.kind == Act::kLateShards) next = std::min(next, now + act.delay);
    if (act.kind == Act::kBadRuns || act.kind == Act::kLie)
      next = std::min(next, supplier_.step(now));
    if (act.kind == Act::kFrameFlood) {
      if (!flood_) flood_.emplace(act.form, settings_, store_, *node_, below_, reset_link_, now);
      next = std::min(next, flood_->step(now));
    }
    if (act.kind != Act::kSpray) continue;
    spray(act, elapsed);
    next = std::min(next, now + std::max(kSprayTick, Duration(1s) / int64_t(act.per_s + 1)));
  }
  const bool reconnect = own_ && own_->wants_new_links(now);
  for (Port port; port.value < settings_.shape.links(); ++port) {
    if (reconnect) reset_link_(port);
    if (const Act* act = acting(Act::kLie, port)) {
      for (auto& [source, stream] : streams_) pay_lies(*act, stream, port);
    }
  }
  return next;
}

void Rogue::change_acts(Time now) {
  const Plan before = std::exchange(acting_, {});
  change_at_ = Time::max();
  for (const Act& act : plan_) {
    if (act.active(now)) acting_.push_back(act);
    if (now < act.until) change_at_ = std::min(change_at_, act.active(now) ? act.until : act.from);
  }
  // The node inside believes that it has sent what the rogue withheld. Only a new connection makes
  // it say everything again, as it would after a repair.
  PortSet repaired;
  for (const Act& act : before) {
    const auto goes_on = [&](const Act& other) { return same_act(act, other); };
    if (act.kind != Act::kSlowDisk && std::ranges::none_of(acting_, goes_on)) repaired |= act.ports;
  }
  for (Port port; port.value < settings_.shape.links(); ++port) {
    if (!repaired[port.value]) continue;
    for (auto& [source, stream] : streams_) {
      for (Trees& trees : stream.families) trees.owed[port.value].clear();
      stream.forgeries.clear();
      stream.slow_from.reset();
    }
    std::erase_if(late_shards_, [&](const auto& late) { return late.second.port == port; });
    reset_link_(port);
  }
}

// The first report of an answer is the node's own.
void Rogue::claim_to_be_slow(const Act& act, Port port, RollAnswer answer) {
  rollcall::PositionReport own = rollcall::read_position(answer.reports, 0, answer.question);
  auto& from = stream_of(*newest_settings_.controller(answer.source)).slow_from;
  if (!from) from.emplace(own.next_seq, stepped_at_);
  const auto [first_seq, since] = *from;
  const uint32_t taken = own.next_seq - first_seq;
  const double crept = double(act.per_s) * ((stepped_at_ - since) / 1.0s);
  own.next_seq = first_seq + uint32_t(std::min<double>(taken, taken * act.percent / 100 + crept));
  scratch_.clear();
  append_report(scratch_, own);
  const ByteSpan others = answer.reports.subspan(scratch_.size());
  scratch_.insert(scratch_.end(), others.begin(), others.end());
  answer.reports = scratch_;
  below_.send(port, answer);
}

void Rogue::hold_shard_back(const Act& act, Port port, Copy copy) {
  const ByteSpan shard = std::exchange(copy.shard, {});
  late_shards_.emplace(stepped_at_ + act.delay,
                       LateShard{port, copy, {shard.begin(), shard.end()}});
  below_.send(port, copy);
}

Time Rogue::send_late_shards(Time now) {
  while (!late_shards_.empty() && late_shards_.begin()->first <= now) {
    auto& [port, copy, shard] = late_shards_.begin()->second;
    copy.shard = shard;
    below_.send(port, copy);
    late_shards_.erase(late_shards_.begin());
  }
  return late_shards_.empty() ? Time::max() : late_shards_.begin()->first;
}

void Rogue::lie(const Act& act, Port port, const Copy& copy) {
  if (spoils_shard(act, copy.index) && !copy.shard.empty()) {
    scratch_.assign(copy.shard.begin(), copy.shard.end());
    scratch_[scratch_.size() / 2] ^= 0x5a;
    Copy spoiled = copy;
    spoiled.shard = scratch_;
    return below_.send(port, spoiled);
  }
  Stream& stream = stream_of(*newest_settings_.controller(copy.source));
  std::deque<Index>& owed = stream.families.at(copy.family.value).owed[port.value];
  const auto place = std::ranges::lower_bound(owed, copy.index);
  if (place == owed.end() || *place != copy.index) owed.insert(place, copy.index);
  if (owed.size() > 2 * kWindowEntries) owed.pop_front();
  pay_lies(act, stream, port);
}

void Rogue::pay_lies(const Act& act, Stream& stream, Port port) {
  for (Trees& trees : stream.families) {
    std::deque<Index>& owed = trees.owed[port.value];
    while (!owed.empty() && owed.front() <= store_.next(stream.controller->source) &&
           below_.has_room(port)) {
      send_entry(trees, port, *forgery(act, stream, owed.front()));
      owed.pop_front();
    }
  }
}

EntryPtr Rogue::forgery(const Act& act, Stream& stream, Index index) {
  if (auto made = stream.forgeries.find(index); made != stream.forgeries.end()) return made->second;
  const Controller& controller = *stream.controller;
  const EntryPtr previous = index > Index(1) ? store_.read(controller.source, index - 1) : nullptr;
  if (stream.forgeries.size() >= kWindowEntries) stream.forgeries.erase(stream.forgeries.begin());
  return stream.forgeries[index] = forge(act, settings_.cluster, controller, previous.get(), index);
}

void Rogue::spray(const Act& act, Duration elapsed) {
  if (streams_.empty()) return;
  spray_owed_ += std::chrono::duration<double>(elapsed).count() * static_cast<double>(act.per_s);
  for (; spray_owed_ >= 1; --spray_owed_) {
    const Port port(static_cast<uint8_t>(random_() % settings_.shape.links()));
    if (act.ports[port.value] && below_.has_room(port)) invent(act, port);
  }
}

void Rogue::invent(const Act& act, Port port) {
  const Controller& controller = settings_.controllers[random_() % settings_.controllers.size()];
  const std::vector<Trees>& families = streams_.at(controller.source).families;
  const Trees& trees = families[act.into_spares ? random_() % families.size() : 0];
  const bool inside = random_() % 2 == 0;
  const Index index =
      store_.next(controller.source) + (inside ? random_() % kWindowEntries : random_() >> 8);

  // Sealing them all would tire the forger long before its victims.
  if (random_() % 32 == 0) {
    const EntryPtr previous = store_.newest(controller.source);
    const Act keyless{.gang = act.gang};
    const Act& sealer = ++invented_entries_ % act.signs_one_in == 0 ? act : keyless;
    return send_entry(trees, port,
                      *forge(sealer, settings_.cluster, controller, previous.get(), index));
  }
  const bool large = random_() % 256 == 0;
  Copy copy{.source = controller.source,
            .index = index,
            .entry_bytes = static_cast<uint32_t>(256 + random_() % (large ? kMaxDataBytes : 1024)),
            .family = trees.family};
  if (!inside && random_() % 4 == 0) copy.source = Source(static_cast<uint32_t>(random_()));
  const uint64_t invented = random_();
  std::memcpy(copy.digest.data(), &invented, sizeof invented);
  scratch_.assign(coder_.shard_bytes(copy.entry_bytes), static_cast<uint8_t>(invented));
  copy.shard = scratch_;
  below_.send(port, copy);
}

Time Rogue::ask_spares(const Act& act, Time now) {
  const bool reopen = act.per_s > 0 && now >= reopen_at_;
  if (reopen) reopen_at_ = now + Duration(1s) / int64_t(act.per_s);
  const bool again = reopen || now >= ask_again_at_;
  if (again) ask_again_at_ = now + kAskAgain;
  for (auto& [source, stream] : streams_) {
    const Index next = store_.next(source);
    if (std::exchange(stream.spares_asked_at, next) != next || again) {
      send_windows(act, stream, reopen);
    }
  }
  return act.per_s > 0 ? std::min(ask_again_at_, reopen_at_) : ask_again_at_;
}

// Its neighbours mostly lack the entry that it calls overdue, so they pass the request up the tree.
void Rogue::send_windows(const Act& act, const Stream& stream, bool reopen) {
  const Index next = stream.spares_asked_at;
  // A window never moves back. So one that will be reopened trails, and half of it is sent again.
  const uint64_t trail = act.per_s > 0 ? std::min<uint64_t>(kWindowEntries / 2, next.value - 1) : 0;
  const Source source = stream.controller->source;
  for (Port port; port.value < settings_.shape.links(); ++port) {
    if (!act.ports[port.value] || !below_.has_room(port)) continue;
    for (Family spare(1); spare.value < stream.families.size(); ++spare) {
      if (reopen) below_.send(port, Window{source, next - trail, 0, spare});
      below_.send(port, Window{source, next - trail, UINT32_MAX, spare, next + act.ahead});
    }
  }
}

void Rogue::send_entry(const Trees& trees, Port port, const Entry& entry) {
  below_.send(port, Copy{.source = entry.source(),
                         .index = entry.index(),
                         .digest = entry.digest(),
                         .entry_bytes = static_cast<uint32_t>(entry.bytes().size()),
                         .shard = coder_.cut(entry, trees.routes.out[port.value], scratch_),
                         .family = trees.family});
}

}  // namespace toruscast::lab

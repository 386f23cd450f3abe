#include "node/node.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <list>

#include "base/source_map.h"
#include "broadcast/claims.h"
#include "broadcast/window_allocator.h"
#include "consensus/detour.h"
#include "consensus/id_sync.h"
#include "consensus/proposer.h"
#include "node/acceptor_set.h"
#include "node/readiness.h"

namespace toruscast {
namespace {

// A step this much later than asked for means that the node was paused. It always asks for one.
constexpr Duration kOverslept = 500ms;
constexpr Duration kLongestRest = 1s;
// Each change to or from the bulk path costs frames, so long turns count for a while.
constexpr Duration kLongTurnsLinger = 2s;
// A link is distant if its path takes this many times as long as the quickest, and this much more.
constexpr int kDistantFactor = 2;
constexpr Duration kDistantExcess = 30us;

template <class Part, class Kind>
concept Receives = requires(Part part, Port port, Kind frame) {
  part.receive(port, frame);
};

}  // namespace

struct Node::Parts {
  Parts(Settings settings, Store& store, Links& links, Time now);

  void begin_source(const Controller& controller);
  void find_controllers();
  void agree_on_version(Port port);
  void announce_version();
  void begin_step(Time now);
  void find_distant_links();
  Stream* find(Source source);
  void prefetch_once(const Stream& stream);
  // False if this neighbour has no business sending such a frame.
  template <class Kind>
  bool route(Port port, const Kind& frame);
  bool route_detour(Port port, const Detour& detour);
  Time step_acceptors();
  Time step_streams(Time now);
  void send_flows();
  void decide(size_t place);
  void bound_tallies();
  void date_bad_frames(Time now);
  void date_writes(Time now);
  void notice_damage();
  Duration disk_wait(Time now) const;
  bool has_overslept(Time now) const { return now > wake_at + kOverslept; }

  Context context;
  Agenda agenda;  // in the order of `streams`
  SourceMap<std::optional<Stream>> streams_by_source;
  std::vector<Stream*> streams;           // each keeps its place
  std::vector<const Stream*> prefetched;  // since the streams were last stepped
  AcceptorSet acceptors;
  DetourForwarder forwarder{context};
  std::array<Stream*, kMaxLinks> streams_by_port{};  // of the neighbours that run as controllers
  std::unique_ptr<Proposer> proposer;                // if this node is one
  std::function<void()> on_stepping_down;
  std::function<void(const Entry&, Time)> on_sealed = [](const Entry&, Time) {};
  // A job that is out when its proposer ends is dropped when it comes back.
  enum class Seal { kNone, kOut, kOrphaned } seal = Seal::kNone;
  std::list<IdSync> id_syncs;  // for its own source, and for each neighbouring controller
  std::optional<Readiness> readiness;

  WindowAllocator shares;   // in the order of `streams`
  size_t tally_room = 0;    // when the tallies were last added up
  bool wake_again = false;  // a stream has news that it may have been passed over for
  Time wake_at;
  Time long_turns_until;
  const Links& bare_links;
  Time last_link_up;
  Time next_path_check;
  uint64_t damage_events = 0;  // of the store, as of the last step

  // The log had written this much at that time. The two move on once it is durable.
  Lsn awaited;
  Time awaited_since;
  std::optional<Time> later_writes_since;  // when it first wrote more than `awaited`
  std::optional<Time> other_disk_wait_since;

  // What the two ends of a link have said in Adopted.
  struct Versions {
    ManifestVersion told = kFirstManifest;
    ManifestVersion heard = kFirstManifest;
  };
  std::array<Versions, kMaxLinks> versions;  // by port
  bool owes_version = false;                 // on some link

  struct BadFrames {
    uint64_t count = 0;
    Time lately_until;
  };
  std::array<BadFrames, kMaxLinks> bad_frames;  // by port, as of the last step
  std::array<Time, kMaxLinks> damaged_lately_until{};
};

Node::Parts::Parts(Settings settings, Store& store, Links& links, Time now)
    : context(std::move(settings), store, links, now),
      agenda(now),
      shares(context.settings.controllers.size(), context.settings.least_lane_bytes(),
             context.settings.tally_bytes / context.ports.size()),
      wake_at(now),
      bare_links(links) {
  std::vector<Source> sources;
  for (const Controller& controller : context.settings.controllers)
    sources.push_back(controller.source);
  std::ranges::sort(sources);
  readiness.emplace(context);
  for (const Source source : sources) begin_source(*context.settings.controller(source));
  find_controllers();
}

// It does for one source what a start of the node does.
void Node::Parts::begin_source(const Controller& controller) {
  std::optional<Stream>& slot = streams_by_source[controller.source];
  const size_t place = slot ? std::ranges::find(streams, &*slot) - streams.begin() : streams.size();
  if (slot) acceptors.remove(*slot);
  id_syncs.remove_if([&](const IdSync& sync) { return sync.source() == controller.source; });
  Stream& stream = slot.emplace(context, controller, agenda.item(place));
  if (place == streams.size()) streams.push_back(&stream);
  readiness->begin(place, stream);

  const bool is_own = &controller == context.settings.running_controller();
  if (is_own) proposer = std::make_unique<Proposer>(context, stream, context.now);
  if (stream.source_port()) acceptors.add(context, stream);
  if (&controller == hosted_controller(context.settings) || stream.source_port())
    id_syncs.emplace_back(context, controller);
}

// To its neighbours, a controller that no longer runs has died. So they finish what it has left.
void Node::Parts::find_controllers() {
  streams_by_port = {};
  for (Stream* stream : streams) {
    const std::optional<Port> port = stream->source_port();
    if (port && stream->controller().is_running()) {
      streams_by_port[port->value] = stream;
    } else if (port) {
      acceptors.wake(*stream)->link_down();
    }
  }
}

void Node::Parts::agree_on_version(Port port) {
  const ManifestVersion both = std::min(versions[port.value].told, versions[port.value].heard);
  const ManifestVersion before = std::exchange(context.adopted[port.value], both);
  if (before == both) return;
  for (Stream* stream : streams) {
    if (stream->controller().restarted_at <= before || !stream->is_shared_with(port)) continue;
    stream->stir();
    if (proposer && proposer->source() == stream->source()) proposer->link_down(port);
  }
}

void Node::Parts::announce_version() {
  owes_version = false;
  for (Port port : context.ports) {
    ManifestVersion& told = versions[port.value].told;
    if (!context.port_status[port.value].up || told == context.settings.manifest) continue;
    if (!context.can_send(port)) {
      owes_version = true;
      continue;
    }
    told = context.settings.manifest;
    context.links.send(port, Adopted{told});
    agree_on_version(port);
  }
}

Stream* Node::Parts::find(Source source) {
  std::optional<Stream>* found = streams_by_source.find(source);
  return found ? &**found : nullptr;
}

// It reads nothing of a stream before it has asked for all of it.
void Node::Parts::prefetch_once(const Stream& stream) {
  if (std::ranges::find(prefetched, &stream) != prefetched.end()) return;
  prefetched.push_back(&stream);
  stream.prefetch();
}

template <class Kind>
bool Node::Parts::route(Port port, const Kind& frame) {
  if constexpr (std::is_same_v<Kind, Detour>) {
    return route_detour(port, frame);
  } else if constexpr (std::is_same_v<Kind, Adopted>) {
    versions[port.value].heard = std::max(versions[port.value].heard, frame.version);
    agree_on_version(port);
    return true;
  } else if constexpr (Receives<LinkScheduler, Kind>) {
    context.links.receive(port, frame);
    return true;
  } else if constexpr (Receives<RoundTrips, Kind>) {
    context.round_trips.receive(port, frame);
    return true;
  } else if constexpr (Receives<Stream, Kind>) {
    Stream* stream = find(frame.source);
    if (stream) prefetch_once(*stream);
    if (stream && stream->is_shared_with(port)) stream->receive(port, frame);
    // While a controller is being added, a neighbour may speak of a source before this node has it.
    return stream || std::is_same_v<Kind, Window> || std::is_same_v<Kind, BackfillRequest> ||
           std::is_same_v<Kind, SealMacs> || std::is_same_v<Kind, BulkRequest>;
  } else if constexpr (requires(Acceptor acceptor) { acceptor.receive(frame); }) {
    const Stream* stream = streams_by_port[port.value];
    if (stream && stream->is_shared_with(port)) acceptors.wake(*stream)->receive(frame);
    return true;  // the controller may have yet to learn that it has been removed
  } else if constexpr (Receives<Recovery, Kind> || Receives<Replicator, Kind>) {
    // Its neighbours may have yet to learn that its run has ended.
    const Settings& settings = context.settings;
    if (!proposer)
      return std::ranges::count(settings.controllers, settings.self, &Controller::node) > 0;
    if (!find(proposer->source())->is_shared_with(port)) return true;
    if constexpr (Receives<Recovery, Kind>) {
      if (proposer->recovery()) proposer->recovery()->receive(port, frame);
    }
    if constexpr (Receives<Replicator, Kind>) {
      if (proposer->replicator()) proposer->replicator()->receive(port, frame);
    }
    return true;
  } else if constexpr (Receives<IdSync, Kind>) {
    const auto sync = std::ranges::find(id_syncs, frame.source, &IdSync::source);
    if (sync != id_syncs.end()) sync->receive(port, frame);
    const Stream* stream = find(frame.source);
    return sync != id_syncs.end() || !stream || !stream->controller().is_running();
  } else {
    static_assert(std::is_same_v<Kind, Poll>, "no part of the node receives this kind of frame");
    return false;  // it is sound only inside a Detour
  }
}

bool Node::Parts::route_detour(Port port, const Detour& detour) {
  const Settings& settings = context.settings;
  if (std::max(detour.from, detour.to).value >= context.ports.size()) return false;
  const Stream* stream = find(detour.source);
  if (!stream) return true;  // the controller is being added
  const Controller& controller = stream->controller();
  if (settings.shape.neighbour(controller.node, detour.to) != settings.self) {
    return forwarder.forward(controller, port, detour);
  }
  acceptors.wake(*stream)->receive(port, detour);
  return true;
}

Time Node::Parts::step_acceptors() {
  const Time wake = acceptors.step(context.now);
  bound_tallies();
  return wake;
}

void Node::Parts::decide(size_t place) {
  Stream& stream = *streams[place];
  const uint64_t before = stream.decided_bytes();
  while (stream.decide()) continue;
  const uint64_t decided = stream.decided_bytes() - before;
  if (decided == 0 || !shares.note(place, decided)) return;
  for (size_t i = 0; i < streams.size(); ++i) streams[i]->set_lane_bytes(shares.bytes(i));
  wake_again = true;
}

// The sources' own lanes are sure of their shares, but are mostly empty. The spares use that room,
// and give it back when it runs out. The stream that holds the most is usually one that is stuck.
void Node::Parts::bound_tallies() {
  if (context.tally_bytes_added <= tally_room) return;
  // planted: no-memory-for-the-spares
  const size_t limit = context.settings.tally_bytes + kSpareReserveBytes;
  size_t held = 0;
  for (const auto& stream : streams) held += stream->tally_bytes();
  // planted: no-bound-on-the-spares
  while (held > limit) {
    Stream& fullest = **std::ranges::max_element(streams, {}, &Stream::spare_bytes);
    if (fullest.spare_bytes() == 0) break;
    held -= fullest.spare_bytes();
    fullest.close_spares();
  }
  tally_room = limit - std::min(limit, held);
  context.tally_bytes_added = 0;
}

Time Node::Parts::step_streams(Time now) {
  agenda.run(now, [&](size_t place, bool is_tick) {
    Stream& stream = *streams[place];
    prefetch_once(stream);
    if (is_tick) stream.prefetch_for_review();
    decide(place);
    stream.report(now, is_tick);
    context.links.wake(stream);
    if (stream.source_port()) acceptors.wake(stream);
  });
  prefetched.clear();
  send_flows();
  const Time wake = agenda.prune();
  return std::exchange(wake_again, false) ? now : wake;
}

void Node::Parts::begin_step(Time now) {
  context.now = now;
  if (owes_version) announce_version();
  if (now >= next_path_check) find_distant_links();
  for (ReadBudget& budget : context.reads) budget.renew(now);
  context.links.set_most_window(context.settings.most_bytes_under_way());
  context.lag.review(now, [this](Time since) {
    return std::ranges::count_if(streams,
                                 [=](Stream* each) { return each->has_moved_since(since); });
  });
  context.links.set_behind(context.lag.is_behind());
  context.links.collect_credit(now);
  context.round_trips.step();
}

// The figures settle soon after a link has come up, so they are read ever less often.
void Node::Parts::find_distant_links() {
  next_path_check = context.now + std::max<Duration>(kLongestRest, context.now - last_link_up);
  std::array<Duration, kMaxLinks> times{};
  Duration least = Duration::max();
  for (Port port : context.ports) {
    times[port.value] = bare_links.path_round_trip(port);
    if (times[port.value] > 0s) least = std::min(least, times[port.value]);
  }
  for (Port port : context.ports) {
    context.distant_links[port.value] =
        (times[port.value] - kDistantExcess) / kDistantFactor > least;
  }
}

void Node::Parts::send_flows() {
  if (proposer && proposer->replicator()) context.links.wake(*proposer->replicator());
  context.links.run(context.round_trips.figures(), context.now);
}

void Node::Parts::date_bad_frames(Time now) {
  for (Port port : context.ports) {
    const uint64_t count = context.port_status[port.value].bad_frames;
    if (count != bad_frames[port.value].count) bad_frames[port.value] = {count, now + kLately};
  }
}

// A stream that is idle would not see by itself that it has a new hole to fill.
void Node::Parts::notice_damage() {
  if (damage_events == context.store.damage_events()) return;
  damage_events = context.store.damage_events();
  for (Stream* stream : streams) stream->stir();
}

// What was written while the last commit waited for the disk has been waiting too.
void Node::Parts::date_writes(Time now) {
  if (context.store.written() > awaited && !later_writes_since) later_writes_since = now;
  if (context.store.durable() < awaited) return;
  awaited = context.store.written();
  awaited_since = std::exchange(later_writes_since, std::nullopt).value_or(now);
}

// Other work holds up no message, so it counts only once the disk is taken to hang.
Duration Node::Parts::disk_wait(Time now) const {
  const Lsn durable = context.store.durable();
  const Duration commit = durable < awaited ? now - awaited_since
                          : durable < context.store.written()
                              ? now - later_writes_since.value_or(now)
                              : Duration();
  const Duration other = now - other_disk_wait_since.value_or(now);
  return other >= kDiskHung ? std::max(commit, other) : commit;
}

Node::Node(Settings settings, Store& store, Links& links, Time now)
    : parts_(std::make_unique<Parts>(std::move(settings), store, links, now)) {}

Node::~Node() = default;

bool Node::steps_down(const Settings& next) const {
  const Controller* own = parts_->context.settings.running_controller();
  const Controller* then = own ? next.controller(own->source) : nullptr;
  return own && (!then->is_running() || then->restarted_at != own->restarted_at);
}

void Node::on_stepping_down(std::function<void()> callback) {
  parts_->on_stepping_down = std::move(callback);
}

void Node::adopt(Settings next, Time now) {
  Parts& parts = *parts_;
  Settings& settings = parts.context.settings;
  parts.context.now = now;
  if (steps_down(next)) {
    if (parts.on_stepping_down) parts.on_stepping_down();
    Stream& own = *parts.find(parts.proposer->source());
    own.open_window();
    parts.proposer.reset();
    if (parts.seal == Parts::Seal::kOut) parts.seal = Parts::Seal::kOrphaned;
  }
  const ManifestVersion before = settings.manifest;
  // The parts that begin anew are new runs, and their peers tell runs apart by this number.
  Reader{sha256(FixedBuffer<sizeof settings.nonce>(settings.nonce).bytes())}(next.nonce);
  settings.adopt(std::move(next));
  parts.context.least_lane_bytes = settings.least_lane_bytes();

  for (const Controller& controller : settings.controllers) {
    if (controller.restarted_at > before) {
      parts.begin_source(controller);
    } else {
      parts.find(controller.source)->adopt();
    }
  }
  parts.acceptors.adopt();
  parts.find_controllers();
  if (parts.proposer) parts.proposer->adopt();
  parts.shares.grow(parts.streams.size(), settings.least_lane_bytes());
  for (size_t place = 0; place < parts.streams.size(); ++place)
    parts.streams[place]->set_lane_bytes(parts.shares.bytes(place));
  parts.owes_version = true;
}

void Node::link_up(Port port) {
  parts_->owes_version = true;
  parts_->context.port_status[port.value].up = true;
  parts_->context.links.link_up(port);
  parts_->next_path_check = parts_->last_link_up = parts_->context.now;
  for (auto& stream : parts_->streams) stream->stir();
}

void Node::link_down(Port port) {
  parts_->context.port_status[port.value].up = false;
  parts_->context.links.link_down(port);
  parts_->context.round_trips.link_down(port);
  for (auto& stream : parts_->streams) stream->link_down(port);
  parts_->versions[port.value] = {};
  parts_->context.adopted[port.value] = kFirstManifest;
  if (const Stream* stream = parts_->streams_by_port[port.value])
    parts_->acceptors.wake(*stream)->link_down();
  if (parts_->proposer) parts_->proposer->link_down(port);
  for (IdSync& sync : parts_->id_syncs) sync.link_down(port);
}

void Node::link_damaged(Port port) {
  ++parts_->context.port_status[port.value].damaged_records;
  parts_->damaged_lately_until[port.value] = parts_->context.now + kLately;
}

void Node::link_held_by_twin(Port port) {
  if (parts_->proposer) parts_->proposer->link_held_by_twin(port);
}

void Node::receive(Port port, ByteSpan bytes) {
  parts_->context.links.note_received(bytes.size());
  const auto route = [&](const auto& frame) { return parts_->route(port, frame); };
  const bool is_consensus = !bytes.empty() && kConsensusRange.contains(bytes[0]);
  const bool is_sound = is_consensus ? ConsensusFrames::dispatch(bytes, route)
                                     : BroadcastFrames::dispatch(bytes, route);
  if (!is_sound) count_bad_frame(port);
  parts_->bound_tallies();
}

void Node::add_to(WorkingSet& set) const {
  const Context& context = parts_->context;
  set.add_all(*this, parts_, context.links, context.ports, context.reads, parts_->streams);
  set.add(parts_->prefetched.data(), parts_->prefetched.capacity() * sizeof(Stream*));
  context.recent_votes.add_to(set);
  parts_->streams_by_source.add_to(set);
  parts_->agenda.add_to(set);
  parts_->acceptors.add_to(set);
}

void Node::count_bad_frame(Port port) { ++parts_->context.port_status[port.value].bad_frames; }

// Orders need no quorum, so the word of a majority of its neighbours will do as well.
tl::expected<void, Refusal> Node::check_version_is_current(Time now) const {
  const Context& context = parts_->context;
  const Time lately = now - kFreshFor;
  const auto confirms = [&](Port port) {
    return context.round_trips.confirmed_at(port) >= lately &&
           parts_->versions[port.value].heard <= context.settings.manifest;
  };
  if (size_t(std::ranges::count_if(context.ports, confirms)) >= context.settings.shape.majority() ||
      context.quorum->has_manifest_as_of() >= lately) {
    return {};
  }
  if (!parts_->proposer || is_recovering()) return {};  // publish() has a better reason to give
  return tl::unexpected(Refusal{
      Refusal::kBusy,
      "neither the sentinels nor most of its neighbours have lately confirmed that this controller "
      "has the newest manifest"});
}

tl::expected<Seq, Refusal> Node::publish(const MessageView& message) {
  if (parts_->proposer) return parts_->proposer->publish(message, PublishedBy::kClient);
  return tl::unexpected(Refusal{may_be_retry(message) ? Refusal::kForgotten : Refusal::kInvalid,
                                fmt::format("node {} is not a controller; publish on one that is",
                                            parts_->context.settings.self)});
}

tl::expected<Seq, Refusal> Node::publish_for_takeover(const MessageView& message) {
  return parts_->proposer->publish(message, PublishedBy::kTakeover);
}

Seq Node::acknowledgeable() const {
  return parts_->proposer ? parts_->proposer->acknowledgeable() : Seq();
}

void Node::mark_awaited() { parts_->proposer->mark_awaited(); }

void Node::hurry_seal() { parts_->proposer->hurry_seal(); }

bool Node::is_seal_hurried() const { return parts_->proposer && parts_->proposer->is_hurried(); }

size_t Node::unsealed_messages() const {
  return parts_->proposer ? parts_->proposer->unsealed_messages() : 0;
}

bool Node::offer_blobs(const BlobOffers& offers) { return parts_->proposer->offer_blobs(offers); }

bool Node::is_recovering() const { return parts_->proposer && parts_->proposer->obstacle(); }

bool Node::is_forked_controller() const {
  return parts_->proposer && parts_->proposer->is_forked();
}

bool Node::may_be_retry(const MessageView& message) {
  // This host may have been a controller at the first try, and need not remember that.
  if (!parts_->proposer) return !message.publish_id.empty();
  const auto earlier = parts_->proposer->first_try(message);
  return !earlier || earlier->has_value();
}

std::shared_ptr<const PinnedId> Node::pin_id(const MessageView& message) {
  return parts_->proposer ? parts_->proposer->pin_id(message) : nullptr;
}

std::unique_ptr<SealJob> Node::begin_seal(Time now) {
  parts_->context.now = now;
  if (!parts_->proposer || parts_->seal != Parts::Seal::kNone) return nullptr;
  std::unique_ptr<SealJob> job = parts_->proposer->begin_seal();
  if (job) parts_->seal = Parts::Seal::kOut;
  return job;
}

void Node::finish_seal(const SealJob& job) {
  if (std::exchange(parts_->seal, Parts::Seal::kNone) != Parts::Seal::kOut) return;
  for (const EntryPtr& entry : job.entries()) parts_->on_sealed(*entry, parts_->context.now);
  parts_->proposer->finish_seal(job);
}

void Node::on_sealed(std::function<void(const Entry&, Time)> callback) {
  parts_->on_sealed = std::move(callback);
}

void Node::set_quorum(const Quorum& quorum) { parts_->context.quorum = &quorum; }

void Node::set_stamper(Stamper& stamper) { parts_->proposer->set_stamper(stamper); }

void Node::set_note_writer(SettleNoteWriter& writer) { parts_->proposer->set_note_writer(writer); }

void Node::set_admission_control(AdmissionControl& control) {
  parts_->proposer->set_admission_control(control);
}

std::optional<Source> Node::own_source() const {
  return parts_->proposer ? std::optional(parts_->proposer->source()) : std::nullopt;
}

bool Node::skip_gaps() {
  bool any = false;
  for (auto& stream : parts_->streams) any |= stream->consent_to_skip();
  if (any) return true;
  for (auto& stream : parts_->streams) any |= stream->give_up_shared_hole();
  return any;
}

bool Node::forget_ids() { return parts_->proposer && parts_->proposer->forget_ids(); }

// The risk depends on each controller's own neighbours, so consent for one is none for another.
Result<> Node::force_recovery(std::optional<Source> source) {
  Proposer* proposer = parts_->proposer.get();
  std::vector<Source> waiting;
  for (const Stream* stream : parts_->streams) {
    const std::optional<Port> port = stream->source_port();
    const bool waits = port ? parts_->acceptors.find(*stream)->obstacle().has_value()
                            : stream->source() == own_source() && proposer->is_restarting();
    if (waits && stream->source() == source.value_or(stream->source()))
      waiting.push_back(stream->source());
  }
  if (waiting.size() > 1) {
    return fail(
        "nothing was done: the node waits for the neighbours of sources {}; name one with "
        "--source",
        fmt::join(waiting, ", "));
  }
  if (!waiting.empty()) {
    Acceptor* acceptor = parts_->acceptors.wake(*parts_->find(waiting.front()));
    if (acceptor ? acceptor->force_recovery() : proposer->force()) return {};
    if (!acceptor) {
      return fail(
          "nothing to force yet: this controller lacks the answers of a majority of its neighbours "
          "that have kept their disks, or waits for something else; see its status. A neighbour "
          "that is catching up does not answer, so first run force-recovery on each whose status "
          "asks for it");
    }
  }
  return fail(
      "nothing to force: the node does not wait for a controller's neighbours while a majority of "
      "them have answered and kept their disks; see its status");
}

void Node::set_busy(bool is_busy) { parts_->context.is_busy = is_busy; }

void Node::set_has_cores(bool has_cores) { parts_->context.has_cores = has_cores; }

LinkScheduler& Node::link_scheduler() { return parts_->context.links; }

void Node::set_turn_interval(Duration interval, Time now) {
  Parts& parts = *parts_;
  if (interval >= BulkReceiver::kLongTurn) parts.long_turns_until = now + kLongTurnsLinger;
  const bool are_long = now < parts.long_turns_until;
  if (std::exchange(parts.context.has_long_turns, are_long) == are_long) return;
  for (Stream* stream : parts.streams) stream->stir();
}

StoppedAcceptor* Node::stopped_acceptor(Source source) {
  Acceptor* acceptor = parts_->acceptors.wake(*parts_->find(source));
  return acceptor && acceptor->has_stopped() ? acceptor : nullptr;
}

Duration Node::lag() const { return parts_->context.lag.value(); }

bool Node::has_slow_links() const {
  const Context& context = parts_->context;
  return context.is_congested() && context.now >= context.storm_until;
}

Links& Node::links() { return parts_->context.links; }

const RoundTrips& Node::round_trips() const { return parts_->context.round_trips; }

Duration Node::least_round_trip() const {
  const Context& context = parts_->context;
  Claims<Duration> times;
  for (Port port : context.ports) times.add(context.links.credit(port).least_round_trip());
  return times.reached_by(context.settings.fault_budget + 1);
}

double Node::retention_used(Source source) const {
  const Stream* stream = parts_->find(source);
  return stream ? stream->retention_used() : 0;
}

std::optional<Index> Node::neighbours_next(Port port, Source source) const {
  Stream* stream = parts_->find(source);
  if (!stream || !stream->relay().child(port).is_open()) return std::nullopt;
  return stream->relay().child(port).next();
}

Urgency Node::take_urgency() {
  Urgency urgency = std::exchange(parts_->context.urgency, {});
  if (const Replicator* replicator = parts_->proposer ? parts_->proposer->replicator() : nullptr) {
    urgency.to_read |= replicator->awaited();
  }
  return urgency;
}

Time Node::step(Time now) {
  Parts& parts = *parts_;
  parts.begin_step(now);
  if (parts.has_overslept(now)) {
    for (auto& stream : parts.streams) stream->note_pause(now, now - parts.wake_at);
  }
  parts.notice_damage();
  parts.date_bad_frames(now);

  parts.step_acceptors();
  Time wake = std::min(now + kLongestRest, parts.context.round_trips.wake_at());
  if (parts.proposer) wake = std::min(wake, parts.proposer->step(now));
  wake = std::min(wake, parts.step_streams(now));
  wake = std::min(wake, parts.step_acceptors());
  for (IdSync& sync : parts.id_syncs) sync.step();
  wake = std::min(wake, std::exchange(parts.context.retry_at, Time::max()));
  parts.date_writes(now);
  parts.readiness->step(now);
  return parts.wake_at = std::max(wake, now);
}

void Node::note_suspension(Duration length) {
  parts_->context.round_trips.note_suspension(length);
  parts_->wake_at = std::min(parts_->wake_at, parts_->context.now - length);
}

void Node::note_disk_wait(std::optional<Time> since) { parts_->other_disk_wait_since = since; }

bool Node::disk_lags(Time now) const { return parts_->disk_wait(now) >= kMaxLag; }

// A controller judges its own source by more than its stream.
Status Node::status_of(Source source, Time now) const {
  const Parts& parts = *parts_;
  const auto stream = std::ranges::find(parts.streams, source, &Stream::source);
  if (stream == parts.streams.end() || source == own_source()) return status(now);
  Status narrow{.state = State::kCatchingUp};
  narrow.disk_wait = parts.disk_wait(now);
  narrow.sources.push_back((*stream)->status(now, disk_lags(now)));
  parts.readiness->judge_one(narrow, stream - parts.streams.begin(), now);
  return narrow;
}

Status Node::status(Time now) const {
  const Parts& parts = *parts_;
  Status status{.state = State::kReady};
  status.round_trip = parts.context.round_trips.round_trip();
  status.queueing = parts.context.round_trips.queueing();
  status.paused = parts.has_overslept(now);
  status.disk_wait = parts.disk_wait(now);
  for (const auto& stream : parts.streams) {
    status.sources.push_back(stream->status(now, disk_lags(now)));
    status.tally_bytes += stream->tally_bytes();
  }
  parts.readiness->judge(status, now);
  for (size_t place = 0; place < parts.streams.size(); ++place) {
    const Stream& stream = *parts.streams[place];
    const Acceptor* acceptor =
        stream.controller().is_removed() ? nullptr : parts.acceptors.find(stream);
    if (auto advice = acceptor ? acceptor->obstacle() : std::nullopt)
      parts.readiness->judge_abstention(status, place, std::move(*advice), now);
  }
  if (parts.proposer) parts.readiness->judge_controller(status, *parts.proposer);
  if (!std::ranges::is_sorted(status.sources, {}, &SourceStatus::source))
    std::ranges::sort(status.sources, {}, &SourceStatus::source);
  for (Port port : parts.context.ports) {
    status.ports.push_back(parts.context.port_status[port.value]);
    status.ports.back().bad_frames_lately = now < parts.bad_frames[port.value].lately_until;
    status.ports.back().damaged_lately = now < parts.damaged_lately_until[port.value];
  }
  return status;
}

}  // namespace toruscast

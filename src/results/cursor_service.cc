#include "results/cursor_service.h"

#include "torus/trees.h"

namespace toruscast::results {
namespace {

using quorum::SentinelId;
using News = CursorTracker::News;

// The first few orders after a quiet time are reported at once.
constexpr int64_t kRoundBurst = 4;
constexpr Duration kSlowestRetry = 32s;
// This often at most, a node looks for sentinels that have come within reach or have restarted.
constexpr Duration kLookEvery = 50ms;
// Beyond this a sentinel drops a reply, and the node asks again.
constexpr size_t kMaxHeldBytes = 1 * MiB;

// No tree is as high as this. It ends a loop, which the way of the statements can briefly have.
size_t longest_path(const Shape& shape) { return 4 * shape.diameter() + 8; }

// Takes the last port off the path. Nothing if the frame has arrived.
std::optional<Port> pop_port(RoutedExchange& reply) {
  if (reply.path.empty()) return std::nullopt;
  const Port port(reply.path.back());
  reply.path = reply.path.first(reply.path.size() - 1);
  return port;
}

// A cursor goes on raising the records of its former names, or they would vouch for its backups.
auto former_names_of(const request::RegisterCursor& request) {
  auto names = request.known_as.value;
  // Without a secret, the records would be those of paths, which may be another user's.
  if (request.secret == Digest() || names.size() > request::RegisterCursor::kMaxKnownAs)
    names.clear();
  std::erase_if(names, [&](const auto& each) { return each.first == request.name; });
  return names;
}

}  // namespace

CursorService::CursorService(const Settings& settings, Links& links, WitnessStore& store,
                             const Environment& environment)
    : settings_(settings),
      links_(links),
      store_(store),
      environment_(environment),
      tracker_(settings),
      outbox_(settings.shape, links),
      rounds_(round_interval(settings.shape), kRoundBurst) {}

reply::CursorRegistered CursorService::report(const request::RegisterCursor& request, Time now,
                                              CursorOwner owner) {
  // A cursor in doubt is not stored, or a witness that had lost it would then vouch for it.
  News news = tracker_.report(request.name, Digest(), request.is_trusted ? request.generation : 0,
                              now, owner);
  const uint64_t version = request.is_trusted ? request.version : 0;
  news = std::max(news, tracker_.report(request.name, request.secret, version, now, owner));
  const auto former_names = former_names_of(request);
  for (const auto& [name, its_version] : former_names)
    news = std::max(news, tracker_.report(name, request.secret,
                                          request.is_trusted ? its_version : 0, now, owner));
  if (news != News::kNone) owed_report_.set();
  news_ = std::max(news_, news);
  if (news_ != News::kNone) {
    if (request.is_last) news_ = News::kUrgent;
    look_at_ = now;
  }
  CursorTracker::Sentinels heard;
  for (size_t id = 0; id < settings_.sentinels.size(); ++id)
    heard[id] = environment_.run_of(static_cast<SentinelId>(id), now).has_value();
  reply::CursorRegistered reply = tracker_.judge(request.name, request.secret, request.is_witnessed,
                                                 heard, environment_.quorum(), now);
  reply.known_as = {request.name};
  if (!request.is_trusted && !former_names.empty() &&
      former_names.back().first == request.known_as.value.back().first) {
    reply.version =
        std::max(reply.version, tracker_.known_version(former_names.back().first, request.secret));
  }
  tracker_.evict_excess();
  return reply;
}

bool CursorService::receive(Port port, ByteSpan frame) {
  return CursorFrames::dispatch(frame, [&](const auto& kind) { return handle(port, kind); });
}

bool CursorService::handle(Port port, const CursorReport& report) {
  if (report.records.size() > kMaxCursorRecords) return false;
  store_.merge(settings_.shape.neighbour(settings_.self, port), report.records);
  if (!has_reported_[port.value]) owed_reminder_.set(port.value);
  has_reported_.set(port.value);
  return true;
}

bool CursorService::handle(Port port, const CursorReminder& reminder) {
  if (reminder.records.size() > kMaxCursorRecords) return false;
  tracker_.take_reminder(port, reminder.records);
  return true;
}

bool CursorService::handle(Port port, const RoutedExchange& frame) {
  if (!is_well_routed(port, frame)) return false;
  if (!allowances_[{port, frame.route, frame.exchange.is_reply}].limit.try_spend(last_step_))
    return true;
  if (frame.exchange.is_reply) {
    pass_down(frame);
  } else if (frame.path.size() < longest_path(settings_.shape)) {
    Bytes path(frame.path.begin(), frame.path.end());
    path.push_back(port.value);
    pass_up({frame.route, path, frame.exchange, frame.signature});
  }
  return true;
}

bool CursorService::is_well_routed(Port port, const RoutedExchange& frame) const {
  const Shape& shape = settings_.shape;
  const CursorExchange& exchange = frame.exchange;
  if (exchange.node.value >= shape.nodes() || exchange.sentinel >= settings_.sentinels.size() ||
      exchange.records.size() > kMaxCursorRecords || frame.signature.size() > kMaxSignatureBytes ||
      frame.route > shape.links() || frame.path.size() > longest_path(shape) ||
      std::ranges::any_of(frame.path, [&](uint8_t each) { return each >= shape.links(); })) {
    return false;
  }
  if (frame.route == shape.links()) return true;
  const NodeId root = settings_.sentinels[exchange.sentinel].node;
  const NodeId child = exchange.is_reply ? settings_.self : shape.neighbour(settings_.self, port);
  return child != root && parent_port(shape, root, child, Tree(frame.route)) ==
                              (exchange.is_reply ? port : shape.opposite(port));
}

void CursorService::pass_up(const RoutedExchange& request) {
  const SentinelId sentinel = request.exchange.sentinel;
  const NodeId root = settings_.sentinels[sentinel].node;
  if (root == settings_.self) return answer(request);
  const std::optional<Port> port =
      request.route == settings_.shape.links()
          ? environment_.port_towards(sentinel)
          : parent_port(settings_.shape, root, settings_.self, Tree(request.route));
  if (port) outbox_.send(*port, encode_as_frame(request));
}

void CursorService::pass_down(RoutedExchange reply) {
  const std::optional<Port> port = pop_port(reply);
  if (!port) return take_reply(reply);
  // A liar may have written a path that leaves the tree, and the next node would blame this one.
  const Shape& shape = settings_.shape;
  const NodeId root = settings_.sentinels[reply.exchange.sentinel].node;
  const NodeId child = shape.neighbour(settings_.self, *port);
  if (reply.route == shape.links() ||
      (child != root &&
       parent_port(shape, root, child, Tree(reply.route)) == shape.opposite(*port)))
    outbox_.send(*port, encode_as_frame(reply));
}

void CursorService::answer(const RoutedExchange& request) {
  CursorExchange reply = request.exchange;
  if (environment_.run_of(reply.sentinel, last_step_) != reply.sentinel_run ||
      !environment_.is_signed_by(reply.node, signed_text(settings_, reply), request.signature))
    return;
  store_.merge(reply.node, reply.records);
  if (held_bytes_ >= kMaxHeldBytes) return;
  const CursorRecords& kept = store_.records_of(reply.node);
  for (CursorRecord& record : reply.records) {
    const auto found = std::ranges::find(kept, record.name, &CursorRecord::name);
    if (found != kept.end()) record = *found;
  }
  reply.is_reply = true;
  const Bytes signature = settings_.node_signer->sign(signed_text(settings_, reply));
  Bytes frame = encode_as_frame(RoutedExchange{request.route, request.path, reply, signature});
  held_bytes_ += frame.size();
  held_.emplace(store_.changed_at(reply.node), std::move(frame));
}

void CursorService::release_replies() {
  while (!held_.empty() && held_.begin()->first <= environment_.saved_version()) {
    const Bytes frame = std::move(held_.extract(held_.begin()).mapped());
    held_bytes_ -= frame.size();
    pass_down(decode_as<RoutedExchange>(frame).value());
  }
}

void CursorService::take_reply(const RoutedExchange& reply) {
  const CursorExchange& exchange = reply.exchange;
  Progress& progress = progress_[exchange.sentinel];
  const bool is_news = exchange.round > progress.round || exchange.sentinel_run != progress.run;
  if (!is_news || exchange.node != settings_.self || exchange.node_run != settings_.nonce ||
      environment_.run_of(exchange.sentinel, last_step_) != exchange.sentinel_run ||
      !environment_.is_signed_by(settings_.sentinels[exchange.sentinel].node,
                                 signed_text(settings_, exchange), reply.signature))
    return;
  progress.round = exchange.round;
  progress.run = exchange.sentinel_run;
  progress.is_unanswered = false;
  tracker_.take_reply(exchange, last_step_);
}

void CursorService::link_up(Port port) {
  up_.set(port.value);
  if (round_ > 0) owed_report_.set(port.value);
  outbox_.link_up(port);
}

void CursorService::link_down(Port port) {
  for (PortSet* ports : {&up_, &has_reported_, &owed_reminder_}) ports->reset(port.value);
  outbox_.link_down(port);
}

Time CursorService::step(Time now) {
  last_step_ = now;
  if ((up_ & (owed_report_ | owed_reminder_)).any()) tell_neighbours();
  if ((round_ > 0 || news_ != News::kNone) && now >= std::min(look_at_, wake_at_)) {
    look_at_ = now + kLookEvery;
    wake_at_ = tell_sentinels(now);
  }
  release_replies();
  return std::min(wake_at_, outbox_.flush(now));
}

void CursorService::tell_neighbours() {
  for (Port port; port.value < settings_.shape.links(); ++port) {
    if (!up_[port.value] || !links_.has_room(port)) continue;
    if (owed_reminder_[port.value]) {
      const NodeId neighbour = settings_.shape.neighbour(settings_.self, port);
      links_.send(port,
                  ServiceFrame{encode_as_frame(CursorReminder{store_.records_of(neighbour)})});
      owed_reminder_.reset(port.value);
    }
    if (owed_report_[port.value] && links_.has_room(port)) {
      links_.send(port, ServiceFrame{encode_as_frame(CursorReport{tracker_.records()})});
      owed_report_.reset(port.value);
    }
  }
}

// Every sentinel within reach is to have the last round. One that has restarted is told again,
// since it may have lost its disk.
Time CursorService::tell_sentinels(Time now) {
  RateLimit& limit = news_ == News::kUrgent ? urgent_rounds_ : rounds_;
  if (news_ != News::kNone && limit.try_spend(now)) {
    news_ = News::kNone;
    round_ = tracker_.begin_round();
    round_records_ = tracker_.records();
    for (Progress& progress : progress_) {
      progress.backoff = kFirstRetry;
      progress.retry_at = now;
    }
  }
  Time wake = news_ == News::kNone ? Time::max() : limit.available_at();
  for (size_t id = 0; id < settings_.sentinels.size(); ++id) {
    const auto sentinel = static_cast<SentinelId>(id);
    Progress& progress = progress_[sentinel];
    const std::optional<uint64_t> run = environment_.run_of(sentinel, now);
    if (!run || (progress.round == round_ && progress.run == *run)) continue;
    if (now >= progress.retry_at) {
      send_request(sentinel, *run, std::exchange(progress.is_unanswered, true));
      progress.retry_at = now + progress.backoff;
      progress.backoff = std::min(2 * progress.backoff, kSlowestRetry);
    }
    wake = std::min(wake, progress.retry_at);
  }
  return wake;
}

// The way of the statements is short and goes round any number of dead nodes, but a quick liar
// draws it to itself. Of the trees, each liar can block only one.
void CursorService::send_request(SentinelId sentinel, uint64_t run, bool by_every_route) {
  const CursorExchange exchange{.node = settings_.self,
                                .sentinel = sentinel,
                                .node_run = settings_.nonce,
                                .sentinel_run = run,
                                .round = round_,
                                .records = round_records_};
  const Bytes signature = settings_.node_signer->sign(signed_text(settings_, exchange));
  const size_t trees = settings_.shape.links();
  for (size_t route = by_every_route ? 0 : trees; route <= trees; ++route)
    pass_up({static_cast<uint8_t>(route), {}, exchange, signature});
}

Bytes signed_text(const Settings& settings, const CursorExchange& exchange) {
  Bytes text;
  Writer{text}(Verbatim{as_bytes("toruscast cursors")}, settings.cluster, settings.epoch, exchange);
  return text;
}

}  // namespace toruscast::results

#include "tests/standby/standby_world.h"

#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::lab {
namespace {

constexpr Duration kClientsTurn = 1ms;

Result<Keys> keys_of(Replica& replica, Source source) {
  Keys keys;
  for (const auto& [seq, slot] :
       state::changed_in_force(*replica.settings().controller(source),
                               replica.keeper().table(source), kShared, Seq(), SIZE_MAX)) {
    const std::optional<std::string>& key = replica.keeper().table(source).rows().at(slot).key;
    if (key && key->starts_with("ballast")) continue;
    const Result<Bytes> value = state::read_value(source, kShared, slot, replica.keeper());
    TRY(value);
    Bytes scratch;
    const MessageView message = decompress(state::decode_value(*value)->message, scratch);
    if (!is_reserved_key(message.key)) keys.emplace(message.key, as_text(message.data));
  }
  return keys;
}

}  // namespace

WorldOptions StandbyWorld::on(std::string_view shape, uint64_t seed) {
  WorldOptions options{.shape = *Shape::parse(shape), .seed = seed};
  const size_t nodes = options.shape.nodes();
  for (size_t third = 0; third <= 3; ++third)
    options.controllers.emplace_back((nodes - 1) * third / 3);
  return options;
}

StandbyWorld::StandbyWorld(WorldOptions options)
    : ChangingWorld(std::move(options)),
      first(sources()[1]),
      second(sources()[2]),
      third(sources()[3]),
      random_(this->options().seed) {
  ledger().leave_out(kShared);
  serve_clients();
}

bool StandbyWorld::add_topic() {
  return becomes_ready() && change(first, [](ControllerPolicy& policy) {
           policy.topics.push_back(kShared);
           policy.state_topics = {kShared};
         });
}

bool StandbyWorld::add_standby(Source source) {
  return change(source, [](ControllerPolicy& policy) {
    policy.topics.push_back(kShared);
    policy.standby_topics = {kShared};
  });
}

void StandbyWorld::start_clients() { has_clients_ = true; }

Replica* StandbyWorld::serving(NodeId node) {
  return machine(node).running() && !machine(node).is_paused() ? &machine(node).replica() : nullptr;
}

void StandbyWorld::serve_clients() {
  clock().at(clock().now() + kClientsTurn, [this] { serve_clients(); });
  for (auto& [source, request, outcome] : requests_) {
    Replica* replica = outcome ? nullptr : serving(host(source));
    if (!replica || !replica->standby()) continue;
    const auto owner = request.poll(*replica->standby(), clock().now());
    if (!owner || *owner) outcome = owner.map([](const auto& record) { return *record; });
  }
  for (const Source source : {first, second, third}) {
    collect_answers(source);
    if (has_clients_ && is_writing && random_.one_in(12)) write(source);
  }
  for (const NodeId node : {host(first), host(second), host(third), NodeId(1)}) {
    if (!has_clients_ || !(readings_.contains(node) || random_.one_in(12))) continue;
    const std::optional<Reading> done = poll_read(node).value_or(std::nullopt);
    const std::string broken = done ? audit.read(done->keys, done->as_of) : "";
    if (!broken.empty()) ledger().violate("n{}: {}", node, broken);
  }
}

std::optional<Refusal> StandbyWorld::send(Source source, const MessageView& message,
                                          std::function<void()> on_acknowledged) {
  Replica* replica = serving(host(source));
  if (!replica || !replica->standby()) return Refusal{Refusal::kNotReady, "it is down"};
  if (auto refusal = replica->standby()->check_publish(message, source)) return refusal;
  const auto seq = announces_changes ? replica->standby()->publish(message, clock().now())
                                     : replica->node().publish(message);
  if (!seq) return seq.error();
  const publish::Pending pending = replica->publishes()->pending(*seq, kShared,
                                                                 /*wants_early_answer=*/false);
  replica->publishes()->note_admitted(pending);
  admitted_[source].push_back({std::nullopt, pending, std::move(on_acknowledged)});
  return std::nullopt;
}

bool StandbyWorld::write(Source source) {
  Replica* replica = serving(host(source));
  const std::deque<Admitted>& earlier = admitted_[source];
  if (!replica || earlier.size() >= 64) return false;
  Admitted parent{0, {}};
  if (!earlier.empty() && earlier.back().version) {
    parent = earlier.back();
  } else if (const auto head = replica->keeper().read(source, state::slot_of(kShared, "head"))) {
    Bytes scratch;
    const state::Value value = *state::decode_value(*head);
    parent = {std::stoul(std::string(as_text(decompress(value.message.data, scratch)))),
              {value.seq}};
  }
  const VersionAudit::Version version = audit.next();
  const std::string data = std::to_string(version);
  const Bytes transaction = Transaction{
      {{true, VersionAudit::deleted_key(version)},
       {false, VersionAudit::put_key(version), as_bytes(data)},
       {false, "head", as_bytes(data)}},
      {{"head",
        parent.pending.seq}}}.encode();
  if (send(source, {.topic = kShared, .transaction = transaction}, {})) return false;
  admitted_[source].back().version = version;
  audit.add(*parent.version);
  return true;
}

bool StandbyWorld::put(Source source, const std::string& key, const std::string& data) {
  const size_t before = unknown_answers;
  const MessageView message{.topic = kShared, .key = key, .data = as_bytes(data)};
  bool is_admitted = false;
  const auto is_answered = [&] {
    is_admitted = is_admitted || !send(source, message, {});
    return is_admitted && admitted_[source].empty();
  };
  return run_until(is_answered, kPatience) && unknown_answers == before;
}

void StandbyWorld::collect_answers(Source source) {
  std::deque<Admitted>& waiting = admitted_[source];
  Replica* replica = waiting.empty() ? nullptr : serving(host(source));
  if (replica && !replica->standby()) waiting.clear();
  for (; replica && !waiting.empty(); waiting.pop_front()) {
    const auto& [version, pending, on_acknowledged] = waiting.front();
    const publish::Answer answer =
        replica->publishes()->answer(pending, nullptr, /*is_in_the_way=*/false, clock().now());
    // Its clients outwait an outage of the quorum.
    if (answer.kind == publish::Answer::kWait || answer.kind == publish::Answer::kUnsettled) return;
    unknown_answers += answer.kind == publish::Answer::kUnknown;
    if (answer.kind == publish::Answer::kUnknown) continue;
    if (on_acknowledged) on_acknowledged();
    const std::string broken = version ? audit.acknowledged(*version, clock().now()) : "";
    if (!broken.empty()) ledger().violate("source {}: {}", source, broken);
  }
}

Result<StandbyWorld::Reading> StandbyWorld::begin_read(NodeId node) {
  Replica& replica = machine(node).replica();
  const Time now = clock().now();
  const Result<standby::LoggedRecord> owner = replica.owners().owner(kShared);
  TRY(owner);
  state::Question question{.topic = kShared};
  TRY(address_to(*owner, question));
  TRY(find_whole_topic(question, replica.node().status(now), replica.settings(), replica.keeper()));
  Result<Keys> keys = keys_of(replica, owner->source());
  TRY(keys);
  return Reading{*owner, replica.keeper().table(owner->source()).last_change(kShared),
                 now - replica.owners().age(kShared, now), std::move(*keys)};
}

Result<std::optional<StandbyWorld::Reading>> StandbyWorld::poll_read(NodeId node) {
  Replica* replica = serving(node);
  if (!replica || !replica->owners().has_group(kShared)) return fail("it has no such topic");
  auto waiting = readings_.extract(node);
  const bool goes_on = waiting && replica->owners().owner(kShared) == waiting.mapped().owner;
  Result<Reading> reading = goes_on ? std::move(waiting.mapped()) : begin_read(node);
  TRY(reading);
  if (replica->owners().is_final(kShared, reading->owner, reading->index, clock().now()))
    return *reading;
  readings_[node] = std::move(*reading);
  return std::nullopt;
}

Result<Keys> StandbyWorld::read(NodeId node) {
  const Time asked_at = clock().now();
  machine(node).quorum().challenge();
  Result<Keys> keys = fail("it has no answer");
  const auto is_answered = [&] {
    const auto reading = poll_read(node);
    if (!reading) keys = tl::unexpected(reading.error());
    if (reading && *reading && (*reading)->as_of >= asked_at) keys = (*reading)->keys;
    return keys.has_value();
  };
  run_until(is_answered, 10s);
  return keys;
}

const StandbyWorld::Request& StandbyWorld::ask(Source source, bool accepts_risk) {
  return requests_.emplace_back(Request{source, {kShared, accepts_risk, clock().now()}});
}

std::string StandbyWorld::take_over(Source source, bool accepts_risk) {
  const Request& asked = ask(source, accepts_risk);
  if (!run_until([&] { return asked.outcome.has_value(); }, kPatience))
    return "it waits: " + asked.request.obstacle() + violation();
  return *asked.outcome ? "" : asked.outcome->error();
}

bool StandbyWorld::is_in_service() {
  const size_t acknowledgements = audit.acknowledgements + 3, reads = audit.reads + 8;
  return run_until(
      [&] { return audit.acknowledgements >= acknowledgements && audit.reads >= reads; },
      kPatience);
}

bool StandbyWorld::becomes_ready() {
  const auto is_ready = [this](NodeId node) {
    return !machine(node).running() ||
           machine(node).replica().status(clock().now()).state == State::kReady;
  };
  return run_until([&] { return std::ranges::all_of(nodes(), is_ready); }, kPatience);
}

void StandbyWorld::kill(NodeId node) {
  machine(node).lose_power();
  admitted_.erase(Source(node.value));
  readings_.erase(node);
  for (Request& each : requests_) {
    if (host(each.source) == node && !each.outcome) each.outcome = fail("its daemon has died");
  }
}

void StandbyWorld::hide_stream(Source hidden, Source from) {
  const auto is_of_it = [hidden](const auto& frame) {
    if constexpr (requires { frame.source; }) return frame.source == hidden;
    return false;
  };
  controller(from).intercept(
      {.on_receive = [=](Port, const Frame& frame) { return !std::visit(is_of_it, frame); }});
  deprived_.insert(host(from));
}

void StandbyWorld::mend() {
  repair();
  for (const NodeId node : std::exchange(deprived_, {})) {
    for (const Port port : ports()) network().reset(node, port);
  }
}

void StandbyWorld::set_cut_off(NodeId node, bool is_cut) {
  for (const Port port : ports()) network().set_cut(node, port, is_cut);
}

}  // namespace toruscast::lab

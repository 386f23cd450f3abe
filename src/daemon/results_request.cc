#include "daemon/results_request.h"

#include "wire/targets.h"

namespace toruscast {
namespace {

constexpr Duration kLookForResultsAfter = 20ms;
// However short the timeout, the controller has this long to read the message and find room.
constexpr Duration kTimeToBegin = 2s;

struct FoundOrder {
  results::Order order;
  Bytes targets;
};

FoundOrder describe(Source source, Seq seq, const StoredMessage& message) {
  results::Order order{source, seq, std::string(message.topic), results::hash_key(message.key)};
  order.deletions = message.change.is_deletion ? 1 : 0;
  if (message.change.after == 0) order.earlier_keys.resize(message.change.before);
  return {std::move(order), {message.targets.begin(), message.targets.end()}};
}

// Does nothing unless the message `seq` comes before the order in the transaction that this ends.
void add_earlier(results::Order& order, Seq seq, std::string_view key, bool is_deletion) {
  if (seq >= order.seq || order.seq - seq > order.earlier_keys.size()) return;
  order.earlier_keys[order.earlier_keys.size() - (order.seq - seq)] = results::hash_key(key);
  if (is_deletion) order.deletions |= uint64_t{1} << (order.seq - seq);
}

// The newest value of a key outlasts the log's retention. Nothing while the disk is being read.
Result<std::optional<FoundOrder>> find_in_state(Source source, Seq seq, state::Keeper& keeper) {
  const state::Table& table = keeper.table(source);
  for (const auto& [topic, since] : table.topics()) {
    const auto next = table.changed_after(topic, seq - 1, 1);
    if (next.empty() || next[0].first != seq) continue;
    if (!keeper.is_at_hand(source, next[0].second)) return std::nullopt;
    const std::optional<Bytes> value = keeper.read(source, next[0].second);
    if (!value) break;
    const StoredMessage message = state::decode_value(*value)->message;
    FoundOrder found = describe(source, seq, message);
    // The other values' keys stay unknown, so a node cannot tell that one has been superseded.
    const auto& deletions = table.tombstones().by_seq();
    for (auto each = deletions.lower_bound(seq - found.order.earlier_keys.size());
         each != deletions.end() && each->first < seq; ++each)
      add_earlier(found.order, each->first, each->second.key, /*is_deletion=*/true);
    found.order.is_state = true;
    return found;
  }
  return fail("this controller's log no longer has seq {}", seq);
}

Result<std::optional<FoundOrder>> find_order(Source source, Seq seq, Core& core) {
  if (seq == Seq() || seq > core.log().delivered(source)) {
    return fail("source {} has no seq {}; its last is {}", source, seq,
                core.log().delivered(source));
  }
  const Cursor cursor{source, seq};
  const NextEntry next = core.log().try_read_next({&cursor, 1});
  if (next.waits_for_disk) return std::nullopt;
  if (next.entry) {
    Seq each = next.entry->header().first_seq;
    for (const StoredMessage& message : next.entry->messages()) {
      if (std::exchange(each, each + 1) != seq) continue;
      FoundOrder found = describe(source, seq, message);
      found.order.entry = next.entry->id();
      each = next.entry->header().first_seq;
      for (const StoredMessage& other : next.entry->messages())
        add_earlier(found.order, std::exchange(each, each + 1), other.key,
                    other.change.is_deletion);
      found.order.is_state =
          state::decode_stamp(next.entry->stamp()).topics.contains(message.topic);
      return found;
    }
  }
  return find_in_state(source, seq, core.keeper());
}

bool is_satisfied(const results::Inquiry& inquiry, uint8_t until) {
  if (until == request::AskResults::kAnswered) return inquiry.has_all_answers();
  return inquiry.is_finished() ||
         (until == request::AskResults::kFirstFailure && inquiry.has_failure());
}

}  // namespace

Result<std::vector<NodeId>> nodes_to_ask(ByteSpan encoded, std::string_view hostlist, Core& core) {
  const Config& config = core.config();
  const std::optional<Targets> targets = Targets::decode(encoded);
  if (targets && targets->epoch() != config.epoch) {
    return fail("that message names its nodes by the ids of epoch {}", targets->epoch());
  }
  std::vector<NodeId> nodes;
  if (hostlist.empty()) {
    if (targets) nodes = targets->nodes();
    std::erase_if(nodes, [&](NodeId node) { return node.value >= config.shape.nodes(); });
    for (NodeId node; !targets && node.value < config.shape.nodes(); ++node) nodes.push_back(node);
    if (nodes.empty()) return fail("that message is for no node of this torus");
    return nodes;
  }
  const Hosts& hosts = core.targets().hosts();
  const Result<std::vector<NodeId>> named = hosts.resolve(hostlist);
  TRY(named);
  std::ranges::copy_if(*named, std::back_inserter(nodes),
                       [&](NodeId node) { return targets && !targets->contains(node); });
  if (!nodes.empty()) return fail("that message is not for {}", hosts.fold(nodes));
  return named;
}

Bytes encode_groups(const results::Inquiry::Groups& groups, const Hosts& hosts) {
  Bytes bytes;
  for (const auto& [result, nodes] : groups) {
    const std::string hostlist = hosts.fold(nodes);
    Writer{bytes}(static_cast<uint8_t>(result.outcome), result.exit_code,
                  std::string_view(result.error), std::string_view(hostlist), nodes);
  }
  return bytes;
}

Result<> check_results_can_be_had(Core& core) {
  const std::optional<Source> source = core.node().own_source();
  if (!source) {
    return fail("node {} is not a controller; ask the one that published the message",
                core.config().node);
  }
  if (!core.replica().result_collector())
    return fail("results need a torus of at most {} nodes", kMaxNodesWithMacs);
  const auto& controllers = core.settings().controllers;
  if (!std::ranges::find(controllers, *source, &Controller::source)->keys.back().mac_key) {
    return fail(
        "the nodes share no keys with this controller, so they cannot vouch for results; its "
        "public_key needs the exchange key after the comma");
  }
  return {};
}

Result<> ResultsRequest::begin(const request::AskResults& request, Core& core, Time now) {
  TRY(check_results_can_be_had(core));
  const std::optional<Source> source = core.node().own_source();
  results::Collector* collector = core.replica().result_collector();
  if (request.until > request::AskResults::kFirstFailure) return fail("`until` is 0, 1 or 2");
  Result<std::optional<FoundOrder>> found = find_order(*source, request.seq, core);
  TRY(found);
  if (!*found) return {};
  if (request.is_alone.value) {
    (*found)->order.earlier_keys.clear();
    (*found)->order.deletions &= 1;
  }
  const auto nodes = nodes_to_ask((*found)->targets, request.hostlist, core);
  TRY(nodes);
  const Incarnation incarnation = core.log().newest(*source)->header().incarnation;
  inquiry_ = collector->ask(std::move((*found)->order), *nodes, incarnation, priority_, now);
  return {};
}

bool ResultsRequest::answer(const request::AskResults& request, Core& core, ClientSocket& socket,
                            Time now) {
  const Duration timeout = request.timeout_ms * 1ms;
  if (!deadline_) deadline_ = now + timeout;
  if (!inquiry_) {
    if (now < wake_at_) return false;
    Result<> begun = begin(request, core, now);
    if (begun && !inquiry_ && now >= std::max(*deadline_, *deadline_ - timeout + kTimeToBegin)) {
      begun = fail("the controller is busy with other questions about results; ask again");
    }
    if (begun) {
      wake_at_ = inquiry_ ? now : now + kLookForResultsAfter;  // a new inquiry needs a step
      return false;
    }
    socket.queue(reply::Refused{begun.error()});
  } else if (now < *deadline_ && !is_satisfied(*inquiry_, request.until)) {
    wake_at_ = *deadline_;
    return false;
  } else {
    const Bytes groups = encode_groups(inquiry_->groups(now), core.targets().hosts());
    socket.queue(reply::Results{*core.node().own_source(), request.seq, as_text(groups)});
  }
  return true;
}

}  // namespace toruscast

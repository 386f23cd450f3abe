#include "daemon/results_request.h"

#include "read/find_order.h"
#include "wire/targets.h"

namespace toruscast {
namespace {

constexpr Duration kLookForResultsAfter = 20ms;
// However short the timeout, the controller has this long to read the message and find room.
constexpr Duration kTimeToBegin = 2s;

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
  Result<std::optional<read::FoundOrder>> found = find_order(*source, request.seq, core.reads());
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

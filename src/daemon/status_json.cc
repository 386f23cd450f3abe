#include "daemon/status_json.h"

#include <nlohmann/json.hpp>

namespace toruscast {
namespace {

using Json = nlohmann::ordered_json;

Json describe(const Undecided& undecided, const Shape& shape) {
  Json trees = Json::array();
  for (size_t tree = 0; tree < undecided.votes.size(); ++tree) {
    const std::optional<Digest>& vote = undecided.votes[tree];
    trees.push_back({{"tree", tree},
                     {"port", shape.port_name(undecided.parents[tree])},
                     {"said", vote ? Json(to_hex(*vote)) : Json()}});
  }
  return {{"seq", undecided.first_seq.value}, {"index", undecided.index.value},
          {"age_ms", undecided.age / 1ms},    {"credible", undecided.credible},
          {"reason", undecided.reason},       {"trees", trees}};
}

Json describe(const SourceStatus& source, const Shape& shape) {
  return {{"source", source.source.value},
          {"delivered", source.delivered.value},
          {"undecided", source.undecided},
          {"lag_entries", source.lag_entries},
          {"state", to_string(source.state)},
          {"alarm", source.alarm},
          {"waiting_for", source.waiting_for ? describe(*source.waiting_for, shape) : Json()}};
}

Json describe(Port port, const LinkStatus& link, const PortStatus& traffic, const Config& config) {
  return {{"port", config.shape.port_name(port)},
          {"neighbour", config.shape.neighbour(config.node, port).value},
          {"up", link.up},
          {"problem", link.problem},
          {"bytes_received", link.bytes_received},
          {"bytes_sent", link.bytes_sent},
          {"connects", link.connects},
          {"copies", traffic.copies},
          {"bad_copies", traffic.bad_copies},
          {"bad_frames", traffic.bad_frames}};
}

}  // namespace

std::string status_json(const Core& core, Time now) {
  const Config& config = core.config();
  const Status status = core.node().status(now);

  Json sources = Json::array();
  for (const SourceStatus& source : status.sources)
    sources.push_back(describe(source, config.shape));

  Json links = Json::array();
  auto budget_left = static_cast<int64_t>(core.settings().fault_budget);
  for (Port port; port.value < config.shape.links(); ++port) {
    const LinkStatus link = core.mesh().status(port);
    if (!link.up) --budget_left;
    links.push_back(describe(port, link, status.ports[port.value], config));
  }

  const Json report = {{"state", to_string(status.state)},
                       {"reason", status.reason},
                       {"cluster", config.cluster},
                       {"node", config.node.value},
                       {"shape", config.shape.to_string()},
                       {"epoch", config.epoch},
                       {"controller", config.own_controller() != nullptr},
                       {"trees", config.shape.links()},
                       {"majority", config.shape.majority()},
                       {"fault_budget", core.settings().fault_budget},
                       {"budget_left", budget_left},
                       {"sources", sources},
                       {"links", links},
                       {"tally_bytes", status.tally_bytes},
                       {"payload_bytes_delivered", core.payload_bytes_delivered()},
                       {"log",
                        {{"disk_bytes", core.log().disk_bytes()},
                         {"has_holes", core.log().has_holes()},
                         {"findings", core.log().findings()}}}};
  // A link's problem may quote a stranger's bytes.
  return report.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace toruscast

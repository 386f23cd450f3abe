#include <algorithm>

#include "base/parse_number.h"
#include "config/config.h"
#include "config/files.h"
#include "config/parts.h"
#include "log/retention.h"
#include "net/address.h"
#include "torus/sentinels.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

NodeId read_node(Section& section, const Shape& shape) {
  return NodeId(section.number("node", 0, shape.nodes() - 1));
}

std::string read_address(Section& section, std::string_view key) {
  const std::string address = section.text(key);
  const size_t colon = address.rfind(':');
  uint16_t port = 0;
  if (colon == 0 || colon == std::string::npos || !parse_number(address.substr(colon + 1), port) ||
      port == 0) {
    section.reject(key, "must be \"host:port\", such as \"10.0.0.7:7400\"");
  } else if (const Result<> checked = check_address(address); !checked) {
    section.reject(key, "is wrong: " + checked.error());
  }
  return address;
}

ControllerConfig read_controller(Section& section, const Shape& shape) {
  ControllerConfig controller{.node = read_node(section, shape)};
  read_stream(section, controller);
  controller.keys = read_signing_keys(section, "keys");
  return controller;
}

void read_controllers(Section& top, Config& config) {
  for (Section& section : top.tables("controller")) {
    ControllerConfig controller = read_controller(section, config.shape);
    for (const ControllerConfig& earlier : config.controllers) {
      if (earlier.node == controller.node || earlier.source == controller.source) {
        section.reject("node", "repeats an earlier controller's node or source; list each once");
      }
    }
    config.controllers.push_back(std::move(controller));
  }
}

void read_neighbours(Section& top, Config& config) {
  std::vector<std::string> ports;
  for (Port port; port.value < config.shape.links(); ++port) {
    ports.push_back(config.shape.port_name(port));
  }
  const std::string all_ports = fmt::format("{}", fmt::join(ports, " "));
  config.neighbours.resize(ports.size());
  if (!top.has("neighbour") && ports.empty()) return;

  for (Section& section : top.tables("neighbour")) {
    const size_t port = std::ranges::find(ports, section.text("port")) - ports.begin();
    Neighbour neighbour{read_address(section, "address"), section.texts("public_keys")};
    if (port == ports.size()) {
      section.reject("port", "must be one of this shape's ports: " + all_ports);
    } else if (!config.neighbours[port].address.empty()) {
      section.reject("port", "is listed twice; list each of these once: " + all_ports);
    } else {
      config.neighbours[port] = std::move(neighbour);
    }
  }
  for (size_t port = 0; port < ports.size(); ++port) {
    if (!config.neighbours[port].address.empty()) continue;
    top.reject("neighbour", fmt::format("lacks port {}; add a [[neighbour]] for it", ports[port]));
  }
}

void read_forgotten(Section& top, Config& config) {
  for (Section& section : top.has("forgotten") ? top.tables("forgotten") : std::vector<Section>())
    config.forgotten.emplace_back(uint32_t(section.number("source", 0, UINT32_MAX)));
}

void read_peers(Section& top, Config& config) {
  for (Section& section : top.has("peer") ? top.tables("peer") : std::vector<Section>()) {
    const NodeId node = read_node(section, config.shape);
    config.peer_keys[node] = section.texts("public_keys");
    if (config.peer_keys[node].size() > kMaxKeysPerNode) {
      section.reject("public_keys", fmt::format("must be at most {}", kMaxKeysPerNode));
    }
  }
}

void read_paths(Section& top, const fs::path& folder, Config& config) {
  const auto path = [&](std::string_view key) { return folder / top.path(key); };
  config.node_key_file = path("node_key_file");
  if (top.has("node_key_revision")) config.node_key_revision = top.number("node_key_revision");
  if (top.has("replacing_node_key")) config.replacing_node_key = top.flag("replacing_node_key");
  config.data_dir = path("data_dir");
  config.socket = path("socket");
  if (top.has("pid_file")) config.pid_file = path("pid_file");
  if (top.has("trace_file")) config.trace_file = path("trace_file");
  if (top.has("signing_key_file")) config.signing_key_file = path("signing_key_file");

  const bool is_controller = config.own_controller() != nullptr;
  if (is_controller && config.signing_key_file.empty()) {
    top.reject("signing_key_file", "must name this controller's secret signing key");
  } else if (!is_controller && !config.signing_key_file.empty()) {
    top.reject("signing_key_file", "is for controllers; remove it, or list this node as one");
  }
}

}  // namespace

const ControllerConfig* Config::own_controller() const {
  const auto own = std::ranges::find(controllers, node, &ControllerConfig::node);
  return own == controllers.end() ? nullptr : &*own;
}

std::chrono::milliseconds Config::least_retention() const {
  SourceRate total{.bytes_per_s = 0, .entries_per_s = 0};
  for (const ControllerConfig& controller : controllers) {
    total.bytes_per_s += controller.rate.bytes_per_s;
    total.entries_per_s += controller.rate.full_entries_per_s();
  }
  return Retention(log).least_time(total);
}

std::optional<std::string> drop_warning(const ControllerConfig& controller) {
  const bool is_retiring = std::ranges::any_of(
      controller.retired_topics, [](const RetiredTopic& each) { return !each.last_seq; });
  if (controller.drop_state_topics.empty() && !is_retiring) return {};
  if (controller.drop_state_at_entry > Index()) return {};
  return fmt::format(
      "source {0} drops the keys only of those of `drop_state_topics` and `retired_topics` that it "
      "has kept from its first message on. For others that are state, set `drop_state_at_entry` to "
      "the index that `toruscast last-entry --source {0}` prints",
      controller.source);
}

std::set<NodeId> Config::peers() const {
  const std::vector<NodeId> sentinels = sentinels_of(shape);
  std::set<NodeId> found(sentinels.begin(), sentinels.end());
  if (own_controller() && shape.nodes() <= kMaxNodesWithMacs) {
    for (NodeId other; other.value < shape.nodes(); ++other) found.insert(found.end(), other);
  }
  for (const ControllerConfig& controller : controllers) {
    if (!shape.port_to(node, controller.node)) continue;
    for (Port port; port.value < shape.links(); ++port)
      found.insert(shape.neighbour(controller.node, port));
  }
  found.erase(node);
  return found;
}

Result<Config> parse_config(std::string_view toml, const fs::path& folder) {
  Result<Section> top = Section::parse(toml);
  TRY(top);
  Config config;
  read_cluster(*top, config);
  config.node = read_node(*top, config.shape);
  config.listen = read_address(*top, "listen");
  read_neighbours(*top, config);
  read_controllers(*top, config);
  read_peers(*top, config);
  read_forgotten(*top, config);
  read_paths(*top, folder, config);
  read_tuning(*top, config);
  read_grants(*top, config);
  TRY(top->verdict());
  return config;
}

Result<Config> load_config(const fs::path& file) {
  const Result<std::string> text = read_small_file(file);
  TRY(text);
  Result<Config> config = parse_config(*text, file.parent_path());
  if (!config) return fail("{}: {}", file.string(), config.error());
  return config;
}

}  // namespace toruscast

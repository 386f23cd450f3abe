#include <algorithm>
#include <charconv>

#include "config/config.h"
#include "config/files.h"
#include "config/hostlist.h"
#include "config/section.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxRetainSeconds = 100ull * 365 * 24 * 3600;  // fits a count of nanoseconds

NodeId read_node(Section& section, const Shape& shape) {
  return NodeId(section.number("node", 0, shape.nodes() - 1));
}

std::string read_address(Section& section, std::string_view key) {
  const std::string address = section.text(key);
  const size_t colon = address.rfind(':');
  const char* const end = address.data() + address.size();
  uint16_t port = 0;
  if (colon == 0 || colon == std::string::npos ||
      std::from_chars(address.data() + colon + 1, end, port).ptr != end || port == 0) {
    section.reject(key, "must be \"host:port\", such as \"10.0.0.7:7400\"");
  }
  return address;
}

void read_identity(Section& top, Config& config) {
  config.cluster = top.text("cluster");
  if (top.has("epoch")) config.epoch = top.number("epoch", 1);
  if (const Result<Shape> shape = Shape::parse(top.text("shape"))) {
    config.shape = *shape;
  } else {
    top.reject("shape", "is wrong: " + shape.error());
  }
  if (top.has("hosts")) config.hosts = top.text("hosts");
  if (const Result<Hosts> hosts = Hosts::parse(config.hosts, config.shape.nodes()); !hosts) {
    top.reject("hosts", "is wrong: " + hosts.error());
  }
  config.node = read_node(top, config.shape);
  if (top.has("fault_budget")) config.fault_budget = top.number("fault_budget");
  if (config.fault_budget > config.shape.max_fault_budget()) {
    top.reject("fault_budget",
               fmt::format("can be at most {}, with the {} links of shape {}; lower or remove it",
                           config.shape.max_fault_budget(), config.shape.links(),
                           config.shape.to_string()));
  }
}

ControllerConfig read_controller(Section& section, const Shape& shape) {
  ControllerConfig controller{.node = read_node(section, shape)};
  controller.source = Source(section.has("source") ? section.number("source", 0, UINT32_MAX)
                                                   : controller.node.value);
  if (section.has("resume_after")) controller.resume_after = Seq(section.number("resume_after"));
  controller.topics = section.texts("topics");
  for (const std::string& topic : controller.topics) {
    if (!topic.empty() && topic.size() <= kMaxTopicBytes) continue;
    section.reject("topics", fmt::format("must each have 1 to {} bytes", kMaxTopicBytes));
  }
  for (Section& key : section.tables("keys")) {
    controller.keys.push_back({.public_key = key.text("public_key")});
    if (key.has("last_seq")) controller.keys.back().last_seq = Seq(key.number("last_seq"));
  }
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

void read_paths(Section& top, const fs::path& folder, Config& config) {
  const auto path = [&](std::string_view key) { return folder / top.text(key); };
  config.node_key_file = path("node_key_file");
  config.data_dir = path("data_dir");
  config.socket = path("socket");
  if (top.has("pid_file")) config.pid_file = path("pid_file");
  if (top.has("signing_key_file")) config.signing_key_file = path("signing_key_file");

  const bool is_controller = config.own_controller() != nullptr;
  if (is_controller && config.signing_key_file.empty()) {
    top.reject("signing_key_file", "must name this controller's secret signing key");
  } else if (!is_controller && !config.signing_key_file.empty()) {
    top.reject("signing_key_file", "is for controllers; remove it, or list this node as one");
  }

  // Written as 0o660. A decimal 660 would be other permissions than its author meant.
  const uint64_t mode = top.has("socket_mode") ? top.number("socket_mode") : config.socket_mode;
  if (mode > 0777) top.reject("socket_mode", "must be permissions in octal, such as 0o660");
  config.socket_mode = static_cast<uint32_t>(mode);
}

void read_log(Section log, LogLimits& limits) {
  if (log.has("segment_bytes")) {
    limits.segment_bytes = log.number("segment_bytes", kBlockBytes, 4096 * MiB);
  }
  if (log.has("retain_bytes")) limits.retain_bytes = log.number("retain_bytes");
  if (log.has("retain_age_s")) {
    limits.retain_age = std::chrono::seconds(log.number("retain_age_s", 0, kMaxRetainSeconds));
  }
  if (log.has("spare_bytes")) limits.spare_bytes = log.number("spare_bytes");
}

}  // namespace

const ControllerConfig* Config::own_controller() const {
  const auto own = std::ranges::find(controllers, node, &ControllerConfig::node);
  return own == controllers.end() ? nullptr : &*own;
}

Result<Config> parse_config(std::string_view toml, const fs::path& folder) {
  Result<Section> top = Section::parse(toml);
  TRY(top);
  Config config;
  read_identity(*top, config);
  config.listen = read_address(*top, "listen");
  read_neighbours(*top, config);
  read_controllers(*top, config);
  read_paths(*top, folder, config);
  if (top->has("memory_bytes")) config.memory_bytes = top->number("memory_bytes", kMinMemoryBytes);
  if (top->has("pace_us"))
    config.pace = std::chrono::microseconds(top->number("pace_us", 0, 100'000));
  if (top->has("skip_gaps")) config.skip_gaps = top->flag("skip_gaps");
  if (top->has("log")) read_log(top->table("log"), config.log);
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

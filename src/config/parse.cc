#include <algorithm>

#include "base/parse_number.h"
#include "config/config.h"
#include "config/files.h"
#include "config/parts.h"
#include "manifest/encoding.h"
#include "net/address.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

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
    std::string address = read_address(section, "address");
    if (port == ports.size()) {
      section.reject("port", "must be one of this shape's ports: " + all_ports);
    } else if (!config.neighbours[port].empty()) {
      section.reject("port", "is listed twice; list each of these once: " + all_ports);
    } else {
      config.neighbours[port] = std::move(address);
    }
  }
  for (size_t port = 0; port < ports.size(); ++port) {
    if (!config.neighbours[port].empty()) continue;
    top.reject("neighbour", fmt::format("lacks port {}; add a [[neighbour]] for it", ports[port]));
  }
}

void read_paths(Section& top, const fs::path& folder, Config& config) {
  const auto path = [&](std::string_view key) { return folder / top.path(key); };
  const auto read_or_keep = [&](std::string_view key, fs::path& file) {
    file = top.has(key) ? path(key) : folder / file;
  };
  read_or_keep("node_key_file", config.node_key_file);
  read_or_keep("signing_key_file", config.signing_key_file);
  read_or_keep("manifest_file", config.manifest_file);
  config.data_dir = path("data_dir");
  config.socket = path("socket");
  if (top.has("pid_file")) config.pid_file = path("pid_file");
  if (top.has("trace_file")) config.trace_file = path("trace_file");
}

// These would be refused anyway as unknown keys, but with the wrong advice.
Result<> check_no_policy(const Section& top) {
  if (top.contains("controller")) {
    return fail(
        "it lists controllers, as the configs of earlier releases did. They are now in the "
        "manifest. Run `toruscast init` on the site's inventory, and give every host its new "
        "files");
  }
  for (const std::string_view key :
       {"hosts", "fault_budget", "site_bytes_per_s", "max_state_keys", "max_state_value_bytes"}) {
    if (!top.contains(key)) continue;
    return fail(
        "`{}` is the same on every node, and so belongs to the manifest. Move it to the "
        "inventory, and run `toruscast config sign`",
        key);
  }
  return {};
}

Result<> check_same_torus(const Config& config, const Manifest& manifest) {
  const Topology& topology = manifest.topology;
  if (config.cluster == manifest.cluster && config.epoch == topology.epoch &&
      config.shape == topology.shape) {
    return {};
  }
  return fail(
      "it is for the cluster {} ({}, epoch {}), but {} is for {} ({}, epoch {}). Give this host "
      "both files from the site's folder",
      config.cluster, config.shape.to_string(), config.epoch, config.manifest_file.string(),
      manifest.cluster, topology.shape.to_string(), topology.epoch);
}

}  // namespace

Result<Config> parse_config(std::string_view toml, const fs::path& folder) {
  Result<Section> top = Section::parse(toml);
  TRY(top);
  TRY(check_no_policy(*top));
  Config config;
  read_cluster(*top, config);
  config.node = NodeId(top->number("node", 0, config.shape.nodes() - 1));
  config.listen = read_address(*top, "listen");
  read_neighbours(*top, config);
  read_paths(*top, folder, config);
  read_tuning(*top, config);
  for (Section& grant : top->tables_if_any("grant")) config.grants.push_back(read_grant(grant));
  TRY(top->verdict());
  return config;
}

Result<Config> load_config(const fs::path& file) {
  const Result<std::string> text = read_small_file(file);
  TRY(text);
  Result<Config> config = about_file(file, parse_config(*text, file.parent_path()));
  TRY(config);
  Result<ManifestHistory> installed = load_manifest_file(config->manifest_file);
  TRY(installed);
  TRY(about_file(file, check_same_torus(*config, *installed->newest())));
  config->installed = std::make_shared<const ManifestHistory>(*std::move(installed));
  return config;
}

Result<ManifestHistory> load_manifest_file(const fs::path& file) {
  const Result<std::string> text = read_small_file(file, kMaxManifestFileBytes);
  TRY(text);
  return about_file(file, history_from_text(*text));
}

}  // namespace toruscast

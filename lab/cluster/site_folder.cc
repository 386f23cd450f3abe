#include "lab/cluster/site_folder.h"

#include <sstream>

#include "config/hostlist.h"
#include "config/toml.h"
#include "site/key_files.h"

namespace toruscast::lab {
namespace {

toml::table table_of(const ControllerPolicy& policy) {
  const auto list = [](const std::vector<std::string>& texts) {
    toml::array array;
    array.insert(array.end(), texts.begin(), texts.end());
    return array;
  };
  toml::table table{{"host", std::to_string(policy.node.value)},
                    {"topics", list(policy.topics)},
                    {"max_bytes_per_s", int64_t(policy.rate.bytes_per_s)},
                    {"max_entries_per_s", int64_t(policy.rate.entries_per_s)},
                    {"guaranteed_bytes_per_s", int64_t(policy.rate.guaranteed_bytes_per_s)}};
  if (!policy.state_topics.empty()) table.insert("state_topics", list(policy.state_topics));
  if (!policy.standby_topics.empty()) table.insert("standby_topics", list(policy.standby_topics));
  return table;
}

std::string inventory_of(const Config& config, const Addresses& addresses) {
  const Manifest& manifest = *config.installed->newest();
  std::vector<std::string> hosts;
  int port = 0;
  for (const NodeId node : all_nodes(config.shape)) {
    const std::string& address = addresses.of(node);
    hosts.push_back(address.substr(0, address.rfind(':')));
    port = std::stoi(address.substr(hosts.back().size() + 1));
  }
  toml::array controllers;
  for (const auto& record : manifest.controllers) controllers.push_back(table_of(record->policy));
  const toml::table log{{"segment_bytes", int64_t(config.log.segment_bytes)},
                        {"retain_bytes", int64_t(config.log.retain_bytes)}};
  const toml::table top{{"cluster", config.cluster},
                        {"shape", config.shape.to_string()},
                        {"addresses", fold_hostlist(hosts)},
                        {"port", port},
                        {"data_dir", "data"},
                        {"socket", "client.sock"},
                        {"pid_file", "pid"},
                        {"allow_volatile_log", true},
                        {"max_state_keys", int64_t(manifest.site.max_state_keys)},
                        {"site_bytes_per_s", int64_t(manifest.site.site_bytes_per_s)},
                        {"log", log},
                        {"controller", controllers}};
  std::ostringstream out;
  out << toml::toml_formatter(top, toml::format_flags::none) << '\n';
  return out.str();
}

}  // namespace

Result<> write_site_folder(const Folder& folder, const Addresses& addresses,
                           const ClusterKeys& keys) try {
  const Result<Config> config = load_config(folder.config(NodeId()));
  TRY(config);
  const Path site = folder.site();
  std::filesystem::create_directories(site / "manifests");
  std::filesystem::copy_file(config->manifest_file, site / "manifests/installed");
  std::filesystem::create_directory_symlink("../nodes", site / "hosts");
  TRY(add_secret_key(site / "site-keys/site.key", keys.site.secret_key));
  for (const NodeId node : all_nodes(config->shape)) {
    KeyRecord record{.node = config->installed->newest()->node_keys[node]};
    if (keys.controllers.contains(node)) record.signing = keys.controllers.at(node).public_key;
    TRY(save_key_record(record, site / fmt::format("keys/{}.toml", node)));
  }
  return replace_file(site / "inventory.toml", inventory_of(*config, addresses));
} catch (const std::filesystem::filesystem_error& error) {
  return fail("{}", error.what());
}

}  // namespace toruscast::lab

#include <fmt/ranges.h>

#include "cli/config_commands.h"
#include "cli/output_file.h"
#include "client/connection.h"
#include "command/node_status.h"
#include "command/output.h"
#include "config/config.h"
#include "config/files.h"
#include "log/level_mark.h"
#include "manifest/encoding.h"
#include "reconfig/installed_history.h"
#include "reconfig/saved_history.h"

namespace toruscast::cli {
namespace {

using OrderedJson = nlohmann::ordered_json;

struct NodesHistory {
  ManifestHistory history;
  std::string saved_text;
  bool is_confirmed = false;
};

Result<NodesHistory> ask_daemon(const std::string& socket) {
  client::Connection connection(socket);
  const Reply reply = connection.ask(request::ReadManifest{}, 5s);
  const auto& file = client::expect<reply::ManifestFile>(connection, reply);
  if (!file.is_confirmed)
    warn("no quorum has lately confirmed that this is the newest version; see this node's status");
  return history_from_text(file.text).map([&](ManifestHistory history) {
    return NodesHistory{std::move(history), std::string(file.text), file.is_confirmed};
  });
}

Result<NodesHistory> read_files(const std::string& config_file) {
  const Result<Config> config = load_config(config_file);
  TRY(config);
  const auto disk = open_directory(config->data_dir, Access::kReadOnly);
  TRY(disk);
  TRY(check_level_mark(**disk));
  const auto [installed, contradicted, is_lost] =
      reconfig::read_installed_history(*config->installed, **disk);
  if (is_lost) {
    return fail(
        "the manifest file has another version 1 than this node has run; put its earlier file "
        "back, from any host or backup that has it");
  }
  if (contradicted) warn("the manifest file contradicts the data folder, whose versions these are");
  const reconfig::ManifestStore store(installed, **disk);
  return NodesHistory{store.history(), reconfig::saved_history_text(store)};
}

const char* state_name(ControllerState state) {
  constexpr std::array kNames{"running", "removed", "stopping", "revoked"};
  return kNames.at(static_cast<size_t>(state));
}

OrderedJson as_json(const ControllerRecord& record) {
  const ControllerPolicy& policy = record.policy;
  OrderedJson fences = OrderedJson::array();
  for (const auto& fence : record.fences)
    fences.push_back(fence.last ? fence.last->index.value : 0);
  return {{"source", policy.source.value},
          {"node", policy.node.value},
          {"state", state_name(record.state)},
          {"topics", policy.topics},
          {"state_topics", policy.state_topics},
          {"standby_topics", policy.standby_topics},
          {"max_bytes_per_s", policy.rate.bytes_per_s},
          {"max_entries_per_s", policy.rate.entries_per_s},
          {"guaranteed_bytes_per_s", policy.rate.guaranteed_bytes_per_s},
          {"weight", policy.weight},
          {"signing_key", policy.signing_key},
          {"fenced_after_entries", fences}};
}

OrderedJson as_json(const Manifest& manifest) {
  const SitePolicy& site = manifest.site;
  OrderedJson site_keys = OrderedJson::array();
  for (const NodeKeyBytes& key : site.site_keys) site_keys.push_back(node_key_text(key));
  return {{"cluster", manifest.cluster},
          {"version", manifest.version.value},
          {"digest", to_hex(manifest.digest)},
          {"epoch", manifest.topology.epoch},
          {"shape", manifest.topology.shape.to_string()},
          {"hosts", site.hosts},
          {"fault_budget", manifest.topology.fault_budget},
          {"level", site.level.value},
          {"site_keys", site_keys},
          {"signatures_needed", site.signatures_needed},
          {"site_bytes_per_s", site.site_bytes_per_s},
          {"max_state_keys", site.max_state_keys},
          {"max_state_value_bytes", site.max_state_value_bytes}};
}

OrderedJson as_json(const ApprovalPolicy& policy) {
  OrderedJson approvers = OrderedJson::array();
  for (const NodeKeyBytes& key : policy.approvers) approvers.push_back(node_key_text(key));
  return {{"topic", policy.topic}, {"approvers", approvers}, {"needed", policy.needed}};
}

// Iterating over a single value gives that value.
void print_fields(const OrderedJson& object) {
  for (const auto& [name, value] : object.items()) {
    std::vector<std::string> items;
    for (const OrderedJson& item : value) {
      if (item != "") items.push_back(item.is_string() ? item.get<std::string>() : item.dump());
    }
    if (!items.empty())
      print_line(printable(fmt::format("{:<24}{}", name, fmt::join(items, ", "))));
  }
}

}  // namespace

Result<> config_show(const ConfigShowOptions& options) {
  const auto read =
      options.config.empty() ? ask_daemon(options.socket) : read_files(options.config);
  TRY(read);
  if (!options.save.empty()) {
    TRY(check_output_file(options.save, "--save", "a manifest", [](std::string_view text) {
      return text.starts_with("toruscast-manifest");
    }));
    TRY(replace_durably(options.save, read->saved_text, 0644));
  }
  const Manifest& manifest = *read->history.newest();
  OrderedJson whole = as_json(manifest);
  if (!options.json) {
    print_fields(whole);
    for (const auto& record : manifest.controllers) {
      print_line("");
      print_fields(as_json(*record));
    }
    for (const ApprovalPolicy& policy : manifest.site.approvals) {
      print_line("");
      print_fields(as_json(policy));
    }
    return {};
  }
  whole["confirmed"] = read->is_confirmed;
  whole["controllers"] = OrderedJson::array();
  for (const auto& record : manifest.controllers) whole["controllers"].push_back(as_json(*record));
  whole["approvals"] = OrderedJson::array();
  for (const auto& policy : manifest.site.approvals) whole["approvals"].push_back(as_json(policy));
  for (NodeId node; node.value < manifest.node_keys.size(); ++node) {
    const NodeKeyBytes& key = manifest.node_keys[node];
    whole["node_keys"].push_back(key == kNoNodeKey ? "" : node_key_text(key));
  }
  print_line(whole.dump(-1, ' ', false, OrderedJson::error_handler_t::replace));
  return {};
}

}  // namespace toruscast::cli

// Written by hand, since the library would sort the keys, and this file is for people.
#include <algorithm>
#include <iterator>

#include "config/config.h"
#include "config/section.h"
#include "wire/good_state.h"

namespace toruscast {
namespace {

std::string quote(std::string_view text) {
  std::string quoted = "\"";
  for (const unsigned char c : text) {
    const bool plain = c >= ' ' && c != '"' && c != '\\' && c != 0x7f;
    quoted += plain ? std::string(1, c) : fmt::format("\\u{:04x}", c);
  }
  return quoted + '"';
}

// The parser limits the dots in a line, so a long list of domain names takes a line for each.
std::string quote_hostlist(std::string_view hosts) {
  if (size_t(std::ranges::count(hosts, '.')) <= Section::kMaxDotsInLine) return quote(hosts);
  std::string lines;
  for (const char c : quote(hosts)) lines += c == ',' ? ",\\\n" : std::string(1, c);
  return "\"\"" + lines + "\"\"";
}

// So does a long list of topics.
std::string bracket(const std::vector<std::string>& items) {
  std::string list = fmt::format("[{}]", fmt::join(items, ", "));
  if (size_t(std::ranges::count(list, '.')) <= Section::kMaxDotsInLine) return list;
  return fmt::format("[{}]", fmt::join(items, ",\n  "));
}

std::string last_seq_field(std::optional<Seq> last_seq) {
  return last_seq ? fmt::format(", last_seq = {}", *last_seq) : "";
}

std::string inline_table(const RetiredTopic& retired) {
  return fmt::format("{{ topic = {}{} }}", quote(retired.topic), last_seq_field(retired.last_seq));
}

std::string inline_table(const ControllerConfig::Key& key) {
  return fmt::format(
      "{{ public_key = {}{}{}{}{} }}", quote(key.public_key), last_seq_field(key.last_seq),
      key.starts_after ? ", starts_after = " + quote(to_string(*key.starts_after)) : "",
      key.fenced_in_epoch ? fmt::format(", fenced_in_epoch = {}", *key.fenced_in_epoch) : "",
      key.good_state_until > Seq()
          ? fmt::format(", good_state_until = {}",
                        quote(make_good_state_receipt(*key.starts_after, key.good_state_until)))
          : "");
}

std::string inline_tables(const auto& items) {
  std::vector<std::string> tables;
  for (const auto& item : items) tables.push_back(inline_table(item));
  return bracket(tables);
}

template <class... Args>
void line(std::string& out, fmt::format_string<Args...> format, Args&&... args) {
  fmt::format_to(std::back_inserter(out), format, std::forward<Args>(args)...);
  out += '\n';
}

void path_line(std::string& out, std::string_view key, const std::filesystem::path& path) {
  if (!path.empty()) line(out, "{} = {}", key, quote(path.string()));
}

void write_node(std::string& out, const Config& config) {
  line(out, "cluster = {}", quote(config.cluster));
  line(out, "epoch = {}", config.epoch);
  line(out, "shape = {}", quote(config.shape.to_string()));
  if (!config.hosts.empty()) line(out, "hosts = {}", quote_hostlist(config.hosts));
  line(out, "node = {}", config.node);
  if (config.fault_budget) line(out, "fault_budget = {}", *config.fault_budget);
  line(out, "\nlisten = {}", quote(config.listen));
  path_line(out, "node_key_file", config.node_key_file);
  if (config.node_key_revision > 0) line(out, "node_key_revision = {}", config.node_key_revision);
  if (config.replacing_node_key) line(out, "replacing_node_key = true");
  path_line(out, "signing_key_file", config.signing_key_file);
  path_line(out, "data_dir", config.data_dir);
  if (config.allow_volatile_log) line(out, "allow_volatile_log = true");
  path_line(out, "pid_file", config.pid_file);
  path_line(out, "trace_file", config.trace_file);
  path_line(out, "socket", config.socket);
  line(out, "socket_mode = 0o{:o}", config.socket_mode);
  line(out, "memory_bytes = {}", config.memory_bytes);
  line(out, "max_state_keys = {}", config.max_state_keys);
  if (config.retain_value_bytes != Config().retain_value_bytes)
    line(out, "retain_value_bytes = {}", config.retain_value_bytes);
  if (config.max_state_value_bytes != Config().max_state_value_bytes)
    line(out, "max_state_value_bytes = {}", config.max_state_value_bytes);
  if (config.site_bytes_per_s != kDefaultSiteBytesPerS)
    line(out, "site_bytes_per_s = {}", config.site_bytes_per_s);
  if (config.prefer_pull) line(out, "prefer_pull = true");
  if (config.pace) line(out, "pace_us = {}", config.pace->count());
  line(out, "skip_gaps = {}", config.skip_gaps);
}

void write_log(std::string& out, const LogLimits& log) {
  line(out, "\n[log]");
  line(out, "segment_bytes = {}", log.segment_bytes);
  line(out, "retain_bytes = {}", log.retain_bytes);
  line(out, "retain_age_s = {}", log.retain_age.count());
  line(out, "spare_bytes = {}", log.spare_bytes);
  line(out, "scrub_bytes_per_s = {}", log.scrub_bytes_per_s);
}

void write_grant(std::string& out, const Grant& grant) {
  line(out, "\n[[grant]]");
  if (!grant.users.empty()) line(out, "users = {}", toml_list(grant.users));
  if (!grant.groups.empty()) line(out, "groups = {}", toml_list(grant.groups));
  if (!grant.publish.empty()) line(out, "publish = {}", toml_list(grant.publish));
  if (!grant.apply.empty()) line(out, "apply = {}", toml_list(grant.apply));
  if (grant.operate) line(out, "operate = true");
}

void write_controller(std::string& out, const ControllerConfig& controller) {
  line(out, "\n[[controller]]");
  line(out, "node = {}", controller.node);
  if (controller.source.value != controller.node.value) line(out, "source = {}", controller.source);
  if (!controller.receipt.empty()) line(out, "receipt = {}", quote(controller.receipt));
  if (controller.first_epoch != 1) line(out, "first_epoch = {}", controller.first_epoch);
  if (controller.cancelled_end) line(out, "cancelled_end = {}", *controller.cancelled_end);
  if (controller.cancelled_in_epoch != 1)
    line(out, "cancelled_in_epoch = {}", controller.cancelled_in_epoch);
  if (controller.resume_after) line(out, "resume_after = {}", *controller.resume_after);
  if (controller.unused_seqs_after_fence != kSafeUnusedSeqs)
    line(out, "unused_seqs_after_fence = {}", controller.unused_seqs_after_fence);
  if (!controller.former_node_keys.empty())
    line(out, "former_node_keys = {}", toml_list(controller.former_node_keys));
  if (!controller.topics.empty()) line(out, "topics = {}", toml_list(controller.topics));
  if (!controller.state_topics.empty()) {
    line(out, "state_topics = {}", toml_list(controller.state_topics));
  }
  if (!controller.drop_state_topics.empty()) {
    line(out, "drop_state_topics = {}", toml_list(controller.drop_state_topics));
  }
  if (controller.drop_state_at_entry > Index())
    line(out, "drop_state_at_entry = {}", controller.drop_state_at_entry);
  if (!controller.retired_topics.empty()) {
    line(out, "retired_topics = {}", inline_tables(controller.retired_topics));
  }
  line(out, "max_bytes_per_s = {}", controller.rate.bytes_per_s);
  line(out, "max_entries_per_s = {}", controller.rate.entries_per_s);
  line(out, "guaranteed_bytes_per_s = {}", controller.rate.guaranteed_bytes_per_s);
  line(out, "weight = {}", controller.weight);
  line(out, "keys = {}", toml_list(controller.keys));
}

}  // namespace

std::string toml_list(const std::vector<std::string>& texts) {
  std::vector<std::string> items;
  std::ranges::transform(texts, std::back_inserter(items), quote);
  return bracket(items);
}

std::string toml_list(const std::vector<ControllerConfig::Key>& keys) {
  return inline_tables(keys);
}

std::string to_toml(const Config& config) {
  std::string out;
  write_node(out, config);
  write_log(out, config.log);
  for (const Grant& grant : config.grants) write_grant(out, grant);
  for (Port port; port.value < config.neighbours.size(); ++port) {
    line(out, "\n[[neighbour]]  # node {}", config.shape.neighbour(config.node, port));
    line(out, "port = {}", quote(config.shape.port_name(port)));
    line(out, "address = {}", quote(config.neighbours[port.value].address));
    line(out, "public_keys = {}", toml_list(config.neighbours[port.value].public_keys));
  }
  for (const auto& [node, keys] : config.peer_keys) {
    line(out, "\n[[peer]]\nnode = {}\npublic_keys = {}", node, toml_list(keys));
  }
  for (const Source source : config.forgotten) line(out, "\n[[forgotten]]\nsource = {}", source);
  for (const ControllerConfig& controller : config.controllers) write_controller(out, controller);
  return out;
}

}  // namespace toruscast

#include <sstream>

#include "config/config.h"
#include "config/toml.h"

namespace toruscast {
namespace {

toml::table table_of(const LogLimits& log) {
  return toml::table{{"segment_bytes", int64_t(log.segment_bytes)},
                     {"retain_bytes", int64_t(log.retain_bytes)},
                     {"retain_age_s", log.retain_age.count()},
                     {"spare_bytes", int64_t(log.spare_bytes)},
                     {"scrub_bytes_per_s", int64_t(log.scrub_bytes_per_s)}};
}

toml::table table_of(const Grant& grant) {
  toml::table table;
  const auto add = [&](std::string_view key, const std::vector<std::string>& texts) {
    for (const std::string& text : texts)
      table.emplace<toml::array>(key).first->second.as_array()->push_back(text);
  };
  add("users", grant.users);
  add("groups", grant.groups);
  add("publish", grant.publish);
  add("apply", grant.apply);
  if (grant.operate) table.insert("operate", true);
  return table;
}

toml::table table_of(const Config& config) {
  toml::table top{{"cluster", config.cluster},
                  {"epoch", int64_t(config.epoch)},
                  {"shape", config.shape.to_string()},
                  {"node", config.node.value},
                  {"listen", config.listen},
                  {"node_key_file", config.node_key_file.string()},
                  {"signing_key_file", config.signing_key_file.string()},
                  {"manifest_file", config.manifest_file.string()},
                  {"data_dir", config.data_dir.string()},
                  {"socket", config.socket.string()},
                  {"memory_bytes", int64_t(config.memory_bytes)},
                  {"retain_value_bytes", int64_t(config.retain_value_bytes)},
                  {"skip_gaps", config.skip_gaps},
                  {"log", table_of(config.log)}};
  top.insert("socket_mode", config.socket_mode, toml::value_flags::format_as_octal);
  if (!config.pid_file.empty()) top.insert("pid_file", config.pid_file.string());
  if (!config.trace_file.empty()) top.insert("trace_file", config.trace_file.string());
  if (config.allow_volatile_log) top.insert("allow_volatile_log", true);
  if (config.prefer_pull) top.insert("prefer_pull", true);
  if (config.pace) top.insert("pace_us", config.pace->count());

  const auto append = [&](std::string_view key, toml::table table) {
    top.emplace<toml::array>(key).first->second.as_array()->push_back(std::move(table));
  };
  for (const Grant& grant : config.grants) append("grant", table_of(grant));
  for (Port port; port.value < config.neighbours.size(); ++port) {
    append("neighbour", toml::table{{"port", config.shape.port_name(port)},
                                    {"address", config.neighbours[port.value]}});
  }
  return top;
}

}  // namespace

std::string to_toml(const Config& config) {
  std::ostringstream out;
  out << toml::toml_formatter(table_of(config), toml::format_flags::allow_octal_integers |
                                                    toml::format_flags::allow_unicode_strings)
      << '\n';
  return out.str();
}

}  // namespace toruscast

#include "daemon/reload.h"

#include <sstream>

namespace toruscast {
namespace {

// By name, as in "epoch" or "log.retain_bytes". The values of repeated tables are taken together.
std::map<std::string, Digest> digest_settings(Config config) {
  config.grants.clear();
  std::map<std::string, std::string> values;
  std::istringstream lines(to_toml(config));
  std::string table;
  size_t place = 0;  // of the table, among those of its name
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with('[')) {
      const size_t begin = line.find_first_not_of('[');
      const std::string name = line.substr(begin, line.find(']') - begin) + '.';
      place = std::exchange(table, name) == name ? place + 1 : 0;
    } else if (!line.empty()) {
      values[table + line.substr(0, line.find(' '))] += fmt::format("{} {}\n", place, line);
    }
  }
  std::map<std::string, Digest> digests;
  for (const auto& [name, value] : values) digests[name] = sha256(as_bytes(value));
  return digests;
}

}  // namespace

ConfigReloader::ConfigReloader(std::filesystem::path file, const Config& in_use)
    : file_(std::move(file)), in_use_(digest_settings(in_use)) {}

Result<ConfigReloader::Reloaded> ConfigReloader::reload() const {
  const Result<Config> config = load_config(file_);
  TRY(config);
  std::map<std::string, Digest> wanted = digest_settings(*config);
  for (const auto& [name, digest] : in_use_) wanted.try_emplace(name);
  Reloaded reloaded{AccessPolicy(config->grants)};
  for (const auto& [name, digest] : wanted) {
    const auto used = in_use_.find(name);
    if (used == in_use_.end() || used->second != digest) reloaded.needing_restart.push_back(name);
  }
  return reloaded;
}

}  // namespace toruscast

// The subcommands of `toruscast config` that deal with a node.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"

namespace toruscast::cli {

struct ConfigPushOptions {
  std::string socket;
  std::string file;
  std::optional<std::string> leave_behind;  // a hostlist
  double timeout_s = 30;
  bool json = false;
};
Result<> config_push(const ConfigPushOptions& options);

struct ConfigShowOptions {
  std::string socket;
  std::string config;  // if set, the node's files are read and its daemon is not asked
  std::string save;
  bool json = false;
};
Result<> config_show(const ConfigShowOptions& options);

}  // namespace toruscast::cli

// What SIGHUP does. Only the grants can change while a node runs.
#pragma once

#include "daemon/rights.h"

namespace toruscast {

class ConfigReloader {
 public:
  struct Reloaded {
    AccessPolicy policy;
    std::vector<std::string> needing_restart;  // the settings that differ from those in use
  };

  ConfigReloader(std::filesystem::path file, const Config& in_use);

  const std::filesystem::path& file() const { return file_; }
  // It may block on the file, and on looking up users.
  Result<Reloaded> reload() const;

 private:
  std::filesystem::path file_;
  std::map<std::string, Digest> in_use_;  // by setting
};

}  // namespace toruscast

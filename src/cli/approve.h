// toruscast approve, and the reading of what it writes. See docs/guide/approvals.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace toruscast::cli {

struct ApproveOptions {
  std::string topic;
  std::optional<std::string> key;
  std::optional<std::string> file;
  std::vector<std::string> puts;  // "KEY=FILE"
  std::vector<std::string> deletes;
  std::string cluster;
  std::string secret_file;
  std::string out;
  bool json = false;
};
Result<> approve(const ApproveOptions& options);

// Adds the text of each file. An error names the file.
Result<> load_approvals(const std::vector<std::string>& files, std::vector<std::string>& texts);

}  // namespace toruscast::cli

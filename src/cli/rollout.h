// toruscast rollout, toruscast rollback and toruscast history.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace toruscast::cli {

struct RolloutOptions {
  std::string socket;
  std::string topic;
  std::string key;
  std::string file;             // of a rollout
  std::optional<uint64_t> seq;  // of a rollback
  std::vector<std::string> stages;
  std::string exclude;
  std::vector<std::string> approvals;  // files
  double timeout_s = 30;
  double soak_s = 2;
  bool json = false;
  bool jsonl = false;
};
Result<> roll_out(const RolloutOptions& options);
Result<> roll_back(const RolloutOptions& options);

struct HistoryOptions {
  std::string socket;
  std::string topic;
  std::string key;
  std::optional<uint32_t> source;
  std::optional<uint64_t> show;  // a seq
  bool json = false;
};
Result<> history(const HistoryOptions& options);

}  // namespace toruscast::cli

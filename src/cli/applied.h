// toruscast applied, toruscast forget-apply, and the end of publish --wait applied.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "toruscast/results.h"

namespace toruscast::cli {

struct AppliedOptions {
  std::string socket;
  std::optional<uint64_t> seq;  // or else the newest value of this key
  std::string topic;
  std::string key;
  std::string nodes;  // a hostlist; empty for all of the message's targets
  bool wait = false;
  std::optional<double> timeout_s;
  bool json = false;
  bool follow = false;
  std::optional<uint64_t> after;
  uint64_t count = UINT64_MAX;
};
Result<> applied(const AppliedOptions& options);

struct ForgetApplyOptions {
  std::string socket;
  std::string name;
};
Result<> forget_apply(const ForgetApplyOptions& options);

// A line for the nodes, and their error below it.
void print_group(const client::ResultGroup& group);
// A JSON array.
std::string groups_to_json(const std::vector<client::ResultGroup>& groups);

// Prints the results. Fails unless all are successes.
Result<> print_results(const client::Results& results, bool json, bool is_unsettled = false);

}  // namespace toruscast::cli

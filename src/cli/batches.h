// See docs/guide/upgrades.md.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"

namespace toruscast::cli {

struct BatchesOptions {
  std::string socket;
  std::optional<std::string> hosts;  // by default, all
  double timeout_s = 3;
  bool json = false;
};
Result<> batches(const BatchesOptions& options);

}  // namespace toruscast::cli

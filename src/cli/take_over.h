// See docs/guide/standby.md.
#pragma once

#include "base/result.h"

namespace toruscast::cli {

struct TakeOverOptions {
  std::string socket;
  std::string topic;
  double timeout_s = 30;
  bool accept_risk = false;
  bool json = false;
};
Result<> take_over(const TakeOverOptions& options);

}  // namespace toruscast::cli

#pragma once

#include <fmt/core.h>

#include <string>

#include "base/ids.h"

namespace toruscast {

// A status names this command only while a restart waits for a controller's neighbours and consent
// would end that wait. The command in turn forces only a node whose status names it.
inline std::string force_advice(Source source) {
  return fmt::format("`toruscast force-recovery --source {} --everywhere`", source.value);
}

}  // namespace toruscast

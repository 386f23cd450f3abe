#pragma once

#include "toruscast/keys.h"

namespace toruscast::client {

// As list(), but with the keys whose values are withheld, which may have to be deleted too. A
// daemon of release 0.4.0 leaves those out, and says so in the warning.
Snapshot list_stored(const std::string& socket, const std::string& topic, const std::string& prefix,
                     const ReadOptions& options);

}  // namespace toruscast::client

// The node checks a large value when it opens it, but an order may then wait for days.
#pragma once

#include "base/time.h"
#include "toruscast/client.h"
#include "wire/hash.h"

namespace toruscast::cli {

struct ValueCheck {
  Digest sha256{};
  Time passed_at;

  // It reads the whole file, unless the node has only just done so.
  bool is_intact(const client::ValueFile& file) const;
};

}  // namespace toruscast::cli

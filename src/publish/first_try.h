// Judges a retry whose first try was stored without a content hash, as up to log format 14.
#pragma once

#include "publish/parts.h"

namespace toruscast::publish {

enum class FirstTry {
  kSame,
  kDifferent,
  kGone,       // neither the log nor the state has it any more
  kBeingRead,  // ask again soon
};

// Compares `retry` with this controller's own message at `seq`, without waiting for the disk.
FirstTry compare_with_first_try(const MessageView& retry, Seq seq, const Parts& parts);

}  // namespace toruscast::publish

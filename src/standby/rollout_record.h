// A rollout's record names values by their seqs, and a takeover gives them new ones.
#pragma once

#include <functional>

#include "rollout/record.h"

namespace toruscast::standby {

// One key of the topic, before and after it was copied. The seqs are 0 if it has no value.
struct CopiedKey {
  Seq old_seq;
  Seq new_seq;
  bool was_kept = false;  // Its message had the publish id with which a rollout keeps a value.
};

// The record of `key` for the new owner. It has no trial, since a rollout cannot outlive its
// controller's term. Of the history it keeps the values that have been copied.
rollout::Record carry_over(rollout::Record record, std::string_view key,
                           const std::function<CopiedKey(std::string_view key)>& find);

}  // namespace toruscast::standby

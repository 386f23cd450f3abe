// A key's earlier value, which `apply` keeps beside its cursor while another is on trial. A node
// that the trial has cut off gives no value, and its `apply` may be restarted before it has gone
// back.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "rollout/record.h"

namespace toruscast::cli {

struct Undo {
  rollout::Trial trial;
  client::Delivery earlier;  // its seq is 0 if the key had no value
  // The node has gone back. The file stays while the trial is open, so that no later `apply` tries
  // the value again and reports a success in place of the failure.
  bool is_done = false;
  // The topic needed approvals when the trial began. No attacker can have chosen `earlier` then,
  // and nobody has approved its deletion, so it stays the way back even if the node comes to
  // withhold it.
  Extension<1, bool> is_approved{};
  Extension<2, Index> fence{};  // the source's latest when the trial began, or 0

  client::Delivery no_value() const {
    return {.source = earlier.source,
            .message = {earlier.message.topic, earlier.message.key},
            .kind = client::Delivery::kState};
  }
  Undo as_done() const { return {trial, no_value(), true}; }
};

// These two are on the disk when they return.
Result<> save_undo(const std::filesystem::path& cursor, const Undo& undo);
Result<> remove_undo(const std::filesystem::path& cursor, const client::Message& of_key);

// Reads one back, and checks it.
Result<Undo> load_undo(const std::filesystem::path& cursor, const client::Message& of_key);
// All that have been left with this cursor. One that is damaged is reported, and removed.
std::vector<Undo> load_undos(const std::filesystem::path& cursor);

}  // namespace toruscast::cli

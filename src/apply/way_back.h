// Finds the value to which a node must go back if a rollout's trial fails.
#pragma once

#include "apply/held_keys.h"
#include "client/versioned_key.h"

namespace toruscast::cli {

// `apply` has other keys to go on with while the node fetches a large value.
constexpr auto kFetchPatience = 200ms;

// What the Reconciler knows of a key at its turn.
struct KeyStanding {
  // The node's value or deletion, even if it has expired.
  std::optional<client::Delivery> current;
  Index kept_from;  // of its source's TopicRole
  bool has_expired = false;
  bool is_rejected = false;  // the program's last run on that value has failed
  bool is_deleted = false;   // and the program could not be told
};

// That is the value which the program holds, and need not be the node's. It is nothing if the
// program holds none, and a failure if the value can no longer be had. Throws client::Error if the
// node does not answer.
Result<std::optional<client::Delivery>> find_way_back(const client::VersionedKey& stored,
                                                      const HeldKeys& held,
                                                      const KeyStanding& standing);

// How long a trial may still last, if the node is to be back on that value before it expires.
Duration time_to_go_back(const client::Delivery& earlier);

}  // namespace toruscast::cli

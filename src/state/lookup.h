// The answer to `toruscast get`.
#pragma once

#include "broadcast/status.h"
#include "state/keeper.h"

namespace toruscast::state {

struct Question {
  std::string_view topic;
  std::string_view key;
  std::optional<Source> source;  // by default, whichever controller has published the key
};

struct Found {
  Source source;
  Bytes value;  // encoded
};

// Nothing if the key has not been published. An error whenever this node cannot be sure.
Result<std::optional<Found>> look_up(const Question& question, const Status& status,
                                     const Settings& settings, Keeper& keeper);

}  // namespace toruscast::state

// Follows one message through the nodes' traces, to the last node's disk. Pure arithmetic.
#pragma once

#include <optional>

#include "lab/stages/node_trace.h"

namespace toruscast::lab {

// Each stage begins where the one before ends. docs/development/stages.md defines them.
enum Stage : uint8_t {
  kAdmit,
  kSeal,
  kWriteProposal,
  kReadProposal,
  kSyncProposal,
  kCertify,
  kVote,
  kCrossTrees,
  kDecide,
  kAwaitCommit,
  kCommit,
  kStages,
};
constexpr std::array<std::string_view, kStages> kStageNames = {
    "admitted", "sealed", "proposal_written", "proposal_read", "staged", "certificate",
    "vote",     "trees",  "decided",          "commit_begun",  "on_disk"};

struct Journey {
  std::array<RunTime, kStages> stages{};  // they add up to the whole wait
  uint64_t entry_bytes = 0;

  // The links by which the copy that completed the last node's majority came from an acceptor.
  struct Hop {
    RunTime held{};     // from when the parent could have sent it until it was written
    RunTime in_link{};  // from then until the child read it
  };
  std::vector<Hop> hops;

  RunTime total() const;
};

// By node id. A node that is left out has an empty trace.
using Traces = std::vector<NodeTrace>;

// Nothing if the traces lack the message.
std::optional<Journey> follow(const Shape&, const Traces&, Source, Seq, RunTime due);

}  // namespace toruscast::lab

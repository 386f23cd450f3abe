// Changes a key of a state topic in stages, with a way back. See docs/guide/rollouts.md.
#pragma once

#include "toruscast/results.h"

namespace toruscast::client {

struct RolloutProgress {
  enum Kind {
    kLeftOut,    // `groups` take no part in the trial, and get the value only if it is kept
    kTrying,     // the stage's `nodes` have been told to try the value
    kSucceeded,  // it has succeeded on `done` of the stage's `total` nodes
    kSoaking,
    kGoingBack,  // because of `reason`, and on the evidence of `groups`
    kSending,    // a large value, of `total` bytes, before the first stage
  };
  Kind kind = kTrying;
  size_t stage = 0;  // from 1
  size_t stages = 0;
  size_t done = 0;
  size_t total = 0;
  std::vector<uint32_t> nodes;
  std::vector<ResultGroup> groups;
  std::string reason;
};

struct RolloutPlan {
  // Each is a hostlist, or the share of all nodes that is to have the value by then, such as "5%".
  // A last stage takes the nodes that are left.
  std::vector<std::string> stages;
  std::string exclude;  // a hostlist of nodes that take no part in the trial
  // How long a stage may take. A node that hears nothing for about as long goes back by itself.
  std::chrono::milliseconds timeout = std::chrono::seconds(30);
  // How long each stage must stay well before the next begins.
  std::chrono::milliseconds soak = std::chrono::seconds(2);
  // Both are called on the caller's thread. The second is polled, and true withdraws the value.
  std::function<void(const RolloutProgress&)> on_progress;
  std::function<bool()> is_cancelled;
  // As in a Message, and beside any that the value has. A rollback needs new ones.
  std::vector<std::string> approvals{};
};

struct RolloutResult {
  enum Outcome {
    kKept,       // it is the key's value now
    kWithdrawn,  // it never will be, and every node goes back
    kUnknown,    // the controller was lost at the last step; all nodes end on what get() answers
  };
  Outcome outcome = kWithdrawn;
  uint32_t source = 0;
  uint64_t seq = 0;    // of the kept value
  std::string reason;  // why it was not kept
  size_t tried = 0;    // nodes
  std::vector<ResultGroup> failures;
  std::vector<ResultGroup> left_out;
  // Nodes that have not said in time that they hold the kept value, or that they have gone back.
  std::vector<ResultGroup> unconfirmed;
};

// Tries the message's data as the value of its topic and key, on the controller behind `socket`.
// Throws Error only before any node has tried it, as when another rollout of the key is under way.
RolloutResult rollout(const std::string& socket, const Message& value,
                      const RolloutPlan& plan = {});

// Makes the value that history() lists under `seq` the key's value again, by default the one before
// the current. Without stages there is no trial. A trial that is open is withdrawn first, and
// without a `seq` that is all: the outcome is then kWithdrawn, with an empty reason.
RolloutResult rollback(const std::string& socket, const std::string& topic, const std::string& key,
                       std::optional<uint64_t> seq = std::nullopt, const RolloutPlan& plan = {});

struct Version {
  enum Status {
    kPublished,  // without a rollout
    kKept,
    kWithdrawn,
    kOnTrial,  // or its rollout has died, and the nodes have gone back by themselves
  };
  uint64_t seq = 0;
  Status status = kPublished;
  uint64_t unix_ms = 0;  // 0 if it is not known
  uint64_t bytes = 0;
  bool is_current = false;
  bool is_available = false;  // to rollback() and get_version()
  std::string note;           // why it was withdrawn, or what it was a rollback to
  // As in a Delivery, while the node's log or its state has a message of this version.
  std::optional<uint32_t> uid{};
  uint64_t published_unix_ms = 0;
};

// The key's latest versions, newest first. It works on any node.
std::vector<Version> history(const std::string& socket, const std::string& topic,
                             const std::string& key, std::optional<uint32_t> source = std::nullopt);
// Throws unless that version is available.
Message get_version(const std::string& socket, const std::string& topic, const std::string& key,
                    uint64_t seq, std::optional<uint32_t> source = std::nullopt);

}  // namespace toruscast::client

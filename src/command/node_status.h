#pragma once

#include <nlohmann/json.hpp>

#include "base/time.h"
#include "config/hostlist.h"
#include "torus/shape.h"

namespace toruscast::cli {

using Json = nlohmann::json;

// What a daemon says of itself, and through that of its cluster. Throws if it does not answer.
struct NodeStatus {
  explicit NodeStatus(const std::string& socket);

  // Of the node whose id is `object[field]`.
  std::string name(const Json& object, const char* field) const;
  // For one of `sources`. A removed one's `node` is only the root of its trees.
  bool is_controller_of(const Json& source) const;
  // A sentence on the old messages that the log has lost for good. It is empty if there are none.
  std::string lost_messages() const;
  // The same for the current state that it has yet to fetch.
  std::string missing_state() const;
  // The same for the state of revoked controllers that it does not hand over.
  std::string withheld_state() const;
  // The same for the time that a node which is falling behind has left.
  std::string time_left() const;
  // The same for a controller whose messages reach the torus seconds late.
  std::string crawl() const;
  std::string gaps() const;        // that its readers may have met, and that nothing can mend
  std::string slow_nodes() const;  // those that a controller names before it waits for them
  std::string held_back() const;   // how a controller's publishers are, if they are
  std::string names(const Json& ids) const;  // as a hostlist
  // For each state topic, the node of its owner, or without standbys those of all who keep it.
  // There is none if its owner has been retired or revoked, or a takeover has not ended.
  std::map<std::string, std::vector<NodeId>> topic_owners() const;

  Json json;
  Shape shape;
  Hosts hosts;
  NodeId self;
};

// For when a status lacks a field.
constexpr const char* kOtherRelease =
    "the daemon is of another release than this command; restart it, or use its release's command";

constexpr const char* kLimitedByDisk =
    "the disk has too little room for retain_bytes, so the log keeps less history";

constexpr const char* kVolatileLog =
    "the log is in memory, as `allow_volatile_log` permits, so a reboot loses it";

// Of an element of the status's `kept`.
bool lacks_state(const Json& kept);
// A field of any kind, safe for a terminal.
std::string text(const Json& object, const char* field);
// "850 ms", "12 s", "3 min", "5 h"
std::string roughly(uint64_t milliseconds);
Time after_seconds(double seconds);

}  // namespace toruscast::cli

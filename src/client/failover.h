// What a ReconnectingPublisher knows about its controllers, and needs to choose among them.
#pragma once

#include <deque>
#include <set>

#include "base/time.h"
#include "toruscast/client.h"

namespace toruscast::client {

struct ControllerStatus {
  // Throws Error if the node does not answer in time, or is no controller.
  static ControllerStatus fetch(const std::string& socket, std::chrono::milliseconds timeout);

  uint64_t last_seq = 0;
  std::optional<std::string> recovery{};  // why it is recovering, if it is
  std::optional<std::string> stall{};     // why its stream cannot go on, if it cannot
  bool has_quorum = false;
  // The topics that some controller has, but that this one lacks or does not own.
  std::set<std::string> topics_of_others{};
  std::set<std::string> topics_with_standbys{};
  std::set<std::string> state_topics{};  // its own, and all with standbys
  // Those that it keeps side by side with another controller, with no owner.
  std::set<std::string> shared_state_topics{};
};

// Tells a controller that is cut off from a cluster that has no quorum anywhere.
class QuorumProbe {
 public:
  // Whether a controller other than `sockets[current]` hears a quorum. It asks only now and then,
  // since a controller that hangs holds the caller up.
  bool finds_another(const std::vector<std::string>& sockets, size_t current);

 private:
  Time ask_again_at_;
  bool has_found_ = false;
};

// The controllers that may have sent a try of each id. No controller knows of another's tries, so
// its refusal proves nothing while another is listed here. This outlasts the caller's calls, since
// the caller may retry too.
class UncertainTries {
 public:
  void add(const Message& message, size_t controller);
  void remove(const Message& message, size_t controller);
  bool has_any(const Message& message) const;
  bool has_other(const Message& message, size_t controller) const;

 private:
  using Tries = std::map<std::pair<std::string, std::string>, std::set<size_t>>;

  Tries tries_;  // by topic and id
  std::deque<Tries::iterator> oldest_first_;
};

}  // namespace toruscast::client

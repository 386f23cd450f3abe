#pragma once

#include <deque>

#include "daemon/get_request.h"
#include "daemon/rights.h"
#include "daemon/roll_request.h"
#include "daemon/subscription.h"

namespace toruscast {

// One client's requests, taken one at a time and answered in order.
//
// A request that cannot be dealt with yet stays in the input, and nothing after it is read. That is
// all the back-pressure there is: the socket fills, and the client's send blocks.
class Session {
 public:
  enum class Progress {
    kTaken,    // one request, or a piece of one that is too long
    kWaiting,  // for the client, for the disk or for the controller's recovery
    kBusy,     // the controller has no room for this publish
  };

  Session(Fd fd, const AccessPolicy& policy, Core& core, EventLoop& loop, Time now)
      : rights_(policy.rights_of_peer(fd.get())), socket_(std::move(fd), loop, now), core_(core) {}

  // Unless `may_publish`, a publish waits.
  Progress take_request(Time now, bool may_publish);
  // Acknowledges the publishes that the log now has on disk.
  void acknowledge();
  // The others' seqs no longer mean anything: answers them "unknown".
  void settle_publishes(std::string_view reason);
  // Reads about `bytes` of the log for a subscriber, and returns how much it was.
  size_t feed(size_t bytes, Time now);
  // Writes the answers. Returns when the session next needs a turn of its own accord.
  Time end_turn(Time now);
  void say_goodbye(std::string_view reason);

  bool finished() const;
  bool has_spoken() const { return has_spoken_; }
  size_t memory_bytes() const;
  // It has sent half a request, or does not read its replies. One that waits for the node is not.
  bool is_stalled() const;
  ClientSocket& socket() { return socket_; }

 private:
  Progress take_greeting(Time now);
  Progress take_oversized(size_t length, Time now);
  Progress skip_input(Time now);
  bool has_input(size_t bytes, Time now);

  Progress publish(const MessageView& message, Time now);
  void subscribe(const request::Subscribe& request);
  void answer(const Request& request, Time now);

  const ClientRights rights_;
  ClientSocket socket_;
  Core& core_;
  bool greeted_ = false;
  bool has_spoken_ = false;
  bool starved_ = true;  // the next request has not arrived whole
  bool leaving_ = false;
  size_t skipping_ = 0;  // the rest of an oversized publish

  std::deque<Seq> unanswered_;
  std::optional<Time> hold_until_;  // while the controller is not ready
  std::optional<Subscription> subscription_;
  size_t subscription_bytes_ = 0;
  RollRequests roll_;
  GetRequests get_;
};

}  // namespace toruscast

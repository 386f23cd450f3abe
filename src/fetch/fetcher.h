#pragma once

#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace toruscast {

// Decides when each peer is asked for an entry. A peer has one request at a time. It gets the next
// once it has answered and another entry is wanted, or else after the retry interval.
class Fetcher {
 public:
  // Without an interval, a peer that does not answer is asked again only after reset().
  explicit Fetcher(size_t peers, Duration retry = {}) : requests_(peers), retry_(retry) {}

  // True if the caller is to send this request now.
  bool ask(Port peer, Index wanted, Time now) {
    Request& last = requests_[peer.value];
    if ((last.is_open || last.index == wanted) && now < last.retry_at) return false;
    last = {wanted, retry_ > 0s ? now + retry_ : Time::max(), true};
    return true;
  }
  // Calls `send` with each peer that is due. Returns when to call it again.
  Time ask_all(Index wanted, Time now, auto send) {
    Time wake = Time::max();
    for (Port peer; peer.value < requests_.size(); ++peer) {
      if (ask(peer, wanted, now)) send(peer);
      wake = std::min(wake, retry_at(peer));
    }
    return wake;
  }
  // True for only one reply to each request, which bounds the hashing that a liar can cause.
  bool take_reply(Port peer, Index index) {
    Request& last = requests_[peer.value];
    return last.index == index && std::exchange(last.is_open, false);
  }

  Time retry_at(Port peer) const { return requests_[peer.value].retry_at; }
  bool has_asked(Port peer) const { return retry_at(peer) > Time::min(); }
  // One peer, or each, is then due at once.
  void reset(Port peer) { requests_[peer.value] = {}; }
  void reset() { requests_.assign(requests_.size(), {}); }

 private:
  struct Request {
    Index index;
    Time retry_at = Time::min();
    bool is_open = false;
  };
  std::vector<Request> requests_;  // by port
  Duration retry_;
};

}  // namespace toruscast

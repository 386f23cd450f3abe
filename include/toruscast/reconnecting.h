// A publisher and a subscriber that go on when their daemon has restarted. Their constructors throw
// Error if there is no daemon to begin with. Threads and forks are as in client.h, but the
// publisher's calls take turns.
#pragma once

#include "toruscast/client.h"

namespace toruscast::client {

// Sends again whatever is unanswered or kUnknown, so that each message is published once. A message
// without an id is given one. After `give_up_after` of trying in vain, all unanswered messages
// become kUnknown, and the next message tries afresh.
//
// An order that has been sent but does not settle, as without a quorum, is kUnknown without further
// tries, so that the next orders do not wait. With Wait::kSettled it is tried again, as state is.
//
// With the sockets of several controllers it stays with one until that fails, and then sends what
// is unanswered through the next. An order may so be in two streams, and `apply` runs it once. A
// value of state that one controller may have sent goes through no other, and is kUnknown instead.
// A message whose topic belongs to another controller goes there. See docs/guide/failing-over.md.
class ReconnectingPublisher {
 public:
  explicit ReconnectingPublisher(const std::string& socket = default_socket(),
                                 std::chrono::milliseconds give_up_after = std::chrono::seconds(60),
                                 Wait wait = Wait::kUsual);
  explicit ReconnectingPublisher(const std::vector<std::string>& sockets,
                                 std::chrono::milliseconds give_up_after = std::chrono::seconds(60),
                                 Wait wait = Wait::kUsual);
  // Without this, two literals in braces would be taken for the ends of one string.
  explicit ReconnectingPublisher(std::initializer_list<std::string> sockets,
                                 std::chrono::milliseconds give_up_after = std::chrono::seconds(60),
                                 Wait wait = Wait::kUsual)
      : ReconnectingPublisher(std::vector(sockets), give_up_after, wait) {}
  ~ReconnectingPublisher();

  // These are as for a Publisher, but send() also blocks while the daemon is away.
  Answer publish(Message message);
  void send(Message message);
  Answer next_answer();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// Subscribes again from where it stands, so that no delivery is missed or comes twice.
class ReconnectingSubscriber {
 public:
  explicit ReconnectingSubscriber(
      const std::string& socket = default_socket(), Subscription subscription = {},
      std::chrono::milliseconds give_up_after = std::chrono::seconds(60));
  ~ReconnectingSubscriber();

  // These throw Error once the daemon has been away for `give_up_after`.
  Delivery next();
  std::optional<Delivery> next(std::chrono::milliseconds timeout);
  // Where it stands in each source, for a later subscription with `from_start`.
  const std::map<uint32_t, uint64_t>& after() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace toruscast::client

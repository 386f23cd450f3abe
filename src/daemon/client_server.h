#pragma once

#include "daemon/process.h"
#include "daemon/session.h"

namespace toruscast {

// The local socket. It shares a bounded amount of memory, and of each turn, among its clients.
class ClientServer {
 public:
  // Within a turn, clients are served until they hold this much. The rest wait for the next turn.
  static constexpr size_t kMaxBytesInTurn = kAllClientsBytes + 128 * KiB;
  // The client that is served last adds a request, and the replies for one entry or one roll call.
  static constexpr size_t kMostBytes = kMaxBytesInTurn + 384 * KiB;

  ClientServer(Core& core, EventLoop& loop)
      : core_(core), loop_(loop), policy_(core.config().grants) {}
  ~ClientServer();

  Result<> listen(const std::filesystem::path& file, uint32_t mode);

  // Hands the node what has arrived. False if there was nothing.
  bool take_requests(Time now);
  // Returns when to call it again, which is `now` if the node has been given something to do.
  Time serve(Time now);
  // Before the node goes away: answers every publish that it has admitted.
  void settle_publishes(std::string_view reason);

 private:
  Time accept_clients(Time now);
  void admit(Fd fd, Time now);
  // Runs `work`, and notes by how much the session's memory has changed.
  void counting_memory(Session& session, auto work);
  bool is_full() const { return held_bytes_ > kMaxBytesInTurn; }
  void feed_subscribers(Time now);
  void keep_within_memory(Time now);
  bool evict_stalest(bool (*candidate)(const Session&), std::string_view reason, Time now);

  Core& core_;
  EventLoop& loop_;
  const AccessPolicy policy_;
  OwnedFile socket_file_;
  Fd listener_;
  bool callers_waiting_ = false;
  std::optional<Time> accept_again_at_;

  std::vector<std::unique_ptr<Session>> sessions_;
  size_t held_bytes_ = 0;  // by all of them
  size_t next_to_ask_ = 0;
  size_t next_to_feed_ = 0;
};

}  // namespace toruscast

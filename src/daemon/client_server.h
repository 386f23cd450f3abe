#pragma once

#include "base/rate_limit.h"
#include "daemon/process.h"
#include "daemon/session.h"

namespace toruscast {

// The local socket. It shares the connections, a bounded amount of memory, a bounded part of each
// turn and the controller among its clients. docs/reference/client-protocol.md says what they may
// expect.
class ClientServer {
 public:
  // What all clients together can make a node hold, if it knows this many sources.
  static size_t most_bytes(size_t sources);

  ClientServer(Core& core, EventLoop& loop, size_t max_clients)
      : core_(core), loop_(loop), policy_(core.config().grants), max_clients_(max_clients) {}
  ~ClientServer();

  Result<> listen(const std::filesystem::path& file, uint32_t mode);
  // It also holds for the clients that are connected.
  void set_policy(AccessPolicy policy);

  // Hands the controller the publishes that it has room for. False if there were none.
  bool take_publishes(Time now);
  // A publisher's socket may hold less than a long turn brings. So a rest that would end after this
  // time stops for look_for_publishes(), which returns false if there were none.
  Time next_look(Time now) const;
  bool look_for_publishes(Time now);
  // Subscribers are usually fed at the end of a turn, after the links. A turn that follows a large
  // commit is long, and pushes that commit out of the log's cache, so they get it before the turn.
  void feed_after_large_commit();
  // Returns when to call it again, which is `now` if the node has been given something to do.
  Time serve(Time now);
  // Before the node goes away: answers every publish that it has admitted.
  void settle_publishes(std::string_view reason);

  // Adds the sessions, unless there are many.
  void add_to(WorkingSet& set) const;

 private:
  struct Listener {
    OwnedFile file;
    Fd fd;
    bool has_callers = false;
    std::optional<Time> paused_until;
  };

  Result<> open(Listener& listener, const std::filesystem::path& file, uint32_t mode);
  void open_operator_socket(Time now);
  void bar_culprits();
  // It leaves callers waiting while the sessions and the unclosed sockets come to `places`.
  Time accept_clients(Listener& listener, size_t places, Time now);
  void pause_accepting(Listener& listener, Time until);
  void review_refused_ids();
  void take_last_reports(Time now);
  void find_awake_sessions();
  void choose_urgency(Session& session);
  bool admit_publishes(Time now);
  bool take_other_requests(Time now);
  void feed_subscribers(Time now);
  void feed_by_priority(Time now);
  void feed_through_narrow_socket(Session& session, Time now);
  std::vector<Session*> hungry_subscribers() const;
  size_t feed(Session& session, size_t budget, Time now);

  // Runs `work`, and notes by how much the session's memory has changed.
  void counting_memory(Session& session, auto work);
  bool is_full() const { return held_bytes_ > kAllClientsBytes; }
  void reclaim_memory(bool is_wanted, Time now);
  std::vector<ClientProfile> profiles() const;
  void evict(size_t place, std::string_view reason, Time now);

  Core& core_;
  EventLoop& loop_;
  AccessPolicy policy_;
  const size_t max_clients_;
  std::filesystem::path socket_file_;
  std::optional<uint32_t> socket_mode_;  // from before anybody was barred
  std::set<uid_t> barred_;               // the users who may not connect to it for now
  Listener listener_;
  Listener operator_listener_;
  SocketCloser closer_;
  RateLimit warnings_{1s, 10};

  std::vector<std::unique_ptr<Session>> sessions_;
  std::vector<Session*> awake_;  // valid only within one call of a public function
  size_t held_bytes_ = 0;        // by all sessions
  FairQueue publishers_;
  Time has_busy_publishers_until_;
  size_t next_to_ask_ = 0;
  size_t next_to_feed_ = 0;
  uint64_t delivered_bytes_ = 0;  // when the subscribers were last fed
  size_t feed_credit_ = 0;        // the work that is left for them in this turn
};

}  // namespace toruscast

#include "daemon/client_server.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <queue>
#include <thread>

#include "base/operator_socket.h"

namespace toruscast {
namespace {

// The most that one turn does for clients. The links get theirs in between.
constexpr size_t kAcceptsPerTurn = 16;
constexpr size_t kPublishesPerTurn = 256;
// Publishers count as busy once they have had this much waiting at one look. It is a quarter of
// what a socket holds by default, and only the client can widen that.
constexpr size_t kBusyPublishBytes = 48 * KiB;
constexpr Duration kBusyPublishersLinger = 100ms;
// Their sockets are then emptied this often, which lets each carry about 80 MB a second.
constexpr Duration kBusyPublishersGap = 2500us;
// Other requests are bounded by time, because their costs differ a thousandfold. Where turns are
// long, they get this part of the interval instead.
constexpr Duration kOtherRequestsPerTurn = 500us;
constexpr int kOtherRequestsOneIn = 16;
// Subscribers get this much work twice in each turn: once in rotation, and once by priority.
constexpr size_t kFeedBytesPerTurn = 512 * KiB;
// In the rotation each gets only this much at a time, so that a cheap one is soon served again.
constexpr size_t kFeedBytesInRotation = 32 * KiB;
// They also get this multiple of what has been delivered since the last turn. So this many can
// follow any load with its data, and yet they cost less than it took to receive and log that data.
constexpr size_t kFeedBytesPerDeliveredByte = 4;

// About how fast those bytes are copied.
constexpr size_t kFeedBytesPerMicrosecond = 2000;

// A client that holds memory which another one needs has this long to finish its request.
constexpr Duration kStallPatience = 1s;
// A subscriber keeps its list for as long as it likes. The lists must leave room for others'
// requests in the half of the memory that any client may use.
constexpr size_t kMostTopicBytes = kAllClientsBytes / 4;
// While sockets that are yet to be closed take up the room for clients, it looks again this often.
constexpr Duration kCloserPatience = 10ms;

}  // namespace

// The session that is served last may go past the shared memory by the replies of one write, whose
// buffer grows by doubling, or by the answer to one roll call.
size_t ClientServer::most_bytes(size_t sources) {
  constexpr size_t kOverrunBytes = 256 * KiB;
  constexpr size_t kSessionBytes = 680;  // with what the loop and the queue keep for it
  static_assert(sizeof(Session) + 192 <= kSessionBytes);
  // A subscriber has no input to read ahead, and a publisher has no cursors.
  const size_t per_client =
      kSessionBytes + Session::kAllowanceBytes +
      std::max(ClientSocket::kReadAheadBytes, sources * Subscription::kBytesPerSource);
  return kAllClientsBytes + kOverrunBytes + kMaxClients * per_client;
}

// Connections that were never accepted may hold passed descriptors. So the listener is left to the
// end of the process, when the kernel does not linger.
ClientServer::~ClientServer() {
  for (const auto& session : sessions_) closer_.close(session->socket().release());
  for (Listener* listener : {&listener_, &operator_listener_}) {
    if (listener->fd) loop_.forget(listener->fd.release());
  }
}

Result<> ClientServer::open(Listener& listener, const std::filesystem::path& file, uint32_t mode) {
  Result<Fd> fd = listen_at(file, mode, listener.file);
  TRY(fd);
  listener.fd = std::move(*fd);
  loop_.watch(listener.fd.get(), EPOLLIN, [&listener](uint32_t) { listener.has_callers = true; });
  return {};
}

// A caller's user is known only once it is accepted, and by then it may hold a descriptor that
// cannot be closed. So only the permissions of another socket can keep places free for the
// operator.
void ClientServer::open_operator_socket(Time now) {
  if (operator_listener_.fd) return;
  const Result<> opened = open(operator_listener_, operator_socket_beside(socket_file_), 0600);
  if (opened) {
    spdlog::warn(
        "new clients have to wait, because a local user has passed descriptors that are slow to "
        "close; the operator's commands still work for root");
  } else if (warnings_.try_spend(now)) {
    spdlog::warn("{}", opened.error());
  }
}

// Each connection of such a user takes something that cannot be had back, so they must stop coming.
void ClientServer::bar_culprits() {
  std::set<uid_t> culprits = closer_.culprits();
  if (culprits == barred_) return;
  if (barred_.empty()) socket_mode_ = plain_mode_of(socket_file_);
  barred_ = std::move(culprits);
  if (socket_mode_ && bar_users(socket_file_, *socket_mode_, barred_) && !barred_.empty()) {
    spdlog::warn("user {} may not connect until the descriptors that it has passed are closed",
                 fmt::join(barred_, ", "));
  }
}

Result<> ClientServer::listen(const std::filesystem::path& file, uint32_t mode) {
  TRY(open(listener_, file, mode));
  socket_file_ = file;
  core_.node().on_stepping_down([this] {
    const Time now = std::chrono::steady_clock::now();
    for (const auto& session : sessions_)
      counting_memory(*session, [&] { session->step_down(now); });
  });
  return {};
}

void ClientServer::set_policy(AccessPolicy policy) {
  policy_ = std::move(policy);
  for (const auto& session : sessions_) session->apply(policy_);
}

void ClientServer::counting_memory(Session& session, auto work) {
  const size_t before = session.memory_bytes();
  work();
  held_bytes_ = held_bytes_ + session.memory_bytes() - before;
}

bool ClientServer::take_publishes(Time now) {
  find_awake_sessions();
  return admit_publishes(now);
}

Time ClientServer::next_look(Time now) const {
  return now < has_busy_publishers_until_ ? now + kBusyPublishersGap : Time::max();
}

// The publishes only join the controller's open batch. No link is read or written, so such a look
// costs a small part of what a turn does.
bool ClientServer::look_for_publishes(Time now) {
  for (const auto& session : sessions_) {
    if (session->profile().kind == ClientProfile::Kind::kPublisher)
      session->socket().expect_input();
  }
  return take_publishes(now);
}

// Where turns are long, a publish would only wait for a seal. Just that of a client which awaits no
// other answer is sealed at once, and so is worth a wake-up.
void ClientServer::choose_urgency(Session& session) {
  if (!session.has_published()) return;
  session.socket().set_urgent(core_.replica().pacer().long_interval() == 0s ||
                              !session.has_unanswered());
}

void ClientServer::feed_after_large_commit() {
  if (core_.delivered_bytes() - delivered_bytes_ <= kFeedBytesPerTurn) return;
  find_awake_sessions();
  const Time now = std::chrono::steady_clock::now();
  feed_by_priority(now);
  for (Session* session : hungry_subscribers()) feed_through_narrow_socket(*session, now);
}

Time ClientServer::serve(Time now) {
  if (listener_.has_callers) take_last_reports(now);
  if (!barred_.empty()) bar_culprits();
  Time wake = accept_clients(listener_, max_clients_, now);
  wake = std::min(wake, accept_clients(operator_listener_, max_clients_ + kOperatorPlaces, now));
  find_awake_sessions();
  for (Session* session : awake_) counting_memory(*session, [&] { session->acknowledge(now); });
  if (take_other_requests(now)) wake = now;
  if (admit_publishes(now)) wake = now;
  feed_subscribers(now);

  bool is_memory_wanted = false;
  bool has_finished = false;
  for (Session* session : awake_) {
    counting_memory(*session, [&] { wake = std::min(wake, session->end_turn(now)); });
    choose_urgency(*session);
    is_memory_wanted |= session->lacks_memory();
    has_finished |= session->finished();
  }
  if (has_finished) {
    take_last_reports(now);
    std::erase_if(sessions_, [this](const auto& session) {
      if (!session->finished()) return false;
      held_bytes_ -= session->memory_bytes();
      closer_.close(session->socket().release());
      return true;
    });
  }
  if (core_.refused_ids().has_any()) review_refused_ids();
  if (is_full()) wake = now;
  reclaim_memory(is_memory_wanted, now);
  return wake;
}

void ClientServer::add_to(WorkingSet& set) const {
  constexpr size_t kMostSessions = 8;
  if (sessions_.size() > kMostSessions) return;
  set.add(sessions_);
  for (const auto& session : sessions_) set.add(session);
}

void ClientServer::review_refused_ids() {
  RefusedIds& refused = core_.refused_ids();
  std::vector<RefusedIds::Client> with_input;
  for (const auto& session : sessions_) {
    if (refused.concerns(session.get()) && session->has_unread_input())
      with_input.push_back(session.get());
  }
  refused.review(with_input, listener_.has_callers);
}

void ClientServer::take_last_reports(Time now) {
  for (const auto& session : sessions_) {
    if (session->socket().gone())
      counting_memory(*session, [&] { session->take_last_reports(now); });
  }
}

void ClientServer::settle_publishes(std::string_view reason) {
  for (const auto& session : sessions_) {
    counting_memory(*session, [&] {
      session->settle_publishes(reason);
      session->socket().flush(std::chrono::steady_clock::now());
    });
  }
}

Time ClientServer::accept_clients(Listener& listener, size_t places, Time now) {
  if (listener.paused_until && now >= *listener.paused_until) {
    listener.paused_until.reset();
    loop_.change(listener.fd.get(), EPOLLIN);
  }
  for (size_t accepted = 0; listener.has_callers && accepted < kAcceptsPerTurn; ++accepted) {
    if (const size_t closing = closer_.waiting();
        closing > 0 && sessions_.size() + closing >= places) {
      bar_culprits();
      // Few threads are left once a user is barred, so each must be given many sockets. Idle
      // connections would otherwise leave room for only one.
      if (!barred_.empty() && closing < max_clients_ / 2 && !sessions_.empty()) {
        evict(choose_victim_for_connection(profiles()), "the node is short of descriptors", now);
        continue;
      }
      if (!closer_.close_all_waiting()) open_operator_socket(now);
      pause_accepting(listener, now + kCloserPatience);
      break;
    }
    if (Fd fd{::accept4(listener.fd.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      // A newcomer is never turned away, since it may be an operator.
      if (sessions_.size() >= max_clients_) {
        evict(choose_victim_for_connection(profiles()),
              fmt::format("the node has its limit of {} clients; close some, or share them",
                          max_clients_),
              now);
      }
      sessions_.push_back(std::make_unique<Session>(std::move(fd), policy_, core_, loop_, now));
      counting_memory(*sessions_.back(), [&] { sessions_.back()->take_last_reports(now); });
      continue;
    }
    listener.has_callers = false;
    if (errno == EAGAIN || errno == ECONNABORTED) break;
    // The whole machine is out of descriptors or memory. The caller stays in the backlog, and would
    // spin the loop.
    spdlog::warn("cannot accept a client: {}", std::strerror(errno));
    pause_accepting(listener, now + 1s);
  }
  return listener.paused_until.value_or(Time::max());
}

void ClientServer::pause_accepting(Listener& listener, Time until) {
  listener.has_callers = false;
  listener.paused_until = until;
  loop_.change(listener.fd.get(), 0);
}

// Idle connections cost a turn no more than this one look.
void ClientServer::find_awake_sessions() {
  awake_.clear();
  for (const auto& session : sessions_) {
    if (!session->is_asleep()) awake_.push_back(session.get());
  }
}

// Publishes go in the order of the fair queue. None may pass one that finds the controller busy,
// so many small messages cannot starve a large one either. Only one whose client will wait no
// longer is tried out of turn, and refused if it does not fit. So those that wait are not
// read, and hold no memory.
bool ClientServer::admit_publishes(Time now) {
  using Waiting = std::pair<FairQueue::FinishTime, size_t>;  // and the place in `awake_`
  std::priority_queue<Waiting, std::vector<Waiting>, std::greater<>> waiting;
  const auto line_up = [&](size_t place) {
    counting_memory(*awake_[place], [&] {
      const auto finish_time = awake_[place]->queue_publish(publishers_, now);
      if (finish_time) waiting.emplace(*finish_time, place);
    });
  };
  for (size_t place = 0; place < awake_.size(); ++place) line_up(place);

  size_t taken = 0;
  const uint64_t served_before = publishers_.served_bytes();
  std::optional<Session::Progress> obstacle;
  while (!waiting.empty() && taken < kPublishesPerTurn && !is_full()) {
    const size_t place = waiting.top().second;
    Session& session = *awake_[place];
    waiting.pop();
    if (obstacle && !session.goes_out_of_turn(*obstacle, now)) continue;
    Session::Progress progress{};
    counting_memory(session,
                    [&] { progress = session.take_publish(publishers_, held_bytes_, now); });
    if (progress == Session::Progress::kBusy || progress == Session::Progress::kNotReady)
      obstacle = progress;
    if (progress != Session::Progress::kTaken) continue;
    ++taken;
    choose_urgency(session);
    line_up(place);
  }
  if (waiting.empty() && !obstacle) publishers_.note_idle();
  if (publishers_.served_bytes() - served_before >= kBusyPublishBytes)
    has_busy_publishers_until_ = now + kBusyPublishersLinger;
  return taken > 0;
}

// One request from each client in rotation. Returns whether there may be more to do.
bool ClientServer::take_other_requests(Time now) {
  std::optional<Time> deadline;
  for (size_t waiting = 0; waiting < awake_.size() && !is_full();) {
    ++waiting;
    Session& session = *awake_[next_to_ask_++ % awake_.size()];
    Session::Progress progress{};
    counting_memory(session, [&] { progress = session.take_other_request(held_bytes_, now); });
    if (progress != Session::Progress::kTaken) continue;
    const Time taken_at = std::chrono::steady_clock::now();
    const Duration share = core_.replica().pacer().interval() / kOtherRequestsOneIn;
    deadline = deadline.value_or(taken_at + std::max(kOtherRequestsPerTurn, share));
    if (taken_at >= *deadline) break;
    waiting = 0;
  }
  return deadline.has_value();
}

void ClientServer::feed_subscribers(Time now) {
  feed_credit_ += kFeedBytesPerTurn;
  feed_by_priority(now);
  feed_credit_ = 0;

  // Then in rotation, so that those who rank last are not starved.
  const std::vector<Session*> hungry = hungry_subscribers();
  for (size_t fed = 0, work = 0; fed < hungry.size() && work < kFeedBytesPerTurn; ++fed) {
    work += feed(*hungry[next_to_feed_++ % hungry.size()], kFeedBytesInRotation, now);
  }
}

// A subscriber whose socket was full may have read it by the time the others have been fed, so this
// goes round until a round gets nowhere.
void ClientServer::feed_by_priority(Time now) {
  feed_credit_ += kFeedBytesPerDeliveredByte * (core_.delivered_bytes() - delivered_bytes_);
  delivered_bytes_ = core_.delivered_bytes();
  std::vector<Session*> ranked = hungry_subscribers();
  // Among equals the oldest connection goes first, so that a newcomer cannot displace it.
  std::ranges::stable_sort(ranked, {},
                           [now](Session* session) { return session->subscription().rank(now); });
  std::map<std::optional<uid_t>, size_t> work_for_user;
  for (const Session* session : ranked) work_for_user[session->user()] = 0;
  const size_t share = feed_credit_ / std::max<size_t>(work_for_user.size(), 1);
  // A user that has had less than an equal share gets the rest on top, so no crowd can starve it.
  const auto credit_of = [&](const Session& session) {
    return std::max(feed_credit_, share - std::min(share, work_for_user[session.user()]));
  };
  while (!ranked.empty()) {
    std::vector<Session*> again;
    for (Session* next : ranked) {
      Session& session = *next;
      if (credit_of(session) == 0) continue;
      const size_t work = feed(session, credit_of(session), now);
      feed_credit_ -= std::min(feed_credit_, work);
      work_for_user[session.user()] += work;
      if (work > 0 && session.is_hungry() && !session.subscription().waits_for_disk()) {
        again.push_back(&session);
      }
    }
    ranked = std::move(again);
  }
}

// A socket that cannot hold a whole commit has to be read while it is written, and on overloaded
// cores the subscriber gets to run only if the daemon sleeps. The sleep is paid for from the same
// credit as copying is, so it gives clients no more of the loop's time than they could take anyway.
void ClientServer::feed_through_narrow_socket(Session& session, Time now) {
  while (feed_credit_ > 0 && session.is_hungry() && session.subscription().is_live(now) &&
         session.socket().is_too_narrow()) {
    const Time began = std::chrono::steady_clock::now();
    session.socket().await_room(1us * (feed_credit_ / kFeedBytesPerMicrosecond));
    const size_t slept_us = (std::chrono::steady_clock::now() - began) / 1us;
    const size_t work = feed(session, feed_credit_, now);
    feed_credit_ -= std::min(feed_credit_, work + slept_us * kFeedBytesPerMicrosecond);
    if (work == 0 || session.subscription().waits_for_disk()) return;
  }
}

std::vector<Session*> ClientServer::hungry_subscribers() const {
  std::vector<Session*> hungry;
  std::ranges::copy_if(awake_, std::back_inserter(hungry), &Session::is_hungry);
  return hungry;
}

size_t ClientServer::feed(Session& session, size_t budget, Time now) {
  size_t work = 0;
  if (is_full() || !session.is_hungry()) return work;
  counting_memory(session, [&] { work = session.feed(budget, now); });
  return work;
}

// A publish is read only if it fits, so publishers that wait for the node never overfill the
// memory. What can is a reply that is larger than its socket, or a value that waits for the disk.
void ClientServer::reclaim_memory(bool is_wanted, Time now) {
  while (is_full() || is_wanted) {
    std::vector<ClientProfile> clients = profiles();
    if (is_full()) {
      for (ClientProfile& client : clients) {
        client.waits_for_node &= client.kind == ClientProfile::Kind::kPublisher;
      }
    }
    const std::optional<size_t> victim =
        is_full() ? choose_victim_for_memory(clients)
                  : choose_victim_for_request(clients, now - kStallPatience, kMostTopicBytes);
    if (!victim) return;
    evict(*victim,
          "this client has stalled or names many topics, and others need the memory it held; "
          "connect again",
          now);
    is_wanted = false;
  }
}

std::vector<ClientProfile> ClientServer::profiles() const {
  std::vector<ClientProfile> clients;
  clients.reserve(sessions_.size());
  for (const auto& session : sessions_) clients.push_back(session->profile());
  return clients;
}

void ClientServer::evict(size_t place, std::string_view reason, Time now) {
  if (warnings_.try_spend(now)) spdlog::warn("dropped a client: {}", reason);
  held_bytes_ -= sessions_[place]->memory_bytes();
  sessions_[place]->evict(reason, now);
  closer_.close(sessions_[place]->socket().release());
  sessions_.erase(sessions_.begin() + std::ptrdiff_t(place));
}

}  // namespace toruscast

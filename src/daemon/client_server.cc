#include "daemon/client_server.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

namespace toruscast {
namespace {

// The most that one turn does for clients. The links get theirs in between.
constexpr size_t kAcceptsPerTurn = 16;
constexpr size_t kRequestsPerTurn = 256;
constexpr size_t kFeedBytesPerTurn = 1 * MiB;
constexpr size_t kFeedBytesPerSubscriber = 256 * KiB;

}  // namespace

ClientServer::~ClientServer() {
  if (listener_) loop_.forget(listener_.get());
}

Result<> ClientServer::listen(const std::filesystem::path& file, uint32_t mode) {
  Result<Fd> listener = listen_at(file, mode, socket_file_);
  TRY(listener);
  listener_ = std::move(*listener);
  loop_.watch(listener_.get(), EPOLLIN, [this](uint32_t) { callers_waiting_ = true; });
  return {};
}

void ClientServer::counting_memory(Session& session, auto work) {
  const size_t before = session.memory_bytes();
  work();
  held_bytes_ = held_bytes_ + session.memory_bytes() - before;
}

Time ClientServer::serve(Time now) {
  Time wake = accept_clients(now);
  // Each step begins with room, so that none can starve another.
  const auto make_room = [&] {
    if (!is_full()) return;
    wake = now;
    for (const auto& session : sessions_) session->socket().shrink_input();
    keep_within_memory(now);
  };
  make_room();
  for (const auto& session : sessions_) {
    if (!is_full()) counting_memory(*session, [&] { session->acknowledge(); });
  }
  make_room();
  if (take_requests(now)) wake = now;
  make_room();
  feed_subscribers(now);
  if (is_full()) wake = now;
  for (const auto& session : sessions_) wake = std::min(wake, session->end_turn(now));
  std::erase_if(sessions_, [](const auto& session) { return session->finished(); });
  keep_within_memory(now);
  return wake;
}

void ClientServer::settle_publishes(std::string_view reason) {
  for (const auto& session : sessions_) {
    session->settle_publishes(reason);
    session->socket().flush(std::chrono::steady_clock::now());
  }
}

Time ClientServer::accept_clients(Time now) {
  if (accept_again_at_ && now >= *accept_again_at_) {
    accept_again_at_.reset();
    loop_.change(listener_.get(), EPOLLIN);
  }
  for (size_t accepted = 0; callers_waiting_ && accepted < kAcceptsPerTurn; ++accepted) {
    if (Fd fd{::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      admit(std::move(fd), now);
      continue;
    }
    callers_waiting_ = false;
    if (errno == EAGAIN || errno == ECONNABORTED) break;
    // Out of descriptors, most likely. The caller stays in the backlog, and would spin the loop.
    spdlog::warn("cannot accept a client: {}", std::strerror(errno));
    accept_again_at_ = now + 1s;
    loop_.change(listener_.get(), 0);
  }
  return accept_again_at_.value_or(Time::max());
}

// Connections that were opened and forgotten must not lock an operator out.
void ClientServer::admit(Fd fd, Time now) {
  auto session = std::make_unique<Session>(std::move(fd), policy_, core_, loop_, now);
  if (sessions_.size() >= kMaxClients) {
    const std::string full =
        fmt::format("the node has its limit of {} clients; close some, or share them", kMaxClients);
    if (!evict_stalest([](const Session& other) { return !other.has_spoken(); }, full, now)) {
      session->say_goodbye(full);
      session->socket().flush(now);
      return;
    }
  }
  sessions_.push_back(std::move(session));
}

// One request from each client in turn. A publish that finds the controller busy is first in line
// next time, and none may pass it, so neither a flood nor many small messages can starve it.
bool ClientServer::take_requests(Time now) {
  size_t taken = 0;
  std::optional<size_t> first_in_line;
  for (size_t waiting = 0; waiting < sessions_.size() && taken < kRequestsPerTurn && !is_full();) {
    const size_t place = next_to_ask_++ % sessions_.size();
    Session& session = *sessions_[place];
    Session::Progress progress{};
    counting_memory(session, [&] { progress = session.take_request(now, !first_in_line); });
    if (progress == Session::Progress::kBusy) first_in_line = place;
    waiting = progress == Session::Progress::kTaken ? 0 : waiting + 1;
    taken += progress == Session::Progress::kTaken;
  }
  next_to_ask_ = first_in_line.value_or(next_to_ask_);
  return taken > 0;
}

void ClientServer::feed_subscribers(Time now) {
  size_t read = 0;
  for (size_t fed = 0; fed < sessions_.size() && read < kFeedBytesPerTurn && !is_full(); ++fed) {
    Session& session = *sessions_[next_to_feed_++ % sessions_.size()];
    counting_memory(session, [&] { read += session.feed(kFeedBytesPerSubscriber, now); });
  }
}

void ClientServer::keep_within_memory(Time now) {
  while (true) {
    held_bytes_ = 0;
    for (const auto& session : sessions_) held_bytes_ += session->memory_bytes();
    if (held_bytes_ <= kAllClientsBytes) return;
    if (evict_stalest([](const Session& session) { return session.is_stalled(); },
                      "too many clients are stalled, and this one for longest; connect again",
                      now)) {
      continue;
    }
    evict_stalest([](const Session& session) { return session.memory_bytes() > 0; },
                  "too many large requests are waiting, and this one for longest; connect again",
                  now);
  }
}

bool ClientServer::evict_stalest(bool (*candidate)(const Session&), std::string_view reason,
                                 Time now) {
  std::unique_ptr<Session>* stalest = nullptr;
  for (auto& session : sessions_) {
    if (!candidate(*session)) continue;
    if (!stalest || session->socket().last_active() < (*stalest)->socket().last_active()) {
      stalest = &session;
    }
  }
  if (!stalest) return false;
  spdlog::warn("dropped a client: {}", reason);
  (*stalest)->say_goodbye(reason);
  (*stalest)->socket().flush(now);
  sessions_.erase(sessions_.begin() + (stalest - sessions_.data()));
  return true;
}

}  // namespace toruscast

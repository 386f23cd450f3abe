#include "daemon/supervisor.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

namespace toruscast {

// Soon enough that the watchdog survives a queue which is full most of the time.
constexpr Duration kRetryAfter = 100ms;

Supervisor::Supervisor() {
  const char* const address = std::getenv("NOTIFY_SOCKET");
  if (!address || (address[0] != '/' && address[0] != '@')) return;
  address_ = address;
  if (address_.size() > sizeof sockaddr_un::sun_path) return;
  if (address_[0] == '@') address_[0] = '\0';
  socket_ = Fd(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));

  if (const char* const watchdog = std::getenv("WATCHDOG_USEC")) {
    const std::chrono::microseconds limit(std::atoll(watchdog));
    if (limit > 0s && limit < 1h) period_ = std::clamp<Duration>(limit / 4, 10ms, period_);
  }
}

Time Supervisor::step(const Replica& node, Time now) {
  if (!socket_) return Time::max();
  if (now < next_) return next_;
  if (owes_ready_) announce_start();
  const bool is_sent = !owes_ready_ && send("WATCHDOG=1\nSTATUS=" + node.status(now).headline());
  return next_ = now + (is_sent ? period_ : std::min(period_, kRetryAfter));
}

// False if the supervisor's queue is full, or it is not there. It must never stop the node.
bool Supervisor::send(std::string_view news) const {
  if (!socket_) return false;
  sockaddr_un address{.sun_family = AF_UNIX};
  address_.copy(address.sun_path, address_.size());
  return ::sendto(socket_.get(), news.data(), news.size(), 0,
                  reinterpret_cast<const sockaddr*>(&address),
                  offsetof(sockaddr_un, sun_path) + address_.size()) >= 0;
}

}  // namespace toruscast

// What systemd is told, by its protocol sd_notify(3). Without NOTIFY_SOCKET it does nothing.
#pragma once

#include "base/fd.h"
#include "replica/replica.h"

namespace toruscast {

class Supervisor {
 public:
  Supervisor();

  // Once clients can connect. Catching up depends on other nodes, and must not hold up a boot.
  void announce_start() { owes_ready_ = !send("READY=1"); }
  void announce_stop() const { send("STOPPING=1"); }
  // Feeds the watchdog, so only the event loop may call it. It also repeats what the supervisor
  // could not take. Returns when it is next due.
  Time step(const Replica& node, Time now);

 private:
  bool send(std::string_view news) const;

  std::string address_;
  Fd socket_;
  Duration period_ = 5s;
  Time next_{};
  bool owes_ready_ = false;
};

}  // namespace toruscast

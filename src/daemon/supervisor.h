// What systemd is told, by its protocol sd_notify(3). Without NOTIFY_SOCKET it does nothing.
#pragma once

#include "assembly/assembly.h"
#include "base/fd.h"

namespace toruscast {

class Supervisor {
 public:
  Supervisor();

  // Once clients can connect. Catching up depends on other nodes, and must not hold up a boot.
  void announce_start() const { send("READY=1"); }
  void announce_stop() const { send("STOPPING=1"); }
  // Feeds the watchdog, so only the event loop may call it. Returns when it is next due.
  Time step(const Assembly& node, Time now);

 private:
  void send(std::string_view news) const;

  std::string address_;
  Fd socket_;
  Duration period_ = 5s;
  Time next_{};
};

}  // namespace toruscast

#pragma once

#include <csignal>

namespace toruscast {

// The signals that ask a program to stop cleanly.
inline sigset_t stop_signal_set() {
  sigset_t stops;
  sigemptyset(&stops);
  sigaddset(&stops, SIGTERM);
  sigaddset(&stops, SIGINT);
  return stops;
}

}  // namespace toruscast

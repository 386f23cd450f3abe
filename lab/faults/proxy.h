// Stands in for one cable: a TCP proxy through which a node dials its neighbour.
#pragma once

#include <netinet/in.h>

#include <deque>
#include <list>
#include <memory>
#include <thread>

#include "base/fd.h"
#include "lab/faults/tamperer.h"

namespace toruscast::lab {

class Proxy {
 public:
  // `target` is "a.b.c.d:port". It forwards, on a thread of its own, until it is destroyed.
  static Result<std::unique_ptr<Proxy>> open(const std::string& target, Tamperer, const RunClock&);

  const std::string& address() const { return address_; }
  void request_stop() { thread_.request_stop(); }

 private:
  // One direction of a connection.
  struct Pipe {
    std::deque<std::pair<RunTime, Bytes>> chunks;  // each with its time of arrival
    size_t queued_bytes = 0;
    Bytes last_chunk;
    bool ended = false;

    bool has_room() const;
    void push(RunTime arrival, Bytes chunk);
    bool flush(int socket, RunTime now);  // false if the socket is broken
  };
  struct Connection {
    std::array<Fd, 2> sockets;
    std::array<Pipe, 2> from;  // what was read from each socket
  };

  Proxy(Tamperer tamperer, const RunClock& clock) : tamperer_(std::move(tamperer)), clock_(clock) {}

  void run(std::stop_token stop);
  void wait(RunTime now);
  void accept_all();
  void inject(RunTime now);
  bool forward(Connection& connection, size_t side, RunTime now);

  Tamperer tamperer_;
  const RunClock& clock_;
  sockaddr_in target_{};
  Fd listener_;
  std::string address_;
  std::list<Connection> connections_;
  size_t forgeries_ = 0;
  std::jthread thread_;
};

}  // namespace toruscast::lab

// One node of the cheapest broadcast that we know how to write: one copy of each message goes down
// its source's shortest-path tree, with no cryptography and no vote.
#pragma once

#include <deque>
#include <thread>

#include "lab/fleet/floor_links.h"
#include "lab/load/arrivals.h"
#include "lab/run/floor_log.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// One thread passes messages on, and another writes them, so that the disk never delays a link. The
// first blocks on no socket and always reads, so full sockets around a ring cannot deadlock. In
// return its queues are bounded only by the run's traffic.
class FloorNode {
 public:
  // The log must have been created. Every path takes its steps along `last_axis` last.
  FloorNode(const Scenario&, NodeId, size_t last_axis, FloorLinks, FloorLog&, const RunClock&);

  // These may be called while it runs.
  size_t durable_messages() const { return durable_messages_; }
  std::optional<Duration> cpu_time();

  // Gives the first error of the disk or a link. Call it before the functions below.
  Result<> stop();
  const Arrivals& arrivals() const { return arrivals_; }
  uint64_t bytes_received() const { return bytes_received_; }

 private:
  // On a link, a message is its number and then its payload, whose size every node knows.
  using Header = uint64_t;
  using Chunk = std::shared_ptr<uint8_t[]>;

  // It stays where it was received until every child's socket and the log have taken it.
  struct Frame {
    size_t message;
    ByteSpan bytes;
    Chunk chunk;
  };
  struct Inbox {
    Chunk chunk;
    std::span<uint8_t> rest;  // of the chunk, from the first byte that is in no frame yet
    size_t filled = 0;        // of `rest`

    // Enough to complete the next frame.
    std::span<uint8_t> room();
  };
  struct Link {
    Fd socket;
    Inbox inbox;
    std::deque<Frame> unsent;
  };

  Result<> relay(std::stop_token stop);
  Result<> receive(Link& link);
  RunTime publish_what_is_due();
  void route(Inbox& inbox, size_t message);
  void send(Link& link);
  Result<> write(std::stop_token stop);

  const Scenario& scenario_;
  FloorLog& log_;
  const RunClock& clock_;

  // The relaying thread's.
  std::vector<Link> links_;
  std::map<Source, std::vector<Port>> children_;
  std::deque<size_t> unpublished_;
  Inbox own_inbox_;
  std::vector<Frame> routed_;  // in this turn
  uint64_t bytes_received_ = 0;
  Result<> relay_outcome_;

  std::mutex mutex_;
  std::condition_variable_any has_unwritten_;
  std::vector<Frame> unwritten_;

  // The writing thread's.
  Arrivals arrivals_;
  std::atomic<size_t> durable_messages_ = 0;
  Result<> write_outcome_;

  std::jthread writer_;
  std::jthread relayer_;
};

}  // namespace toruscast::lab

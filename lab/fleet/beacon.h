// How the machines of a run keep in step: twenty times a second each sends a datagram to the first,
// which answers. Both hold times and counts, and never a command.
#pragma once

#include <thread>

#include "lab/fleet/checkpoint.h"
#include "lab/fleet/clock_follower.h"

namespace toruscast::lab {

// The first host keeps the time, and starts it when all are ready. It holds nothing that the others
// cannot tell it again, so it may be lost and come back like any other.
class Beacon {
 public:
  // Datagrams with another `run_id` are ignored.
  Beacon(const Scenario&, const Roster&, uint64_t run_id, Books&);

  // Returns once it knows whether the run is under way. With a checkpoint it knows that even if
  // all machines have been lost. The path may be empty.
  Result<> open(const Path& checkpoint);
  // If it was: when the others last heard from this machine.
  std::optional<RunTime> away_since() const;

  // From kReady on it posts this machine's notices.
  void reach(Milestone);
  bool all_have_reached(Milestone) const;
  Result<> await_start();

  // Is told when the first host has been silent for a while, and when it is heard again.
  void on_silence(std::function<void(RunTime since)> began, std::function<void()> ended);
  ClockFollower follower() const;

 private:
  // Followed by the notices. All machines run one program, so it goes as it lies in memory.
  struct Header {
    uint64_t run_id = 0;
    uint64_t sender = 0;
    Time asked;                  // by the asker's clock, and echoed in the answer
    RunTime now = kNever;        // kNever until the sender's clock has started
    RunTime heard_you = kNever;  // when the sender last heard the receiver taking part
    Milestone reached{};         // in an answer: by every host
    bool taking_part = false;
  };
  struct Peer {
    Milestone reached{};
    RunTime heard = kNever;
  };

  bool keeps_time() const { return roster_.own_place() == 0; }
  Milestone slowest() const;
  void resume(const Checkpoint::Contents& saved);
  void keep_checkpoint(std::stop_token stop);
  void listen(std::stop_token stop);
  void beat();
  void receive();
  void answer(const Header& question, const sockaddr_in& asker);
  void follow(const Header& answer, Time arrived);
  void send(size_t host, const sockaddr_in& address, Time asked);
  void start_clock(Time zero);
  Result<> await(const std::function<bool()>& done, Duration patience, std::string_view what);

  const Roster& roster_;
  const uint64_t run_id_;
  RunClock& clock_;
  Fd socket_;

  mutable std::mutex mutex_;
  Bulletin bulletin_;
  ClockFollower follower_;
  std::vector<Peer> peers_;  // by place. Only the first host hears from all
  bool introduced_ = false;
  bool started_ = false;
  bool silent_ = false;
  std::optional<RunTime> away_since_;
  std::function<void(RunTime)> silence_began_;
  std::function<void()> silence_ended_;
  std::optional<Checkpoint> checkpoint_;
  std::jthread checkpoint_thread_;
  std::jthread thread_;
};

}  // namespace toruscast::lab

// Fetches the state that this node lacks from its neighbours, and answers them in turn. It has no
// sockets, threads or clock, and while nothing is lacking it sends nothing.
#pragma once

#include "base/limits.h"
#include "base/rate_limit.h"
#include "broadcast/service.h"
#include "state/inquiry.h"

namespace toruscast::state {

class Courier final : public Service {
 public:
  // The settings must outlive it.
  Courier(const Settings& settings, Keeper& keeper, Links& links);

  FrameRange frames() const override { return StateFrames::kRange; }
  bool receive(Port port, ByteSpan frame) override;
  void link_up(Port port) override;
  void link_down(Port port) override;
  Time step(Time now) override;
  // Whether rows or values are lacking.
  bool is_fetching() const;

 private:
  // A neighbour can make this node queue one question for rows, and one batch of those for values.
  struct Peer {
    bool up = false;
    std::optional<RowsWanted> wants_rows;
    std::deque<ValueWanted> wants_values;
    int looks_at_disk = 0;           // for the first of those, which was not at hand
    size_t owed_values = 0;          // it has been asked, so this many ValueSent are worth a hash
    bool has_answered = false;       // all of a batch, since the last step
    size_t largest_value_bytes = 0;  // of the true values in that batch
    bool is_clogged = false;         // a question for rows may still wait in the link's full queue
    Time ask_at = Time::min();
    RateLimit allowance = RateLimit::per_second(kReplayBytesPerS, kStateBurstBytes);
    Time free_values_earned_at = Time::min();  // When it will have all of them again.
  };

  void take(Port port, const RowsWanted& wanted);
  void take(Port port, const ValueWanted& wanted);
  void take(Port port, const RowsSent& page);
  void take(Port port, const ValueSent& sent);
  void check_next_tables();
  void watch_progress(Time now);
  Time answer(Port port, Time now);
  bool is_next_value_at_hand(Peer& peer);
  bool take_free_value(Peer& peer, Time now) const;
  Time ask_for_rows(Port port, Time now);
  Time ask_for_values(Port port, Time now);
  std::optional<ValueWanted> next_lacking(Time now);

  Keeper& keeper_;
  Links& links_;
  Witnesses witnesses_;
  std::vector<Peer> peers_;         // by port
  std::vector<Inquiry> inquiries_;  // by port
  // Where the search for a lacking value goes on.
  Source last_checked_;
  Source last_source_;
  std::map<Source, Slot> last_asked_;
  Time look_at_ = Time::min();  // for values that are lacking
  uint64_t gaps_seen_ = 0;
  // The fewest unproven tables, and then lacking values, since the last gap; and since when.
  std::optional<std::pair<size_t, size_t>> least_lacking_;
  Time progress_at_;
  Time watch_at_ = Time::min();
  bool questioned_ = false;
};

}  // namespace toruscast::state

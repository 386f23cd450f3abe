// The part of back-pressure that holds large values back. See docs/design/back-pressure.md.
#pragma once

#include <optional>

#include "rollcall/byte_offsets.h"
#include "rollcall/shared_rate.h"

namespace toruscast::rollcall {

// A node may lack a share of the values that the others keep. Past that the next value waits: for
// one or two nodes only until the site's declared rate has paid for the earlier ones, and for more
// nodes until the guaranteed rate has.
//
// Values are counted apart from the entries, because one may be worth many seconds of the declared
// rate. A liar could otherwise stop all messages for that long.
class ValueWindow {
 public:
  struct Share {
    uint64_t bytes = UINT64_MAX;
    size_t count = SIZE_MAX;
    uint64_t headroom_bytes = UINT64_MAX;  // that the nodes keep of this source beyond `bytes`
  };
  struct Rates {
    double guaranteed_bytes_per_s = 0;
    double site_bytes_per_s = 0;
    double own_part = 1;  // of the site's rate
  };

  ValueWindow(size_t nodes, Rates rates)
      : nodes_(nodes), rates_(rates), guarantee_(rates.guaranteed_bytes_per_s) {}

  void set_rates(Rates rates);
  // Until the next set_rates(). It is lower while nodes could not take the configured one.
  void set_guarantee(double bytes_per_s) { guarantee_.set_rate(bytes_per_s); }
  void set_share(Share share) { share_ = share; }

  // Of the values that are offered, and that no message names yet.
  void set_under_way(uint64_t bytes) { under_way_bytes_ = bytes; }
  // A message of this controller names a value of so many bytes.
  void note_value(Seq seq, uint64_t bytes);
  void note_other_value(uint64_t bytes);
  // The entries of all controllers use the site's rate too.
  void note_entries(size_t bytes);
  // Lets the site's rate pay for what has been sent. Returns how much of the time has gone to
  // values, and so is not left for entries. That is at most half, unless the values are overdue.
  SharedRate::Times pay(Duration passed);
  // A value goes when the logs trim its message. So those that the site's rate has not paid for are
  // overdue once the offset has grown by this much since.
  void note_offset(uint64_t offset, uint64_t most_growth);

  // The node has every value up to this seq. If it is back from an outage, it holds nothing back
  // unless it loses yet more ground. `most_bytes` may lower its share.
  void note_position(NodeId node, Seq position, bool is_back, uint64_t most_bytes = UINT64_MAX);
  void note_gone(NodeId node);
  // The bytes of the values after this seq, where a small one counts for its place in the share.
  uint64_t bytes_after(Seq position) const { return sent_.end() - sent_.after(position); }

  // `hidden` is the position of a further node, which never counts as one of three.
  bool may_send(size_t fault_budget, std::optional<Seq> hidden = {}) const;
  // The nodes that lack all that they may.
  std::vector<NodeId> laggards() const;
  bool is_laggard(NodeId id) const;

 private:
  struct Node {
    uint64_t position = 0;     // an offset in `sent_`
    uint64_t allowed_lag = 0;  // if that is more than its share
    uint64_t most_bytes = UINT64_MAX;
  };

  uint64_t unproven_bytes() const;

  const size_t nodes_;
  Rates rates_;
  Share share_;
  ByteOffsets sent_;
  Seq last_sent_;
  uint64_t under_way_bytes_ = 0;
  std::vector<Node> positions_;  // by node; empty until the first value
  TokenBucket guarantee_;
  // The bytes that the site's rate has yet to pay for.
  double own_debt_ = 0;
  double others_debt_ = 0;
  double entries_debt_ = 0;
  // What is left of the values' debt as it was at that offset.
  double oldest_debt_ = std::numeric_limits<double>::max();
  std::optional<uint64_t> oldest_debt_offset_;  // none for what is owed at the start
  bool are_values_overdue_ = false;
};

}  // namespace toruscast::rollcall

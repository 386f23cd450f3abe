// What a controller asks of the sentinels at every start. See "Restarting" in
// docs/design/consensus.md.
#pragma once

#include "broadcast/stream.h"
#include "fetch/chain_walk.h"

namespace toruscast {

// Whether a quorum have stated, since this node started, nothing that lies outside its log and
// `tail`. The tail is a chain of undecided entries that goes on from that log.
bool is_fresh_on(Context& context, const Stream& stream, const ChainWalk& tail);

// The neighbours cannot show that they have not come back from one backup with their controller.
// So it seals nothing until it is fresh on the chain that it has adopted, which lets such a block
// catch up instead of forking. And it takes no publishes until its closing entry is settled, which
// leaves too few sentinels for any rival to settle afterwards.
class RestartCheck {
 public:
  RestartCheck(Context& context, const Stream& stream, Time now)
      : context_(context), stream_(stream), waiting_since_(now) {}

  // The tail is the undecided part of the chain that the controller would adopt.
  bool may_adopt(const ChainWalk& tail);
  // Call it in every step from then on, with the closing entry and the last one that is sealed.
  void follow(Index closing, Index head);
  bool may_publish() const { return has_passed_; }
  // The sentinels have another history of the stream, or a longer one.
  bool is_outvoted() const { return is_outvoted_; }

  // The operator's consent to do without a quorum, for this start. It is refused until the wait has
  // lasted, and while the sentinels that are heard know better.
  bool force();
  // Why may_adopt() or may_publish() says no.
  std::string obstacle() const;

 private:
  bool could_be_forced() const;
  Index logged_elsewhere() const;
  bool has_dissent() const;

  Context& context_;
  const Stream& stream_;
  Time waiting_since_;
  bool has_adopted_ = false;
  bool has_passed_ = false;
  bool is_outvoted_ = false;
  // More sentinels than may lie have entries outside the chain that it is about to adopt.
  bool may_lack_entries_ = false;
  bool forced_ = false;
};

}  // namespace toruscast

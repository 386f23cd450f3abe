// How an acceptor joins the others on entries that their dead controller never got to it.
#pragma once

#include "consensus/acceptor_log.h"
#include "fetch/chain_walk.h"

namespace toruscast {

// It fetches the entries from its peers, and then does just what it would have done had the
// controller's own Accepts come late. The countersignature shows that the controller made them. So
// this allows nothing that the controller could not have brought about by itself.
class LateAccept {
 public:
  LateAccept(Context& context, Stream& stream, AcceptorLog& log)
      : context_(context), stream_(stream), log_(log) {}

  // Other acceptors have said Accepted of this entry, and they are too few.
  void begin(const EntryId& entry);
  // True if it was the one that was wanted.
  bool receive(const Fetched& fetched);
  // Stages the chain once it is whole. Until then it returns the entry to be fetched.
  std::optional<Index> step();
  bool is_busy() const { return !chain_.empty() || chain_.wanted().index > Index(); }
  void give_up() {
    if (is_busy()) chain_ = {};
  }

 private:
  bool add(EntryPtr entry);
  bool may_vouch_for(const Entry& last) const;
  void stage();

  Context& context_;
  Stream& stream_;
  AcceptorLog& log_;

  ChainWalk chain_;
  Time moved_at_;
  EntryValidator validator_{context_.settings, stream_.controller()};
};

}  // namespace toruscast

// A controller's own end of its stream.
#pragma once

#include "consensus/dedup_cache.h"
#include "consensus/recovery.h"
#include "consensus/replicator.h"
#include "consensus/stamper.h"

namespace toruscast {

// It recovers, and then leads: it seals the messages of each step into an entry, proposes that to
// its neighbours, and logs it once a majority of them know it to be committed.
class Proposer {
 public:
  Proposer(Context& context, Stream& stream, Time now);

  void link_down(Port port);
  // Each is null outside its own phase.
  Recovery* recovery() { return recovery_ ? &*recovery_ : nullptr; }
  Replicator* replicator() { return replicator_ ? &*replicator_ : nullptr; }

  tl::expected<Seq, Refusal> publish(const MessageView& message);
  // Begins a new chain of publish ids. Returns false unless missing ids are all that it waits for.
  bool forget_ids();
  void set_stamper(Stamper& stamper) { stamper_ = &stamper; }

  // Returns when to call it again.
  Time step(Time now);

  Source source() const { return stream_.source(); }
  bool is_forked() const { return replicator_ && replicator_->is_forked(); }
  // Why it takes no publishes, if it does not.
  std::optional<std::string> obstacle() const;
  // Why it takes no publishes with an id, if it does not.
  std::optional<std::string> obstacle_to_ids() const { return ids_.obstacle(); }

 private:
  void lead(Recovery::Outcome outcome);
  bool resume_stamper();
  void seal(bool forget_ids = false);
  void propose(EntryPtr entry);
  void commit();
  Header next_header() const;

  Context& context_;
  Stream& stream_;
  std::deque<EntryPtr> proposed_;  // not yet in the log
  Bytes batch_;                    // the messages admitted since the last seal
  uint32_t batch_count_ = 0;
  size_t batch_uncompressed_size_ = 0;
  Bytes scratch_;  // for compress(): at most twice kMaxDataBytes
  std::optional<Recovery> recovery_;
  std::optional<Replicator> replicator_;
  Incarnation incarnation_;
  Index closing_;     // the entry with which this incarnation began
  Lsn recovered_at_;  // all that it had said before this start is in its log
  DedupCache ids_;
  Stamper* stamper_ = nullptr;
};

}  // namespace toruscast

// A controller's own blobs, from the start of a publish until its message may be proposed.
#pragma once

#include <deque>
#include <list>

#include "blobs/blob_service.h"

namespace toruscast::blobs {

// One publish of a large value.
struct Outgoing {
  enum Phase {
    kQueued,      // behind other publishes
    kAllocating,  // waits for room on the disk
    kUploading,   // the caller is to fill the files of `id`, and then call finish_upload()
    kUploaded,    // waits until the controller knows its state, and the nodes have caught up
    kRenaming,
    kOffered,
    kSafe,  // enough nodes have synced it, so its message may be proposed
    kSent,  // its message has no receipts that count, and it waits to be offered again
    kFailed,
  };

  // The one rule for whether a publish may be acknowledged as far as its value goes. Ask it of the
  // result of Outbox::confirm(), at the moment of the answer. It is true while a quorum of the
  // sentinels vouch for the whole value, or a majority of the neighbours if it need not settle.
  // False means that their words are being collected, and an error that they will not come.
  Result<bool> is_on_a_quorum(Time now) const {
    if (phase == kFailed) return tl::unexpected(error);
    return now < quorum_until;
  }

  BlobId id;  // until the bytes are known, a stand-in of the same size
  bool must_settle = false;
  Phase phase = kQueued;
  std::string error;
  bool lacks_room = false;     // that is why it has failed
  bool is_over_limit = false;  // that on state is why it has failed
  uint64_t sent_bytes = 0;     // that a majority of the neighbours have

  // The rest is for the Outbox alone.
  Time quorum_until = Time::min();
  // Until then, no node that has vouched for it can have let its offer lapse.
  Time vouched_until = Time::max();
  bool has_sentinels = false;  // a quorum of them is among those nodes
  Seq seq;                     // of its message, for a result of confirm()
  std::optional<Digest> slot;
  std::optional<BlobRef> ref;  // once the bytes are known
  bool is_copy = false;
  uint64_t uncounted_bytes = 0;
  std::weak_ptr<Outgoing> self;
  bool waits_for_state = false;
  bool is_held = false;  // in the store
  uint64_t ticket = 0;
  size_t confirmations = 0;  // by neighbours and sentinels
  Time offered_at;
  Time progress_at;

  bool is_sent() const { return seq > Seq(); }
};

// The message follows its blob, and is proposed only when the blob is on a majority of the
// neighbours, and if it must settle first, on a quorum of the sentinels. So no other message of the
// controller ever waits behind the bytes.
class Outbox {
 public:
  // Has the controller seal an entry with these offers. False if it cannot just now.
  using Propose = std::function<bool(const BlobOffers&)>;
  // How many sentinels make a quorum, whether so many are being heard, and the last of this
  // controller's messages that has settled.
  struct QuorumView {
    size_t size;
    bool is_heard;
    Seq settled;
  };

  // What a value waits for before it is offered.
  struct Gates {
    // Whether the store knows every value of this controller's state, apart from that key's.
    std::function<bool(const Digest& slot)> knows_state = [](const Digest&) { return true; };
    // Whether back-pressure lets another value go, beside so many bytes of those that it has let go
    // and whose messages are yet to follow.
    std::function<bool(uint64_t)> may_send = [](uint64_t) { return true; };
  };

  // All of these must outlive it.
  Outbox(const Settings& settings, Source source, BlobStore& store, BlobService& service,
         BlobDisk& disk, Propose propose);
  Gates& gates() { return gates_; }

  // Drop the result to end the publish, and before the Outbox. `slot` is the key's, on a state
  // topic.
  std::shared_ptr<Outgoing> begin(uint64_t size, std::optional<Digest> slot, bool must_settle,
                                  Time now);
  // The same for state that is taken over, which a limit that was lowered since does not bind.
  // It may pass the limit by `uncounted_bytes`, but never past the twofold that every node takes.
  std::shared_ptr<Outgoing> begin_copy(const BlobRef& ref, const Digest& slot, Time now,
                                       uint64_t uncounted_bytes = 0);
  void finish_upload(const std::shared_ptr<Outgoing>& outgoing, const BlobRef& ref);
  // The value's message has been admitted under `seq`, which for a retry is the first try's. While
  // the result lives, the nodes' words are collected whenever they are lacking or too old.
  // `first_round` is what has brought the value to kSafe, or null if its bytes were only hashed.
  std::shared_ptr<const Outgoing> confirm(const BlobRef& ref, Seq seq, bool must_settle,
                                          const Outgoing* first_round, Time now);
  // Whether this run has seen that message and its value on a quorum of the sentinels together.
  bool was_on_a_quorum(Seq seq) const { return std::ranges::binary_search(confirmed_, seq); }
  // The machine has been suspended, and its clock may not show that.
  void note_suspension(Duration length);

  bool is_idle() const { return outgoing_.empty() && propose_at_ == Time::max(); }
  // Returns when to call it again.
  Time step(QuorumView quorum, Time now);

 private:
  struct Holders {
    uint64_t sent_bytes = 0;
    // Those that have synced the blob, and those that will not keep it.
    size_t neighbours = 0;
    size_t sentinels = 0;
    size_t full_neighbours = 0;
    size_t full_sentinels = 0;
    std::set<NodeId> full_nodes;
    size_t busy_neighbours = 0;  // they have the offer, and wait for room or for the source's rate
  };

  std::shared_ptr<Outgoing> enqueue(Outgoing request, Time now);
  void check_state_limit(Outgoing& outgoing);
  bool has_lost_room(Outgoing& outgoing);
  uint64_t bytes_under_way() const;
  void pass_gates(Outgoing& outgoing);
  void wait_at_gates(Outgoing& outgoing, Time now);
  void rename(Outgoing& outgoing);
  void admit(Time now);
  void offer(Outgoing& outgoing);
  void remember_confirmed(Outgoing& outgoing);
  void await_receipts(Outgoing& outgoing, Time now);
  Time offer_again(Outgoing& outgoing, QuorumView quorum, Time now);
  bool waits_for_other_offer(const Outgoing& outgoing) const;
  void renew_tickets();
  void vacate(Outgoing& outgoing);
  void end(Outgoing& outgoing);
  Time judge(Outgoing& outgoing, QuorumView quorum, Time now);
  Holders count_holders(const Outgoing& outgoing) const;
  bool propose(Time now);

  const Settings& settings_;
  const Source source_;
  BlobStore& store_;
  BlobService& service_;
  BlobDisk& disk_;
  const Propose propose_;
  std::list<Outgoing> outgoing_;  // oldest first
  Gates gates_;
  // The tickets of state whose publishes have ended, and whose messages may be on their way.
  std::map<BlobId, uint64_t> unlogged_state_;
  std::deque<Seq> confirmed_;  // in order, and as many as the controller remembers ids
  uint64_t serial_;            // of the last stand-in or ticket
  Time propose_at_ = Time::max();
  Time stepped_at_;
};

}  // namespace toruscast::blobs

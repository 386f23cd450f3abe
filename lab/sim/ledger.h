// The truth about a run: what clients offered, and what any node has ever decided. It is kept
// outside the nodes, so no crash makes it forget.
#pragma once

#include <map>
#include <set>

#include "lab/disk/sector_pool.h"
#include "lab/sim/clock.h"
#include "lab/sim/manifest_audit.h"
#include "lab/sim/quorum_audit.h"
#include "lab/sim/supply_tracker.h"
#include "lab/sim/value_audit.h"
#include "wire/transaction.h"

namespace toruscast::lab {

using MessageId = uint64_t;

// Pooled content is random too, but is cut from content_pool().
enum class Content : uint8_t { kRandom, kCompressible, kPooled };
const SectorPool& content_pool();

// A message's contents follow from its id, its size and its kind of content.
struct Message {
  std::string key;
  Bytes data;
  bool has_publish_id = false;
  Bytes transaction{};  // if it is one. The key is then only its publish id
  bool wants_early_answer = false;
  std::shared_ptr<const blobs::Value> value{};  // if it has a large one
  Bytes blob{};                                 // the attribute that names that value
  Origin origin{};

  MessageView view() const;
};

// How much a run has exercised the signing of several entries at once.
struct StretchCounts {
  uint64_t sealed = 0;     // stretches of two entries or more
  uint64_t cut_short = 0;  // those of which only the first few entries were decided
  uint64_t deaths_while_sealing = 0;
};

class SimLedger {
 public:
  explicit SimLedger(Clock& clock) : clock_(clock) {}

  MessageId offer(Source source, size_t bytes, bool has_publish_id,
                  Content content = Content::kRandom);
  MessageId offer(Source source, const Transaction& transaction);
  MessageId offer(Source source, std::shared_ptr<const blobs::Value> value, bool has_publish_id);
  void ask_for_early_answer(MessageId id) { offers_[id].message.wants_early_answer = true; }
  const Message& message(MessageId id) const { return offers_[id].message; }
  Seq seq_of(MessageId id) const { return offers_[id].seq; }  // 0 until it is decided
  bool is_acknowledged_state(MessageId id) const { return offers_[id].is_acknowledged_state; }
  std::optional<Time> acknowledged_at(MessageId id) const { return offers_[id].acknowledged_at; }

  void decided(NodeId node, const EntryPtr& entry);
  // The node has leapt from `from` to this entry, and is about to decide it. That settles the
  // entries in between too, which may be committed although no node has decided them.
  void settle_leapt_over(NodeId node, Index from, const Entry& next);
  void shown_to_subscriber(NodeId node, const Entry& entry);
  void acknowledged(Source source, MessageId id, Seq seq, bool is_state = false);
  void note_read() { ++reads_; }
  uint64_t reads() const { return reads_; }
  // A controller has sent this entry to a neighbour. It may never be decided.
  void proposed(ByteSpan entry);
  // An acceptor that has kept its disk has put this entry into its own tree. That is final: no
  // other entry may ever be voted for in that place, or decided.
  void voted(NodeId node, Source source, const EntryId& entry);

  // A node has decided an entry that no majority of its own trees had carried.
  void decided_on_spares() { ++spare_decisions_; }
  uint64_t spare_decisions() const { return spare_decisions_; }
  void sent_spare_copy() { ++spare_copies_; }
  uint64_t spare_copies() const { return spare_copies_; }

  void sealed(size_t entries) { stretches_.sealed += entries > 1; }
  void died_while_sealing() { ++stretches_.deaths_while_sealing; }
  StretchCounts stretches() const;

  void turned_rogue(NodeId node) { rogues_.insert(node); }
  bool was_ever_rogue(NodeId node) const { return rogues_.contains(node); }
  const std::set<NodeId>& rogues() const { return rogues_; }

  // The node has leapt over entries, so that its log may have a hole without any damage.
  void left_a_hole(NodeId node) { leapers_.insert(node); }
  bool ever_left_a_hole(NodeId node) const { return leapers_.contains(node); }
  SupplyTracker& supply() { return supply_; }
  QuorumAudit& quorum_audit() { return quorum_audit_; }
  ValueAudit& value_audit() { return value_audit_; }
  ManifestAudit& manifest_audit() { return manifest_audit_; }

  // From now on this controller may sign what no client sent. Nodes must still agree on it.
  void compromise(Source source) { streams_[source].compromised = true; }
  // The controller is honest again, and every entry that is not yet decided must be of the next
  // generation.
  void clean(Source source);
  // A node has adopted the fence that the sentinels have set before this generation.
  void fenced(Source source, Generation generation, const EntryId& last);
  // For a test that has clients of its own on this topic, and audits its messages itself.
  void leave_out(std::string topic) { left_out_.insert(std::move(topic)); }
  // For a test that goes past the budget, where acceptors may vote for rival entries.
  void allow_rival_votes() { rival_votes_allowed_ = true; }
  // For a test in which a compromised controller makes nodes skip entries that none has decided.
  void allow_skips_past_the_end() { skips_past_the_end_allowed_ = true; }
  bool allows_skips_past_the_end() const { return skips_past_the_end_allowed_; }

  // Every node has delivered all that is decided now.
  void mark_everywhere();
  // Takes that back for this entry and the later ones.
  void note_still_lacking(Source source, Index index) {
    streams_[source].everywhere = std::min(streams_[source].everywhere, index - 1);
  }
  Index everywhere(Source source) { return streams_[source].everywhere; }

  // Null if no node has decided it.
  EntryPtr entry(Source source, Index index) const;
  // The highest that any node has decided.
  EntryPtr last_entry(Source source) const;
  Seq last_seq(Source source) const;
  void note_forced_recovery() { has_forced_ = true; }
  void note_unused_seqs() { has_unused_seqs_ = true; }
  // Whether a forced start or a successor has left out all the seqs from `first` to just before
  // `end`.
  bool is_forced_jump(Source source, Seq first, Seq end) const;
  const std::vector<EntryPtr>& proposals(Source source) { return streams_[source].proposals; }
  uint64_t acknowledgements() const { return acknowledgements_; }

  // Only the first broken promise is kept: the others may follow from it.
  template <class... Args>
  void violate(fmt::format_string<Args...> format, Args&&... args) {
    if (!violation_.empty()) return;
    violation_ = fmt::format(format, std::forward<Args>(args)...);
    clock_.trace("VIOLATION: {}", violation_);
    clock_.stop_tracing();
  }
  const std::string& violation() const { return violation_; }

 private:
  struct Offer {
    Source source;
    Message message;
    Seq seq;  // 0 until it is decided
    std::optional<Time> acknowledged_at;
    bool is_acknowledged_state = false;
  };
  struct Stream {
    std::map<Index, EntryPtr> decided;
    std::vector<EntryPtr> proposals;
    std::set<Digest> unrevoked;  // of the proposals since the last revocation
    std::map<Index, Digest> votes;
    Generation generation;
    Index fence;  // up to here, entries of an earlier generation may still be decided
    Index everywhere;
    bool compromised = false;
  };

  void check_messages(NodeId node, const Entry& entry);

  Clock& clock_;
  std::vector<Offer> offers_;
  std::map<Source, Stream> streams_;
  std::set<NodeId> rogues_;
  std::set<NodeId> leapers_;
  SupplyTracker supply_;
  QuorumAudit quorum_audit_;
  ValueAudit value_audit_;
  ManifestAudit manifest_audit_;
  uint64_t acknowledgements_ = 0;
  uint64_t reads_ = 0;
  uint64_t spare_decisions_ = 0;
  uint64_t spare_copies_ = 0;
  StretchCounts stretches_;
  bool rival_votes_allowed_ = false;
  bool skips_past_the_end_allowed_ = false;
  bool has_forced_ = false;
  bool has_unused_seqs_ = false;
  std::set<std::string, std::less<>> left_out_;
  std::string violation_;
};

}  // namespace toruscast::lab

// Stands on both sides of one running Node, at its links and at its store, and holds it to the rule
// of the trees. It counts votes for itself, and shares no code with the tally.
#pragma once

#include <bitset>
#include <map>

#include "broadcast/settings.h"
#include "lab/sim/ledger.h"
#include "ports/links.h"
#include "ports/store.h"

namespace toruscast::lab {

class Witness final : public Store, public Links {
 public:
  Witness(const Settings& settings, Store& store, Links& links, SimLedger& ledger,
          const Clock& clock);

  // The settings have a new version.
  void note_new_sources();

  void set_links(Links& links) { links_ = &links; }
  void allow_skipping() { may_skip_ = true; }
  // Before the node is given the frame.
  void received(Port port, ByteSpan frame);
  // As the controller's neighbour, it holds an undecided entry that it has put into its tree, or
  // that it may have put there before it started.
  bool may_have_voted_past_its_log(Source source) const;

  void send(Port port, const Frame& frame) override;
  bool has_room(Port port) const override { return links_->has_room(port); }
  Duration path_round_trip(Port port) const override { return links_->path_round_trip(port); }

  void append(EntryPtr entry) override;
  void stage(StagedEntry staged) override;
  void skip_to(Source source, Index index) override;
  void leap_to(Source source, Index index) override;
  void restore(std::vector<EntryPtr> entries) override;
  void give_up(Source source, Index from) override;

  Index next(Source source) const override { return store_.next(source); }
  Index high_water_mark(Source source) const override { return store_.high_water_mark(source); }
  SeqRange held_around(Source source, Seq seq) const override {
    return store_.held_around(source, seq);
  }
  std::optional<Seq> first_message_from(Source source, Seq seq) const override {
    return store_.first_message_from(source, seq);
  }
  uint64_t damage_events() const override { return store_.damage_events(); }
  const std::vector<Hole>& holes(Source source) const override { return store_.holes(source); }
  Index floor(Source source) const override { return store_.floor(source); }
  // The simulated disk reads at once, so this pretends that it sometimes does not.
  bool is_at_hand(Source source, Index index) override {
    return ++looks_ % 64 != 0 && store_.is_at_hand(source, index);
  }
  bool is_at_hand_in_stream(Source source, Index index, int stride) override {
    return ++looks_ % 64 != 0 && store_.is_at_hand_in_stream(source, index, stride);
  }
  EntryPtr read(Source source, Index index) override {
    ++reads_;
    return store_.read(source, index);
  }
  uint64_t reads() const { return reads_; }
  EntryPtr newest(Source source) const override { return store_.newest(source); }
  Index durable_next(Source source) const override { return store_.durable_next(source); }
  Seq delivered(Source source) const override { return store_.delivered(source); }
  AcceptorState acceptor_state(Source source) const override {
    return store_.acceptor_state(source);
  }
  void set_acceptor_state(Source source, AcceptorState state) override {
    store_.set_acceptor_state(source, state);
  }
  EntryId certified(Source source) const override { return store_.certified(source); }
  void set_certified(Source source, EntryId entry) override { store_.set_certified(source, entry); }
  const std::deque<StagedEntry>& staged(Source source) const override {
    return store_.staged(source);
  }
  const std::map<Index, EntryPtr>& leapt_over(Source source) const override {
    return store_.leapt_over(source);
  }
  IdHistory& id_history(Source source) override { return store_.id_history(source); }
  Lsn written() const override { return store_.written(); }
  Lsn durable() const override { return store_.durable(); }
  double retention_used() const override { return store_.retention_used(); }
  double retention_used_since(Source source, Index index) const override {
    return store_.retention_used_since(source, index);
  }
  void keep_for_neighbours(Source source, std::optional<Index> from) override {
    store_.keep_for_neighbours(source, from);
  }
  void will_read_from(Source source, std::optional<Index> from) override {
    store_.will_read_from(source, from);
  }
  bool congested(Source source) const override { return store_.congested(source); }

 private:
  uint64_t looks_ = 0;
  uint64_t reads_ = 0;
  // For each family, the ports on which a value has come.
  using Carriers = std::array<std::bitset<kMaxLinks>, kMaxFamilies>;
  // Every value that has come for an undecided entry since the node started.
  using Votes = std::map<std::tuple<Source, Index, Digest>, Carriers>;

  const Controller* controller(Source source) const;
  std::optional<NodeId> root_of(const Copy& copy) const;
  bool is_vote(Port port, const Copy& copy) const;
  Carriers carriers(Source source, Index index, const Digest& digest) const;
  Carriers carriers_of_proof(const Entry& entry) const;
  void note_staged(const Entry& entry);
  void note_possible_vote(Source source, Index index);
  bool parent_has_refused(Port asker, const BackfillReply& reply) const;
  void check_relay(Port port, const Copy& copy);
  void check_gap(Source source, Index from, Index to);

  const Settings& settings_;
  Store& store_;
  Links* links_;
  SimLedger& ledger_;
  const Clock& clock_;
  bool may_skip_;
  std::map<Source, std::vector<NodeId>> roots_;  // by family
  Votes votes_;
  // The ports to its children in each of a source's own trees that begins at this node.
  std::set<std::pair<Source, Port>> own_trees_;
  std::map<Source, Index> may_have_voted_up_to_;
  std::map<Source, Index> asked_;  // the highest entry that it has asked other acceptors for
  // The ports on which a request for that old entry has been refused.
  std::map<std::pair<Source, Index>, std::bitset<kMaxLinks>> refusals_;
  std::array<size_t, kMaxLinks> sent_without_room_{};
  std::array<size_t, kMaxLinks> chunk_requests_without_room_{};
};

}  // namespace toruscast::lab

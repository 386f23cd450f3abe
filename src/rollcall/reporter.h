#pragma once

#include "node/node.h"
#include "rollcall/clerk.h"

namespace toruscast::rollcall {

// Makes a running node's reports.
class NodeReporter final : public Reporter {
 public:
  // As Store::held_around(), but only the messages that a reader could be given whole.
  using HeldAround = std::function<SeqRange(Source, Seq)>;
  // The first message of a source whose large value this node is still fetching.
  struct Fetch {
    Seq seq;
    Index index;
    uint64_t chunks = 0;  // that it has of the source's unfinished values
    uint64_t lacking_bytes = 0;
  };
  using FirstFetching = std::function<std::optional<Fetch>(Source)>;
  // Adds what the Node does not know to its status.
  using AddToStatus = std::function<void(Status&, Time)>;

  NodeReporter(NodeId self, const Node& node, Store& store, std::function<uint8_t(Time)> troubles,
               HeldAround held_around, FirstFetching first_fetching, AddToStatus add_to_status)
      : self_(self),
        node_(node),
        store_(store),
        troubles_(std::move(troubles)),
        held_around_(std::move(held_around)),
        first_fetching_(std::move(first_fetching)),
        add_to_status_(std::move(add_to_status)) {}

  Report make_report(const Controller& caller, Seq seq, Time now) override;
  Seq decided(Source source) const override;
  Seq position(Source source) const override;
  Seq trimmed(Source source) const override;
  RetentionGauge::Lack lack(Source source) const override;
  double retention_used() const override { return store_.retention_used(); }
  bool is_backlogged(Source source) const override;
  Duration least_round_trip() const override { return node_.least_round_trip(); }

 private:
  SeqRange between_jumps(Source source, SeqRange range, Seq seq) const;

  NodeId self_;
  const Node& node_;
  Store& store_;
  const std::function<uint8_t(Time)> troubles_;  // Report::Trouble bits
  const HeldAround held_around_;
  const FirstFetching first_fetching_;
  const AddToStatus add_to_status_;
};

}  // namespace toruscast::rollcall

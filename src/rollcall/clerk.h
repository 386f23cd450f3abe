// One node's share of every roll call. It has no sockets, files, threads or clock, and until a
// controller calls it holds nothing and sends nothing. See docs/design/roll-call.md.
#pragma once

#include <map>

#include "broadcast/service.h"
#include "broadcast/settings.h"
#include "rollcall/back_pressure.h"
#include "rollcall/branch.h"
#include "rollcall/low_watermark.h"
#include "rollcall/retention_gauge.h"
#include "torus/trees.h"

namespace toruscast::rollcall {

// What this node has to say to a controller.
class Reporter {
 public:
  virtual ~Reporter() = default;

  virtual Report make_report(const Controller& caller, Seq seq, Time now) = 0;
  // The last seq of the source that this node has decided, whether it is on disk yet or not.
  virtual Seq decided(Source source) const = 0;
  // The same, but before any message whose large value this node is still fetching.
  virtual Seq position(Source source) const { return decided(source); }
  // The last seq of the source that retention has taken from this node's log, or 0.
  virtual Seq trimmed(Source source) const = 0;
  // The first thing of the source that this node lacks: an entry, or else a large value.
  virtual RetentionGauge::Lack lack(Source source) const { return {source}; }
  // How much of its history this node's log holds by now.
  virtual double retention_used() const { return 0; }
  // Whether the source's newest entry in this node's log was sent while it was held back.
  virtual bool is_backlogged(Source) const { return false; }
  // To this node's neighbours, or zero if it is not known. Neither queues nor liars may raise it.
  virtual Duration least_round_trip() const = 0;

  // When this node's disk had that message, or 0. Only the daemon has a wall clock to set it by.
  std::function<uint64_t(Source, Seq)> delivered_unix_ns = [](Source, Seq) { return 0; };
};

class Clerk final : public Service {
 public:
  Clerk(const Settings& settings, Links& links, Reporter& reporter);

  // The settings have a new version. If this node has become a controller, call
  // set_history_bytes().
  void adopt();

  FrameRange frames() const override { return RollCallFrames::kRange; }
  bool receive(Port port, ByteSpan frame) override;
  void link_up(Port port) override;
  void link_down(Port port) override;
  // Call after any of the above, after ask(), after a publish, after a link has drained, and at the
  // time returned.
  Time step(Time now) override;

  // How much history this node's log is sure to have. Until this is called, it is taken to keep it
  // all.
  void set_history_bytes(uint64_t bytes);
  // How many bytes of large values this node keeps, and how many values.
  std::function<ValueWindow::Share()> kept_values = [] { return ValueWindow::Share(); };

  // Told which nodes this controller has stopped waiting for, and why. A liar could bring that
  // about in every round, so what happens within half a minute is told together.
  std::function<void(std::span<const NodeId>, std::string_view reason)> on_giving_up;

  // How far a source has come, here and on a quorum.
  std::function<LowWatermark::Stream(Source)> describe_stream = [](Source source) {
    return LowWatermark::Stream{source};
  };

  // How many bytes of large values this node has fetched so far.
  std::function<uint64_t()> fetched_value_bytes = [] { return 0; };

  Reporter& reporter() { return reporter_; }

  // Call for each entry that this node decides.
  void note_entry(const Entry& entry);

  // At a start, call for each large value that other nodes may still lack, in the order of the
  // seqs.
  void note_value(Source source, Seq seq, uint64_t bytes);

  // Null unless this node is a controller. The clerk calls the roll whenever this wants it.
  BackPressure* back_pressure() { return back_pressure_ ? &*back_pressure_ : nullptr; }

  // The rest is for a controller. This gives the next round to begin, which all who ask share.
  // The round names one of their seqs, so that a node can confirm it from before a gap.
  Round ask(Seq seq = {});
  bool has_finished(Round round) const;

  // By node, from the reports made in round `since` or later. Ask as soon as a round has finished.
  std::vector<bool> who_holds(Seq seq, Round since) const;
  std::vector<Report> survey(Round since) const;
  // What each tree has said of one node, and how many of them it takes to be believed.
  std::span<const Report> versions(NodeId node, Round since,
                                   std::array<Report, kMaxLinks>& room) const;
  size_t enough(NodeId node) const;

 private:
  // One controller's calls with one question.
  struct Calls {
    const Controller* controller;
    Question question;
    Routes routes;
    std::array<std::optional<Branch>, kMaxLinks> branches;  // by tree
    bool is_busy = false;
  };
  // It lets a step pass over the calls that are not due without touching them.
  struct Place {
    std::pair<Source, Question> key;
    Time wake_at = Time::min();
    bool waits_for_room = false;  // on a link, and so it is stepped every time
    std::unique_ptr<Calls> calls;
  };

  // The rounds of this node's own calls with one question. They do not overlap.
  struct Rounds {
    Calls* calls = nullptr;
    Round begun = 0;
    Round finished = 0;
    Seq seq;  // that the next round will name
    Time begun_at;
    Time next_at = Time::min();
    Duration patience = Branch::kLeastPatience;
  };

  void begin_calling(double own_part);
  Place* find_place(Source source, Question question);
  Place& place_of(const Controller& controller, Question question);
  void set_up(Ports up);
  void date_down_links(Time now);
  Ports long_down_links(Time now) const;
  Branch& branch(Calls& calls, Tree tree);
  bool take(Port port, const RollCall& call);
  bool take(Port port, const RollAnswer& answer);
  void step_calls(Place& place, Time now);
  bool try_to_begin(Rounds& rounds, Question question, Time now);
  Question pressure_question() const;
  PositionReport own_position(Source caller, Question question, Round round, Seq position);
  void finish_positions(Time now);
  void follow_smallest_logs(std::span<const std::optional<Position>> positions);
  void fit_to_retention();
  Time tell_given_up(Time now);
  void look_at_streams(Time now);
  std::span<Position> positions_of(NodeId node, Seq committed,
                                   std::array<Position, kMaxLinks>& room);
  bool is_cut_off(NodeId node) const;
  Seq key_number_for_tags() const;
  std::optional<Position> tagged_position_of(NodeId node, Seq committed) const;
  uint32_t place_of(NodeId node, size_t tree) const {
    return places_[tree * settings_.shape.nodes() + node.value];
  }

  const Settings& settings_;
  Links& links_;
  Reporter& reporter_;
  Ports up_ = 0;
  std::array<std::optional<Time>, kMaxLinks> down_since_;  // by port, as of the last stirred step
  std::vector<Place> calls_;                               // by key
  Time wake_at_ = Time::max();
  bool stirred_ = false;
  LowWatermark watermark_;
  RetentionGauge gauge_;
  Time look_at_streams_at_;
  uint64_t history_bytes_ = UINT64_MAX;

  // For a controller.
  const Controller* own_ = nullptr;
  ManifestVersion own_since_;
  std::vector<uint32_t> places_;      // by tree, and then by node
  std::vector<uint32_t> key_places_;  // by node, in Settings::mac_keys; empty until one is hidden
  uint32_t levels_ = 0;               // of the highest tree
  Report own_report_;
  bool wants_health_ = false;
  Rounds health_;
  Rounds positions_;
  RetentionReport smallest_;  // the least sizes that more nodes have than may lie
  Time tell_given_up_at_;
  std::optional<BackPressure> back_pressure_;
};

}  // namespace toruscast::rollcall

// A compromised node. An honest Node runs inside; the rogue sits between it and its links.
#pragma once

#include <deque>
#include <random>

#include "daemon/daemon.h"
#include "lab/rogue/bad_supplier.h"
#include "lab/rogue/frame_flood.h"
#include "lab/rogue/lying_sentinel.h"
#include "lab/rogue/plan.h"
#include "lab/rogue/rogue_controller.h"
#include "ports/store.h"
#include "torus/trees.h"
#include "wire/erasure_coder.h"

namespace toruscast::lab {

class Rogue final : public LinkLayer {
 public:
  // Drops a link, which then comes up again by itself.
  using ResetLink = std::function<void(Port)>;

  // The settings must outlive it.
  Rogue(const Settings& settings, Store& store, Links& below, ResetLink reset_link);

  // Takes effect at the next step().
  void set_plan(Plan plan);

  void send(Port port, const Frame& frame) override;
  bool has_room(Port port) const override { return below_.has_room(port); }
  void attach(Node& node) override { node_ = &node; }
  Time step(Time now) override;

 private:
  struct Trees {
    Family family;
    Routes routes;
    // By port: lies that wait until the entry before is known, so that they can be chained to it.
    std::array<std::deque<Index>, kMaxLinks> owed;
  };
  struct Stream {
    const Controller* controller;
    std::vector<Trees> families;
    std::map<Index, EntryPtr> forgeries;  // made once, and sent on every link and in every family
    Index spares_asked_at;                // this node's next entry when it last asked for them
    // Its first position since it began to claim to be slow, and when it gave that.
    std::optional<std::pair<uint32_t, Time>> slow_from;
  };
  struct LateShard {
    Port port;
    Copy copy;  // without its shard
    Bytes shard;
  };

  Stream& stream_of(const Controller& controller);
  const Act* acting(Act::Kind kind, Port port) const;
  void change_acts(Time now);
  void lie(const Act& act, Port port, const Copy& copy);
  void pay_lies(const Act& act, Stream& stream, Port port);
  EntryPtr forgery(const Act& act, Stream& stream, Index index);
  void claim_to_be_slow(const Act& act, Port port, RollAnswer answer);
  void hold_shard_back(const Act& act, Port port, Copy copy);
  Time send_late_shards(Time now);
  void spray(const Act& act, Duration elapsed);
  void invent(const Act& act, Port port);
  Time ask_spares(const Act& act, Time now);
  void send_windows(const Act& act, const Stream& stream, bool reopen);
  void send_entry(const Trees& trees, Port port, const Entry& entry);

  const Settings settings_;  // as at its start, so that it keeps keys that are later revoked
  const Settings& newest_settings_;
  Store& store_;
  Links& below_;
  const ResetLink reset_link_;
  const ErasureCoder coder_;
  BadSupplier supplier_{newest_settings_, store_, below_};
  LyingSentinel sentinel_;
  std::map<Source, Stream> streams_;
  std::optional<RogueController> own_;  // if this node is a controller
  Node* node_ = nullptr;
  std::optional<FrameFlood> flood_;  // from a flood's start on

  Plan plan_;
  Plan acting_;
  std::multimap<Time, LateShard> late_shards_;  // by when each is to be sent
  Time change_at_ = Time::min();
  Time stepped_at_{};
  Time ask_again_at_{};
  Time reopen_at_{};
  double spray_owed_ = 0;
  uint64_t invented_entries_ = 0;
  std::mt19937_64 random_;
  Bytes scratch_;
};

}  // namespace toruscast::lab

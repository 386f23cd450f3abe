// What a compromised node can do besides rewriting copies: lie about its window, its tree and its
// disk, keep chosen frames back, and replay whatever a controller ever signed. It knows every entry
// that was ever proposed, which no real attacker would.
#pragma once

#include "broadcast/settings.h"
#include "consensus/attestor.h"
#include "lab/rogue/lying_sentinel.h"
#include "lab/sim/interceptor.h"
#include "lab/sim/ledger.h"
#include "lab/sim/network.h"
#include "ports/links.h"
#include "ports/store.h"
#include "torus/trees.h"

namespace toruscast::lab {

// The copy that a parent would send on `port` if it vouched for `entry`. The family need not exist.
Copy false_copy(const Settings& settings, Port port, const Entry& entry, Family family,
                Bytes& scratch);

class Trickster final : public Links {
 public:
  Trickster(const Settings& settings, Store& store, Network& network, SimLedger& ledger,
            const Interceptor& interceptor);

  // The seed of the worst for a recovery: it helps each entry on its way, and then denies it.
  static constexpr uint64_t kTwoFaced = 1;
  // The seed of one that does nothing but respell signatures.
  static constexpr uint64_t kRespelling = 2;
  // The seed of one that lies only to the quorum.
  static constexpr uint64_t kLyingSentinel = 3;

  // Tricksters with one seed play the same tricks. With 0 it is honest.
  void set_seed(uint64_t seed);
  // Before the node is given the frame.
  void received(Port port, ByteSpan frame);

  void send(Port port, const Frame& frame) override;
  bool has_room(Port port) const override { return network_.has_room(settings_.self, port); }
  Duration path_round_trip(Port port) const override {
    return network_.path_round_trip(settings_.self, port);
  }

 private:
  enum Trick {
    kWithhold,     // drops some frames
    kShun,         // says nothing to some neighbours
    kGarble,       // flips a bit, cuts a frame short, or sends it out of the wrong port
    kFalseWindow,  // also lies about pulls, backlog and credit
    kFalseExtent,
    kFalsePromise,  // grants anything, and shows a tip of its choice
    kFalseStaged,   // confirms at once what it never stores
    kFalseFetched,  // also answers pulls falsely
    kReplayCopies,  // votes for a dead incarnation's entry where it can
    kEarlyCopies,   // votes for proposals that its tree has not carried
    kFlood,         // fills its lane with large inventions
    kPoseAsController,
    kMutate,         // changes any one field of any frame
    kTwinTips,       // shows a tip whose signature is spelt in another way
    kPartialProofs,  // makes statements that convince only some of the acceptors
    kFalseProgress,
    kFalseLocks,       // claims locks that it does not hold, and disowns whatever it is asked about
    kFalseGossip,      // sends the other acceptors any entry, and its own word for it
    kEveryFamily,      // repeats its votes in closed lanes, and in families that do not exist
    kFalseOverdue,     // opens and closes spares at random, and calls any entry overdue
    kFalseStatements,  // lies as a sentinel, and replays and withholds the others' statements
    kTricks,
  };

  bool plays(Trick trick) const { return tricks_ >> trick & 1; }
  void put(Port port, const Frame& frame) { network_.send(settings_.self, port, frame); }
  void accept_falsely(Port port, const Entry& entry);
  std::optional<Attestor> attestor_for(Source source) const;
  std::optional<Poll> own_poll_in(const Detour& detour) const;
  void disown_falsely(Port port, const Query& query);
  void gossip_falsely(Port port);
  void garble(Port port, const Frame& frame);
  void vote_for(Port port, const Entry& entry, Family family = kOwnFamily);
  void ask_falsely(Port port);
  void pull_falsely(Port port);
  void flood(Port port, Copy copy);
  void vote_early(Port port);
  void pose_as_controller(Port port);
  void serve_dead_chain(Port port, const Fetch& fetch);
  bool hides(Port port, Source source, const Digest& digest) const;
  Index false_index(Index truth);
  Family any_family();
  Source source_behind(Port port) const;
  EntryPtr any_proposal(Source source);
  EntryPtr refuted(Source source);
  EntryPtr rival(Source source, Index index, const Digest& truth);

  void twist(Port port, Copy copy);
  void twist(Port port, Window window);
  void twist(Port port, Pulled pulled);
  void twist(Port port, BulkPiece piece);
  void twist(Port port, Pong pong);
  void twist(Port port, RangeAdvert extent);
  void twist(Port port, Promise promise);
  void twist(Port port, Fetched fetched);
  void twist(Port port, Accepted accepted);
  void twist(Port port, Disowned disowned);
  void twist(Port port, Progress progress);
  void twist(Port port, Detour detour);
  void twist(Port port, ServiceFrame frame);
  void twist(Port port, const auto& other) { put(port, other); }

  const Settings& settings_;
  Store& store_;
  Network& network_;
  SimLedger& ledger_;
  const Interceptor& interceptor_;
  Random random_{0};
  uint64_t tricks_ = 0;
  bool two_faced_ = false;
  uint64_t shunned_ports_ = 0;
  Incarnation asked_to_promise_;
  Incarnation leader_;
  EntryPtr shown_tip_;
  std::optional<LyingSentinel> sentinel_;
  std::map<Source, Nonces> nonces_;  // as its own Polls have named them
};

}  // namespace toruscast::lab

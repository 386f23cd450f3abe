#pragma once

#include <chrono>
#include <functional>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "base/beat.h"
#include "base/source_rate.h"
#include "base/topic_list.h"
#include "torus/shape.h"
#include "wire/authenticator.h"
#include "wire/erasure_coder.h"
#include "wire/seal_mac.h"

namespace toruscast {

struct ControllerKey {
  std::shared_ptr<const Verifier> verifier;
  // A revoked key still vouches for what it signed before, and for nothing after.
  Seq last_seq{std::numeric_limits<uint64_t>::max()};
  // If set, this key and those listed after it are the next generation. They sign all that follows
  // this entry, the fence, and whatever the earlier keys signed past it is void.
  std::optional<EntryId> starts_after;
  std::optional<MacKey> mac_key;  // what this node shares with the key's holder
  // With a fence: of the state from before it, nodes hand over only the values up to this seq.
  Seq good_state_until;
};

// Takes no new message. The old ones stay valid, for a node that catches up on them.
struct RetiredTopic {
  std::string topic;
  std::optional<Seq> last_seq;  // none while the controller may still be sending
};

// A node's MAC of one seal, as each tree has brought it.
constexpr size_t kMacTrees = 2;
using ReceivedMacs = std::array<SealMac, kMacTrees>;

// The last seal whose signature was found good, so that the rest of its stretch needs no check.
struct VerifiedSeal {
  Digest digest{};
  const Verifier* verifier = nullptr;
  uint64_t signature_checks = 0;  // so far, good or bad
};

struct Controller {
  Source source;
  NodeId node;
  TopicList topics;
  std::vector<ControllerKey> keys;
  // It sent this much before it had its present neighbours, so they cannot vouch for it.
  Seq resume_after;
  std::vector<RetiredTopic> retired_topics;
  SourceRate rate;
  std::shared_ptr<const Authenticator> authenticator;  // only on the controller's neighbours
  uint32_t weight = 1;                                 // its share of a link that is full
  // The controller's own node key, or two while that is being replaced. Only it and its neighbours
  // have them.
  std::vector<std::shared_ptr<const Verifier>> node_keys;
  uint64_t unused_seqs_after_fence = 0;  // the first entry of a new generation leaves so many out
  Seq earlier_epoch_end;                 // the seq of its receipt, or 0 if it has none
  Generation earlier_epoch_generation;   // the last that could run in an earlier epoch
  Seq cancelled_end;  // up to this seq, the end of an epoch is a message like any other

  bool may_publish(std::string_view topic) const;
  // The topic's last seq, if it is retired and that is known.
  std::optional<Seq> retired_after(std::string_view topic) const;
  bool could_publish(std::string_view topic, Seq seq) const;
  bool could_publish(const Entry& entry) const;  // each of its messages
  // Whether `last` ends that epoch, so that no entry may follow it there. A revoked controller's
  // end does not bind its successor.
  bool has_ended(uint64_t epoch, const Entry* last) const;
  // Whether the entry takes the seq of the receipt, or leaves it out, and is not the end that the
  // receipt stands for. `next` is the seq after the entry before it.
  bool belies_receipt(uint64_t epoch, Seq next, const Entry& entry) const;
  Generation generation() const;
  Index fence() const;  // the last entry of the earlier generations, or 0
  // Whether the entry is of another generation than its index, or a rival of a fence.
  bool is_void(const Entry& entry) const;
  bool has_signed(const Entry& entry, const ClusterId& cluster) const;
  // The same, but it consults and updates `last`, and takes a good MAC in place of the signature.
  // Whether the key may sign this entry is still judged each time, since a key's term can end
  // inside a stretch.
  bool has_signed(const Entry& entry, const ClusterId& cluster, VerifiedSeal& last,
                  const ReceivedMacs* macs = nullptr) const;
  // Whether the controller itself sealed this entry, and so the chain before it, and no thief of
  // its signing key. Demand this of an entry that neither a majority nor its own link has brought.
  bool has_countersigned(const Entry& entry, const ClusterId& cluster) const;
};

// One of the nodes whose signed statements make the torus's quorum. See torus/sentinels.h.
struct Sentinel {
  NodeId node;
  // Its node key, or two while that is being replaced.
  std::vector<std::shared_ptr<const Verifier>> keys;
};

// Twice the peak of 3,000 messages of 10 KB a second.
constexpr uint64_t kDefaultSiteBytesPerS = 64'000'000;

struct Settings {
  Shape shape;
  NodeId self;
  ClusterId cluster{};
  uint64_t epoch = 1;         // of the numbering
  uint32_t node_key_tag = 0;  // changes with this node's key, and once its old one is revoked
  size_t fault_budget = 0;    // at most shape.max_fault_budget()
  std::vector<Controller> controllers;
  std::vector<Source> forgotten{};    // sources that the cluster once had
  std::vector<Sentinel> sentinels{};  // by rising node
  size_t sentinel_quorum = 0;
  std::shared_ptr<const Signer> node_signer{};  // this node's own key
  // All undecided copies together. WindowAllocator divides it among the sources' own trees, and the
  // spares use what those leave empty.
  size_t tally_bytes = 12 * MiB;
  // How much of the log one neighbour may have read out at full speed: enough for all of it, twice.
  uint64_t replay_bytes = 16384 * MiB;
  std::chrono::seconds retain_age{0};  // of the log, or 0 if it has no such limit
  // Pull entries even while the links have room for every shard. That saves a third of the bytes,
  // by arithmetic: four shards' worth in place of six. The switch's own gain was not measured. It
  // is off because it adds two crossings of a link to each hop, and a fault then costs a timeout.
  // Turn it on where bytes are dearer than latency. See journal/flow-control.md.
  bool prefer_pull = false;
  // Skip what the neighbours no longer keep, without waiting for an operator to say so. A node that
  // was away for too long then goes on unattended; the time that this saves was not measured. It is
  // off because a skip gives messages up for good. Turn it on where only new messages and current
  // state matter. See journal/holes-and-gaps.md.
  bool skip_gaps = false;

  // For a controller.
  // What every healthy node can take, of all streams together. See docs/back-pressure.md.
  uint64_t site_bytes_per_s = kDefaultSiteBytesPerS;
  std::shared_ptr<const Signer> signer;
  // The key that it shares with each node, in the order of shortest_path_preorder(); or null.
  std::shared_ptr<const std::vector<MacKey>> mac_keys;
  // Differs from start to start, as the time does. Its low bits say how far the first bid lies
  // above the highest incarnation on this node's disk. A bid that is too low costs another round.
  Incarnation first_incarnation{1};
  uint64_t nonce = 0;                         // random, and new at every start
  std::function<void(const Entry&)> on_seal;  // if set, it is shown each entry that is proposed
  std::optional<Beat> beat;                   // without one, each node keeps its own phases

  // A node that has heard of any other source has an old config.
  bool knows_of(Source source) const {
    return std::ranges::count(controllers, source, &Controller::source) > 0 ||
           std::ranges::count(forgotten, source) > 0;
  }
  ErasureCoder coder() const;
  size_t narrowest_lane_bytes() const;
  // What each of a source's own trees may always hold.
  size_t least_lane_bytes() const;
  // How many other trees must agree before a controller's neighbour passes on the controller's own
  // word. That is one more than the accomplices that a lying controller may have.
  size_t confirmations() const {
    return std::min(fault_budget, 2 * shape.majority() - shape.links());
  }
  // This many acceptors include an honest one of every majority, whichever accomplices a lying
  // controller has.
  size_t release_quorum() const {
    return shape.links() - shape.majority() + std::max<size_t>(confirmations(), 1);
  }
  // This many of the other acceptors include an honest one of every majority that an acceptor with
  // an old disk was part of. That acceptor is itself one of the budget's faults.
  size_t poll_quorum() const {
    return std::min(shape.links() - 1,
                    shape.links() - shape.majority() + std::max<size_t>(fault_budget, 1));
  }
  std::optional<Port> port_to(NodeId neighbour) const { return shape.port_to(self, neighbour); }
};

// Refuses a budget that the shape cannot give, too little memory, trees that fail the verifier and
// controllers that contradict each other.
Result<> check_settings(const Settings& settings);

}  // namespace toruscast

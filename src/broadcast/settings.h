#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/beat.h"
#include "broadcast/approved_topics.h"
#include "broadcast/controller.h"
#include "broadcast/standby_group.h"
#include "manifest/manifest.h"
#include "torus/shape.h"
#include "wire/erasure_coder.h"
#include "wire/seal_mac.h"

namespace toruscast {

// One of the nodes whose signed statements make the torus's quorum. See torus/sentinels.h.
struct Sentinel {
  NodeId node;
  // Its node key, or two while that is being replaced.
  std::vector<std::shared_ptr<const Verifier>> keys;
};

// A node's identity, tuning and secrets, and what the manifest says, up to the version `manifest`.
struct Settings {
  Shape shape;
  NodeId self;
  ClusterId cluster{};
  uint64_t epoch = 1;         // of the numbering
  uint32_t node_key_tag = 0;  // changes with this node's key, and once its old one is revoked
  size_t fault_budget = 0;    // at most shape.max_fault_budget()
  // In the order in which they were added. None ever leaves, so references to them stay good.
  std::deque<Controller> controllers;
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
  // Skip what the neighbours no longer keep, without waiting for an operator to say so. The
  // operator knows nothing that the node does not, and readers are told of the gap either way. Turn
  // it off on an archive that you would rather seed from another copy than leave with a gap. See
  // journal/skipping-by-default.md.
  bool skip_gaps = true;

  // For a controller.
  // What every healthy node can take, of all streams together. See docs/design/back-pressure.md.
  uint64_t site_bytes_per_s = kDefaultSiteBytesPerS;
  std::shared_ptr<const Signer> signer;
  // The key that it shares with each node, in the order of shortest_path_preorder(); or null.
  std::shared_ptr<const std::vector<MacKey>> mac_keys;
  // The key of a controller and a node, of which one is this node. It takes both of the
  // controller's secrets, as its entries do. It may be unset, and a key may be missing.
  std::function<std::optional<MacKey>(Source, NodeId)> pair_key{};
  // Differs from start to start, as the time does. Its low bits say how far the first bid lies
  // above the highest incarnation on this node's disk. A bid that is too low costs another round.
  Incarnation first_incarnation{1};
  uint64_t nonce = 0;                         // random, and new at every start
  std::function<void(const Entry&)> on_seal;  // if set, it is shown each entry that is proposed
  std::optional<Beat> beat;                   // without one, each node keeps its own phases

  ManifestVersion manifest = kFirstManifest;    // the newest version that this node has
  std::vector<Digest> manifest_digests{};       // of each version so far
  size_t max_state_keys = kDefaultStateKeys;    // of each controller
  uint64_t max_state_value_bytes = 4096 * MiB;  // the large values of each controller's state
  // A controller obeys those two. Every node keeps what any version so far has allowed.
  size_t most_state_keys_ever = 0;
  uint64_t most_state_value_bytes_ever = 0;
  StandbyGroups standby_groups{};
  ApprovedTopics approved_topics{};
  // Nothing may be sent or written in the format of a higher level. By the time that it rises, the
  // data folder is marked with it, and no link leads to a release that lacks it. Under a manifest
  // whose level this release has dropped, it is the oldest level that the release supports.
  Level level = kThirdLevel;
  // The first version above level 1, if there is one. An entry of an earlier version may be by a
  // release that wrote no SettleNote, so its lack of one says nothing.
  std::optional<ManifestVersion> notes_since{};

  // The first version at level 3, if there is one. An entry has the formats of the version that it
  // names, whatever `level` is, since every release must judge it alike.
  std::optional<ManifestVersion> third_level_since{};

  // Where controller() looks first, by a hash of the source. Any contents give the right answer.
  std::array<uint16_t, 256> controller_hints{};

  bool is_at_third_level(const Header& header) const {
    return third_level_since && header.manifest >= *third_level_since;
  }
  bool may_have_note(const Header& header) const {
    return notes_since && header.manifest >= *notes_since;
  }

  // Becomes `next`, whose controllers begin with these. Each of those keeps its address.
  void adopt(Settings next);

  // Makes controller() quick for the controllers that it has now.
  void index_controllers();
  // Null if no version so far has that source.
  const Controller* controller(Source source) const;
  // Null unless that node has a controller that has not been removed.
  const Controller* controller_at(NodeId node) const;
  // Null unless this node is a controller that has not been removed.
  const Controller* own_controller() const;
  // The same, but null also while it is revoked.
  const Controller* running_controller() const;
  ErasureCoder coder() const;
  size_t narrowest_lane_bytes() const;
  // What each of a source's own trees may always hold.
  size_t least_lane_bytes() const;
  // For one link. If a node's links slow down to the declared rate, what is under way on them all
  // still arrives within a second. The node would otherwise be silent for long, and count as dead.
  size_t most_bytes_under_way() const {
    return site_bytes_per_s / std::max<size_t>(shape.links(), 1);
  }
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

// Which controllers' trees of approvals a node has for one topic, and which it lacks. See
// docs/design/approvals.md.
#pragma once

#include "broadcast/settings.h"
#include "state/keeper.h"

namespace toruscast::state {

// It has the root that is in its controller's newest stamp.
struct HeldTree {
  Source source;
  const ApprovalTree* tree;
  // The manifest has dropped its keys. Its ranks still keep older values out of force.
  bool is_dropped;
};

struct MissingTree {
  Source source;
  // The version that revoked its controller or dropped its keys, or 0 if it may still change.
  ManifestVersion ended_in;
  bool is_coming;  // This node is fetching it, and has not been doing so in vain.
  uint64_t highest_rank = kUnknownRank;
};

// It has gone with its topic, and its controller says that it had no rank above this one.
struct DroppedTree {
  Source source;
  ManifestVersion dropped_in;
  uint64_t highest_rank;
};

struct ApprovalTrees {
  std::vector<HeldTree> held;
  std::vector<DroppedTree> dropped;
  std::vector<MissingTree> missing;
  // The trees that have ended and are not held, by their RankMarks. They may be in the other lists
  // too.
  std::vector<MissingTree> lost_ranks;
};

// The result points into the keeper's tables.
ApprovalTrees find_trees(const ApprovedTopics::Term& term, const Settings& settings,
                         const Keeper& keeper);

// Whether the controller's stream may hold ranks of the topic, or may once have.
bool may_have_ranks(const Controller& controller, std::string_view topic, const Settings& settings);

// Whether the table is incomplete, and this node has not been fetching it in vain.
bool is_being_fetched(Source source, const Keeper& keeper);

// No value that the source has, or can take over, was published before this version.
ManifestVersion keys_began_in(Source source, std::string_view topic, const Settings& settings);

// Once a tree has ended, and so may go missing, a controller writes a barrier
// ahead of its next change. That is an empty row, by whose seq any node can tell which values have
// been published since. This gives the key of the barrier that `own` must have, if any.
std::optional<std::string> due_barrier(const ApprovedTopics::Term& term, Source own,
                                       const Settings& settings);
// Whether the source's value with that seq was published after that version, and is no copy of one
// from before it.
bool is_published_since(ManifestVersion version, Source source, Seq seq,
                        const ApprovedTopics::Term& term, const Settings& settings,
                        const Keeper& keeper);

}  // namespace toruscast::state

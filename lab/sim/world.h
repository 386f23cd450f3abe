// A whole cluster in one thread. Build one, publish, break things, run, and look:
//
//   World world({.shape = *Shape::parse("4x4x4"), .controllers = {NodeId(0)}});
//   world.machine(NodeId(1)).set_paused(true);
//   world.publish(Source(0));
//   world.run_for(100ms);
//   world.behind(Source(0))  // {1}
//
// Safety is checked all the while, and time stops at the first violation().
#pragma once

#include "lab/sim/machine.h"

namespace toruscast::lab {

struct WorldOptions {
  Shape shape;
  std::vector<NodeId> controllers;
  uint64_t seed = 1;
  NetworkOptions network;
  MachineOptions machine;
  // If work has a cost: so many nodes with consecutive ids share so many cores.
  size_t nodes_per_computer = 1;
  double cores = 1;
  std::vector<std::string> state_topics{};  // of each controller
  size_t tally_bytes = Settings().tally_bytes;
  bool prefer_pull = false;
  // So many nodes of every four, by their ids, act as if they were short of cores. Their work takes
  // no longer, but they take the bulk path.
  uint32_t long_turns_in_four = 0;
  bool skip_gaps = false;  // unlike a daemon's, so that a skip fails a test that expects none
  uint64_t guaranteed_bytes_per_s = SourceRate().guaranteed_bytes_per_s;  // of each controller
  uint64_t site_bytes_per_s = kDefaultSiteBytesPerS;
  std::optional<Algorithm> algorithm;  // of the signatures; by default, a keyed checksum
  bool trace = false;                  // every event, to standard output
  Level level = kFourthLevel;
  std::vector<std::string> topics{"routes"};  // of each controller
};

class World {
 public:
  // Every node has started, and no time has passed.
  explicit World(WorldOptions options);

  const WorldOptions& options() const { return options_; }
  const Shape& shape() const { return options_.shape; }
  std::vector<NodeId> nodes() const;
  std::vector<Port> ports() const;
  std::vector<NodeId> neighbours(NodeId node) const;  // by port
  std::vector<Source> sources() const;
  const StolenKeys& signing_keys() const { return signing_keys_; }
  // To a neighbour, to its disk and back, on a good day.
  Duration round_trip() const;

  Clock& clock() { return clock_; }
  Network& network() { return network_; }
  SimLedger& ledger() { return ledger_; }
  SimSite& site() { return *site_; }
  Machine& machine(NodeId node) { return *machines_[node.value]; }
  Machine& controller(Source source) { return machine(NodeId(source.value)); }

  // The controller's client keeps the message until the controller takes it.
  MessageId publish(Source source, size_t bytes = 64, bool with_publish_id = true,
                    Content content = Content::kRandom);
  // The same for a large value, which has a client of its own. See ValueClient for `repeats`.
  MessageId publish(Source source, std::shared_ptr<const blobs::Value> value,
                    bool with_publish_id = true, bool repeats = false);
  // Whether the orders that are published from now on are acknowledged before they are settled.
  void ask_for_early_answers(bool early = true) { wants_early_answers_ = early; }

  // An entry with one message, as whoever holds the controller's key could make it.
  EntryPtr sign(Source source, const EntryPtr& previous, Incarnation incarnation,
                std::string_view data) const;

  void run_for(Duration duration);
  // False if `done` is still false after `limit`. It is asked ever less often.
  bool run_until(const std::function<bool()>& done, Duration limit);
  // Ends every fault.
  void repair();

  // A signed change that revokes the controller, and names its successor's keys. The present
  // machine keeps the old ones, and adopts no later version until it is reimaged.
  ManifestChange sign_revocation(Revocation revocation);
  // Stops the controller, and empties its disk.
  void reimage_controller(Source source);

  // The steps of a revocation that root installs. By default the fence is the last entry that any
  // node has decided.
  void force_revocation(Source source, std::optional<EntryId> fence = {});
  // Stops the node, and gives it the manifest file with that revocation.
  void install_revocation(NodeId node);
  // All of them, for every node at once, and then starts every node.
  void replace_controller(Source source);

  // The nodes that have not delivered all that some node has decided.
  std::vector<NodeId> behind(Source source);
  // What keeps these nodes from being ready, with everything that was published on these sources
  // delivered and acknowledged. Empty if nothing does.
  std::string unfinished(const std::vector<NodeId>& nodes, const std::vector<Source>& sources);
  // The same, but the clients may still be waiting for their messages to settle.
  std::string undelivered(const std::vector<NodeId>& nodes, const std::vector<Source>& sources);
  // The same, but for what some node has decided: the clients may still be waiting.
  std::string lagging(const std::vector<NodeId>& nodes, const std::vector<Source>& sources);
  bool settle(Duration limit);
  bool includes_quorum(const std::vector<NodeId>& nodes) const;

  const std::string& violation() const { return ledger_.violation(); }

 private:
  const ManifestHistory& newest_history();

  const WorldOptions options_;
  Clock clock_;
  Network network_;
  SimLedger ledger_;
  StolenKeys signing_keys_;
  StolenKeys successors_keys_;
  std::optional<SimSite> site_;
  std::shared_ptr<ManifestHistory> forced_;
  std::vector<std::unique_ptr<Machine>> machines_;
  bool wants_early_answers_ = false;
};

}  // namespace toruscast::lab

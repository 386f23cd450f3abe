// An attacker who owns a controller, and perhaps one more node. It speaks in the controller's place
// about its stream, and signs what it likes. It runs one scheme after another, each a few steps
// with random pauses between them.
#pragma once

#include <deque>

#include "consensus/attestor.h"
#include "lab/sim/world.h"

namespace toruscast::lab {

class ByzantineController {
 public:
  // The accomplice votes for any entry. If it is an acceptor, it also attests anything.
  ByzantineController(World& world, Source source, std::optional<NodeId> accomplice, uint64_t seed);
  ByzantineController(const ByzantineController&) = delete;

  // Begins the attack. Call it again after World::repair(), which ends it.
  void take_over();
  // Falls silent, and leaves its last claims standing.
  void rest();
  // The controller is lost. The accomplice goes on offering what the two had prepared.
  void carry_on_without_controller();

 private:
  using Scheme = void (ByzantineController::*)();
  using Ports = std::vector<Port>;

  struct Step {
    Duration pause;
    std::function<void()> action;
  };

  // The schemes, in byzantine_schemes.cc. Each adds its steps to the script.
  void extend();
  void flood();
  void equivocate();
  void take_back();
  void replace_copies();
  void claim_false_range();
  void plant();
  void babble();
  void replay();
  void use_leftovers();

  // Each of these adds steps too. The frames are made when their step is due.
  void then(std::function<void()> action);
  void reconnect(const Ports& ports);
  void lead(const Ports& ports, Incarnation incarnation);
  void offer(const Ports& ports, const EntryPtr& entry);
  void certify(const Ports& ports, const EntryPtr& entry);
  void query(const Ports& ports, const EntryId& entry);
  void release(const Ports& ports, const EntryId& entry);
  void release_locks();
  void copy(const Ports& ports, const EntryPtr& entry);
  void tip_the_trees(const EntryPtr& one, const EntryPtr& other);

  void run_script();
  void overhear(Port port, const Frame& frame);
  void tell(const Ports& ports, const Frame& frame);
  void tell_bytes(const Ports& ports, const Bytes& frame);
  void vote(Machine& voter, Port port, const Entry& entry);
  Frame any_frame(const Entry& entry, OwnedProofs& proofs);
  OwnedProofs proofs_of(const Statement& statement);
  EntryPtr forge(const EntryPtr& previous, Incarnation incarnation, size_t bytes = 16);
  EntryPtr seal_in_stretch(const Entry& first, Bytes body);
  EntryPtr decided_tip() { return world_.ledger().last_entry(source_); }
  EntryPtr any_tip();
  Ports some(size_t count) { return random_.sample(everybody_, count); }
  Ports some();
  Ports all_but(const Ports& ports) const;
  Ports majority_with_accomplice();

  World& world_;
  const Source source_;
  Machine& machine_;
  const std::optional<NodeId> accomplice_;
  const Ports everybody_;
  const std::shared_ptr<const Signer> key_;
  // As they were before any revocation.
  const Settings accomplice_settings_;
  Random random_;
  std::vector<Scheme> repertoire_;
  Duration round_trip_;

  std::deque<Step> script_;
  std::shared_ptr<bool> running_;  // the clock's actions hold it weakly
  Incarnation incarnation_;
  std::vector<EntryPtr> entries_;       // all that it has signed
  std::map<Digest, EntryPtr> sequels_;  // by the entry before, which is in the same stretch
  std::vector<Bytes> said_;
  std::map<Digest, OwnedProofs> accepted_;
  std::map<Digest, std::map<Incarnation, OwnedProofs>> disowned_;
  std::map<Port, EntryId> locks_;
};

}  // namespace toruscast::lab

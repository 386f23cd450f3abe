// A node with an `apply`, the service manager that keeps it running, and an operator who follows
// the manual when it exits.
#pragma once

#include "lab/appliers/apply_audit.h"
#include "lab/appliers/apply_process.h"

namespace toruscast::lab {

class ApplyingHost {
 public:
  struct Backup {
    CursorFolder::Snapshot cursor;
    SimDisk::Snapshot disk;
    SimDaemon::Registry registry;
  };

  // The seed picks the options. `apply` has yet to start.
  ApplyingHost(World& world, NodeId node, uint64_t seed);

  NodeId node() const { return host_.node; }
  Machine& machine() { return world_.machine(node()); }
  ApplyAudit& audit() { return audit_; }
  std::string describe() const;

  // Starts `apply` unless it is running, and deals with the error that has ended the last one.
  void keep_running();
  // It has been started, but may have ended since.
  ApplyProcess& process() { return *process_; }
  void let_programs_fail(bool may_fail) { host_.programs_may_fail = may_fail; }

  void lose_power();
  Backup back_up();
  // Each of these ends `apply`. With `whole_host` the node loses power, and its data folder goes
  // the same way as the cursor.
  void restore(const Backup& backup, bool whole_host);
  void erase(bool whole_host) { restore({}, whole_host); }

 private:
  void follow_advice(const std::string& error);

  World& world_;
  Random random_;
  CursorFolder folder_;
  cli::ApplyOptions options_;
  ApplyAudit audit_;
  SimDaemon daemon_;
  ApplyProcess::Host host_;
  std::shared_ptr<ApplyProcess> process_;
};

}  // namespace toruscast::lab

// One simulated node: a disk, and a process that runs the daemon's own Replica on it.
#pragma once

#include "lab/disk/sim_disk.h"
#include "lab/rogue/plan.h"
#include "lab/sim/interceptor.h"
#include "lab/sim/local_clients.h"
#include "lab/sim/network.h"
#include "lab/sim/publisher.h"
#include "lab/sim/site.h"
#include "replica/replica.h"

namespace toruscast::lab {

struct MachineOptions {
  LogLimits log{.segment_bytes = 1 * MiB, .retain_bytes = 0};
  Duration sync_time = 200us;     // a commit takes from this to twice this
  Duration seal_time = 400us;     // a seal job takes from a fiftieth of this to all of it
  Duration restart_delay = 20ms;  // after the process has stopped by itself
  // If set, the node is as busy as at peak whatever it has to do: it takes a turn only this often.
  Duration pace{};
  Duration pace_jitter{};  // each turn comes up to this much earlier or later than that
  // By default work takes no time. With costs, the node also rests when its pacer says so.
  CpuCosts costs;
  // With costs, the pacer also hears how long the turns wait for a core, and may lengthen them.
  bool paces_by_core_waits = false;
  ReplicaOptions replica;
};

class Machine final : public Host {
 public:
  Machine(Settings settings, const SimSite& site, MachineOptions options, Clock& clock,
          Network& network, SimLedger& ledger, uint64_t seed);
  ~Machine() override;

  NodeId id() const { return settings_.self; }
  bool running() const { return process_ != nullptr; }
  // These are for a node that is running.
  Status status() const;
  bool is_paused() const;
  bool is_in_doubt() const;  // as a sentinel that has lost its disk
  const RoundTrips& round_trips() const;
  uint64_t entries_read() const;  // by the protocol, from the log or its cache
  const Store& store() const;
  const state::Keeper& keeper() const;
  // The node takes a step afterwards.
  Replica& replica();
  quorum::QuorumService& quorum();
  reconfig::ManifestService& manifests();
  ManifestVersion manifest_version() const { return settings_.manifest; }
  bool may_have_voted_past_its_log(Source source) const;
  // The node takes a step afterwards, so a round that is asked for begins.
  rollcall::Clerk& clerk();
  // What subscribers have been shown, unless it has since come back without it.
  Seq delivered(Source source) const;
  bool has_value(const blobs::BlobId& blob) const;  // whole and synced
  // Null unless the node is a controller.
  Publisher* publisher() { return publisher_ ? &*publisher_ : nullptr; }
  void publish(MessageId id);
  void publish_large(MessageId id, bool repeats);
  // Asks for the value of that message's key, unless the node is down. The ledger judges the
  // answer.
  void read(MessageId id);
  // It is told of all that happens from now on, unless it is null.
  void set_clients(LocalClients* clients) { clients_ = clients; }
  // The node takes a step soon, unless it is down.
  void wake();
  void skip_gaps();
  bool force_recovery(std::optional<Source> source = {});

  // Each of these does nothing if it is so already.
  void start();
  void kill();
  void lose_power();
  void set_paused(bool paused);

  // For faults that lose nothing that was synced. If the log fails, the power goes too or only the
  // process, and the node starts again by itself.
  SimDisk& disk() { return disk_; }
  // For those that do.
  SimDisk& damage_disk();
  void wipe_disk();
  void set_extra_sync_time(Duration extra) { extra_sync_time_ = extra; }
  // Another program leaves the log and the large values this much room. Nothing: it has gone.
  void fill_disk(std::optional<uint64_t> free_bytes);
  // The log goes on meanwhile.
  void set_blob_disk_hung(bool is_hung);

  // The cores on which its costs are paid. Until this is called it has one to itself.
  void set_cpu(std::shared_ptr<Cpu> cpu) { cpu_ = std::move(cpu); }
  // Until repair().
  void set_costs(CpuCosts costs);
  Duration cpu_time() const { return cpu_time_; }

  // From the next start on.
  void set_log_limits(LogLimits limits) { options_.log = limits; }
  const LogLimits& log_limits() const { return options_.log; }
  Settings& settings() { return settings_; }
  void install(std::shared_ptr<const ManifestHistory> history) { installed_ = std::move(history); }

  // An attacker who owns the node adopts no version after this one, and so keeps its keys.
  void stay_at(ManifestVersion version) { last_version_ = version; }
  // The host is reinstalled, with none of the keys that the attacker had.
  void replace_keys() {
    old_keys_until_ = std::exchange(last_version_, ManifestVersion(UINT32_MAX));
  }

  // These outlast a restart.
  void intercept(Interceptor interceptor);
  void set_plan(Plan plan);
  void set_tricks(uint64_t seed);

  // Sends what the node itself would not.
  void inject(Port port, const Frame& frame) { network_.send(id(), port, frame); }
  void inject_copy(Port port, const Entry& entry, Family family = kOwnFamily);
  // On every port and in every family, whether the lane is open or not.
  void inject_copy_everywhere(const Entry& entry);

  // Ends every fault of this node.
  void repair();

  // Checks what is too dear to check at every step.
  void audit();

 private:
  struct Process;

  void link_up(Port port) override;
  void link_down(Port port) override;
  void link_held_by_twin(Port port) override;
  void receive(Port port, ByteSpan frame) override;
  void drained() override { wake(); }
  void readable() override { wake(); }
  NodeKeyBytes node_key() const override;
  bool admits(const Host& peer) const override;

  // Runs the method later, unless the process has died by then.
  template <void (Machine::*method)()>
  void schedule(Time when);
  Time next_turn();
  void set_timer(Time when);
  void timer_fired();
  bool has_costs() const { return costs_ != CpuCosts(); }
  bool may_begin_step();
  PortSet ports_to_read() const;
  Time spend(Duration work);
  void begin_turn();
  void finish_turn();
  void step();
  Time begin_seal();
  void finish_seal();
  void run_commit();
  void finish_commit();
  void begin_chore();
  void run_chore();
  void find_blobs(blobs::BlobStore& store, bool is_damaged, bool is_blank);
  void begin_blob_jobs();
  void run_blob_jobs();
  void abandon_blob_jobs();
  void tear_blobs();
  void adopt_saved_manifests();
  void adopt_while_running(Settings next);
  void show_subscriber();
  void check_recovery(const Log& log);
  void check_readiness();
  void check_quorum();
  void end_process();
  void fail(const std::string& why);

  Settings settings_;
  std::optional<Settings> first_settings_;  // while a process runs with a later version
  const SimSite& site_;
  std::shared_ptr<const ManifestHistory> installed_;  // if it is not the site's first
  ManifestVersion last_version_{UINT32_MAX};
  ManifestVersion old_keys_until_;
  std::optional<reconfig::ManifestStore> manifests_;  // of the last start
  ManifestVersion adopted_ = kFirstManifest;          // by the last process
  MachineOptions options_;
  Clock& clock_;
  Network& network_;
  SimLedger& ledger_;
  Random random_;
  SimDisk disk_;
  // The files of large values draw numbers of their own, so they shift no other event.
  Random blob_random_;
  blobs::MemoryDisk blob_disk_;
  bool is_blob_disk_hung_ = false;
  std::optional<Publisher> publisher_;
  LocalClients* clients_ = nullptr;

  std::unique_ptr<Process> process_;
  uint64_t life_ = 0;  // counts starts and stops
  Duration extra_sync_time_{};
  Time last_turn_{};
  CpuCosts costs_;
  std::shared_ptr<Cpu> cpu_ = std::make_shared<Cpu>(1);
  Duration cpu_time_{};
  Time busy_until_{};
  Interceptor interceptor_;
  Plan plan_;
  uint64_t tricks_ = 0;
  bool ever_tricked_ = false;
  std::map<Source, Seq> delivered_;
  bool newly_damaged_ = false;  // since the log was last opened
  bool ever_damaged_ = false;
};

}  // namespace toruscast::lab

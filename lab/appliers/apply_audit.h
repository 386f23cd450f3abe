// Holds one node's `apply` to the promises of docs/guide/clients.md. It knows what the ledger has
// decided, what the program has been given, and what `apply` has said and reported. It never looks
// at the cursor.
#pragma once

#include "apply/apply.h"
#include "lab/appliers/apply_observer.h"
#include "lab/sim/world.h"
#include "toruscast/results.h"
#include "wire/prerequisites.h"

namespace toruscast::lab {

constexpr std::string_view kOrderTopic = "launch";
constexpr std::string_view kValueTopic = "tables";

class ApplyAudit final : public ApplyObserver {
 public:
  ApplyAudit(World& world, NodeId node, const cli::ApplyOptions& options)
      : world_(world), node_(node), options_(options) {}

  void note_start() override;
  void note_stop_request() override { was_asked_to_stop_ = true; }
  void note_kill() override;
  // The cursor has been removed, or a backup has been put in its place.
  void note_other_cursor();
  // The node drops results for room.
  void note_few_results() { keeps_few_results_ = true; }
  // The source's values so far may be withheld from now on, and so may all until the next call.
  void note_revoking(Source source) { void_until_[source] = Seq(UINT64_MAX); }
  void note_fenced(Source source) { void_until_[source] = world_.ledger().last_seq(source); }
  // The node knows of that fence, so no later process may begin an order from before it.
  void note_fence_known(Source source) { fenced_[source] = {void_until_.at(source), process_}; }
  // Every node has caught up, and so knows of each fence.
  void note_calm() { withheld_until_ = void_until_; }

  void note_begun(const client::Delivery& delivery, bool is_on_trial) override;
  void note_ended(const client::Delivery& delivery, int exit_code) override;
  void note_said(const std::string& line) override;
  // The error with which `apply` has exited at a gap.
  void note_exit_at_gap(const std::string& error);
  void note_report(const request::ReportResult& report);

  // Describes an order that has neither run nor been named, a result that the node has not been
  // told, or a value that the program lacks. It is empty if there is none.
  std::string unfinished();
  uint64_t orders_begun() const { return orders_begun_; }

 private:
  // A message of the ledger that is for this node, and what has become of it here.
  struct Fate {
    client::Message message;
    bool is_value = false;
    bool is_serial = false;
    bool may_be_held = false;  // by its own prerequisites, or those of an order with its key

    // The numbers of the last processes in which a run of it has done so.
    std::optional<uint64_t> begun_in;
    std::optional<uint64_t> ended_in;
    std::optional<uint64_t> succeeded_in;
    bool is_running = false;
    bool may_repeat = false;
    bool is_named = false;  // `apply` has said that it is not run
    bool owes_result = false;
    bool is_blamed = false;  // A job that was to run after it has been thrown away.
  };

  void read_ledger();
  void add(MessageName name, const MessageView& view);
  Fate* find(MessageName name);
  void check_value(MessageName name, const Fate& value);
  void check_once(MessageName name, const Fate& order);
  void check_turn(MessageName name, const Fate& order);
  void check_prerequisites(MessageName name, const Fate& order);
  bool blame(MessageName awaited);
  bool has_messages(Source source, Seq first, Seq last) const;
  void name_range(Source source, Seq first, Seq last);
  bool has_expired(const Fate& order) const;
  bool has_succeeded(const Fate& order) const;
  // Whether this process has run the value or a newer one of its key, to its end or to success.
  bool is_handed_over(MessageName name, const Fate& value, bool with_success) const;
  bool is_void(MessageName name) const;

  template <class... Args>
  void violate(std::string_view promise, fmt::format_string<Args...> format, Args&&... args) {
    world_.ledger().violate("{}: apply on n{} {}", promise, node_,
                            fmt::format(format, std::forward<Args>(args)...));
  }

  World& world_;
  const NodeId node_;
  const cli::ApplyOptions& options_;
  std::map<MessageName, Fate> fates_;
  std::map<Source, Index> read_until_;
  std::map<Source, Seq> void_until_;
  std::map<Source, Seq> withheld_until_;
  std::map<Source, std::pair<Seq, uint64_t>> fenced_;  // the last seq, and the process of that time
  uint64_t process_ = 0;
  uint64_t first_process_of_cursor_ = 0;  // 0 until the cursor has been replaced
  uint64_t orders_begun_ = 0;
  bool was_asked_to_stop_ = false;  // this process
  bool was_ever_killed_ = false;
  bool keeps_few_results_ = false;
};

}  // namespace toruscast::lab

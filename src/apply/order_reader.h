// Reads the orders that are due to a cursor from the node's log.
#pragma once

#include "apply/reconciler.h"
#include "apply/restore_check.h"
#include "apply/run_queue.h"
#include "apply/stream_check.h"
#include "client/connection.h"

namespace toruscast::cli {

using Reconcilers = std::map<std::string, Reconciler>;  // by topic

// It lasts for one subscription, and so for one daemon at most. It moves the cursor past all that
// is not an order for this node, and puts the orders into the queue. The daemon leaves out what is
// for other nodes or topics, and only says now and then how far it has come.
//
// Each call throws client::Error if the daemon has gone. A failure is one that `apply` must stop
// at.
class OrderReader {
 public:
  OrderReader(const ApplyOptions& options, CursorFile& cursor, RestoreCheck& restore_check,
              ApplyPlan& plan, RunQueue& queue, Reconcilers& reconcilers,
              client::Reporter& reporter);

  // Asks the node how its streams stand. It subscribes once the RestoreCheck is done or overdue.
  Result<> refresh();
  // In place of refresh() once reading has failed, for the orders that still wait for values.
  void refresh_after_failure();
  // Takes a batch of what has arrived, without waiting.
  Result<> read();
  // The same, but it leaves all that would change the plan to the next read(). So it may be called
  // while a Reconciler waits for the node.
  Result<> read_orders() { return read_batch(/*may_renew_plan=*/false); }
  // Has the Reconcilers list the keys that those calls have found to be due for it.
  void refresh_state();
  // Throws if the daemon has gone, even if what it has sent is not all read.
  void expect_same_daemon() const;

  int fd() const { return connection_.fd(); }
  bool is_subscribed() const { return is_subscribed_; }
  // The last read() has left something that fd() may not show.
  bool has_more() const { return has_unread() || !changed_.empty(); }
  // Of that, what only read() can take.
  bool has_unread() const { return has_more_ || has_new_source_; }
  // The subscription leaves out a source, until the node has more of it.
  bool awaits_a_source() const { return followed_.size() < plan_.streams().size(); }
  // With --count, the orders at which --stop-on-failure has stopped run before all else. So
  // `--count 1 -- false` gives up the order that failed, and never one that waited beside it.
  bool takes_only_failed_orders() const { return takes_only_failed_orders_; }
  // It has enough of a source now, those orders are over, or a held order needs its data again.
  // Each of these takes a new OrderReader.
  bool is_outdated() const;
  // The sources whose streams are known to be the cursor's.
  const std::set<Source>& checked() const { return checked_; }

 private:
  Result<> renew_plan();
  Result<> read_batch(bool may_renew_plan);
  Result<> begin(const StreamDescription& stream);
  Result<> check(const StreamDescription& stream);
  bool may_follow(const StreamDescription& stream) const;
  bool has_failed_orders() const;
  void subscribe();
  std::optional<Seq> first_to_run_again(Source source, Seq from) const;
  Result<> take_order(const reply::Delivery& frame);
  bool postpones(Source source, Seq seq) const;
  bool is_job(const client::Message& order) const;
  bool recover_waiting_orders(const reply::Gap& gap);
  Result<> take_gap(const reply::Gap& gap);
  void report_skipped(Source source, Seq first, Seq last);
  std::string describe_doubt(Source source, Seq first) const;
  void report_earlier_epochs();

  const ApplyOptions& options_;
  CursorFile& cursor_;
  RestoreCheck& restore_check_;
  ApplyPlan& plan_;
  RunQueue& queue_;
  Reconcilers& reconcilers_;
  client::Reporter& reporter_;
  client::Connection connection_;
  StreamCheck stream_check_;
  bool has_plan_ = false;
  bool is_subscribed_ = false;
  bool has_more_ = false;
  bool has_new_source_ = false;
  bool lists_all_ = false;                            // in the next refresh_state()
  std::set<std::pair<std::string, Source>> changed_;  // the state topics that have had a message
  std::optional<Reply> postponed_;  // The connection is not read until this has been taken.
  bool takes_only_failed_orders_ = false;
  std::set<Source> checked_;                    // their streams are the cursor's
  std::set<Source> proven_;                     // of those, the ones whose log still shows it
  std::set<std::pair<Source, Seq>> recovered_;  // orders that are queued though the log lacks them
  std::set<Source> followed_;                   // by the subscription
  std::set<Source> reported_waiting_;
  std::set<Source> awaiting_ids_;  // Their next order has an id, and not all ids are known yet.
  std::map<Source, Seq> unjudged_gaps_;  // the last seq of a gap that the node knows too little of
  std::map<Source, std::vector<Seq>> of_earlier_epochs_;  // orders that are yet to be reported
};

}  // namespace toruscast::cli

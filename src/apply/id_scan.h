// Reads the publish ids of the logged orders that a cursor has passed over by beginning at the
// present. This host may have run those, so a copy that comes through another controller must not
// run.
#pragma once

#include "apply/apply_plan.h"
#include "apply/order_archive.h"
#include "client/connection.h"

namespace toruscast::cli {

// It has a subscription of its own, without the orders' data, so that all else goes on meanwhile.
class IdScan {
 public:
  IdScan(const ApplyOptions& options, CursorFile& cursor, OrderArchive& archive)
      : options_(options), cursor_(cursor), archive_(archive) {}

  // Whether advance() has work to do.
  bool is_due(const ApplyPlan& plan) const;
  // Reads on for a moment. It clears `Place::unread_ids_until` once the ids are on the disk. Throws
  // client::Error if the daemon has gone, and then begins again at the next call.
  Result<> advance(const ApplyPlan& plan);

 private:
  void subscribe(const ApplyPlan& plan);
  void take(const Reply& reply);
  void record(const client::Delivery& order);

  const ApplyOptions& options_;
  CursorFile& cursor_;
  OrderArchive& archive_;
  std::optional<client::Connection> connection_;
  std::map<Source, Seq> ends_;         // of the sources that the subscription has yet to finish
  std::vector<MessageName> finished_;  // the ends that it has reached
  OrderArchive::Records found_;
  bool reads_all_targets_ = false;  // once it has met an order of an earlier epoch
  Time slow_at_;                    // when to tell the operator what orders are waiting for
};

}  // namespace toruscast::cli

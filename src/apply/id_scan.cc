#include "apply/id_scan.h"

#include "client/env.h"
#include "client/state_keys.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

// The event loop gets its turn at least this often.
constexpr Duration kScanSlice = 10ms;
constexpr Duration kScanIsSlowAfter = 3s;
constexpr auto kScanSubscribeTimeout = 30s;

}  // namespace

bool IdScan::is_due(const ApplyPlan& plan) const {
  return std::ranges::any_of(plan.streams(),
                             [&](const auto& stream) { return plan.has_unread_ids(stream); });
}

void IdScan::subscribe(const ApplyPlan& plan) {
  using enum request::Subscribe::Option;
  request::Subscribe request{
      .topics = {options_.topics.begin(), options_.topics.end()},
      .options = {static_cast<uint8_t>(kAttributes | kProgress | kStateWithoutData |
                                       (reads_all_targets_ ? kAllTargets : 0))}};
  request.with_data = false;
  ends_.clear();
  finished_.clear();
  slow_at_ = client::env().now() + kScanIsSlowAfter;
  for (const StreamDescription& stream : plan.streams()) {
    const bool is_read = plan.has_unread_ids(stream);
    request.after.emplace_back(stream.source, Seq(is_read ? 0 : UINT64_MAX));
    if (is_read) ends_[stream.source] = cursor_.places.at(stream.source).unread_ids_until;
  }
  client::Connection& connection = connection_.emplace(options_.socket);
  client::expect<reply::Following>(
      connection, connection.ask(request::Follow{std::move(request)}, kScanSubscribeTimeout));
}

Result<> IdScan::advance(const ApplyPlan& plan) try {
  if (!is_due(plan)) return {};
  if (!connection_) subscribe(plan);
  const Time pause_at = client::env().now() + kScanSlice;
  if (pause_at > slow_at_) {
    slow_at_ = Time::max();
    warn("orders with an id wait until the ids of the earlier orders in the log have been read");
  }
  while (!ends_.empty() && found_.size() < RanOrders::kWindow) {
    const std::optional<Reply> reply = connection_->read(pause_at);
    const auto* gap = reply ? std::get_if<reply::Gap>(&*reply) : nullptr;
    if (gap && gap->is_of_earlier_epoch.value && !std::exchange(reads_all_targets_, true)) {
      connection_.reset();
      return {};
    }
    if (reply) take(*reply);
    if (!reply || (!ends_.empty() && client::env().now() >= pause_at)) return {};
  }
  TRY(archive_.add(found_));
  found_.clear();
  if (!ends_.empty()) return {};
  for (const auto& [source, end] : finished_) {
    Seq& unread_until = cursor_.places.at(source).unread_ids_until;
    if (unread_until <= end) unread_until = Seq();
  }
  connection_.reset();
  return {};
} catch (const client::Error&) {
  connection_.reset();
  throw;
}

// Nobody knows whom the targets of an earlier epoch have named.
void IdScan::record(const client::Delivery& order) {
  if (!order.is_for_this_node && order.to_epoch == cursor_.epoch()) return;
  for (const auto& print : {print_without_data(order), print_in_epoch(order, order.to_epoch)}) {
    if (print)
      found_.insert(
          {*print, {.first = {Source(order.source), Seq(order.seq)}, .is_passed_over = true}});
  }
}

void IdScan::take(const Reply& reply) {
  MessageName reached;
  if (const auto* progress = std::get_if<reply::Progress>(&reply)) {
    reached = {progress->source, progress->seq};
  } else if (const auto* gap = std::get_if<reply::Gap>(&reply)) {
    reached = {gap->source, gap->last};
  } else {
    const auto frame = client::expect<reply::Delivery>(*connection_, reply);
    reached = {frame.source, frame.seq};
    const bool is_passed_over = ends_.contains(frame.source) &&
                                frame.seq <= ends_.at(frame.source) &&
                                (frame.flags.value & reply::Delivery::kState) == 0;
    if (is_passed_over) record(client::to_delivery(frame));
  }
  const auto end = ends_.find(reached.first);
  if (end == ends_.end() || reached.second < end->second) return;
  finished_.emplace_back(*end);
  ends_.erase(end);
}

}  // namespace toruscast::cli

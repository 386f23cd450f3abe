#include <fmt/ranges.h>

#include <ranges>

#include "apply/apply_plan.h"
#include "base/parse_number.h"
#include "base/time.h"
#include "cli/commands.h"
#include "client/state_keys.h"
#include "command/json.h"
#include "command/output.h"
#include "wire/forced_jump.h"

namespace toruscast::cli {
namespace {

Result<client::Subscription> to_subscription(const SubscribeOptions& options) {
  client::Subscription subscription{.from_start = options.from_start,
                                    .topics = options.topics,
                                    .all_targets = options.all_targets,
                                    .large_in_files = true,
                                    .with_deletions = options.deletions,
                                    .with_withheld = options.withheld};
  for (const std::string_view place : options.after) {
    const size_t colon = place.find(':');
    uint32_t source = 0;
    if (colon == place.npos || !parse_number(place.substr(0, colon), source) ||
        !parse_number(place.substr(colon + 1), subscription.after[source])) {
      return fail("--after {} is not SOURCE:SEQ; write it as in --after 21:1500", place);
    }
  }
  return subscription;
}

// A mistyped source would otherwise leave the one that was meant to begin at its end.
Result<> check_sources(const std::string& socket, const client::Subscription& subscription) {
  if (subscription.after.empty()) return {};
  const auto known = client::Subscriber(socket, {.with_data = false}).resumption().after;
  for (const auto& [source, seq] : subscription.after) {
    if (known.contains(source)) continue;
    return fail("--after {}:{} names a source that this node does not know; it has {}", source, seq,
                fmt::join(std::views::keys(known), ", "));
  }
  return {};
}

std::string to_text(const client::Delivery& delivery) {
  constexpr size_t kShownBytes = 60;
  const client::Message& message = delivery.message;
  if (delivery.kind == client::Delivery::kDeleted || delivery.is_withheld) {
    return fmt::format("{}:{} {} {} ({})", delivery.source, delivery.seq, printable(message.topic),
                       printable(message.key), delivery.is_withheld ? "withheld" : "deleted");
  }
  return fmt::format("{}:{} {} {} ({} bytes{}) {}{}", delivery.source, delivery.seq,
                     printable(message.topic), printable(message.key), message.size(),
                     message.to ? ", to " + *message.to : "",
                     printable(message.file ? message.file->read(0, kShownBytes)
                                            : message.data.substr(0, kShownBytes)),
                     message.size() > kShownBytes ? "..." : "");
}

}  // namespace

Result<> subscribe(const SubscribeOptions& options) {
  auto subscription = to_subscription(options);
  TRY(subscription);
  subscription->on_gap = [](const client::Gap& gap) {
    if (!gap.missing_value.empty())
      return warn(fmt::format("gap: {}:{}: {}", gap.source, gap.first_seq, gap.missing_value));
    if (gap.is_of_earlier_epoch) {
      return warn(fmt::format(
          "gap: {}:{} names its nodes by the ids from before a renumbering; --all-targets shows it",
          gap.source, gap.first_seq));
    }
    if (has_forced_jump(gap.last_seq + 1 - gap.first_seq))
      return warn("gap: " + describe_forced_jump(gap.source, gap.first_seq, gap.last_seq));
    warn(fmt::format("gap: this node lacks {} messages of source {} before seq {}",
                     gap.last_seq + 1 - gap.first_seq, gap.source, gap.last_seq + 1));
  };
  client::Subscriber subscriber(options.socket, *subscription);
  TRY(check_sources(options.socket, *subscription));
  if (!options.topics.empty())
    TRY(check_topics(options.topics, client::describe_topics(options.socket, options.topics)));
  for (uint64_t shown = 0; shown < options.count; ++shown) {
    std::optional<client::Delivery> delivery = subscriber.next(0ms);
    if (!delivery) {
      TRY(flush_output());  // before each wait, and not for each line of a backlog
      delivery = subscriber.next();
    }
    const std::string who =
        options.who ? origin_text(delivery->uid, delivery->published_unix_ms) : "";
    options.jsonl ? print_json(*delivery, /*with_origin=*/true)
                  : print_line(who + to_text(*delivery));
  }
  return {};
}

}  // namespace toruscast::cli

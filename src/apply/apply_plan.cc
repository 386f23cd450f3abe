#include "apply/apply_plan.h"

#include <fmt/ranges.h>

#include <ranges>

#include "command/output.h"
#include "wire/end_of_epoch.h"

namespace toruscast::cli {

using enum TopicRole::Kind;
using enum Place::Begin;

void ApplyPlan::renew(reply::Streams description, bool is_same_daemon) {
  description_ = std::move(description);
  if (!is_same_daemon) {
    ends_.clear();
    last_seen_.clear();
  }
  const Place of_new_source = place_of_new_source();
  for (StreamDescription& each : description_.streams) {
    // A stream that only the log knows is not new. It has come with a copy of a data folder.
    const Place fresh = each.is_configured ? of_new_source : Place{.begin = kFromNow};
    const Place& place = cursor_.places.try_emplace(each.source, fresh).first->second;
    for (size_t i = 0; i < each.roles.size(); ++i) {
      TopicRole& its = each.roles[i];
      const auto known = place.retirements.find(options_.topics.at(i));
      if (known != place.retirements.end() && known->second.first == its.retired_in)
        its.last_seq = std::min(its.last_seq, known->second.second);
    }
  }
  for (const std::string& topic : options_.topics) update_exclusive(topic);
}

// Until some stream is ready, the node may be on an old manifest, as after a reimage. The sources
// that it then comes to know are not new, and their orders may have run before.
Place ApplyPlan::place_of_new_source() const {
  std::set<Place::Begin> begins;
  Place place;
  for (const auto& [source, other] : cursor_.places) {
    if (!knows(source) || !stream(source).is_configured) continue;
    begins.insert(other.begin);
    if (other.in_doubt_until == Place::kThePresent) place.in_doubt_until = Place::kThePresent;
  }
  if (begins.contains(kFromNow) && !begins.contains(kBegun)) place.begin = kFromNow;
  return place;
}

bool ApplyPlan::knows(Source source) const {
  return std::ranges::count(streams(), source, &StreamDescription::source) > 0;
}

const StreamDescription& ApplyPlan::stream(Source source) const {
  const auto found = std::ranges::find(streams(), source, &StreamDescription::source);
  INVARIANT(found != streams().end());
  return *found;
}

const TopicRole& ApplyPlan::role(const StreamDescription& stream, const std::string& topic) const {
  static const TopicRole none;
  if (is_excluded(stream.source) && cursor_.exclusive.contains(topic)) return none;
  return stream.roles.at(std::ranges::find(options_.topics, topic) - options_.topics.begin());
}

bool ApplyPlan::has_any_role(const StreamDescription& stream) const {
  return std::ranges::any_of(options_.topics,
                             [&](const auto& topic) { return role(stream, topic).kind != kNone; });
}

const StreamDescription* ApplyPlan::chosen() const {
  return options_.source && knows(Source(*options_.source)) ? &stream(Source(*options_.source))
                                                            : nullptr;
}

bool ApplyPlan::chosen_keeps(const std::string& topic) const {
  return chosen() != nullptr && role(*chosen(), topic).kind == kState;
}

bool ApplyPlan::is_state_anywhere(const std::string& topic) const {
  return std::ranges::any_of(streams(),
                             [&](const auto& each) { return role(each, topic).kind == kState; });
}

void ApplyPlan::begin(const StreamDescription& stream) {
  Place& place = cursor_.places.at(stream.source);
  if (!stream.is_ready) return;
  const Seq present = std::max(stream.delivered, stream.newest_seq);
  if (place.in_doubt_until == Place::kThePresent)
    place.in_doubt_until = is_of_the_past(stream) ? stream.earlier_epoch_end : present;
  if (place.begin == kBegun) return;
  if (place.begin == kFromNow) {
    place.passed = present;
    place.anchor = stream.newest;
  }
  // Orders that state has replaced are not due to a new cursor: they could bring an old value back.
  std::map<std::string, NoOrders> replaced;
  for (const std::string& topic : options_.topics) {
    const TopicRole& its = role(stream, topic);
    const bool defers_to_others =
        its.kind == kRetired || (its.kind == kOrdered && is_excluded(stream.source));
    const auto may_keep_it = [&](const auto& other) {
      return !is_excluded(other.source) && is_undecided(other, topic);
    };
    if (place.begin == kFromStart && defers_to_others &&
        std::ranges::any_of(streams(), may_keep_it))
      return;
    const bool is_state = its.kind == kState ||
                          (its.kind == kRetired ? is_state_anywhere(topic) : chosen_keeps(topic));
    const Seq until = is_state ? stream.newest_seq : std::min(its.state_until, stream.newest_seq);
    if (is_state || until > Seq()) replaced[topic] = {stream.newest.index, until};
    if (place.begin == kFromNow && is_of_the_past(stream) && its.kind != kNone)
      replaced[topic] = {stream.newest.index, stream.earlier_epoch_end};
  }
  place.no_orders = std::move(replaced);
  if (place.begin == kFromNow && follows_orders(stream)) place.unread_ids_until = present;
  place.begin = kBegun;
}

bool ApplyPlan::has_unread_ids(const StreamDescription& stream) const {
  return stream.is_configured && !is_of_the_past(stream) &&
         cursor_.places.at(stream.source).unread_ids_until > Seq();
}

bool ApplyPlan::note_unready(const StreamDescription& stream, Time now) {
  constexpr Duration kStalledAfter = 5s;
  Unready& unready = unready_.try_emplace(stream.source, stream.delivered, now).first->second;
  // What the node lacks of a stream may hold the first try of any order that has an id.
  if (unready.delivered != stream.delivered ||
      std::ranges::count(description_.complete.value, stream.source) == 0)
    unready = {stream.delivered, now};
  if (unready.is_stalled || now < unready.since + kStalledAfter) return false;
  unready.is_stalled = true;
  cursor_.places.at(stream.source).unread_ids_until = stream.delivered;
  return true;
}

bool ApplyPlan::knows_all_ids() const {
  return std::ranges::none_of(streams(), [this](const StreamDescription& stream) {
    const auto may_have_orders = [&](const std::string& topic) {
      return role(stream, topic).kind == kOrdered || role(stream, topic).kind == kRetired;
    };
    const bool is_stalled =
        unready_.contains(stream.source) && unready_.at(stream.source).is_stalled;
    return has_unread_ids(stream) ||
           (!is_stalled && cursor_.places.at(stream.source).begin == kFromNow &&
            !is_of_the_past(stream) && std::ranges::any_of(options_.topics, may_have_orders));
  });
}

bool ApplyPlan::is_ending(const StreamDescription& stream, const std::string& topic) const {
  const Place& place = cursor_.places.at(stream.source);
  const NoOrders none = place.no_orders_on(topic);
  const TopicRole& its = role(stream, topic);
  if (place.begin != kBegun) return false;
  if (its.kind == kState) return its.kept_from > std::max(none.index, Index(1));
  if (its.kind == kRetired) return std::max(place.after(), none.seq) < its.last_seq;
  return its.kind == kOrdered && is_excluded(stream.source) && chosen_keeps(topic);
}

bool ApplyPlan::has_ended(const StreamDescription& stream, const std::string& topic) const {
  const Place& place = cursor_.places.at(stream.source);
  const auto end = ends_.find({stream.source, topic});
  if (end == ends_.end() || std::max(place.passed, place.no_orders_on(topic).seq) < end->second.seq)
    return false;
  return std::ranges::none_of(place.unfinished, [&](const auto& order) {
    return order.second.empty() || order.second == topic;
  });
}

void ApplyPlan::catch_up(const StreamDescription& stream) {
  Place& place = cursor_.places.at(stream.source);
  const NoOrders here{stream.newest.index, stream.newest_seq};
  if (here.index > Index()) place.anchor = stream.newest;
  bool may_have_orders = false;
  for (const std::string& topic : options_.topics) {
    const TopicRole& its = role(stream, topic);
    if (its.kind == kRetired && its.last_seq <= here.seq)
      place.retirements[topic] = {its.retired_in, its.last_seq};
    const std::pair key(stream.source, topic);
    if (!is_ending(stream, topic)) {
      ends_.erase(key);
    } else if (its.kind != kOrdered || stream.is_ready) {
      NoOrders& end = ends_.try_emplace(key, here).first->second;
      if (its.kept_from > end.index) end = here;
      if (has_ended(stream, topic))
        place.no_orders[topic] = {end.index, std::max(end.seq, place.no_orders_on(topic).seq)};
    }
    if (its.kind == kState && its.kept_from <= Index(1)) place.no_orders.try_emplace(topic, here);
    if (sends_orders(stream, topic) && place.no_orders_on(topic).seq <= place.after())
      place.no_orders.erase(topic);
    may_have_orders |= its.kind == kOrdered || is_ending(stream, topic);
  }
  if (!may_have_orders) place.passed = std::max(place.passed, here.seq);
  // The cursor may pass the newest entry only when the next one has already left seqs out.
  for (const NoOrders& entry : {std::exchange(last_seen_[stream.source], here), here}) {
    if (entry.seq <= place.passed && entry.index > place.passed_entry.first)
      place.passed_entry = {entry.index, entry.seq};
  }
  for (const std::string& topic : options_.topics) update_exclusive(topic);
}

void ApplyPlan::note_value(Source source, const std::string& topic, Seq seq) {
  const auto end = ends_.find({source, topic});
  if (end == ends_.end() || !knows(source)) return;
  const TopicRole& its = role(stream(source), topic);
  if (its.kind == kState && seq > its.state_until)
    end->second.seq = std::min(end->second.seq, seq - 1);
}

// The others' orders that were waiting when the chosen controller made the topic state are due.
void ApplyPlan::update_exclusive(const std::string& topic) {
  const auto is_over = [&](const StreamDescription& each) {
    return !is_excluded(each.source) || !is_ending(each, topic) || has_ended(each, topic);
  };
  if (chosen_keeps(topic)) {
    if (std::ranges::all_of(streams(), is_over)) cursor_.exclusive.insert(topic);
  } else if (chosen() == nullptr || chosen()->is_ready) {
    cursor_.exclusive.erase(topic);
  }
}

bool ApplyPlan::follows_orders(const StreamDescription& stream) const {
  const Place& place = cursor_.places.at(stream.source);
  return std::ranges::any_of(options_.topics, [&](const std::string& topic) {
    const TopicRole& its = role(stream, topic);
    return its.kind == kOrdered || (its.kind != kNone && !place.no_orders.contains(topic));
  });
}

bool ApplyPlan::is_due(Source source, Seq seq, const std::string& topic) const {
  const Place& place = cursor_.places.at(source);
  if (place.unfinished.contains(seq)) return true;
  if (seq <= std::max(place.passed, place.no_orders_on(topic).seq)) return false;
  if (!is_excluded(source)) return true;
  const auto end = ends_.find({source, topic});
  const bool is_late = chosen_keeps(topic) && end != ends_.end() && seq > end->second.seq;
  return !is_late && !cursor_.exclusive.contains(topic);
}

ApplyPlan::Loss ApplyPlan::loss_in_gap(const StreamDescription& stream, Seq first, Seq last) const {
  Loss loss = Loss::kNone;
  for (const std::string& topic : options_.topics) {
    const TopicRole& its = role(stream, topic);
    if (last <= cursor_.places.at(stream.source).no_orders_on(topic).seq) continue;
    if (sends_orders(stream, topic) && last > its.state_until) return Loss::kOrders;
    if (its.kind == kRetired && first > its.last_seq) continue;
    const bool was_state = std::ranges::count(description_.retired_as_state.value,
                                              std::pair(topic, stream.source)) > 0;
    if (its.kind == kRetired && !was_state && !is_state_anywhere(topic)) return Loss::kOrders;
    if (its.kind == kOrdered || is_ending(stream, topic)) loss = Loss::kOldOrders;
  }
  return loss;
}

bool ApplyPlan::has_never_owned(const std::string& topic, Source source) const {
  return std::ranges::count(description_.never_owners.value, std::pair(topic, source)) > 0;
}

bool ApplyPlan::is_inherited(const std::string& topic, Source source,
                             const HeldValue& value) const {
  const auto covers_it = [&](const std::pair<Source, Seq>& each) {
    return each.first == source && each.second < value.seq;
  };
  if (!owner(topic) || std::ranges::none_of(owner(topic)->inherits_after, covers_it)) return false;
  if (knows(source) && role(stream(source), topic).kind == TopicRole::kState &&
      role(stream(source), topic).kept_from == value.kept_from)
    return true;
  return std::ranges::none_of(description_.dropped.value, [&](const DroppedValues& each) {
    return each.topic == topic && each.source == source && value.seq <= each.last_seq;
  });
}

std::optional<Index> ApplyPlan::fence(Source source, const std::string& topic) const {
  for (const auto& [revoked, index] : description_.fences.value) {
    if (revoked == source && role(stream(source), topic).kept_from <= index) return index;
  }
  return std::nullopt;
}

std::vector<WithheldValues> ApplyPlan::withheld(Source source, const std::string& topic) const {
  std::vector<WithheldValues> ranges;
  const bool withholds_any = knows(source) && !role(stream(source), topic).withheld.empty();
  for (const WithheldValues& each : description_.withheld.value) {
    const bool awaits_fence = each.last_seq == Seq(UINT64_MAX);
    if (each.source == source && each.after < each.last_seq && (withholds_any || awaits_fence))
      ranges.push_back(each);
  }
  return ranges;
}

bool ApplyPlan::may_be_withheld(Source source, Seq seq, bool only_if_certain) const {
  return std::ranges::any_of(description_.withheld.value, [&](const WithheldValues& each) {
    return each.source == source && each.after < seq && seq <= each.last_seq &&
           (each.is_exact || !only_if_certain);
  });
}

bool ApplyPlan::is_void(const std::string& topic, Source source, const HeldValue& value,
                        Index given_under) const {
  // Once another source owns the topic, the node can no longer be asked for the value itself. An
  // upper bound must then do, but not for a revocation that the value has already outlasted.
  const bool goes_by_bound =
      owner(topic) && owner(topic)->source != source && revocation(source).fence > given_under;
  if (may_be_withheld(source, value.seq, /*only_if_certain=*/!goes_by_bound)) return true;
  // The keys of a topic with standbys outlive their source's part in it.
  if (owner(topic) || !knows(source)) return false;
  const TopicRole& its = role(stream(source), topic);
  return its.kind == kState ? value.kept_from > Index() && value.kept_from < its.kept_from
                            : value.seq <= its.state_until;
}

bool ApplyPlan::takes_state(const StreamDescription& stream, const std::string& topic) const {
  return role(stream, topic).kind == kState && !is_excluded(stream.source) &&
         (!owner(topic) || owner(topic)->source == stream.source);
}

// A node learns from a stream which topics are state. One with an empty or old disk does not know.
bool ApplyPlan::is_undecided(const StreamDescription& stream, const std::string& topic) const {
  const Seq after = cursor_.places.at(stream.source).after();
  return role(stream, topic).kind == kOrdered && !stream.is_ready &&
         (after == Seq() || stream.delivered < after);
}

bool ApplyPlan::sends_orders(const StreamDescription& stream, const std::string& topic) const {
  return role(stream, topic).kind == kOrdered && !is_ending(stream, topic);
}

bool ApplyPlan::has_last_orders(const std::string& topic) const {
  return std::ranges::any_of(streams(), [&](const StreamDescription& each) {
    return is_ending(each, topic) && !has_ended(each, topic);
  });
}

bool ApplyPlan::has_last_order_in_hand(const std::string& topic) const {
  return std::ranges::any_of(streams(), [&](const StreamDescription& each) {
    const auto topics = cursor_.places.at(each.source).unfinished | std::views::values;
    return is_ending(each, topic) && std::ranges::find(topics, topic) != topics.end();
  });
}

Result<> check_topics(const std::vector<std::string>& topics, const reply::Streams& description) {
  std::vector<std::string> unknown;
  for (size_t i = 0; i < topics.size(); ++i) {
    const auto has_it = [i](const StreamDescription& each) {
      return each.is_configured && each.roles.at(i).kind != kNone;
    };
    if (topics[i] != kEndOfEpochTopic && std::ranges::none_of(description.streams, has_it))
      unknown.push_back(fmt::format("\"{}\"", printable(topics[i])));
  }
  if (unknown.empty()) return {};
  const std::string complaint = fmt::format(
      "no controller in the manifest has the topic {}; give one --topic for each of those "
      "that you want, out of: {}",
      fmt::join(unknown, " or "),
      printable(fmt::format("{}", fmt::join(description.configured_topics, ", "))));
  // A node that is not ready may have yet to get the version that adds the topic.
  const bool is_current = std::ranges::any_of(
      description.streams,
      [](const StreamDescription& each) { return each.is_configured && each.is_ready; });
  if (unknown.size() == topics.size() && is_current) return fail("{}", complaint);
  warn(complaint);
  return {};
}

}  // namespace toruscast::cli

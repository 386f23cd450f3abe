#include "cli/apply_plan.h"

#include "client/state_keys.h"

namespace toruscast::cli {
namespace {

using enum ApplyMode;

constexpr Seq kNoEnd{UINT64_MAX};

bool names_topic(const Json& object, const std::string& topic) {
  const Json& topics = object.at("topics");
  return std::find(topics.begin(), topics.end(), topic) != topics.end();
}

// What the source's newest stamp says, as far as the node has the stream.
Json kept_by(const Json& status, const Json& source) {
  for (const Json& kept : status.at("kept")) {
    if (kept.at("source") == source.at("source")) return kept;
  }
  return {{"topics", Json::array()}};
}

// The last seq of the time in which the source kept this topic. It is null if the topic is retired.
std::optional<Json> dropped_after(const Json& kept, const std::string& topic) {
  for (const Json& dropped : kept.value("dropped", Json::array())) {
    if (dropped.at("topic") == topic) return dropped.at("last_seq");
  }
  return std::nullopt;
}

// A node learns from a stream which topics are state. One with an empty or old disk does not know
// yet, and to hand over its history in order could install values that have long been replaced.
ApplyMode unkept_mode(const Json& source, const Bookmark& cursor) {
  const auto place = cursor.after().find(source.at("source"));
  const bool has_reached_cursor =
      place != cursor.after().end() && place->second > 0 && source.at("delivered") >= place->second;
  return has_reached_cursor || source.at("state") == "ready" ? kOrdered : kUnknown;
}

}  // namespace

ApplyPlan::ApplyPlan(const ApplyOptions& options, const Bookmark& cursor) {
  const Json status = Json::parse(client::status(options.socket));
  for (const Json& source : status.at("sources")) {
    const Source id(source.at("source").get<uint32_t>());
    delivered_[id] = Seq(source.at("delivered").get<uint64_t>());
    last_entries_[id] = parse_entry_id(text(source, "last_entry")).value();
    if (source.at("state") == "ready") ready_.insert(id);
    const Json kept = kept_by(status, source);
    const Json retired = source.value("retired_topics", Json::object());
    for (const std::string& name : options.topics) {
      Topic& topic = topics_[name];
      const bool keeps = names_topic(kept, name);
      const std::optional<Json> dropped = dropped_after(kept, name);
      if (dropped && !dropped->is_null()) topic.state_until[id] = Seq(dropped->get<uint64_t>());
      // As for `get`, a retirement without its last seq may be long over, and the topic back.
      const bool may_publish = names_topic(source, name) ||
                               (keeps && retired.contains(name) && retired.at(name).is_null());
      if ((keeps && !may_publish) || (dropped && dropped->is_null())) {
        topic.publishers[id] = kIgnored;
        topic.retired_by.insert(id);
      } else if (may_publish) {
        const ApplyMode mode = topic.publishers[id] = keeps ? kState : unkept_mode(source, cursor);
        if (mode == kState) {
          topic.others = kIgnored;
          topic.kept_from[id] = Index(kept.at("kept_from").at(name).get<uint64_t>());
        }
        if (mode == kUnknown) lacking_.insert(id);
        if (mode == kUnknown && topic.others == kOrdered) topic.others = kUnknown;
      } else if (retired.contains(name)) {
        topic.retired_by.insert(id);
      }
      if (!topic.retired_by.contains(id)) continue;
      const Json last = retired.value(name, Json());
      const Seq last_seq = last.is_null() ? kNoEnd : Seq(last.get<uint64_t>());
      if (cursor.may_have_orders(id, name)) {
        if (retired.contains(name) || may_publish) topic.accepted_until[id] = last_seq;
      } else if (const auto place = cursor.no_orders_at(id, name)) {
        // Only the log can tell whether the topic has had orders again since.
        if (std::max(cursor.after(id), place->second) < last_seq)
          topic.accepted_until[id] = last_seq;
      }
    }
  }
  const Json foreign = status.value("foreign_topics", Json::array());
  for (auto& [name, topic] : topics_) {
    topic.has_unknown_publisher =
        !options.source && (status.value("lacks_a_source", false) ||
                            std::find(foreign.begin(), foreign.end(), name) != foreign.end());
  }
  find_last_orders(options.socket, cursor);
  if (options.source) take_state_only_from(Source(*options.source), cursor);
}

void ApplyPlan::find_last_orders(const std::string& socket, const Bookmark& cursor) {
  for (auto& [name, topic] : topics_) {
    for (const Source source : topic.retired_by) {
      if (mode(source, name) != kIgnored) continue;
      if (cursor.may_have_orders(source, name)) {
        end_orders_at_present(source, name, cursor);
      } else if (topic.accepted_until.contains(source)) {
        const Seq end = cursor.orders_end(source, name).value_or(delivered_.at(source));
        topic.publishers[source] = cursor.after(source) < end ? kLastOrders : kIgnored;
        topic.orders_until[source] = end;
      }
    }
    for (auto& [source, mode] : topic.publishers) {
      const auto place = cursor.no_orders_at(source, name);
      if (place && mode != kOrdered) topic.state_until[source] = place->second;
      if (mode != kState) continue;
      const bool is_kept_anew = place && topic.kept_from.at(source) > place->first;
      if (!is_kept_anew && !cursor.may_have_orders(source, name)) continue;
      // A controller that had yet to begin looked like one that keeps nothing.
      if (topic.kept_from.at(source) == Index(1)) continue;
      const auto first_kept = client::find_entry(socket, {source, topic.kept_from.at(source)});
      if (!first_kept) {
        mode = kUnknown;
        lacking_.insert(source);
      } else if (cursor.after(source) + 1 < first_kept->first_seq) {
        mode = kLastOrders;
        topic.orders_until[source] = first_kept->first_seq - 1;
      }
    }
  }
}

// Where the stream does not say which order is the last, they end where the node first is ready.
void ApplyPlan::end_orders_at_present(Source source, const std::string& name,
                                      const Bookmark& cursor) {
  const Seq end =
      cursor.orders_end(source, name).value_or(is_ready(source) ? delivered_.at(source) : kNoEnd);
  topics_.at(name).publishers[source] = cursor.after(source) < end ? kLastOrders : kIgnored;
  topics_.at(name).orders_until[source] = end;
}

// The others' orders that the cursor has been following are still handed over, and before the
// chosen one's state, which must have the last word.
void ApplyPlan::take_state_only_from(Source chosen, const Bookmark& cursor) {
  for (auto& [name, topic] : topics_) {
    const ApplyMode own = topic.publishers.contains(chosen) ? topic.publishers[chosen] : kIgnored;
    const bool is_state = topic.kept_from.contains(chosen) && own != kUnknown;
    if (is_state)
      std::erase_if(topic.accepted_until, [&](auto& each) { return each.first != chosen; });
    for (auto& [source, mode] : topic.publishers) {
      if (source == chosen) continue;
      if (mode == kState || (is_state && !cursor.was_ordered(source, name))) mode = kIgnored;
      if (own == kUnknown && mode == kOrdered) mode = kUnknown;
      if (!is_state) continue;
      if (mode == kOrdered) end_orders_at_present(source, name, cursor);
      if (mode != kIgnored && own == kState) {
        topic.publishers[chosen] = kLastOrders;
        topic.orders_until[chosen] = Seq();
      }
    }
  }
}

bool ApplyPlan::is_dropped_state(Source source, const std::string& name, Seq seq) const {
  const std::map<Source, Seq>& until = topics_.at(name).state_until;
  return until.contains(source) && seq <= until.at(source);
}

ApplyMode ApplyPlan::mode(Source source, const std::string& name) const {
  const auto topic = topics_.find(name);
  if (topic == topics_.end()) return kIgnored;
  const auto publisher = topic->second.publishers.find(source);
  return publisher != topic->second.publishers.end() ? publisher->second : topic->second.others;
}

bool ApplyPlan::has_mode(Source source, ApplyMode wanted) const {
  return std::ranges::any_of(
      topics_, [&](const auto& topic) { return mode(source, topic.first) == wanted; });
}

bool ApplyPlan::is_ordered(Source source, Seq seq, const std::string& topic) const {
  const ApplyMode its_mode = mode(source, topic);
  if (its_mode == kOrdered) return true;
  if (its_mode == kUnknown || !topics_.contains(topic)) return false;
  const Topic& its = topics_.at(topic);
  return (its_mode == kLastOrders && seq <= its.orders_until.at(source)) ||
         (its.accepted_until.contains(source) && seq <= its.accepted_until.at(source));
}

bool ApplyPlan::has_orders_from(Source source, Seq seq) const {
  return std::ranges::any_of(
      topics_, [&](const auto& topic) { return is_ordered(source, seq, topic.first); });
}

bool ApplyPlan::follows_in_order(Source source, const std::string& topic,
                                 const Bookmark& cursor) const {
  return is_ordered(source, cursor.after(source) + 1, topic) &&
         (mode(source, topic) == kOrdered || cursor.was_ordered(source, topic));
}

void ApplyPlan::note_sources(Bookmark& cursor) const {
  std::set<uint32_t> sources;
  for (const auto& [source, delivered] : delivered_) sources.insert(source.value);
  cursor.add_sources(sources);
  for (const auto& [name, topic] : topics_) {
    if (topic.others != kUnknown)
      cursor.set_ordered_for_new_sources(name, topic.others == kOrdered);
  }
}

// A source that may not publish a topic yet counts too, since it can be given it at any time.
void ApplyPlan::note_ordered_topics(Source source, Bookmark& cursor) const {
  for (const auto& [name, topic] : topics_) {
    const bool has_had_right =
        topic.publishers.contains(source) || topic.retired_by.contains(source);
    if (mode(source, name) == kUnknown) {
      if (!has_had_right) cursor.set_barred(source, name, true);
      continue;
    }
    const bool has_orders = is_ordered(source, cursor.after(source) + 1, name);
    // A cursor that comes to a topic after its state was dropped follows it from that drop on.
    const bool is_before_drop = is_dropped_state(source, name, cursor.after(source) + 1) &&
                                !cursor.was_ordered(source, name);
    const bool is_followed = follows_in_order(source, name, cursor) && !is_before_drop;
    // To look for a retired topic's orders does not bar the source, or state would wait for
    // `ready`.
    const bool looks_back = topic.retired_by.contains(source) && mode(source, name) != kOrdered &&
                            !cursor.may_have_orders(source, name);
    cursor.set_ordered(source, name, is_followed);
    cursor.set_barred(source, name, !is_followed && !looks_back && (has_orders || !has_had_right));
    const auto place = cursor.no_orders_at(source, name);
    const auto kept = topic.kept_from.find(source);
    if (is_before_drop && mode(source, name) == kOrdered) {
      // An earlier place stays, since orders may lie between it and the state that was dropped.
      const Seq no_orders_until = place ? place->second : topic.state_until.at(source);
      cursor.set_no_orders_at(source, name, last_entry(source).index, no_orders_until);
    } else if (looks_back && has_orders && !place) {  // the cursor has just forgotten its place
      cursor.set_no_orders_at(source, name, last_entry(source).index, Seq());
    } else if (!has_orders && has_had_right &&
               (!place || (kept != topic.kept_from.end() && kept->second > place->first))) {
      cursor.set_no_orders_at(source, name, last_entry(source).index, delivered_.at(source));
    }
    const bool has_end =
        mode(source, name) == kLastOrders && topic.orders_until.at(source) < kNoEnd;
    if (has_end) cursor.set_orders_end(source, name, topic.orders_until.at(source));
    if (mode(source, name) == kOrdered || !has_orders)
      cursor.set_orders_end(source, name, std::nullopt);
  }
}

}  // namespace toruscast::cli

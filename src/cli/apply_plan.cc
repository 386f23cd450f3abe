#include "cli/apply_plan.h"

#include "toruscast/client.h"

namespace toruscast::cli {
namespace {

using enum ApplyMode;

bool names_topic(const Json& object, const std::string& topic) {
  const Json& topics = object.at("topics");
  return std::find(topics.begin(), topics.end(), topic) != topics.end();
}

// A node learns from a stream which topics are state. One with an empty or old disk does not know
// yet, and to hand over its history in order could install values that have long been replaced.
ApplyMode publisher_mode(const Json& status, const Json& source, const std::string& topic,
                         const Bookmark& cursor) {
  for (const Json& kept : status.at("kept")) {
    if (kept.at("source") == source.at("source") && names_topic(kept, topic)) return kState;
  }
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
    if (source.at("state") == "ready") ready_.insert(id);
    for (const std::string& name : options.topics) {
      Topic& topic = topics_[name];
      if (!names_topic(source, name) || options.source.value_or(id.value) != id.value) continue;
      const ApplyMode mode = topic.publishers[id] = publisher_mode(status, source, name, cursor);
      if (mode == kState) topic.others = kIgnored;
      if (mode == kUnknown && topic.others == kOrdered) topic.others = kUnknown;
    }
  }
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

}  // namespace toruscast::cli

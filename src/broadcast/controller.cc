#include "broadcast/controller.h"

#include <algorithm>

#include "wire/end_of_epoch.h"

namespace toruscast {
namespace {

std::span<const TopicChange> changes_after(const Controller& controller, ManifestVersion version,
                                           std::string_view topic) {
  if (version >= controller.topics_changed_at) return {};
  const auto found = controller.topic_changes.find(topic);
  if (found == controller.topic_changes.end()) return {};
  const std::vector<TopicChange>& all = found->second;
  return {std::ranges::upper_bound(all, version, {}, &TopicChange::version), all.end()};
}

}  // namespace

void Controller::set_topics(ManifestVersion version, const std::vector<std::string>& all,
                            const std::vector<std::string>& kept,
                            const std::vector<std::string>& frozen) {
  if (std::ranges::equal(topics, all) && state_topics == kept && frozen_topics == frozen) return;
  std::map<std::string, TopicChange> changes;
  for (const std::string& topic : topics) changes[topic].before = TopicRight::kOrdered;
  for (const std::string& topic : state_topics) changes[topic].before = TopicRight::kState;
  for (const std::string& topic : frozen_topics) changes[topic].before = TopicRight::kFrozen;
  for (const std::string& topic : all) changes[topic].after = TopicRight::kOrdered;
  for (const std::string& topic : kept) changes[topic].after = TopicRight::kState;
  for (const std::string& topic : frozen) changes[topic].after = TopicRight::kFrozen;
  for (auto& [topic, change] : changes) {
    if (change.before == change.after || version == first_version) continue;
    change.version = terms_since = topics_changed_at = version;
    topic_changes[topic].push_back(change);
  }
  topics = all;
  state_topics = kept;
  frozen_topics = frozen;
}

bool Controller::may_publish(std::string_view topic) const { return topics.contains(topic); }

bool Controller::could_publish(std::string_view topic, ManifestVersion version) const {
  const auto later = changes_after(*this, version, topic);
  if (later.empty()) return may_publish(topic);
  return later.front().before == TopicRight::kOrdered || later.front().before == TopicRight::kState;
}

TopicRight Controller::right(std::string_view topic) const {
  if (!may_publish(topic))
    return std::ranges::count(frozen_topics, topic) > 0 ? TopicRight::kFrozen : TopicRight::kNone;
  return std::ranges::count(state_topics, topic) > 0 ? TopicRight::kState : TopicRight::kOrdered;
}

TopicRight Controller::right_under(ManifestVersion version, std::string_view topic) const {
  const auto later = changes_after(*this, version, topic);
  return later.empty() ? right(topic) : later.front().before;
}

bool Controller::ever_had(std::string_view topic, ManifestVersion until) const {
  const auto all = changes_after(*this, ManifestVersion(), topic);
  return (!all.empty() && all.front().version <= until) || could_publish(topic, until) ||
         had_before_manifest(topic, Seq());
}

// Before the manifest a stream could keep a topic that `state_topics` did not list.
ManifestVersion Controller::state_dropped_in(std::string_view topic) const {
  ManifestVersion last;
  for (const TopicChange& change : changes_after(*this, ManifestVersion(), topic)) {
    if (change.before >= TopicRight::kState && change.after < TopicRight::kState)
      last = change.version;
  }
  return last;
}

bool Controller::has_dropped_state(std::string_view topic, ManifestVersion since) const {
  return std::ranges::any_of(changes_after(*this, since, topic), [](const TopicChange& change) {
    return (change.before >= TopicRight::kState && change.after < TopicRight::kState) ||
           change.after == TopicRight::kNone;
  });
}

std::optional<Seq> Controller::retired_after(std::string_view topic) const {
  const auto retired = std::ranges::find(retired_topics, topic, &RetiredTopic::topic);
  return retired == retired_topics.end() ? std::nullopt : retired->last_seq;
}

bool Controller::had_before_manifest(std::string_view topic, Seq seq) const {
  return std::ranges::any_of(retired_topics, [&](const RetiredTopic& old) {
    return old.topic == topic && seq <= old.last_seq.value_or(seq);
  });
}

bool Controller::has_ended(uint64_t epoch, const Entry* last) const {
  return last && ended_epoch(*last) == epoch &&
         last->header().first_seq > std::max(cancelled_end, earlier_epoch_end) &&
         generation_of(last->header().incarnation) == generation();
}

Generation Controller::generation() const {
  return Generation(std::ranges::count_if(
      keys, [](const ControllerKey& key) { return key.starts_after.has_value(); }));
}

Index Controller::fence() const {
  Index last;
  for (const ControllerKey& key : keys) last = key.starts_after ? key.starts_after->index : last;
  return last;
}

bool Controller::is_void(const Entry& entry) const {
  Generation owner;
  for (const ControllerKey& key : keys) {
    if (!key.starts_after) continue;
    if (entry.index() == key.starts_after->index && entry.id() != *key.starts_after) return true;
    if (entry.index() > key.starts_after->index) ++owner;
  }
  // planted: no-fence
  return generation_of(entry.header().incarnation) != owner;
}

}  // namespace toruscast

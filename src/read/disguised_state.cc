#include "read/disguised_state.h"

#include "read/topic_owner.h"
#include "state/revocation.h"

namespace toruscast::read {

bool is_disguised_state(const Entry& entry, Seq seq, std::string_view topic, const Parts& parts) {
  const Controller* controller = parts.settings.controller(entry.source());
  return controller && state::is_distrusted(*controller, entry.index(), seq) &&
         controller->right_under(entry.header().manifest, topic) == TopicRight::kState;
}

std::map<std::string, std::string, std::less<>> disguised_topics(const Controller& controller,
                                                                 const Parts& parts) {
  const state::Table& table = parts.keeper.table(controller.source);
  std::map<std::string, std::string, std::less<>> reasons;
  if (controller.fence() == Index() || table.at() != controller.fence()) return reasons;
  for (const std::string& topic : controller.state_topics) {
    if (table.topics().contains(topic) || is_deposed(controller.source, topic, parts)) continue;
    reasons[topic] = fmt::format(
        "source {} was revoked, and its last stamp does not keep {}, so this node withholds its "
        "messages on that topic. Publish the keys again on a clean controller",
        controller.source, topic);
  }
  return reasons;
}

bool has_restarted_topic(const Controller& controller, std::string_view topic, const Parts& parts) {
  const Index since = parts.keeper.table(controller.source).topics().find(topic)->second;
  if (since <= Index(1) || since > controller.fence() ||
      is_deposed(controller.source, topic, parts))
    return false;
  Store& log = parts.log;
  const EntryPtr before = log.is_at_hand(controller.source, since - 1)
                              ? log.read(controller.source, since - 1)
                              : nullptr;
  const Seq good = state::good_state_until(controller);
  // Without that entry, only a good key that is left shows that the topic began before the attack.
  if (!before) {
    const auto oldest = parts.keeper.table(controller.source).changed_after(topic, Seq(), 1);
    return good > Seq() && (oldest.empty() || oldest.front().first > good);
  }
  const Header& header = before->header();
  // A controller that lacks its table repeats the topics of an older version.
  const ManifestVersion version =
      state::decode_stamp(before->stamp()).chosen_under(header.manifest);
  return good > Seq() && header.last_seq() >= good &&
         controller.right_under(version, topic) == TopicRight::kState &&
         !controller.has_dropped_state(topic, version);
}

}  // namespace toruscast::read

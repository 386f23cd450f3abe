#include "cli/quorum_status.h"

namespace toruscast::cli {

QuorumStatus::QuorumStatus(const NodeStatus& node) : node_(node) {
  const Json& quorum = node.json.at("quorum");
  needed_ = quorum.at("needed");
  forced_ = quorum.at("forced");
  for (const Json& sentinel : quorum.at("sentinels")) {
    const NodeId id(sentinel.at("node").get<uint32_t>());
    const std::string state = text(sentinel, "state");
    ++count_;
    choosing_ += sentinel.at("ballot") != "" && sentinel.at("ballot") != "in-doubt" &&
                 sentinel.at("manifest") == node.json.at("manifest").at("certified");
    if (state == "working") {
      ++working_;
    } else {
      others_[state].push_back(id);
    }
  }
}

bool QuorumStatus::works(NodeId sentinel) const {
  return std::ranges::none_of(
      others_, [&](const auto& each) { return std::ranges::count(each.second, sentinel) > 0; });
}

bool QuorumStatus::is_thin() const {
  return working_ < std::min(count_, needed_ + node_.json.at("fault_budget").get<size_t>());
}

std::string QuorumStatus::summary() const {
  std::string line =
      fmt::format("{} of {} sentinels work, and a quorum is {}", working_, count_, needed_);
  for (const auto& [state, nodes] : others_) {
    line += fmt::format("; {}: {}", state, node_.hosts.fold(nodes));
  }
  return line;
}

std::string QuorumStatus::unfinished_change() const {
  if (choosing_ <= node_.json.at("fault_budget").get<size_t>()) return "";
  return fmt::format(
      "{} sentinels have chosen a change that is not in force. Push it again, and if it raises the "
      "level, roll no node back",
      choosing_);
}

std::string QuorumStatus::advice() const {
  if (forced_) {
    return summary() + ". This node does without one, by `force-quorum`, until the others are back";
  }
  if (!is_lost()) return summary();
  // A sentinel that has lost its disk counts for what it has logged since, but not for freshness.
  const auto emptied = others_.find("lost-disk");
  const bool may_settle = emptied != others_.end() && working_ + emptied->second.size() >= needed_;
  return summary() +
         (may_settle ? ". Publishes may still settle, but a sentinel that has lost its disk cannot "
                       "tell this node that it is up to date. Bring back those that kept theirs"
                     : ". As far as this node hears, no publish can settle. Bring them back") +
         ", or see `toruscast force-quorum`";
}

}  // namespace toruscast::cli

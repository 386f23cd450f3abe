#include "client/failover.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace toruscast::client {
namespace {

constexpr std::chrono::milliseconds kProbeTimeout = 500ms;
constexpr Duration kProbeInterval = 3s;
constexpr size_t kMaxUncertainIds = 65'536;  // as many as `apply` remembers

std::set<std::string> topics_of_others(const nlohmann::json& node, const nlohmann::json& own) {
  std::set<std::string> topics;
  for (const auto& source : node.at("sources"))
    topics.merge(source.at("topics").get<std::set<std::string>>());
  for (const auto& topic : own.at("topics")) topics.erase(topic.get<std::string>());
  for (const auto& owner : node.at("owners")) {
    if (owner.at("source") != own.at("source")) topics.insert(owner.at("topic").get<std::string>());
  }
  return topics;
}

}  // namespace

ControllerStatus ControllerStatus::fetch(const std::string& socket,
                                         std::chrono::milliseconds timeout) {
  const auto node = nlohmann::json::parse(status(socket, timeout));
  const auto& sources = node.at("sources");
  const auto own = std::ranges::find_if(
      sources, [&](const auto& source) { return source.at("node") == node.at("node"); });
  if (own == sources.end()) throw Error("node " + node.at("node").dump() + " is not a controller");

  const auto& quorum = node.at("quorum");
  ControllerStatus found{.last_seq = own->at("delivered").get<uint64_t>(),
                         .has_quorum = quorum.at("heard") >= quorum.at("needed"),
                         .topics_of_others = client::topics_of_others(node, *own)};
  for (const auto& owner : node.at("owners"))
    found.topics_with_standbys.insert(owner.at("topic").get<std::string>());
  found.state_topics = found.topics_with_standbys;
  for (const std::string topic : own->at("state_topics")) {
    const auto keeps_it = [&](const auto& source) {
      return std::ranges::count(source.at("state_topics"), nlohmann::json(topic)) > 0;
    };
    if (found.state_topics.insert(topic).second && std::ranges::count_if(sources, keeps_it) > 1)
      found.shared_state_topics.insert(topic);
  }
  if (node.at("state") == "recovering") found.recovery = node.at("reason").get<std::string>();
  if (own->at("stall") != "") found.stall = own->at("stall").get<std::string>();
  if (node.at("log").value("disk_hangs", false)) found.stall = "the controller's disk hangs";
  return found;
}

bool QuorumProbe::finds_another(const std::vector<std::string>& sockets, size_t current) {
  if (std::chrono::steady_clock::now() < ask_again_at_) return has_found_;
  ask_again_at_ = std::chrono::steady_clock::now() + kProbeInterval;
  has_found_ = std::ranges::any_of(sockets, [&](const std::string& socket) {
    try {
      if (socket == sockets[current]) return false;
      const auto other = ControllerStatus::fetch(socket, kProbeTimeout);
      return other.has_quorum && !other.recovery && !other.stall;
    } catch (const Error&) {
      return false;
    }
  });
  return has_found_;
}

void UncertainTries::add(const Message& message, size_t controller) {
  const auto [place, is_new] = tries_.try_emplace({message.topic, message.id});
  place->second.insert(controller);
  if (is_new) oldest_first_.push_back(place);
  if (oldest_first_.size() <= kMaxUncertainIds) return;
  tries_.erase(oldest_first_.front());
  oldest_first_.pop_front();
}

void UncertainTries::remove(const Message& message, size_t controller) {
  const auto place = tries_.find({message.topic, message.id});
  if (place != tries_.end()) place->second.erase(controller);
}

bool UncertainTries::has_other(const Message& message, size_t controller) const {
  const auto place = tries_.find({message.topic, message.id});
  return place != tries_.end() && place->second.size() > place->second.count(controller);
}

bool UncertainTries::has_any(const Message& message) const {
  const auto place = tries_.find({message.topic, message.id});
  return place != tries_.end() && !place->second.empty();
}

}  // namespace toruscast::client

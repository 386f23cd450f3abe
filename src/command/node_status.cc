#include "command/node_status.h"

#include <fmt/ranges.h>

#include <set>

#include "command/output.h"
#include "toruscast/client.h"

namespace toruscast::cli {

NodeStatus::NodeStatus(const std::string& socket)
    : json(Json::parse(client::status(socket))),
      shape(Shape::parse(text(json, "shape")).value()),
      hosts(Hosts::parse(json.value("hosts", ""), shape.nodes()).value()),
      self(json.at("node").get<uint32_t>()) {}

std::string NodeStatus::name(const Json& object, const char* field) const {
  return hosts.name(NodeId(object.at(field).get<uint32_t>()));
}

bool NodeStatus::is_controller_of(const Json& source) const {
  return source.at("node") == self.value && source.at("removed") == false;
}

std::map<std::string, std::vector<NodeId>> NodeStatus::topic_owners() const {
  std::map<Json, NodeId> nodes;  // of the sources that may still publish
  std::set<Json> present;
  for (const Json& source : json.at("sources")) {
    if (source.at("removed") == true) continue;
    present.insert(source.at("source"));
    if (!source.value("revoked", false))
      nodes[source.at("source")] = NodeId(source.at("node").get<uint32_t>());
  }
  std::map<std::string, std::vector<NodeId>> owners;
  const auto add = [&](std::vector<NodeId>& those, const Json& source) {
    if (nodes.contains(source)) those.push_back(nodes.at(source));
  };
  for (const Json& kept : json.at("kept")) {
    if (!present.contains(kept.at("source"))) continue;
    for (const std::string topic : kept.at("topics")) add(owners[topic], kept.at("source"));
  }
  for (const Json& owner : json.value("owners", Json::array()))
    add(owners[owner.at("topic")] = {}, owner.at("source"));
  return owners;
}

std::string NodeStatus::lost_messages() const {
  std::vector<std::string> ranges;
  for (const Json& loss : json.at("log").at("lost")) {
    ranges.push_back(fmt::format("source {} seq {} to {}", text(loss, "source"),
                                 text(loss, "first_seq"), text(loss, "last_seq")));
  }
  if (ranges.empty()) return {};
  return fmt::format("the log has lost old messages that the neighbours no longer keep: {}",
                     fmt::join(ranges, ", "));
}

std::string NodeStatus::gaps() const {
  const auto skips = json.value("/log/skips"_json_pointer, uint64_t{0});
  const auto values = json.value("/large_values/lost"_json_pointer, uint64_t{0});
  if (skips == 0 && values == 0) return {};
  return fmt::format("gaps since the start: {} in the log, {} of large values", skips, values);
}

std::string NodeStatus::missing_state() const {
  std::vector<std::string> sources;
  for (const Json& kept : json.at("kept")) {
    if (lacks_state(kept)) sources.push_back("source " + text(kept, "source"));
  }
  if (sources.empty()) return {};
  return fmt::format("this node lacks part of the state of {}, and is asking its neighbours",
                     fmt::join(sources, ", "));
}

std::string NodeStatus::withheld_state() const {
  std::vector<std::string> reasons;
  for (const Json& kept : json.at("kept")) {
    for (const Json& topic : kept.value("withheld", Json::object()))
      reasons.push_back(text(topic, "reason"));
    for (const Json& reason : kept.value("unapproved", Json::object()))
      reasons.push_back(printable(reason.get<std::string>()));
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

std::string NodeStatus::time_left() const {
  const Json left = json.value("retention_left_ms", Json());
  if (left.is_null() || json.at("state") == "behind-retention") return {};
  return fmt::format("this node is falling behind, and retention will pass it in about {}",
                     roughly(left));
}

std::string NodeStatus::crawl() const {
  if (!json.value("crawls", false)) return {};
  const Json& slow = json.at("slow_neighbours");
  return "this controller's messages reach the torus seconds late; " +
         (slow.empty() ? "see `toruscast torus`"
                       : "mend its slow neighbours, or publish elsewhere: " + names(slow));
}

std::string NodeStatus::slow_nodes() const {
  const Json slow = json.value("/back_pressure/slow"_json_pointer, Json());
  if (slow.empty() || !json.at("back_pressure").at("held_back_by").empty()) return {};
  return names(slow) + " are far behind, and cannot take the load";
}

std::string NodeStatus::held_back() const {
  const Json pressure = json.value("back_pressure", Json());
  if (pressure.is_null() || pressure.at("held_back") == false) return {};
  if (pressure.at("held_back_by").empty()) return "until the nodes next report, though none lags";
  return "to the pace of " + names(pressure.at("held_back_by"));
}

std::string NodeStatus::names(const Json& ids) const {
  std::vector<NodeId> nodes;
  for (const Json& id : ids) nodes.emplace_back(id.get<uint32_t>());
  std::ranges::sort(nodes);
  return hosts.fold(nodes);
}

bool lacks_state(const Json& kept) {
  return kept.at("lacks_keys") == true || kept.at("lacking_values") > 0;
}

std::string text(const Json& object, const char* field) {
  const Json& value = object.at(field);
  return value.is_string() ? printable(value.get<std::string>()) : value.dump();
}

std::string roughly(uint64_t milliseconds) {
  const std::chrono::milliseconds time(milliseconds);
  if (time < 2s) return fmt::format("{} ms", milliseconds);
  if (time < 2min) return fmt::format("{} s", time / 1s);
  return time < 2h ? fmt::format("{} min", time / 1min) : fmt::format("{} h", time / 1h);
}

Time after_seconds(double seconds) {
  return std::chrono::steady_clock::now() +
         std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace toruscast::cli

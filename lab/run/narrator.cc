#include "lab/run/narrator.h"

#include <algorithm>

namespace toruscast::lab {
namespace {

std::string victims(const Fault& fault) {
  std::vector<std::string> names;
  const bool is_cap = fault.kind == Fault::kCap;
  for (NodeId node : is_cap ? fault.capped_nodes : fault.nodes)
    names.push_back(std::to_string(node.value));
  const std::string_view noun = names.empty() ? "link" : "node";
  if (names.empty()) {
    for (const auto& [a, b] : is_cap ? fault.capped_cables : fault.cables) {
      names.push_back(fmt::format("{}-{}", a, b));
    }
  }
  if (names.size() > 8) return fmt::format("{} {}s", names.size(), noun);
  return fmt::format("{}{} {}", noun, names.size() > 1 ? "s" : "", fmt::join(names, ", "));
}

}  // namespace

Narrator::Narrator(const Scenario& scenario, std::function<void(const std::string&)> say)
    : scenario_(scenario), say_(std::move(say)) {
  for (const Fault& fault : scenario.faults) {
    const std::string what = fmt::format("{} on {}", fault.name(), victims(fault));
    events_.emplace(fault.during.from, "fault begins: " + what);
    events_.emplace(fault.during.until, "fault ends: " + what);
  }
}

void Narrator::tell(RunTime now, size_t acknowledged, uint64_t deliveries) {
  for (; !events_.empty() && events_.begin()->first <= now; events_.erase(events_.begin())) {
    say_(fmt::format("{:5.1f} s  {}", to_seconds(events_.begin()->first), events_.begin()->second));
  }
  if (now < next_count_) return;
  next_count_ = std::chrono::floor<std::chrono::seconds>(now) + 1s;
  const auto& messages = scenario_.messages;
  const size_t due = std::ranges::upper_bound(messages, now, {}, &Planned::due) - messages.begin();
  say_(fmt::format("{:5.1f} s  {} due, {} acknowledged, {} on disk across the nodes",
                   to_seconds(now), due, acknowledged, deliveries));
}

}  // namespace toruscast::lab

#include "results/cursor_versions.h"

#include <algorithm>
#include <utility>

namespace toruscast::results {
namespace {

constexpr size_t kMostCursors = 256;
constexpr size_t kBytesPerRow = 96;

}  // namespace

size_t CursorVersions::most_bytes(const Settings& settings) {
  return (2 * settings.shape.links() + 1) * kMostCursors * kBytesPerRow;
}

CursorVersions::CursorVersions(const Settings& settings, Links& links)
    : links_(links), fault_budget_(settings.fault_budget), neighbours_(settings.shape.links()) {}

uint64_t CursorVersions::report(const Digest& name, uint64_t version) {
  std::vector<uint64_t> remembered;
  remembered.reserve(neighbours_.size());
  for (const Neighbour& each : neighbours_) remembered.push_back(each.my_cursors.version_of(name));
  std::ranges::sort(remembered, std::greater());
  own_.raise(name, std::max(version, remembered.at(fault_budget_)));
  return own_.version_of(name);
}

bool CursorVersions::is_in_doubt(const Digest& name) const {
  const size_t higher = std::ranges::count_if(neighbours_, [&](const Neighbour& each) {
    return each.my_cursors.version_of(name) > own_.version_of(name);
  });
  const size_t lower = std::ranges::count_if(neighbours_, [&](const Neighbour& each) {
    return each.is_heard && each.my_cursors.version_of(name) <= own_.version_of(name);
  });
  return higher > 0 && neighbours_.size() - lower > fault_budget_;
}

bool CursorVersions::receive(Port port, const CursorReport& frame) {
  if (frame.senders.size() > kMostCursors || frame.receivers.size() > kMostCursors) return false;
  Neighbour& neighbour = neighbours_[port.value];
  neighbour.is_owed_a_report |= !std::exchange(neighbour.is_heard, true);
  for (const auto& [name, version] : frame.senders) neighbour.its_cursors.raise(name, version);
  for (const auto& [name, version] : frame.receivers) neighbour.my_cursors.raise(name, version);
  return true;
}

void CursorVersions::link_up(Port port) {
  Neighbour& neighbour = neighbours_[port.value];
  neighbour.is_up = true;
  neighbour.is_heard = neighbour.is_owed_a_report = neighbour.is_reminded = false;
  neighbour.sent_change = 0;
}

void CursorVersions::send() {
  for (size_t i = 0; i < neighbours_.size(); ++i) {
    Neighbour& neighbour = neighbours_[i];
    const Port port(static_cast<uint8_t>(i));
    const bool knows_all = neighbour.is_reminded && !neighbour.is_owed_a_report &&
                           neighbour.sent_change == own_.last_change();
    if (!neighbour.is_up || knows_all || !links_.has_room(port)) continue;
    CursorReport frame{.senders = own_.changed_after(neighbour.sent_change)};
    if (!neighbour.is_reminded) frame.receivers = neighbour.its_cursors.changed_after(0);
    neighbour.is_reminded = true;
    neighbour.sent_change = own_.last_change();
    if (std::exchange(neighbour.is_owed_a_report, false) || !frame.senders.empty() ||
        !frame.receivers.empty())
      links_.send(port, ServiceFrame{encode_as_frame(frame)});
  }
}

bool CursorVersions::Table::raise(const Digest& name, uint64_t version) {
  if (version <= version_of(name)) return false;
  rows_[name] = {version, ++last_change_};
  if (rows_.size() > kMostCursors)
    rows_.erase(std::ranges::min_element(rows_, {}, [](auto& row) { return row.second.change; }));
  return true;
}

uint64_t CursorVersions::Table::version_of(const Digest& name) const {
  const auto found = rows_.find(name);
  return found == rows_.end() ? 0 : found->second.version;
}

std::vector<std::pair<Digest, uint64_t>> CursorVersions::Table::changed_after(
    uint64_t change) const {
  std::vector<std::pair<Digest, uint64_t>> versions;
  for (const auto& [name, row] : rows_) {
    if (row.change > change) versions.emplace_back(name, row.version);
  }
  return versions;
}

}  // namespace toruscast::results

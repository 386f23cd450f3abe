#include "log/level_mark.h"

#include <algorithm>

#include "base/parse_number.h"

namespace toruscast {
namespace {

constexpr std::string_view kPrefix = "level-";

Result<Level> highest_mark(Disk& disk) {
  const auto names = disk.list();
  TRY(names);
  Level highest = kFirstLevel;
  for (const std::string_view name : *names) {
    Level level;
    if (name.starts_with(kPrefix) && parse_number(name.substr(kPrefix.size()), level.value))
      highest = std::max(highest, level);
  }
  return highest;
}

}  // namespace

// A mark that is already there may be from a try whose sync failed, so it is synced all the same.
Result<> write_level_mark(Disk& disk, Level level) {
  level = std::max(level, supported_levels().oldest);
  const Result<Level> marked = highest_mark(disk);
  TRY(marked);
  if (*marked < level) TRY(disk.create(fmt::format("{}{}", kPrefix, level)));
  return disk.sync_directory();
}

Result<> check_level_mark(Disk& disk) {
  const Result<Level> marked = highest_mark(disk);
  TRY(marked);
  if (check_level_is_known(*marked)) return {};
  return fail(
      "this release is too old: the cluster has risen to level {}, and the highest level of {} is "
      "{}. Install a newer release, which will go on with this node's data",
      *marked, release(), supported_levels().newest);
}

}  // namespace toruscast

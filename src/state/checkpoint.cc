#include "state/checkpoint.h"

#include "base/parse_number.h"

namespace toruscast::state {
namespace {

constexpr std::string_view kCheckpointPrefix = "checkpoint-";

std::string name_of(Source source, Seq seq) {
  return fmt::format("{}{}-{}", kCheckpointPrefix, source, seq);
}

std::optional<std::pair<Source, Seq>> parse_name(std::string_view name) {
  const size_t dash = name.rfind('-');
  Source source;
  Seq seq;
  const bool is_checkpoint =
      name.starts_with(kCheckpointPrefix) && dash > kCheckpointPrefix.size() &&
      parse_number(name.substr(kCheckpointPrefix.size(), dash - kCheckpointPrefix.size()),
                   source.value) &&
      parse_number(name.substr(dash + 1), seq.value);
  return is_checkpoint ? std::optional(std::pair(source, seq)) : std::nullopt;
}

}  // namespace

Checkpoints read_checkpoints(Disk& disk) {
  Checkpoints checkpoints;
  for (const std::string& name : disk.list().value_or(std::vector<std::string>())) {
    // Folders that were copied over each other may hold two. The later one claims less.
    if (const auto found = parse_name(name))
      checkpoints[found->first] = std::max(checkpoints[found->first], found->second);
  }
  return checkpoints;
}

Result<> write_checkpoints(Disk& disk, const CheckpointChanges& changes) {
  if (changes.empty()) return {};
  const auto names = disk.list();
  TRY(names);
  for (const std::string& name : *names) {
    if (const auto found = parse_name(name); found && changes.contains(found->first))
      TRY(disk.remove(name));
  }
  for (const auto& [source, seq] : changes) {
    // If this fails, the next start only makes a later checkpoint.
    if (seq) (void)disk.create(name_of(source, *seq));
  }
  return disk.sync_directory();
}

}  // namespace toruscast::state

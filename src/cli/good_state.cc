#include "wire/good_state.h"

#include "cli/commands.h"
#include "command/node_status.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

const Json* find_source(const Json& list, uint32_t source) {
  const auto found =
      std::ranges::find_if(list, [&](const Json& each) { return each.at("source") == source; });
  return found == list.end() ? nullptr : &*found;
}

Result<> check_table(const Json& kept, const GoodStateOptions& options) {
  if (kept.at("lacks_keys") || !kept.contains("checkpoint")) {
    return fail(
        "this node's table is not the one that source {} has stamped: the node has missed a part, "
        "or the stamp is false",
        options.source);
  }
  if (const uint64_t checkpoint = kept.at("checkpoint"); checkpoint > options.until) {
    return fail(
        "this node cannot tell, since its table rests on what source {} stamped at seq {}, which "
        "is after seq {}",
        options.source, checkpoint, options.until);
  }
  return {};
}

}  // namespace

Result<> good_state(const GoodStateOptions& options) {
  const std::optional<EntryId> fence = parse_entry_id(options.entry);
  if (!fence) return fail("give the entry as INDEX:DIGEST, as `toruscast last-entry` prints it");
  const NodeStatus node(options.socket);
  const Json* stream = find_source(node.json.at("sources"), options.source);
  const Json* kept = find_source(node.json.at("kept"), options.source);
  if (!stream) return fail("this node does not know source {}", options.source);

  // The clean controller's stamps go on from the table of the fence, so they can stand in for it.
  const EntryId last = parse_entry_id(text(*stream, "last_entry")).value_or(EntryId());
  const bool follows_fence = (!kept || kept->value("fence", "") == to_string(*fence)) &&
                             last.index > fence->index && text(*stream, "state") == "ready";
  if (last != *fence && !follows_fence)
    return fail("this node's last entry of source {} is {}", options.source, to_string(last));
  // A controller that keeps no state has stamped nothing. Its good seq concerns only its orders.
  if (kept) TRY(check_table(*kept, options));
  print_line(make_good_state_receipt(*fence, Seq(options.until)));
  return {};
}

}  // namespace toruscast::cli

#include <algorithm>

#include "cli/commands.h"
#include "command/json.h"
#include "command/output.h"
#include "config/hostlist.h"
#include "log/log.h"
#include "wire/forced_jump.h"
#include "wire/prerequisites.h"
#include "wire/targets.h"

namespace toruscast::cli {
namespace {

constexpr int kMostScans = 10;

std::string dump_line(Source source, Seq seq, const MessageView& message, bool json) {
  const std::optional<BlobRef> blob = BlobRef::decode(message.blob);
  const uint64_t size = blob ? blob->size : message.data.size();
  const std::string hash = to_hex(blob ? blob->sha256 : sha256(message.data));
  const std::optional<Targets> targets = Targets::decode(message.targets);
  const std::string nodes = targets ? Hosts().fold(targets->nodes()) : "";
  if (message.change.is_deletion && !json)
    return fmt::format("{}:{} {} {} (deleted)", source, seq, printable(message.topic),
                       printable(message.key));
  if (json) {
    std::vector<std::pair<uint32_t, uint64_t>> after;
    for (const MessageName& name :
         decode_prerequisites(message.after).value_or(std::vector<MessageName>()))
      after.emplace_back(name.first.value, name.second.value);
    const std::string to =
        (targets ? fmt::format(R"("to":"{}","to_epoch":{},)", nodes, targets->epoch()) : "") +
        after_member(after) + origin_members(message.origin.user(), message.origin.unix_ms);
    return fmt::format(R"({{"source":{},"seq":{},{}"topic":{},{},"bytes":{},"sha256":"{}"{}}})",
                       source, seq, to, json_string(message.topic), key_members(message.key), size,
                       hash, message.change.is_deletion ? R"(,"deleted":true)" : "");
  }
  return fmt::format("{}:{} {} {} ({} bytes{}) {}", source, seq, printable(message.topic),
                     printable(message.key), size, targets ? ", to " + nodes : "", hash);
}

// A publish is acknowledged once it is staged, which may be before any node delivers it.
void warn_of_staged(const Log& log) {
  for (const Source source : log.sources()) {
    const std::deque<StagedEntry>& staged = log.staged(source);
    if (staged.empty()) continue;
    const Seq first = staged.front().entry->header().first_seq;
    const Seq end = staged.back().entry->header().next_seq();
    if (first == end) continue;
    warn(fmt::format("source {}: seq {} to {} are not yet delivered here, and may be acknowledged",
                     source, first, end - 1));
  }
}

void dump(Log& log, std::vector<Cursor>& cursors, const LogDumpOptions& options) {
  for (const Source source : log.sources()) {
    if (std::ranges::count(cursors, source, &Cursor::source) == 0) cursors.push_back({source});
    log.give_up_holes(source);
  }
  Bytes scratch;
  while (const EntryPtr entry = log.read_next(cursors)) {
    Cursor& cursor = *std::ranges::find(cursors, entry->source(), &Cursor::source);
    const Seq first = entry->header().first_seq;
    if (first > cursor.next && has_forced_jump(first - cursor.next)) {
      warn(describe_forced_jump(cursor.source.value, cursor.next.value, first.value - 1));
    } else if (first > cursor.next) {
      warn(fmt::format("source {}: seq {} to {} were trimmed, skipped or damaged", cursor.source,
                       cursor.next, first - 1));
    }
    cursor.next = first;
    for (const StoredMessage& message : entry->messages()) {
      const std::string who = options.who && !options.jsonl
                                  ? origin_text(message.origin.user(), message.origin.unix_ms)
                                  : "";
      print_line(
          who + dump_line(cursor.source, cursor.next, decompress(message, scratch), options.jsonl));
      ++cursor.next;
    }
  }
}

}  // namespace

Result<> log_dump(const LogDumpOptions& options) {
  const auto disk = open_log_directory(options.data);
  TRY(disk);

  // A running node may trim a segment between the scan and the read. A new scan tells that from
  // damage, and the dump goes on where it was.
  Result<std::unique_ptr<Log>> log;
  std::vector<Cursor> cursors;
  bool lacks_entries = false;
  for (int scan = 0; scan == 0 || (scan < kMostScans && (*log)->damage_events() > 0); ++scan) {
    log = Log::inspect(**disk);
    if (!log) return fail("{}: {}", options.data, log.error());
    for (const std::string& finding : (*log)->findings()) warn(finding);
    lacks_entries = (*log)->has_holes() || !(*log)->losses().empty();
    dump(**log, cursors, options);
  }
  warn_of_staged(**log);
  if (lacks_entries && (*log)->findings().empty() && (*log)->damage_events() == 0) {
    return fail(
        "the files are sound, but the log lacks some entries, as after `skip-gap`; a running node "
        "fetches them from its neighbours, if they still keep them");
  }
  if (lacks_entries || (*log)->damage_events() > 0) {
    return fail(
        "the log is damaged, and only its intact entries are listed; a running node fetches the "
        "others from its neighbours, if they still keep them");
  }
  return {};
}

}  // namespace toruscast::cli

#include "apply/restore_check.h"

#include "client/env.h"
#include "client/state_keys.h"
#include "command/node_status.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

using enum reply::CursorRegistered::Evidence;

constexpr Duration kOverdueAfter = 3s;
constexpr Duration kReportEvery = 100ms;
// This is far more than a cursor's orders.
constexpr uint64_t kLeap = uint64_t{1} << 32;

// Release 0.3.0 stored a version half a leap ahead for a file that had been copied. The file may be
// a backup, or an original that has run none of the copy's orders.
bool is_mark_of_a_copy(uint64_t witnessed, uint64_t own_version) {
  const uint64_t lead = witnessed - std::min(witnessed, own_version);
  return lead > kLeap / 4 && lead <= kLeap / 2;
}

// A cursor that may be an old copy goes on so far ahead that no witness has a later version.
uint64_t leap_past(uint64_t version) { return (version & ~(kLeap / 2)) + kLeap; }

// Stands for whichever cursor is called by this one's path. It has only a generation.
request::RegisterCursor registration_of_path(const CursorFile& cursor) {
  return {.name = sha256(as_bytes(cursor.path().native())),
          .generation = cursor.registration().generation};
}

}  // namespace

bool register_name(const ApplyOptions& options, CursorFile& cursor) {
  // A file that is lost leaves only its path, and the next one there must not count as the first.
  if (cursor.name().text != cursor.path().native())
    client::register_cursor(options.socket, registration_of_path(cursor));
  bool is_first_use = true;
  bool has_changed = false;
  const auto register_present_name = [&] {
    const auto known = client::register_cursor(options.socket, cursor.registration());
    is_first_use &= known.is_first_use;
    has_changed |= cursor.set_digest(known.known_as.value);
  };
  register_present_name();
  if (!options.name.empty() && options.name != cursor.name().text) {
    cursor.rename(options.name);
    register_present_name();
  }
  // The former names are asked about in the same round as the present one.
  if (has_changed) register_present_name();
  // Its witnesses cannot say whether another cursor has replaced it under the former name.
  if (has_changed) {
    warn(fmt::format("{} has a new name or user, so any orders that are waiting are in doubt",
                     options.cursor));
    cursor.doubt_all();
  }
  return is_first_use;
}

void doubt_earlier_epochs(CursorFile& cursor, const reply::Streams& description) {
  for (const StreamDescription& stream : description.streams) {
    Place& place = cursor.places[stream.source];
    if (place.passed < stream.earlier_epoch_end)
      place.in_doubt_until = std::max(place.in_doubt_until, stream.earlier_epoch_end);
  }
}

void RestoreCheck::follow_epoch() {
  unawaited_.reset();
  unanswered_ = 0;
  const NodeStatus node(options_.socket);
  if (node.json.at("epoch") == cursor_.epoch()) return;
  // Once the check is done, this process knows what has run, and needs no witnesses.
  if (!is_done_)
    doubt_earlier_epochs(cursor_, client::describe_topics(options_.socket, options_.topics));
  cursor_.enter_epoch(node.json.at("epoch"), node.self.value);
}

Result<> RestoreCheck::advance() {
  if (is_done_) return {};
  // The user has said where it is to stand.
  const bool is_chosen = options_.from_start || cursor_.origin() == CursorFile::Origin::kEdited ||
                         (options_.from_now && cursor_.is_new());
  const Findings known = ask();
  if (is_chosen) {
    for (auto& [source, place] : cursor_.places) place.in_doubt_until = Seq();
  } else if (known.evidence == kAwaited) {
    // Even a cursor that is known to be old waits, since a restored rack alone has an old present.
    if (client::env().now() > started_ + kOverdueAfter && !std::exchange(is_overdue_, true)) {
      warn(
          fmt::format("waiting until this node's neighbours and the sentinels have confirmed "
                      "that {} is not from a backup",
                      options_.cursor));
    }
    return {};
  }
  is_confirmed_ = !is_chosen && confirm(known);
  // Later backups may have another secret, and only the generation can outdate those.
  const bool follows_a_restore = !is_chosen && !is_confirmed_;
  if (!is_confirmed_)
    cursor_.version = leap_past(std::max({cursor_.version, known.version, known.former_version}));
  if (!cursor_.has_secret() || known.generation > cursor_.generation || follows_a_restore) {
    // The clock stands in for witnesses that have not been waited for.
    const uint64_t clock = client::env().unix_ms();
    cursor_.generation = std::max({known.generation + 1, cursor_.generation + 1, clock});
    has_guessed_generation_ = is_chosen;
    cursor_.make_secret();
  }
  TRY(cursor_.save());
  is_done_ = true;
  is_overdue_ = false;
  return {};
}

bool RestoreCheck::has_moved() const {
  return options_.name.empty() && cursor_.name().text != cursor_.path().native();
}

RestoreCheck::Findings RestoreCheck::ask() const {
  request::RegisterCursor request = cursor_.registration();
  const auto former_names = std::exchange(request.known_as.value, {});
  Findings known{client::register_cursor(options_.socket, request)};
  // The node answers for one former name at a time.
  for (const auto& former : former_names) {
    request.known_as.value = {former};
    known.former_version =
        std::max(known.former_version, client::register_cursor(options_.socket, request).version);
  }
  if (has_moved()) {
    const auto of_path = client::register_cursor(options_.socket, registration_of_path(cursor_));
    known.generation = std::max(known.generation, of_path.generation);
    if (of_path.evidence == kAwaited) known.evidence = kAwaited;
  }
  return known;
}

bool RestoreCheck::confirm(const Findings& known) {
  // The backup may be from before a reimage, before an upgrade, or before the first cursor. But the
  // newer cursor may also be that of another program.
  const bool is_replaced = known.generation > cursor_.generation;
  const bool has_begun = std::ranges::any_of(
      cursor_.places, [](const auto& each) { return each.second.begin == Place::Begin::kBegun; });
  const bool is_old =
      known.version > cursor_.version && !is_mark_of_a_copy(known.version, cursor_.version);
  // planted: a-backup-passes-for-current
  if (is_old || (is_replaced && !has_begun)) {
    cursor_.discard_restored();
    return false;
  }
  if (std::max(known.version, known.former_version) > cursor_.version) {
    warn(
        fmt::format("a copy of {} has been used under another name. A copy counts as a backup, so "
                    "if both are in use, remove one and begin a new cursor in its place",
                    options_.cursor));
  } else if (is_replaced) {
    warn(
        fmt::format("another cursor has been called {} or has had its path since it last ran. If "
                    "both are in use, as in two containers, give each a --name of its own",
                    printable(cursor_.name().text)));
  } else if (known.evidence == kComplete) {
    return true;
  }
  cursor_.doubt_all();
  return false;
}

void RestoreCheck::report(bool is_last) try {
  is_reporting_ = true;
  if (is_done_) send_report(is_last);
  is_reporting_ = false;
} catch (const client::Error&) {
  is_reporting_ = false;
  throw;
}

void RestoreCheck::report_without_waiting() {
  while (unanswered_ > 0 && unawaited_->read(Time::min())) --unanswered_;
  if (client::env().now() >= report_due_at()) {
    if (!unawaited_) unawaited_.emplace(options_.socket);
    const Request request = begin_report();
    unawaited_->send({&request, 1}, 0ms);
    ++unanswered_;
  }
  if (unanswered_ == 0) unawaited_.reset();
}

request::RegisterCursor RestoreCheck::begin_report() {
  request::RegisterCursor request = cursor_.registration();
  request.is_trusted = true;
  reported_at_ = client::env().now();
  reported_version_ = request.version;
  return request;
}

void RestoreCheck::send_report(bool is_last) {
  unawaited_.reset();
  unanswered_ = 0;
  request::RegisterCursor request = begin_report();
  request.is_last = is_last;
  reply::CursorRegistered known = client::register_cursor(options_.socket, request);
  if (has_moved()) {
    request::RegisterCursor of_path = registration_of_path(cursor_);
    of_path.is_trusted = true;
    known.generation =
        std::max(known.generation, client::register_cursor(options_.socket, of_path).generation);
  }
  cursor_.is_witnessed |= known.is_witnessed;
  if (known.generation > cursor_.generation)
    cursor_.generation = known.generation + (std::exchange(has_guessed_generation_, false) ? 1 : 0);
  if (known.version <= cursor_.version) return;
  // Within the fault model, this is only a mark, or a copy that has come back before and took the
  // same leap.
  if (!is_mark_of_a_copy(known.version, cursor_.version) && std::exchange(is_confirmed_, false))
    warn(fmt::format("{} has turned out to be an old copy, so orders may have run again",
                     options_.cursor));
  cursor_.version = leap_past(known.version);
}

Time RestoreCheck::report_due_at() const {
  const bool is_due = is_done_ && !is_reporting_ && cursor_.saved_version() != reported_version_;
  return is_due ? reported_at_ + kReportEvery : Time::max();
}

}  // namespace toruscast::cli

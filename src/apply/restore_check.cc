#include "apply/restore_check.h"

#include "client/state_keys.h"
#include "command/node_status.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

using std::chrono::steady_clock;
using enum reply::CursorRegistered::Evidence;

constexpr Duration kOverdueAfter = 3s;
constexpr Duration kReportEvery = 100ms;

}  // namespace

void doubt_earlier_epochs(CursorFile& cursor, const reply::Streams& description) {
  for (const StreamDescription& stream : description.streams) {
    Place& place = cursor.places[stream.source];
    if (place.passed < stream.earlier_epoch_end)
      place.in_doubt_until = std::max(place.in_doubt_until, stream.earlier_epoch_end);
  }
}

void RestoreCheck::follow_epoch() {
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
  const reply::CursorRegistered known =
      client::register_cursor(options_.socket, cursor_.registration());
  if (is_chosen) {
    for (auto& [source, place] : cursor_.places) place.in_doubt_until = Seq();
  } else if (known.evidence == kAwaited) {
    // Even a cursor that is known to be old waits, since a restored rack alone has an old present.
    if (steady_clock::now() > started_ + kOverdueAfter && !std::exchange(is_overdue_, true)) {
      warn(
          fmt::format("waiting until this node's neighbours and the sentinels have confirmed "
                      "that {} is not from a backup",
                      options_.cursor));
    }
    return {};
  }
  is_confirmed_ = !is_chosen && confirm(known);
  const bool is_behind =
      known.version > cursor_.version && !is_fork_mark(known.version, cursor_.version);
  const bool has_parted =
      cursor_.part_from_any_original(is_behind ? known.version : cursor_.version);
  // Later backups of this path may have another secret, and only its generation can outdate those.
  const bool follows_a_restore = !is_chosen && !is_confirmed_ && (has_parted || is_behind);
  if (!is_confirmed_) cursor_.version = leap_past(std::max(cursor_.version, known.version));
  if (!cursor_.has_secret() || known.generation > cursor_.generation || follows_a_restore) {
    // The clock stands in for witnesses that have not been waited for.
    const uint64_t clock = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    cursor_.generation = std::max({known.generation + 1, cursor_.generation + 1, clock});
    has_guessed_generation_ = is_chosen;
    cursor_.make_secret();
  }
  TRY(cursor_.save());
  is_done_ = true;
  is_overdue_ = false;
  return {};
}

bool RestoreCheck::confirm(const reply::CursorRegistered& known) {
  // The backup may be from before a reimage, before an upgrade, or before the first cursor. But the
  // newer cursor may also be that of another container.
  const bool is_replaced = known.generation > cursor_.generation;
  const bool has_begun = std::ranges::any_of(
      cursor_.places, [](const auto& each) { return each.second.begin == Place::Begin::kBegun; });
  const bool has_forked = is_fork_mark(known.version, cursor_.version) ||
                          (known.version > cursor_.version && cursor_.is_new_copy());
  if ((known.version > cursor_.version && !has_forked) || (is_replaced && !has_begun)) {
    cursor_.discard_restored();
    return false;
  }
  if (!is_replaced && !has_forked && known.evidence == kComplete) return true;
  for (auto& [source, place] : cursor_.places) place.in_doubt_until = Place::kThePresent;
  return false;
}

void RestoreCheck::report(bool is_last) {
  if (!is_done_) return;
  if (cursor_.parting_mark()) client::register_cursor(options_.socket, *cursor_.parting_mark());
  request::RegisterCursor request = cursor_.registration();
  request.is_trusted = true;
  request.is_last = is_last;
  reported_at_ = steady_clock::now();
  const reply::CursorRegistered known = client::register_cursor(options_.socket, request);
  reported_version_ = request.version;
  if (known.known_as.is_set()) cursor_.note_name(known.known_as.value);
  cursor_.is_witnessed |= known.is_witnessed;
  if (known.generation > cursor_.generation)
    cursor_.generation = known.generation + (std::exchange(has_guessed_generation_, false) ? 1 : 0);
  if (known.version <= cursor_.version) return;
  // Within the fault model, this is only a fork, or a copy that has come back before and took the
  // same leap.
  if (!is_fork_mark(known.version, cursor_.version) && std::exchange(is_confirmed_, false))
    warn(fmt::format("{} has turned out to be an old copy, so orders may have run again",
                     options_.cursor));
  cursor_.version = leap_past(known.version);
}

Time RestoreCheck::report_due_at() const {
  const bool is_due = is_done_ && cursor_.saved_version() != reported_version_;
  return is_due ? reported_at_ + kReportEvery : Time::max();
}

}  // namespace toruscast::cli

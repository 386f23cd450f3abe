#include "rollout/record.h"

namespace toruscast::rollout {
namespace {

constexpr uint8_t kFormat = 1;

}  // namespace

std::string Record::encode() const {
  Bytes bytes;
  Writer{bytes}(kFormat, trial, candidate, revisions, earlier_replacement);
  return std::string(as_text(bytes));
}

std::optional<Record> Record::decode(std::string_view bytes) {
  Record record;
  uint8_t format = 0;
  Reader in(as_bytes(bytes));
  in(format, record.trial, record.candidate, record.revisions, record.earlier_replacement);
  const auto is_known = [](const Revision& each) {
    return each.status < client::Version::kOnTrial;
  };
  const bool is_sound = in.done_but_for_extensions() && format == kFormat &&
                        record.trial.phase <= Trial::kKept &&
                        record.revisions.size() <= 2 * kMaxRevisions &&
                        std::ranges::all_of(record.revisions, is_known);
  return is_sound ? std::optional(std::move(record)) : std::nullopt;
}

const Revision* Record::find(Seq seq) const {
  const auto found = std::ranges::find(revisions, seq, &Revision::seq);
  return found == revisions.end() ? nullptr : &*found;
}

Seq Record::kept_as() const {
  const auto kept = std::ranges::find_if(revisions, [this](const Revision& each) {
    return each.copy && each.copy.seq == trial.value.seq;
  });
  return kept == revisions.end() ? trial.value.seq : kept->seq;
}

Replacement Record::last_replacement() const {
  if (trial.phase != Trial::kKept || revisions.empty()) return earlier_replacement.value;
  return {trial.base, revisions.back().seq};
}

void Record::open(Trial next) {
  earlier_replacement = {last_replacement()};
  trial = std::move(next);
}

uint8_t Record::free_copy_number() const {
  uint8_t number = 0;
  const auto uses_it = [&](const Revision& each) {
    return each.copy && each.copy.number == number;
  };
  while (std::ranges::any_of(revisions, uses_it)) ++number;
  return number;
}

void Record::note_copy(Revision revision) {
  const auto place = std::ranges::lower_bound(revisions, revision.seq, {}, &Revision::seq);
  if (place != revisions.end() && place->seq == revision.seq) {
    place->copy = revision.copy;
  } else {
    revisions.insert(place, std::move(revision));
  }
}

std::vector<Copy> Record::close(Seq kept_as, std::string_view reason) {
  Revision last = std::exchange(candidate, {});
  if (kept_as > Seq()) {
    trial.phase = Trial::kKept;
    last.status = client::Version::kKept;
    last.seq = kept_as;
    last.copy = trial.value;
  } else {
    trial.phase = Trial::kWithdrawn;
    last.status = client::Version::kWithdrawn;
    last.note = reason.substr(0, kMaxNoteBytes);
  }
  if (last.seq > Seq()) revisions.push_back(std::move(last));

  std::vector<Copy> dropped;
  size_t copies = 0;
  uint64_t bytes = 0;
  for (auto each = revisions.rbegin(); each != revisions.rend(); ++each) {
    if (!each->copy) continue;
    bytes += each->bytes;
    if (++copies > kMaxCopies || (copies > 2 && bytes > kMaxCopiedBytes))
      dropped.push_back(std::exchange(each->copy, {}));
  }
  // No number of failed rollouts pushes out a value that can still be restored.
  while (revisions.size() > kMaxRevisions)
    revisions.erase(std::ranges::find_if(revisions, [](const auto& each) { return !each.copy; }));
  return dropped;
}

}  // namespace toruscast::rollout

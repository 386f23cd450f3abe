#include "reconfig/queued_revocations.h"

#include "manifest/encoding.h"
#include "reconfig/checked_file.h"

namespace toruscast::reconfig {
namespace {

// It begins the file's record of the revoked generations, which no release takes for a change.
constexpr std::string_view kRevokedLabel = "revoked generations";

// A fence's place is in no digest, so a blank one will do to check the next change.
ManifestPtr past_fence(const ManifestPtr& manifest) {
  if (!manifest->awaits_fence()) return manifest;
  return preview_change(*manifest, fence_step_after(*manifest)).value_or(manifest);
}

// Null if the change cannot be queued after that version.
ManifestPtr version_after(const Manifest& parent, const ManifestChange& change) {
  const Result<ManifestPtr> next = apply_change(parent, change);
  if (!next || !check_pushable(change) || (*next)->site.level != parent.site.level) return nullptr;
  return past_fence(*next);
}

}  // namespace

// The file holds the changes, each as bytes. It may have some that no longer wait.
QueuedRevocations::QueuedRevocations(const ManifestPtr& adopted, Disk& disk) {
  const Bytes file = read_checked_file(disk, kFileName).value_or(Bytes());
  for (Reader in(file); in.ok() && !in.done();) {
    ByteSpan encoded;
    in(encoded);
    if (Result<ManifestChange> change = decode_change(encoded))
      changes_.push_back(*std::move(change));
    Reader record(encoded);
    std::string_view label;
    std::vector<std::pair<std::pair<Source, Generation>, Seq>> revoked;
    record(label);
    if (label == kRevokedLabel) record(revoked);
    revoked_.insert(revoked.begin(), revoked.end());
  }
  follow(adopted);
}

void QueuedRevocations::follow(const ManifestPtr& adopted) {
  last_ = past_fence(adopted);
  std::vector<ManifestChange> known = std::exchange(changes_, {});
  std::ranges::move(std::exchange(rivals_, {}), std::back_inserter(known));
  ids_.clear();
  branches_.clear();
  for (const ManifestChange& change : known) {
    if (!append(change)) add_rival(change);
  }
  edition_ += std::erase_if(revoked_, [&](const auto& each) {
    const auto [source, generation] = each.first;
    const ControllerRecord* record = adopted->controller(source);
    if (!record || generation > record->generation()) return !has_draft_that_revokes(source);
    return generation < record->generation() || record->state == ControllerState::kStopping;
  });
  if (last_ == adopted) last_.reset();
  candidates_.begin_at(adopted->version + 1);
}

bool QueuedRevocations::append(const ManifestChange& change) {
  const ManifestPtr next = version_after(*last_, change);
  if (!next) return false;
  note_revocations(change, *last_);
  // The candidates may already have a rival of this change.
  branches_.push_back({std::exchange(last_, next), candidates_});
  ids_.insert(change.id());
  changes_.push_back(change);
  return true;
}

bool QueuedRevocations::add_rival(const ManifestChange& change) {
  const auto branch = std::ranges::find(branches_, change.parent,
                                        [](const Branch& each) { return each.parent->digest; });
  const ManifestPtr next =
      branch == branches_.end() ? nullptr : version_after(*branch->parent, change);
  if (!next || !ids_.insert(change.id()).second) return false;
  note_revocations(change, *branch->parent);
  branches_.push_back({next, branch->candidates});
  rivals_.push_back(change);
  return true;
}

Time QueuedRevocations::review_rivals(Time now) {
  Time wake = Time::max();
  for (Branch& branch : branches_) {
    wake = std::min(wake, branch.candidates.review(*branch.parent, now));
    for (const auto& [id, change] : branch.candidates.valid()) {
      if (ids_.contains(id) || !add_rival(change)) continue;
      ++edition_;
      return now;
    }
  }
  return wake;
}

// A node that catches up may log a change before it learns of the wait, or two in one step.
void QueuedRevocations::note_logged(const Entry& entry) {
  candidates_.note_logged(entry);
  for (Branch& branch : branches_) branch.candidates.note_logged(entry);
  step(now_);
}

Time QueuedRevocations::step(Time now) {
  now_ = now;
  Time wake = review_rivals(now);
  if (!last_ || candidates_.is_empty()) return wake;
  wake = std::min(wake, candidates_.review(*last_, now));
  for (const auto& [id, change] : candidates_.valid()) {
    if (!append(change)) continue;
    ++edition_;
    return now;
  }
  return wake;
}

void QueuedRevocations::note_revocations(const ManifestChange& change, const Manifest& parent) {
  for (const Revocation& each : change.revoked) {
    const std::pair generation(each.source, parent.controller(each.source)->generation());
    Seq& good = revoked_.try_emplace(generation, each.good_state_until).first->second;
    good = std::min(good, each.good_state_until);
  }
}

std::optional<Seq> QueuedRevocations::good_seq(Source source) const {
  const auto first = revoked_.lower_bound({source, Generation()});
  if (first == revoked_.end() || first->first.first != source) return std::nullopt;
  return first->second;
}

std::vector<Source> QueuedRevocations::left_by_lost_drafts() const {
  std::vector<Source> sources;
  for (const auto& [source, generation] : revoked_ | std::views::keys) {
    if (!has_draft_that_revokes(source)) sources.push_back(source);
  }
  return sources;
}

bool QueuedRevocations::has_draft_that_revokes(Source source) const {
  const auto revokes_it = [&](const ManifestChange& change) {
    return std::ranges::count(change.revoked, source, &Revocation::source) > 0;
  };
  return std::ranges::any_of(changes_, revokes_it) || std::ranges::any_of(rivals_, revokes_it);
}

Bytes QueuedRevocations::begin_saving() {
  saving_edition_ = edition_;
  Bytes file;
  for (const auto* list : {&changes_, &rivals_}) {
    for (const ManifestChange& change : *list) Writer{file}(ByteSpan(encode_change(change)));
  }
  Bytes record;
  Writer{record}(kRevokedLabel, std::vector<std::pair<std::pair<Source, Generation>, Seq>>(
                                    revoked_.begin(), revoked_.end()));
  Writer{file}(ByteSpan(record));
  return file;
}

}  // namespace toruscast::reconfig

#include "broadcast/status.h"

#include <algorithm>
#include <array>

namespace toruscast {

std::string_view to_string(State state) {
  constexpr std::array kNames{"ready", "catching-up", "recovering", "behind-retention", "forked"};
  return kNames[static_cast<size_t>(state)];
}

State state_of(Verdict verdict) {
  if (verdict == Verdict::kReady) return State::kReady;
  if (verdict == Verdict::kPastFence) return State::kForked;
  return verdict == Verdict::kBehindRetention ? State::kBehindRetention : State::kCatchingUp;
}

std::string SourceStatus::obstacle() const {
  if (verdict == Verdict::kPastFence) {
    return fmt::format(
        "this node has delivered source {} up to entry {}, which is past the point at which that "
        "controller's key was revoked. Keep a copy as evidence, and empty this node's data folder; "
        "see revocation.md",
        source, to_string(last_entry));
  }
  if (verdict == Verdict::kBehindRetention) {
    return fmt::format(
        "too few neighbours still keep what follows seq {} of source {}; `toruscast skip-gap` goes "
        "on without whatever they cannot supply",
        delivered, source);
  }
  if (verdict == Verdict::kEpochEnded) {
    return fmt::format(
        "source {} has ended the epoch of this node's config, and may have gone on in the next. "
        "Finish the renumbering, or give this node its newest config",
        source);
  }
  if (verdict == Verdict::kFewLinks) {
    return "too few of this node's links work; the others are down, or are slow links that take "
           "over a second";
  }
  if (verdict == Verdict::kLate) {
    return fmt::format("source {}'s messages get here over a second late, through slow links",
                       source);
  }
  if (lag_entries > 0) return fmt::format("{} entries behind source {}", lag_entries, source);
  if (verdict == Verdict::kLacksEarlierEpoch) {
    return fmt::format(
        "this node has source {} up to seq {}, but its `receipt` or `resume_after` says {}", source,
        delivered, resume_after);
  }
  if (verdict == Verdict::kNoQuorum) {
    return "too few have lately been heard for a quorum of the sentinels, so this node cannot tell "
           "whether it is behind";
  }
  return fmt::format("too few sentinels have confirmed that this node has all of source {}",
                     source);
}

const SourceStatus& Status::of(Source source) const {
  const auto found = std::ranges::find(sources, source, &SourceStatus::source);
  INVARIANT(found != sources.end());
  return *found;
}

void Status::worsen(State to, std::string why) {
  if (to <= state) return;
  state = to;
  reason = std::move(why);
}

std::optional<Duration> Status::retention_left() const {
  std::optional<Duration> least;
  for (const SourceStatus& source : sources) {
    if (source.retention_left && (!least || source.retention_left < least)) {
      least = source.retention_left;
    }
  }
  return least;
}

std::string Status::describe_lacked_manifest() const {
  if (lacked_manifest <= manifest) {
    return fmt::format(
        "the sentinels have another version {} of the manifest than this node; give all hosts the "
        "same manifest file",
        *lacked_manifest);
  }
  return fmt::format(
      "the sentinels have version {} of the manifest, and this node has version {}; if that lasts, "
      "give it the manifest file of a host that is ready",
      *lacked_manifest, manifest);
}

std::string Status::headline() const {
  return fmt::format("{}{}{}", to_string(state), reason.empty() ? "" : ": ", reason);
}

}  // namespace toruscast

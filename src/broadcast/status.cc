#include "broadcast/status.h"

#include <array>

namespace toruscast {

std::string_view to_string(State state) {
  constexpr std::array kNames{"ready", "catching-up", "recovering", "behind-retention", "forked"};
  return kNames[static_cast<size_t>(state)];
}

std::string SourceStatus::obstacle() const {
  if (state == State::kForked) {
    return fmt::format(
        "this node has delivered source {} up to entry {}, which is past the point at which that "
        "controller's key was revoked. Move the fence to that entry with `toruscast key fence "
        "--move` if the clean controller has never been ready, or else empty this node's data "
        "folder",
        source, to_string(last_entry));
  }
  if (state == State::kBehindRetention) {
    return fmt::format(
        "too few neighbours still keep what follows seq {} of source {}; `toruscast skip-gap` goes "
        "on without whatever they cannot supply",
        delivered, source);
  }
  if (has_ended_epoch) {
    return fmt::format(
        "source {} has ended the epoch of this node's config, and may have gone on in the next. "
        "Finish the renumbering, or give this node its newest config",
        source);
  }
  if (news_is_late) {
    return fmt::format(
        "news of source {} takes over a second to get here, through slow links; or its neighbours "
        "hold an entry that they cannot finish, and need the controller or more of its neighbours",
        source);
  }
  if (lag_entries > 0) return fmt::format("{} entries behind source {}", lag_entries, source);
  if (lacks_up_to) {
    return fmt::format(
        "this node has source {} up to seq {}, but its `receipt` or `resume_after` says {}", source,
        delivered, *lacks_up_to);
  }
  return fmt::format("too few trees of source {} have been heard from", source);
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

std::string Status::describe_unknown_source() const {
  return fmt::format(
      "this node's neighbours have a stream that its config lacks, such as source {}; give it the "
      "site's config",
      *unknown_source);
}

std::string Status::headline() const {
  return fmt::format("{}{}{}", to_string(state), reason.empty() ? "" : ": ", reason);
}

}  // namespace toruscast

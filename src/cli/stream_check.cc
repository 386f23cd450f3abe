#include "cli/stream_check.h"

#include "client/state_keys.h"

namespace toruscast::cli {
namespace {

constexpr auto kLongerThanAnyLag = 5s;  // of a node that says `ready`

}  // namespace

StreamCheck::Verdict StreamCheck::check(Source source, const Bookmark& cursor,
                                        const ApplyPlan& plan) {
  const std::optional<EntryId> anchor = cursor.anchor(source);
  const bool is_short = plan.delivered().at(source) < cursor.after(source) ||
                        (anchor && plan.last_entry(source).index < anchor->index);
  if (is_short && plan.is_ready(source)) {
    const Time now = std::chrono::steady_clock::now();
    const Time since = short_since_.emplace(source, now).first->second;
    return now - since > kLongerThanAnyLag ? kDiffers : kNotYet;
  }
  short_since_.erase(source);
  if (is_short) return kNotYet;
  if (!anchor || *anchor == plan.last_entry(source)) return kSame;
  if (anchor->index == Index()) return kUnproven;

  auto found = client::find_entry(socket_, {source, anchor->index});
  // Damage to the anchor alone must not hold up later messages, and the next entry names it too.
  if (!found) found = client::find_entry(socket_, {source, anchor->index + 1});
  if (!found) return kNotYet;
  if (found->index <= anchor->index + 1) {
    const Digest& digest = found->index == anchor->index ? found->digest : found->previous;
    return digest == anchor->digest ? kSame : kDiffers;
  }
  // In the cursor's stream, no entry after the anchor has a message that the cursor has passed.
  if (found->first_seq <= cursor.after(source)) return kDiffers;
  return found->first_seq == cursor.after(source) + 1 ? kUnproven : kGap;
}

}  // namespace toruscast::cli

#include "apply/stream_check.h"

#include "client/env.h"
#include "client/state_keys.h"
#include "wire/forced_jump.h"

namespace toruscast::cli {
namespace {

constexpr auto kLongerThanAnyLag = 5s;  // of a node that says `ready`

}  // namespace

StreamCheck::Verdict StreamCheck::check(const StreamDescription& stream, const Place& place) {
  const Source source = stream.source;
  const EntryId& anchor = place.anchor;
  if (!place.passes_over_messages()) return kSame;
  const bool is_short = std::max(stream.delivered, stream.newest_seq) < place.passed ||
                        stream.newest.index < anchor.index;
  // Nodes do not catch up on a dropped source, so its stream may be short and yet the same.
  if (is_short && stream.is_ready && stream.is_configured) {
    const Time now = client::env().now();
    const Time since = short_since_.emplace(source, now).first->second;
    return now - since > kLongerThanAnyLag ? kDiffers : kNotYet;
  }
  short_since_.erase(source);
  if (is_short) return kNotYet;
  if (anchor.index == Index() || anchor == stream.newest) return kSame;

  auto found = client::find_entry(socket_, {source, anchor.index});
  // Damage to the anchor alone must not hold up later messages, and the next entry names it too.
  if (!found) found = client::find_entry(socket_, {source, anchor.index + 1});
  if (!found) return kNotYet;
  if (found->index <= anchor.index + 1) {
    const Digest& digest = found->index == anchor.index ? found->digest : found->previous;
    return digest == anchor.digest ? kSame : kDiffers;
  }
  // In the cursor's stream, no entry after the anchor has a message that the cursor has passed.
  if (found->first_seq <= place.after()) return kDiffers;
  return found->first_seq == place.after() + 1 ? kUnproven : kGap;
}

bool StreamCheck::lacks_no_message(const reply::Gap& gap, const Place& place) const {
  if (without_jumps(gap.last + 1 - gap.first) == 0) return true;
  // Only entries without messages may lie between, one for each start of the controller.
  const auto leads_over_gap = [&](Index before) {
    for (;; ++before) {
      const auto next = client::find_entry(socket_, {gap.source, before + 1});
      if (!next || next->index != before + 1) return false;
      if (next->first_seq > gap.last) return true;
    }
  };
  const auto [index, last_seq] = place.passed_entry;
  if (last_seq + 1 == gap.first && leads_over_gap(index)) return true;
  // The cursor may have been saved a moment before it knew of that entry.
  auto before = client::find_entry(socket_, {gap.source, Index(), std::max(gap.first - 1, Seq(1))});
  if (!before || before->first_seq > gap.first)
    before = client::find_entry(socket_, {gap.source, Index(1)});
  return before && before->first_seq <= gap.first && leads_over_gap(before->index);
}

}  // namespace toruscast::cli

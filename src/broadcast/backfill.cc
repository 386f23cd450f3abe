#include "broadcast/backfill.h"

#include <algorithm>

#include "broadcast/quorum.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

// A neighbour that does not have the entry yet stays silent, and is asked again this often.
constexpr Duration kAskAgain = 250ms;
// Once no majority can supply an entry, the neighbours that have not answered get this long.
constexpr Duration kPatience = 2s;
// A hole that neighbours share is given up only after this long without progress.
constexpr Duration kSharedHolePatience = 10s;
// One neighbour's requests go up the tree at most this often, since the replies use up this node's
// allowance at its parent.
constexpr Duration kForwardEvery = 50ms;
// A reply has room for the largest entry and its length.
constexpr size_t kMaxReplyEntriesBytes = kMaxEntryBytes + sizeof(uint32_t);

}  // namespace

Backfill::Backfill(Context& context, Source source, const Routes& routes, bool at_source)
    : context_(context),
      source_(source),
      routes_(routes),
      at_source_(at_source),
      neighbours_(context.ports.size()),
      fetcher_(context.ports.size(), kAskAgain) {}

void Backfill::link_down(Port port) {
  neighbours_[port.value] = {.may_forward_at = neighbours_[port.value].may_forward_at};
  fetcher_.reset(port);
}

void Backfill::receive(Port port, const BackfillRequest& request) {
  if (request.first > request.last) return;
  neighbours_[port.value].wants = request;
  if (request.lacking_radius > 0) neighbours_[port.value].own_request = request;
}

void Backfill::receive(Port port, const BackfillReply& reply) {
  for (Port child : context_.ports) {
    Neighbour& asker = neighbours_[child.value];
    if (asker.forwarded == reply.last && routes_.out[child.value] == routes_.in[port.value]) {
      // A node that is only behind may yet decide the entry, so it passes no refusal on.
      if (reply.entries.empty() && !is_in_open_hole(reply.last)) continue;
      asker.forwarded.reset();
      // Nothing is kept for a link that has no room: the neighbour will ask again.
      if (context_.can_send(child)) context_.links.send(child, reply);
    }
  }

  Neighbour& neighbour = neighbours_[port.value];
  if (!walk_ || !fetcher_.take_reply(port, reply.last)) return;
  if (reply.entries.empty() && reply.last == wanted()) {
    neighbour.lacks_wanted = true;
    neighbour.own_request = {};  // it may have given the hole up. If not, it will ask again
  }
  // Replies for all sources may come together, and must not overfill the backlog.
  if (!reply.entries.empty() && context_.store.congested(source_)) return fetcher_.reset(port);

  std::vector<EntryPtr> found;
  Reader in(reply.entries);
  for (Index index = reply.last; !in.rest().empty() && wanted() >= hole_from_; index = index - 1) {
    ByteSpan bytes;
    in(bytes);
    if (index > wanted()) continue;  // a quicker neighbour has supplied it
    // planted: backfill-takes-any-entry
    EntryPtr entry = walk_->verify(bytes);
    if (!entry) break;
    move_anchor(entry);
    found.push_back(std::move(entry));
  }
  std::ranges::reverse(found);
  if (found.empty()) return;
  context_.store.restore(std::move(found));
  restored_at_ = context_.store.written();
}

bool Backfill::is_busy() const {
  return std::ranges::any_of(context_.store.holes(source_), &Hole::is_open) ||
         std::ranges::any_of(neighbours_, [](const Neighbour& n) { return n.wants.has_value(); });
}

Time Backfill::step(Time now) {
  Time wake = Time::max();
  for (Port port : context_.ports) {
    wake = std::min(wake, answer(port, now));
  }

  choose_hole();
  restore_own_entries();
  // With all of the hole fetched, it waits for the disk.
  if (!walk_ || wanted() < hole_from_) return wake;
  if (context_.store.congested(source_) && find_undecided(wanted())) return wake;
  wake = std::min(wake, consider_giving_up(now));
  if (!walk_ || context_.store.congested(source_)) return wake;
  for (Port port : context_.ports) wake = std::min(wake, ask(port, now));
  return wake;
}

// The oldest hole comes first, since it is the next that the neighbours will trim.
void Backfill::choose_hole() {
  const std::vector<Hole>& holes = context_.store.holes(source_);
  const auto hole = std::ranges::find_if(holes, &Hole::is_open);
  if (hole == holes.end()) {
    walk_.reset();
    return;
  }
  // Once all that was fetched is on disk, the hole ends at the anchor, unless damage has widened
  // it.
  const bool is_settled = context_.store.durable() >= restored_at_;
  if (!walk_ || hole->from != hole_from_ || (is_settled && hole->to != wanted() + 1)) {
    hole_from_ = hole->from;
    move_anchor(context_.store.read(source_, hole->to));  // null until that entry is decided
  }
}

// This node may have staged the wanted entries before it leapt, and be the last to have them.
void Backfill::restore_own_entries() {
  while (walk_ && wanted() >= hole_from_ && !context_.store.congested(source_)) {
    const EntryPtr own = find_undecided(wanted());
    if (!own || !walk_->fits(*own)) return;
    move_anchor(own);
    context_.store.restore({own});
    restored_at_ = context_.store.written();
  }
}

void Backfill::move_anchor(const EntryPtr& anchor) {
  anchor ? walk_.emplace().pass(*anchor, /*max_links=*/0) : walk_.reset();
  out_of_reach_since_.reset();
  for (Neighbour& neighbour : neighbours_) {
    neighbour.lacks_wanted = false;
    neighbour.shares_hole_since.reset();
  }
}

Time Backfill::ask(Port port, Time now) {
  Neighbour& neighbour = neighbours_[port.value];
  // One that shares the hole needs the radius, even if it has passed a refusal on.
  const bool is_done = neighbour.lacks_wanted && neighbour.own_request.last != wanted();
  if (is_done || !context_.can_send(port)) return Time::max();
  if (fetcher_.ask(port, wanted(), now))
    context_.links.send(port, BackfillRequest{source_, hole_from_, wanted(), own_lacking_radius()});
  return fetcher_.retry_at(port);
}

// As for a skip, silence is no evidence: it takes more neighbours' word than the fault budget.
// An entry that is not settled may be held only by a majority of the controller's neighbours, and
// liars may spoil some of their trees. So for that it takes the word of one of the others,
// or else that of the sentinels, since the others may all lead through dead nodes.
// Returns when to look again.
Time Backfill::consider_giving_up(Time now) {
  const size_t may_have = std::ranges::count(neighbours_, false, &Neighbour::lacks_wanted);
  const bool is_settled = wanted() <= context_.quorum->settled_anywhere(source_);
  const bool is_trimmed = wanted() <= context_.quorum->trimmed_elsewhere(source_);
  // planted: unsettled-holes-are-given-up
  const size_t spoilt = is_trimmed || is_settled ? 0 : context_.settings.fault_budget;
  if (may_have >= context_.settings.shape.majority()) {
    out_of_reach_since_.reset();
    return Time::max();
  }
  // The wait for the silent ones runs meanwhile, or it would begin anew at each layer of the nodes
  // that share the hole.
  if (!out_of_reach_since_) out_of_reach_since_ = now;
  if (may_have + spoilt >= context_.settings.shape.majority()) return Time::max();
  if (may_have > 0 && now < *out_of_reach_since_ + kPatience) {
    return *out_of_reach_since_ + kPatience;
  }
  return give_up() ? now : Time::max();
}

bool Backfill::give_up() {
  // What has been fetched leaves the hole only once it is on disk.
  const std::vector<Hole>& holes = context_.store.holes(source_);
  if (std::ranges::find_if(holes, &Hole::is_open)->to != wanted() + 1) return false;
  context_.store.give_up(source_, hole_from_);
  walk_.reset();
  return true;
}

bool Backfill::give_up_shared_hole() {
  choose_hole();
  const auto in_vain = [this](const Neighbour& each) {
    return has_waited_in_vain(each, kSharedHolePatience);
  };
  const auto lacks = [this](const Neighbour& each) { return lacking_radius(each) > 0; };
  return std::ranges::any_of(neighbours_, in_vain) &&
         size_t(std::ranges::count_if(neighbours_, lacks)) >= context_.settings.shape.majority() &&
         give_up();
}

// A neighbour that is silent or away may have wanted(). One that no longer keeps it will fetch it
// for nobody, so what lies beyond that one does not count.
uint32_t Backfill::lacking_radius(const Neighbour& neighbour) const {
  if (neighbour.own_request.last == wanted()) return neighbour.own_request.lacking_radius;
  return neighbour.lacks_wanted ? UINT32_MAX : 0;
}

// It is the least that counts, so a liar cannot hide a node that has the entry.
uint32_t Backfill::own_lacking_radius() const {
  uint32_t least = context_.settings.shape.diameter();
  for (const Neighbour& neighbour : neighbours_) least = std::min(least, lacking_radius(neighbour));
  return least + 1;
}

bool Backfill::has_waited_in_vain(const Neighbour& neighbour, Duration patience) const {
  return walk_ && neighbour.shares_hole_since &&
         context_.now >= *neighbour.shares_hole_since + patience;
}

Time Backfill::answer(Port port, Time now) {
  std::optional<BackfillRequest>& wants = neighbours_[port.value].wants;
  if (!wants || !context_.links.has_room_for_repair(port)) return Time::max();
  Bytes entries;
  for (Index index = wants->last; index >= wants->first; index = index - 1) {
    if (!context_.may_read_for(port, source_, index, /*stride=*/-1)) {
      if (!entries.empty()) break;
      return Time::max();
    }
    const EntryPtr entry = context_.charge_read(port, find(index));
    if (!entry) break;
    if (entries.size() + sizeof(uint32_t) + entry->bytes().size() > kMaxReplyEntriesBytes) break;
    Writer{entries}(entry->bytes());
  }
  Neighbour& asker = neighbours_[port.value];
  const bool shares_hole = is_in_open_hole(wants->last);
  if (shares_hole && !asker.shares_hole_since) asker.shares_hole_since = now;
  // Requests end at the source, which refuses them once every node is known to lack the entry.
  // A restart may be waiting behind the hole, so one that retention has passed is not kept for
  // long.
  const bool is_trimmed = size_t(std::ranges::count(neighbours_, true, &Neighbour::lacks_wanted)) >
                          context_.settings.fault_budget;
  const bool is_nowhere =
      at_source_ && has_waited_in_vain(asker, is_trimmed ? kPatience : kSharedHolePatience) &&
      wants->last == wanted() && own_lacking_radius() > context_.settings.shape.diameter();
  if (!entries.empty() || wants->last < context_.store.floor(source_) || is_nowhere) {
    context_.links.send(port, BackfillReply{source_, wants->last, entries});
    // planted: backfill-is-not-forwarded
  } else if ((wants->last >= context_.store.next(source_) || shares_hole) && !at_source_) {
    return forward(port, now);
  }
  wants.reset();
  return Time::max();
}

bool Backfill::is_in_open_hole(Index index) const {
  return std::ranges::any_of(context_.store.holes(source_), [&](const Hole& hole) {
    return hole.is_open() && hole.from <= index && index < hole.to;
  });
}

Time Backfill::forward(Port port, Time now) {
  Neighbour& asker = neighbours_[port.value];
  if (now < asker.may_forward_at) return asker.may_forward_at;
  asker.may_forward_at = now + kForwardEvery;
  BackfillRequest request = *std::exchange(asker.wants, {});
  request.lacking_radius = 0;
  asker.forwarded = request.last;
  for (Port parent : context_.ports) {
    if (routes_.in[parent.value] == routes_.out[port.value] && context_.can_send(parent)) {
      context_.links.send(parent, request);
    }
  }
  return Time::max();
}

// A staged entry will do as well as a decided one, since the asker checks its hash.
EntryPtr Backfill::find(Index index) {
  const bool is_passed = index < context_.store.next(source_);
  EntryPtr decided = is_passed ? context_.store.read(source_, index) : nullptr;
  return decided || (is_passed && !is_in_open_hole(index)) ? decided : find_undecided(index);
}

EntryPtr Backfill::find_undecided(Index index) const {
  if (const StagedEntry* staged = context_.store.find_staged(source_, index)) return staged->entry;
  const auto& leapt_over = context_.store.leapt_over(source_);
  const auto found = leapt_over.find(index);
  return found == leapt_over.end() ? nullptr : found->second;
}

}  // namespace toruscast

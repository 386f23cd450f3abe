#include "reconfig/pusher.h"

#include "manifest/encoding.h"
#include "manifest/retired_sources.h"
#include "reconfig/ballot_marks.h"
#include "reconfig/candidates.h"
#include "reconfig/tuning.h"

namespace toruscast::reconfig {

using enum ChangeProgress::Stage;

Result<ChangeProgress> Pusher::push(const ManifestChange& change, Time now, Origin asker) {
  const ManifestHistory& history = store_.history();
  const bool is_ours = change.cluster == settings_.cluster;
  if (is_ours && history.change_to(change.version)) return follow_certified(change, now);
  const bool is_held_up = history.newest()->awaits_fence() || queued_.last_version();
  if (is_ours && is_held_up && change.version > history.version() + 1)
    return queue(change, now, asker);
  if (const Result<ManifestPtr> next = apply_change(*history.newest(), change); !next) {
    if (!is_ours || change.parent == history.newest()->digest) return fail("{}", next.error());
    if (change.version > history.version() + 1) {
      return fail(
          "{}. The site's folder keeps them under manifests/. To give them up instead, sign again "
          "with `--after {}`",
          next.error(), history.version());
    }
    return fail(
        "{}. Save the versions in force with `config show --save FILE`, and sign again with "
        "`--base FILE`",
        next.error());
  }
  TRY(check_may_carry(change));
  if (history.version() > settings_.manifest)
    return ChangeProgress{kValid, "this node has yet to save the version before it"};
  const Result<size_t> supporters = count_supporters(change, now);
  TRY(supporters);

  const bool confirms = change.site && change.site->level != history.newest()->site.level &&
                        *supporters >= settings_.sentinel_quorum;
  if (std::string obstacle = publish(change, confirms, now, asker); !obstacle.empty())
    return ChangeProgress{kValid, std::move(obstacle)};
  return ChangeProgress{kValid, fmt::format("{} sentinels have chosen it, and it takes {}",
                                            *supporters, settings_.sentinel_quorum)};
}

Result<> Pusher::check_may_carry(const ManifestChange& change) const {
  const ManifestHistory& history = store_.history();
  TRY(check_pushable(change));
  TRY(check_leaves_dropped_level(*history.newest(), change));
  for (const ControllerPolicy& policy : change.controllers)
    TRY(check_not_retired(history.versions(), policy.source));
  const ControllerRecord* own = history.newest()->running_on(settings_.self);
  if (!own)
    return fail("node {} is not a controller; push the change on one that is", settings_.self);
  // It would lose its links, and so could never tell that the change is in force.
  if (std::ranges::count(change.revoked, own->policy.source, &Revocation::source) > 0)
    return fail("it revokes this very controller; push it on another, or see revocation.md");
  if (queued_.revokes(own->policy.source))
    return fail("this controller is being revoked; push the change on another");
  return {};
}

std::string Pusher::publish(const ManifestChange& change, bool confirms, Time now, Origin asker) {
  const Digest id = change.id();
  const ManifestVersion parent = change.version - 1;
  const bool is_taken = pending_.id != id && now < pending_.asked_at + kPushPatience &&
                        (pending_.parent == settings_.manifest || !pending_.data.empty());
  if (is_taken) return "another draft is being pushed on this controller";
  if (pending_.id != id) pending_ = {id, parent};
  pending_.asked_at = now;
  pending_.origin = asker;
  const bool begins_to_confirm = !std::exchange(pending_.confirms, confirms) && confirms;
  if (begins_to_confirm || now >= pending_.published_at + kRepublishAfter)
    pending_.data = encode_change(change);
  return pending_.refusal;
}

// Any other change only waits, until a revocation follows it.
Result<ChangeProgress> Pusher::queue(const ManifestChange& change, Time now, Origin asker) {
  std::string wait = fences_.obstacle();
  if (wait.empty()) wait = "the revocation before it has no fence yet";
  if (!queued_.last_version()) return ChangeProgress{kValid, wait};
  const auto queued =
      std::ranges::find(queued_.changes(), change.version, &ManifestChange::version);
  if (queued == queued_.changes().end()) {
    const Result<const ManifestChange*> first = first_to_queue(change);
    TRY(first);
    TRY(check_may_carry(change));
    if (change.revoked.empty()) {
      waiting_.insert_or_assign(change.version, change);
      return ChangeProgress{kValid, wait};
    }
    const std::string obstacle = publish(**first, /*confirms=*/false, now, asker);
    return ChangeProgress{kValid,
                          obstacle.empty() ? "this controller has yet to deliver it" : obstacle};
  }
  if (queued->id() != change.id()) {
    if (!may_be_logged(change)) {
      return fail(
          "it is a second draft of version {}, for which another waits. Sign it again after that",
          change.version);
    }
    wait += ". Another draft of its version waits too, and only one can win";
  }
  if (!change.revoked.empty()) wait += ". Meanwhile it stops the controllers that it revokes";
  return ChangeProgress{kValid, wait};
}

// Such a draft can still win, so it must not be refused.
bool Pusher::may_be_logged(const ManifestChange& change) const {
  const Digest id = change.id();
  return queued_.has(id) || published_.contains(id) ||
         (pending_.id == id && !pending_.data.empty());
}

// Checks the way from the queue's end to this change, and returns its first step.
Result<const ManifestChange*> Pusher::first_to_queue(const ManifestChange& change) const {
  ManifestPtr parent = queued_.last_version();
  const ManifestChange* first = nullptr;
  while (parent->version + 1 < change.version) {
    const auto waiting = waiting_.find(parent->version + 1);
    const ManifestPtr next = waiting == waiting_.end()
                                 ? nullptr
                                 : apply_change(*parent, waiting->second).value_or(nullptr);
    if (!next || next->site.level != parent->site.level) {
      return fail("it follows version {}, which {}. To give that up, sign again with `--after {}`",
                  parent->version + 1,
                  next ? "raises the level"
                       : "must first be pushed on this controller, though it will wait",
                  parent->version);
    }
    if (first == nullptr) first = &waiting->second;
    parent = next;
  }
  TRY(apply_change(*parent, change));
  return first == nullptr ? &change : first;
}

// Its own push may have ended long ago, so every controller goes on with it. Until then they repeat
// the changes in turn, for nodes that have been reimaged or have passed retention.
Time Pusher::push_queued(Time now) {
  const std::vector<ManifestChange>& changes = queued_.changes();
  if (changes.empty() || settings_.running_controller() == nullptr) {
    pushed_queued_at_ = now;
    return Time::max();
  }
  const bool is_next = changes.front().version == store_.history().version() + 1;
  const Duration interval = is_next ? kRepublishAfter : kRepeatQueuedEvery;
  if (now >= pushed_queued_at_ + interval) {
    pushed_queued_at_ = now;
    const ManifestChange& change = changes[is_next ? 0 : repeats_++ % changes.size()];
    if (is_next) {
      std::ignore = push(change, now);
    } else if (check_may_carry(change)) {
      publish(change, /*confirms=*/false, now, /*asker=*/{});
    }
  }
  return pushed_queued_at_ + interval;
}

// A draft that would only split the vote is kept from the sentinels. Liars alone cannot cause that.
Result<size_t> Pusher::count_supporters(const ManifestChange& change, Time now) const {
  std::map<Digest, size_t> supporters, aside;
  for (const quorum::HeardBallot& heard : quorum_.ballots()) {
    if (!heard.ballot.choice || heard.as_of < now - kFreshFor) continue;
    ++supporters[*heard.ballot.choice];
    aside[*heard.ballot.choice] += has_mark(heard.ballot, kStandsAside);
  }
  const Digest id = change.id();
  const bool is_published = pending_.id == id && pending_.published_at > Time::min();
  if (supporters[id] > 0 || is_published) return supporters[id];
  for (const auto& [rival, count] : supporters) {
    // A rise that has lapsed makes way.
    if (count <= settings_.fault_budget || aside[rival] > settings_.fault_budget) continue;
    return fail(
        "it is a second draft of version {}, and {} sentinels have chosen another. Push that one "
        "first, and sign this change again after it",
        change.version, count);
  }
  return 0;
}

Result<ChangeProgress> Pusher::follow_certified(const ManifestChange& change, Time now) const {
  if (store_.history().change_to(change.version)->id() != change.id()) {
    return fail(
        "it is a second draft of version {}, and another is in force. Save that with `config show "
        "--save FILE`, and sign the change again with `--base FILE`",
        change.version);
  }
  const ManifestVersion last = change.last_version();
  if (store_.history().version() < last) {
    const std::string obstacle = fences_.obstacle();
    return ChangeProgress{
        kCertified, obstacle.empty() ? "the sentinels have yet to agree on the fence" : obstacle};
  }
  if (settings_.manifest < last) return ChangeProgress{kCertified, "this node has yet to save it"};
  const size_t adopters =
      std::ranges::count_if(quorum_.ballots(), [&](const quorum::HeardBallot& heard) {
        return heard.version >= last && heard.as_of >= now - kFreshFor;
      });
  // planted: a-change-is-in-force-before-a-quorum-has-it
  if (adopters >= quorum_.size()) return ChangeProgress{kInForce};
  return ChangeProgress{kCertified, fmt::format("{} sentinels have adopted it, and it takes {}",
                                                adopters, quorum_.size())};
}

Time Pusher::step(Time now) {
  const Time wake = push_queued(now);
  if (pending_.data.empty()) return wake;
  if (now >= pending_.asked_at + kPushPatience || pending_.parent < store_.history().version()) {
    pending_.data = Bytes();
    return wake;
  }
  const std::string key = message_key(pending_.parent).append(pending_.confirms ? kConfirmed : "");
  const auto seq = publish_(
      {.topic = kManifestTopic, .key = key, .data = pending_.data, .origin = pending_.origin});
  pending_.refusal = seq ? "" : seq.error().reason;
  if (!seq) return wake;
  pending_.data = Bytes();
  pending_.published_at = now;
  published_.insert(pending_.id);
  return now;
}

}  // namespace toruscast::reconfig

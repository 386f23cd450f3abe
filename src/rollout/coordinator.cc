#include "rollout/coordinator.h"

#include <cmath>

#include "rollout/tuning.h"

namespace toruscast::rollout {
namespace {

using client::ResultGroup;
using client::RolloutProgress;
using client::RolloutResult;

Nodes sorted(Nodes nodes) {
  std::ranges::sort(nodes);
  return nodes;
}

void remove(Nodes& nodes, const Nodes& unwanted) {
  std::erase_if(nodes, [&](uint32_t node) { return std::ranges::binary_search(unwanted, node); });
}

Nodes named_candidates(const Stage& stage, const Nodes& candidates) {
  Nodes both;
  std::ranges::set_intersection(stage.named, sorted(candidates), std::back_inserter(both));
  return both;
}

bool is_final(const ResultGroup& group) { return group.outcome < ResultGroup::kRunning; }

bool is_absent(const ResultGroup& group) {
  return group.outcome == ResultGroup::kNoAnswer || group.outcome == ResultGroup::kNoApply;
}

}  // namespace

Nodes order_candidates(uint32_t count, const Nodes& excluded, const Nodes& vital) {
  constexpr uint32_t kGoldenRatio = 2654435769;  // of 2^32, so its multiples fall evenly
  Nodes nodes(count);
  for (uint32_t node = 0; node < count; ++node) nodes[node] = node;
  remove(nodes, excluded);
  std::ranges::sort(nodes, {}, [&](uint32_t node) {
    return std::pair(std::ranges::binary_search(vital, node), (node + 1) * kGoldenRatio);
  });
  return nodes;
}

Coordinator::Coordinator(Plan plan, Seq value) : plan_(std::move(plan)), value_(value) {
  plan_.stages.push_back({.name = "all"});
  awaited_ = sorted(plan_.candidates);
  if (!plan_.has_trial) phase_ = Phase::kClose;
  if (awaited_.empty()) abort("every node is excluded");
}

Coordinator Coordinator::for_trial_of(Nodes targets, Duration timeout) {
  Coordinator coordinator({.timeout = timeout}, Seq());
  coordinator.result_ = {.tried = targets.size()};
  coordinator.targets_ = std::move(targets);
  return coordinator;
}

Coordinator::Action Coordinator::next(Time now) {
  if (phase_ == Phase::kDone) return Done{};
  if (phase_ == Phase::kClose) return Close{result_.reason};
  if (now < ask_at_) return Sleep{ask_at_};
  if (phase_ == Phase::kSoak) {
    is_last_check_ = now >= soaked_at_;
    begin(Phase::kCheck, targets_, Seq(), now);
  }
  if (asked_ == Seq()) return Publish{targets_};
  const auto until = needs_all() ? client::Until::kFirstFailure : client::Until::kFinished;
  const Time end =
      now < began_at_ + kAbsentAfter ? std::min(deadline(), began_at_ + kAbsentAfter) : deadline();
  // The last question is not cut so short that healthy nodes would seem silent.
  return Ask{asked_, awaited_, until, std::clamp(end - now, kQuestionTime / 2, kQuestionTime)};
}

void Coordinator::begin(Phase phase, Nodes awaited, Seq seq, Time now) {
  phase_ = phase;
  awaited_ = std::move(awaited);
  asked_ = seq;
  ask_at_ = began_at_ = now;
}

Time Coordinator::deadline() const {
  if (phase_ == Phase::kSurvey)
    return began_at_ + std::clamp(plan_.timeout, kAbsentAfter, kUnfitAfter);
  const bool goes_back = phase_ == Phase::kConfirm && result_.outcome != RolloutResult::kKept;
  return began_at_ + (goes_back ? lease_for(plan_.timeout) + kReturnTime : plan_.timeout);
}

void Coordinator::on_published(Seq probe, Time now) {
  begin(phase_, awaited_, phase_ == Phase::kTry ? value_ : probe, now);
  if (phase_ == Phase::kTry) announce(RolloutProgress::kTrying).nodes = awaited_;
}

void Coordinator::on_results(const Groups& groups, Time now) {
  const bool excuses_absence = (phase_ == Phase::kSurvey || !plan_.has_trial) &&
                               now >= std::min(began_at_ + kAbsentAfter, deadline());
  const size_t before = awaited_.size();
  Groups unmet, absent;
  for (const ResultGroup& group : groups) {
    if (group.outcome == ResultGroup::kSucceeded) {
      remove(awaited_, sorted(group.nodes));
    } else {
      (excuses_absence && is_absent(group) ? absent : unmet).push_back(group);
    }
  }
  leave_out(std::move(absent));
  if (phase_ == Phase::kTry && awaited_.size() < before)
    announce(RolloutProgress::kSucceeded).done = stage_size_ - awaited_.size();

  if (needs_all() && std::ranges::any_of(unmet, is_final)) {
    std::erase_if(unmet, std::not_fn(is_final));
    return fail(phase_ == Phase::kTry ? "the value failed" : "the value did not stay in force",
                std::move(unmet));
  }
  ask_at_ = now + kAskAgainAfter;
  if (!awaited_.empty() && now < deadline()) return;
  if (awaited_.empty() || !needs_all()) return advance(std::move(unmet), now);
  fail(phase_ == Phase::kTry ? "the value did not succeed in time" : "the value did not stay well",
       std::move(unmet));
}

void Coordinator::on_no_results(const std::string& error, Time now) {
  ask_at_ = now + kAskAgainAfter;
  if (now < std::max(deadline(), began_at_ + plan_.timeout)) return;
  if (phase_ != Phase::kConfirm) return abort("the controller gives no results: " + error);
  advance({{.nodes = awaited_}}, now);
}

void Coordinator::advance(Groups unmet, Time now) {
  switch (phase_) {
    case Phase::kSurvey:
      leave_out(std::move(unmet));
      return begin_stage(now);
    case Phase::kTry:
      soaked_at_ = now + plan_.soak;
      is_last_check_ = false;
      if (plan_.soak > Duration()) announce(RolloutProgress::kSoaking);
      return end_check(now);
    case Phase::kCheck:
      return end_check(now);
    default:
      result_.unconfirmed = std::move(unmet);
      // Absent nodes are excused only beside one that takes part.
      if (result_.outcome == RolloutResult::kKept && targets_.empty()) {
        result_.unconfirmed = std::exchange(result_.left_out, {});
        for (const ResultGroup& group : result_.unconfirmed) result_.tried += group.nodes.size();
      }
      phase_ = Phase::kDone;
  }
}

void Coordinator::leave_out(Groups absent) {
  if (absent.empty()) return;
  for (const ResultGroup& group : absent) {
    for (Nodes* nodes : {&plan_.candidates, &awaited_, &targets_})
      remove(*nodes, sorted(group.nodes));
  }
  result_.tried = targets_.size();
  result_.left_out.insert(result_.left_out.end(), absent.begin(), absent.end());
  announce(RolloutProgress::kLeftOut).groups = std::move(absent);
}

void Coordinator::begin_stage(Time now) {
  Nodes& candidates = plan_.candidates;
  if (targets_.empty()) {
    if (candidates.empty()) return abort("no node is running an apply that reports on this topic");
    for (const Stage& stage : plan_.stages) {
      if (!stage.named.empty() && named_candidates(stage, candidates).empty())
        return abort("no node of the stage " + stage.name + " can take part");
    }
  }
  for (; stage_ < plan_.stages.size(); ++stage_) {
    const Stage& stage = plan_.stages[stage_];
    Nodes added = named_candidates(stage, candidates);
    if (stage.named.empty()) {
      const size_t all = targets_.size() + candidates.size();
      const auto wanted = static_cast<size_t>(std::ceil(stage.share * double(all) * (1 - 1e-9)));
      added = candidates;
      added.resize(wanted - std::min(wanted, targets_.size()));
      std::ranges::sort(added);
    } else if (added.empty() && named_candidates(stage, targets_).empty()) {
      return abort("no node of the stage " + stage.name + " can take part");
    }
    if (added.empty()) continue;  // earlier stages have covered it
    remove(candidates, added);
    targets_.insert(targets_.end(), added.begin(), added.end());
    std::ranges::sort(targets_);
    result_.tried = targets_.size();
    stage_size_ = added.size();
    return begin(Phase::kTry, std::move(added), Seq(), now);
  }
  phase_ = Phase::kClose;
}

void Coordinator::end_check(Time now) {
  if (!is_last_check_) {
    phase_ = Phase::kSoak;
    ask_at_ = std::min(soaked_at_, now + kCheckEvery);
  } else if (plan_.candidates.empty()) {
    phase_ = Phase::kClose;
  } else {
    ++stage_;
    begin(Phase::kSurvey, sorted(plan_.candidates), Seq(), now);
  }
}

void Coordinator::abort(std::string reason) {
  if (phase_ <= Phase::kClose && result_.reason.empty()) fail(std::move(reason), {});
}

void Coordinator::fail(std::string reason, Groups evidence) {
  for (const ResultGroup& group : evidence)
    reason += (&group == evidence.data() ? " on " : ", ") + group.hostlist;
  result_.reason = std::move(reason);
  result_.failures = std::move(evidence);
  phase_ = Phase::kClose;
  if (targets_.empty()) return;
  RolloutProgress& progress = announce(RolloutProgress::kGoingBack);
  progress.reason = result_.reason;
  progress.groups = result_.failures;
  progress.total = targets_.size();
}

void Coordinator::on_closed(RolloutResult::Outcome outcome, Seq seq, Time now) {
  result_.outcome = outcome;
  if (outcome == RolloutResult::kKept) {
    result_.seq = seq.value;
    result_.reason.clear();
    if (!plan_.has_trial) targets_ = sorted(plan_.candidates);
    result_.tried = targets_.size();
  }
  begin(Phase::kConfirm, targets_, seq, now);
  if (targets_.empty()) return advance({}, now);
  if (seq == Seq()) advance({{.nodes = targets_}}, now);
}

RolloutProgress& Coordinator::announce(RolloutProgress::Kind kind) {
  return progress_.emplace_back(RolloutProgress{
      .kind = kind, .stage = stage_ + 1, .stages = plan_.stages.size(), .total = stage_size_});
}

}  // namespace toruscast::rollout

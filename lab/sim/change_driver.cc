#include "lab/sim/change_driver.h"

#include "lab/sim/keys.h"
#include "manifest/encoding.h"

namespace toruscast::lab {

using Stage = reconfig::ChangeProgress::Stage;

const Manifest& ChangeDriver::newest() {
  for (const NodeId node : world_.nodes()) {
    Machine& machine = world_.machine(node);
    if (machine.running() && machine.manifest_version() > newest_->version)
      newest_ = machine.manifests().store().history().at(machine.manifest_version());
  }
  return *newest_;
}

// It leaves the topic that the simulated clients publish as it is.
ManifestChange ChangeDriver::draft() {
  ManifestChange change = change_after(newest());
  change.site = newest().site;
  change.site->site_bytes_per_s = world_.options().site_bytes_per_s + ++drafts_;
  for (const auto& record : newest().controllers) {
    if (!record->is_running() || random_.one_in(3)) continue;
    ControllerPolicy& policy = change.controllers.emplace_back(record->policy);
    if (random_.one_in(2)) policy.topics = {"routes"};
    policy.topics.push_back(fmt::format("topic-{}", drafts_));
    policy.weight = static_cast<uint32_t>(random_.between(1, 3));
    policy.rate.bytes_per_s = SourceRate().bytes_per_s + drafts_;
  }
  world_.ledger().manifest_audit().note_signed(change);
  return SimSite::sign(std::move(change));
}

Result<reconfig::ChangeProgress> ChangeDriver::push(const ManifestChange& change, Source source) {
  Machine& controller = world_.controller(source);
  if (!controller.running()) return fail("the controller is down");
  const Time now = world_.clock().now();
  auto progress = controller.manifests().pusher().push(change, now);
  if (progress && progress->stage == Stage::kInForce && !controller.quorum().was_ever_forced())
    world_.ledger().manifest_audit().note_in_force(change.last_version(), now);
  return progress;
}

bool ChangeDriver::bring_into_force(const ManifestChange& change, Source source, Duration limit) {
  return world_.run_until(
      [&] {
        const auto progress = push(change, source);
        return progress && progress->stage == Stage::kInForce;
      },
      limit);
}

void ChangeDriver::show(NodeId sentinel, const ManifestChange& change) {
  Machine& machine = world_.machine(sentinel);
  if (!machine.running()) return;
  if (std::ranges::count(shown_, change.id()) == 0) shown_.push_back(change.id());
  const auto place = static_cast<uint32_t>(std::ranges::find(shown_, change.id()) - shown_.begin());
  Header header = header_after(Source(kMaxNodes + place), nullptr, Incarnation(1));
  header.count = 1;
  const std::string key = reconfig::message_key(change.version - 1);
  const Bytes data = encode_change(change);
  Bytes body;
  append_message(body, {.topic = kManifestTopic, .key = key, .data = data});
  world_.ledger().manifest_audit().note_published(data);
  machine.manifests().note_logged(
      *Entry::seal(header, body, change.cluster, *sentinel_key(sentinel).signer));
}

Bytes ChangeDriver::forge(const ManifestChange& change, Forgery how) {
  const KeyPair stolen = sentinel_key(sentinels_of(world_.shape()).front());
  std::vector<reconfig::Vote> votes(how == Forgery::kTooFewVotes ? 1
                                                                 : sentinel_quorum(world_.shape()));
  quorum::SentinelId next = 0;
  for (reconfig::Vote& vote : votes) {
    vote.sentinel = how == Forgery::kFalseVotes ? next++ : 0;
    vote.signature =
        as_text(stolen.signer->sign(reconfig::vote_text(newest(), vote.sentinel, change.id())));
  }
  const Bytes data = encode_change(change);
  return encode_as_frame(reconfig::CertifiedChange{change.version, data, votes});
}

void ChangeDriver::forget_settled_drafts() {
  std::erase_if(open_, [this](const auto& change) { return change.version <= newest().version; });
}

void ChangeDriver::keep_pushing(const ManifestChange& change, Source source, Time until) {
  const auto progress = push(change, source);
  if (!progress || progress->stage == Stage::kInForce || world_.clock().now() >= until) return;
  world_.clock().after(random_.spread(1ms, 200ms),
                       [=, this] { keep_pushing(change, source, until); });
}

void ChangeDriver::act() {
  forget_settled_drafts();
  if (random_.one_in(4)) {
    Machine& forger = world_.machine(random_.pick(world_.nodes()));
    if (!forger.running() || world_.shape().max_fault_budget() == 0) return;
    const Bytes frame = forge(draft(), static_cast<Forgery>(random_.below(3)));
    for (const Port port : world_.ports()) forger.inject(port, ServiceFrame{frame});
    return;
  }
  const size_t controllers = random_.one_in(3) ? 2 : 1;
  for (const Source source : random_.sample(world_.sources(), controllers)) {
    if (open_.empty() || (open_.size() == 1 && controllers == 2)) open_.push_back(draft());
    world_.clock().trace("draft {} of version {} is pushed on source {}", open_.size(),
                         open_.back().version, source);
    keep_pushing(open_.back(), source, world_.clock().now() + random_.spread(1ms, 500ms));
  }
}

bool ChangeDriver::is_deadlocked() {
  forget_settled_drafts();
  Machine& controller = world_.controller(world_.sources().front());
  if (!has_rival_drafts() || !controller.running()) return false;
  const std::vector<quorum::HeardBallot> ballots = controller.quorum().ballots();
  const auto is_heard = [](const auto& heard) { return heard.as_of > Time::min(); };
  return std::ranges::all_of(ballots, is_heard) &&
         std::ranges::all_of(open_, [&](const auto& change) {
           const size_t at_most =
               std::ranges::count_if(ballots, [id = change.id()](const auto& heard) {
                 return !heard.ballot.in_doubt && heard.ballot.choice.value_or(id) == id;
               });
           return at_most < controller.quorum().witnesses();
         });
}

std::string ChangeDriver::unfinished() {
  forget_settled_drafts();
  if (!open_.empty() && !is_deadlocked()) {
    const auto turn = static_cast<size_t>(world_.clock().seconds() / 3);
    const auto progress = push(open_[turn % open_.size()], world_.sources().front());
    return fmt::format("version {} is not in force: {}", open_.front().version,
                       progress ? progress->obstacle : progress.error());
  }
  for (const NodeId node : world_.nodes()) {
    if (world_.machine(node).manifest_version() < newest().version)
      return fmt::format("n{} lacks version {}", node, newest().version);
  }
  return {};
}

}  // namespace toruscast::lab

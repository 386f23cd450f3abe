#include "reconfig/fence_agreement.h"

#include "reconfig/checked_file.h"

namespace toruscast::reconfig {

FenceAgreement::FenceAgreement(const Settings& settings, ManifestStore& store, Disk& disk,
                               Links& links, FenceVoter::Observer observe)
    : settings_(settings), store_(store), links_(links), observe_(std::move(observe)) {
  if (std::ranges::count(settings.sentinels, settings.self, &Sentinel::node) == 0) return;
  const Bytes file = read_checked_file(disk, FenceVoter::kFileName).value_or(Bytes());
  // planted: a-fence-ballot-is-forgotten
  saved_ = decode_fence_ballot(file).value_or(FenceBallot());
}

Time FenceAgreement::step(bool is_in_doubt, Time now) {
  now_ = now;
  if (std::exchange(version_, settings_.manifest) != settings_.manifest) {
    voter_.reset();
    const bool awaits_fence = store_.history().at(version_)->awaits_fence();
    gossip_ = awaits_fence ? std::make_unique<FenceGossip>(settings_, links_) : nullptr;
  }
  if (!gossip_ || store_.history().version() != version_) return Time::max();
  if (saved_ && !voter_)
    voter_ = std::make_unique<FenceVoter>(settings_, store_, *gossip_, observe_, *saved_, now);
  const Time wake = voter_ && !is_in_doubt ? voter_->step(now) : Time::max();
  return std::min(wake, gossip_->step(links_up_, now));
}

std::optional<Bytes> FenceAgreement::unsaved_file() const {
  const FenceBallot* ballot = voter_ ? voter_->unsaved() : nullptr;
  return ballot ? std::optional(encode_ballot(*ballot)) : std::nullopt;
}

}  // namespace toruscast::reconfig

#include "reconfig/fence_gossip.h"

namespace toruscast::reconfig {
namespace {

constexpr Duration kGossipInterval = 1s;
// An honest sentinel makes three ballots in a round. A node checks twice as many as its neighbour
// may relay, so that none is dropped for having been delayed on the link.
constexpr int kRelaysPerS = 10;
constexpr int kRelayBurst = 5;

std::vector<FenceGossip::Keys> keys_of_sentinels(const Settings& settings) {
  std::vector<FenceGossip::Keys> keys;
  std::ranges::transform(settings.sentinels, std::back_inserter(keys), &Sentinel::keys);
  return keys;
}

}  // namespace

template <class Ballot>
BallotGossip<Ballot>::BallotGossip(const Settings& settings, Links& links, std::vector<Keys> keys)
    : settings_(settings), links_(links) {
  for (Keys& each : keys) {
    Slot& slot = slots_.emplace_back();
    slot.keys = std::move(each);
    slot.checks.fill(RateLimit::per_second(2 * kRelaysPerS, 2 * kRelayBurst));
    slot.relays = RateLimit::per_second(kRelaysPerS, kRelayBurst);
  }
}

template <class Ballot>
Bytes BallotGossip<Ballot>::signed_text(Author author, ByteSpan ballot) const {
  Bytes text;
  Writer{text}(Ballot::kLabel, settings_.cluster, author, ballot);
  return text;
}

template <class Ballot>
bool BallotGossip<Ballot>::receive(Port port, const SignedFrame& frame, Time now) {
  if (frame.author >= slots_.size() || frame.ballot.size() > Ballot::kMaxBytes) return false;
  std::optional<Ballot> ballot = decode_ballot<Ballot>(frame.ballot);
  if (!ballot) return false;
  Slot& slot = slots_[frame.author];
  if (ballot->version != settings_.manifest || ballot->serial <= slot.ballot.serial ||
      !slot.checks[port.value].try_spend(now)) {
    return true;
  }
  const Bytes text = signed_text(frame.author, frame.ballot);
  const auto has_signed = [&](const auto& key) { return key->verify(text, frame.signature); };
  if (std::ranges::none_of(slot.keys, has_signed)) return false;
  keep(frame, *std::move(ballot));
  return true;
}

template <class Ballot>
void BallotGossip<Ballot>::publish(Author self, const Ballot& ballot) {
  if (ballot.serial <= slots_[self].ballot.serial) return;
  const Bytes bytes = encode_ballot(ballot);
  keep({self, bytes, settings_.node_signer->sign(signed_text(self, bytes))}, ballot);
}

template <class Ballot>
void BallotGossip<Ballot>::keep(const SignedFrame& frame, Ballot ballot) {
  Slot& slot = slots_[frame.author];
  slot.ballot = std::move(ballot);
  slot.frame = encode_as_frame(frame);
  slot.unsent.reset();
  slot.is_relayed = false;
}

template <class Ballot>
Time BallotGossip<Ballot>::step(PortSet links_up, Time now) {
  const bool repeats = now >= repeat_at_;
  if (repeats) repeat_at_ = now + kGossipInterval;
  Time wake = repeat_at_;
  for (Slot& slot : slots_) {
    if (slot.frame.empty()) continue;
    if (!slot.is_relayed && !slot.relays.try_spend(now)) {
      wake = std::min(wake, slot.relays.available_at());
      continue;
    }
    if (!std::exchange(slot.is_relayed, true) || repeats) slot.unsent = links_up;
    slot.unsent &= links_up;
    for (Port port; port.value < kMaxLinks; ++port) {
      if (!slot.unsent[port.value] || !links_.has_room(port)) continue;
      links_.send(port, ServiceFrame{slot.frame});
      slot.unsent.reset(port.value);
    }
  }
  return wake;
}

template class BallotGossip<FenceBallot>;
template class BallotGossip<StopStatement>;

FenceGossip::FenceGossip(const Settings& settings, Links& links)
    : BallotGossip(settings, links, keys_of_sentinels(settings)) {}

}  // namespace toruscast::reconfig

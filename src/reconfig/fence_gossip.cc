#include "reconfig/fence_gossip.h"

namespace toruscast::reconfig {
namespace {

constexpr Duration kRepeatInterval = 1s;
// An honest sentinel makes three ballots in a round. A node checks twice as many as its neighbour
// may relay, so that none is dropped for having been delayed on the link.
constexpr int kRelaysPerS = 10;
constexpr int kRelayBurst = 5;
// A ballot has at most 26 signatures, and names each stream three times.
constexpr size_t kMaxBallotBytes = 4 * KiB + kMaxRevocationsPerChange * 3 * 64;

}  // namespace

FenceGossip::FenceGossip(const Settings& settings, Links& links)
    : settings_(settings), links_(links), slots_(settings.sentinels.size()) {
  for (Slot& slot : slots_) {
    slot.checks.fill(RateLimit::per_second(2 * kRelaysPerS, 2 * kRelayBurst));
    slot.relays = RateLimit::per_second(kRelaysPerS, kRelayBurst);
  }
}

Bytes FenceGossip::signed_text(quorum::SentinelId sentinel, ByteSpan ballot) const {
  Bytes text;
  Writer{text}(std::string_view("toruscast fence ballot"), settings_.cluster, sentinel, ballot);
  return text;
}

bool FenceGossip::receive(Port port, const SignedFenceBallot& frame, Time now) {
  if (frame.sentinel >= slots_.size() || frame.ballot.size() > kMaxBallotBytes) return false;
  std::optional<FenceBallot> ballot = decode_fence_ballot(frame.ballot);
  if (!ballot) return false;
  Slot& slot = slots_[frame.sentinel];
  if (ballot->version != settings_.manifest || ballot->serial <= slot.ballot.serial ||
      !slot.checks[port.value].try_spend(now)) {
    return true;
  }
  const Bytes text = signed_text(frame.sentinel, frame.ballot);
  const auto has_signed = [&](const auto& key) { return key->verify(text, frame.signature); };
  if (std::ranges::none_of(settings_.sentinels[frame.sentinel].keys, has_signed)) return false;
  keep(frame, *std::move(ballot));
  return true;
}

void FenceGossip::publish(quorum::SentinelId self, const FenceBallot& ballot) {
  if (ballot.serial <= slots_[self].ballot.serial) return;
  const Bytes bytes = encode_ballot(ballot);
  keep({self, bytes, settings_.node_signer->sign(signed_text(self, bytes))}, ballot);
}

void FenceGossip::keep(const SignedFenceBallot& frame, FenceBallot ballot) {
  Slot& slot = slots_[frame.sentinel];
  slot.ballot = std::move(ballot);
  slot.frame = encode_as_frame(frame);
  slot.unsent.reset();
  slot.is_relayed = false;
}

Time FenceGossip::step(PortSet links_up, Time now) {
  const bool repeats = now >= repeat_at_;
  if (repeats) repeat_at_ = now + kRepeatInterval;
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

}  // namespace toruscast::reconfig

#include "lab/faults/tamperer.h"

#include <algorithm>

#include "wire/frames.h"

namespace toruscast::lab {

Tamperer::Tamperer(std::vector<const Fault*> faults, Source victim, Bites& bites)
    : faults_(std::move(faults)), victim_(victim), bites_(bites) {}

bool Tamperer::is_cut(RunTime now) {
  const bool cut = std::ranges::any_of(faults_, [&](const Fault* fault) {
    return (fault->kind == Fault::kCut || fault->kind == Fault::kPartition) &&
           fault->during.contains(now);
  });
  if (!std::exchange(was_cut_, cut) && cut) ++bites_.cables_cut;
  return cut;
}

RunTime Tamperer::pass(Bytes& chunk, RunTime now) {
  RunTime arrival = now;
  for (const Fault* fault : faults_) {
    if (chunk.empty() || !fault->during.contains(now)) continue;
    if (fault->delays()) {
      arrival += fault->delay;
      ++bites_.chunks_delayed;
    } else if (fault->kind == Fault::kDrop && chance(fault->percent)) {
      chunk.clear();
      ++bites_.chunks_dropped;
    } else if (fault->kind == Fault::kCorrupt && chance(fault->percent)) {
      chunk[random_() % chunk.size()] ^= 1 << random_() % 8;
      ++bites_.chunks_corrupted;
    }
  }
  return arrival;
}

Bytes Tamperer::forge(const Bytes& earlier, RunTime now) {
  double per_s = 0;
  for (const Fault* fault : faults_) {
    if (fault->kind == Fault::kForge && fault->during.contains(now)) per_s += fault->per_s;
  }
  if (per_s == 0 || now < next_forgery_) return {};
  next_forgery_ = now + from_seconds(1 / per_s);
  const uint64_t turn = bites_.chunks_forged++ % 3;
  return turn == 0 && !earlier.empty() ? earlier : invent_frame(turn == 1);
}

RunTime Tamperer::next_change(RunTime now) const {
  RunTime next = next_forgery_ > now ? next_forgery_ : kNever;
  for (const Fault* fault : faults_) {
    for (RunTime edge : {fault->during.from, fault->during.until}) {
      if (edge > now) next = std::min(next, edge);
    }
  }
  return next;
}

bool Tamperer::chance(double percent) {
  return std::bernoulli_distribution(percent / 100)(random_);
}

// The best that somebody on the cable can do without the link's keys.
Bytes Tamperer::invent_frame(bool as_tls_record) {
  const ByteSpan order = as_bytes("route add default via the forger");
  Bytes frame;
  encode_frame(
      Copy{victim_, Index(1 + random_() % 256), sha256(order), uint32_t(order.size()), order},
      frame);
  const uint8_t size = frame.size();
  Bytes bytes = {size, 0, 0, 0};
  if (as_tls_record) bytes.insert(bytes.begin(), {0x17, 0x03, 0x03, 0, uint8_t(size + 4)});
  bytes.insert(bytes.end(), frame.begin(), frame.end());
  return bytes;
}

}  // namespace toruscast::lab

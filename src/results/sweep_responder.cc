#include "results/sweep_responder.h"

namespace toruscast::results {
namespace {

constexpr size_t kStandingSweeps = 8;
// Of all controllers together. What does not fit is asked for again.
constexpr size_t kMostOwedAnswers = 2048;
constexpr size_t kAnswersInStep = 128;
constexpr Duration kAnswerAgainAfter = 2ms;
// That is 20,000 successes a second. A liar so takes only an eighth of what results may have of a
// link, and the rest stays for queries about single orders.
constexpr int64_t kSweptBytesPerS = 512 * KiB;

}  // namespace

size_t SweepResponder::most_bytes(size_t controllers) {
  return controllers * (sizeof(Caller) + kStandingSweeps * sizeof(Sweep) + 1 * KiB) +
         kMostOwedAnswers * 64;
}

SweepResponder::SweepResponder(const Settings& settings, Outbox& outbox, LocalResults& local)
    : settings_(settings), outbox_(outbox), local_(local) {
  answer_bytes_.fill(RateLimit::per_second(kSweptBytesPerS, kSweptBytesPerS / 4));
}

bool SweepResponder::receive(Port port, const Controller& controller, const ResultSweep& sweep,
                             Time now) {
  const Shape& shape = settings_.shape;
  if (sweep.wanted.size() != bitmap_bytes(shape.nodes()) || sweep.open.size() > kMaxOpenBytes ||
      sweep.signature.size() > kMaxSignatureBytes || !sweep.route.is_valid(shape) ||
      !sweep.route.allows_parent(shape, controller.node, settings_.self, port)) {
    return false;
  }
  Caller& caller = callers_[controller.source];
  RateLimit& bad_signatures = caller.bad_signatures[port.value];
  const std::pair name(sweep.incarnation, sweep.number);
  if (name <= caller.newest || now < caller.sweeps.available_at() ||
      now < bad_signatures.available_at()) {
    return true;
  }
  const Bytes statement = signed_statement(sweep, settings_.cluster);
  const ControllerKey* key = key_that_signed(controller, statement, sweep.signature);
  if (!key) {
    bad_signatures.spend(1, now);
    return true;
  }
  caller.newest = name;
  caller.sweeps.spend(1, now);
  caller.mac_key = key->mac_key;
  outbox_.send_along(sweep.route, encode_as_frame(sweep), controller.node, settings_.self, port);
  caller.standing.push_back({sweep.number, sha256(statement), port});
  if (caller.standing.size() > kStandingSweeps) caller.standing.pop_front();
  expire_at_ = Time::min();

  if (!has_bit(sweep.wanted, settings_.self.value)) return true;
  for (const Seq seq : local_.finished_among(controller.source, decode_seqs(sweep.open)))
    owe(controller.source, seq);
  return true;
}

bool SweepResponder::admits(Port port, const SweptAnswers& frame, Time now) {
  RateLimit& rate = answer_bytes_[port.value];
  if (now < rate.available_at()) return false;
  rate.spend(std::ssize(frame.answers), now);
  return true;
}

bool SweepResponder::receive(Port port, const SweptAnswers& frame, Time now) {
  // Answers share frames further up, so a malformed one would be blamed on this node.
  for (Reader in(frame.answers); !in.rest().empty();) {
    if (!read_swept_answer(in)) return false;
  }
  if (frame.answers.size() > kMaxSweptFrameBytes) return false;
  const auto& standing = callers_[frame.source].standing;
  const auto sweep = std::ranges::find(standing, frame.number, &Sweep::number);
  if (sweep != standing.end() && !frame.answers.empty() && admits(port, frame, now))
    outbox_.send_swept(sweep->parent, frame.source, frame.number, frame.answers);
  return true;
}

void SweepResponder::owe(Source source, Seq seq) {
  if (owed_.size() < kMostOwedAnswers) owed_.emplace(source, seq);
}

Time SweepResponder::step(Time now) {
  if (now >= expire_at_) {
    expire_at_ = Time::max();
    for (auto& [source, caller] : callers_) {
      for (Sweep& sweep : caller.standing) sweep.began = sweep.began.value_or(now);
      std::erase_if(caller.standing,
                    [now](const Sweep& each) { return now >= *each.began + kSweepLifetime; });
      if (!caller.standing.empty())
        expire_at_ = std::min(expire_at_, *caller.standing.back().began + kSweepLifetime);
    }
  }
  const auto is_followed = [this](Source source) {
    const auto caller = callers_.find(source);
    return caller != callers_.end() && caller->second.mac_key && !caller->second.standing.empty();
  };
  for (const auto& [source, seq] : local_.finished_since(results_seen_)) {
    if (is_followed(source)) owe(source, seq);
  }
  for (size_t count = 0; !owed_.empty(); ++count) {
    const auto [source, seq] = *owed_.begin();
    const SweptResult swept =
        is_followed(source) ? local_.swept_result(source, seq) : SweptResult();
    if (swept.waits_for_disk || count == kAnswersInStep) return now + kAnswerAgainAfter;
    owed_.erase(owed_.begin());
    if (!is_final(swept.result.outcome) ||
        swept.targets.value_or(settings_.shape.nodes()) > kMostSweptTargets)
      continue;
    const Caller& caller = callers_.at(source);
    const Sweep& sweep = caller.standing.back();
    outbox_.send_swept(sweep.parent, source, sweep.number,
                       make_swept_answer(seq, swept.entry, settings_.self, swept.result,
                                         *caller.mac_key, sweep.digest));
  }
  return expire_at_;
}

}  // namespace toruscast::results

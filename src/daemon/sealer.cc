#include "daemon/sealer.h"

namespace toruscast {
namespace {

// Handing a job over and back costs two wake-ups, so one that is usually quicker than this runs on
// the loop's own thread. That is a lone message under an Ed25519 key, and not a storm or RSA.
constexpr Duration kQuickJob = 200us;
constexpr int kSmoothing = 8;

}  // namespace

Time Sealer::step(Node& node, const Pacer& turns, Time now) {
  if (worker_ && worker_->done()) node.finish_seal(*collect());
  if (now < pacer_.next()) return pacer_.next();
  std::unique_ptr<SealJob> job = node.begin_seal(now);
  if (!job) return Time::max();
  pacer_.note_seal(turns.seal_spacing(job->drafts().size()), now);
  if (typical_ < kQuickJob) {
    const Time began = std::chrono::steady_clock::now();
    job->run();
    note(std::chrono::steady_clock::now() - began);
    node.finish_seal(*job);
    return Time::max();
  }
  if (!worker_) worker_.emplace(loop_).set_urgent(true);
  job_ = std::move(job);
  worker_->start([this] {
    job_->run();
    return Result<>();
  });
  return Time::max();
}

std::unique_ptr<SealJob> Sealer::collect() {
  std::ignore = worker_->collect();  // sealing cannot fail
  note(worker_->took());
  return std::move(job_);
}

void Sealer::note(Duration took) { typical_ += (took - typical_) / kSmoothing; }

}  // namespace toruscast

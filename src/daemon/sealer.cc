#include "daemon/sealer.h"

namespace toruscast {

Time Sealer::step(Node& node, const Pacer& turns, Time now) {
  if (worker_ && worker_->done()) node.finish_seal(*collect());
  pacer_.note_waiting(node.unsealed_messages(), now);
  if (const Time due = pacer_.next(node.is_seal_hurried()); now < due) return due;
  std::unique_ptr<SealJob> job = node.begin_seal(now);
  if (!job) return Time::max();
  pacer_.note_seal(turns.seal_spacing(job->size()), now);
  if (job->is_quick()) {
    job->run();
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
  return std::move(job_);
}

}  // namespace toruscast

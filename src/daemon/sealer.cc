#include "daemon/sealer.h"
#include "base/knob.h"

namespace toruscast {

Time Sealer::step(Node& node, Duration spacing, Time now) {
  if (worker_ && worker_->done()) node.finish_seal(*collect());
  if (now < last_begun_ + spacing) return last_begun_ + spacing;
  std::unique_ptr<SealJob> job = node.begin_seal(now);
  if (!job) return Time::max();
  if (KNOB("INLINE", 0) && job->drafts().size() == 1) {
    job->run();
    node.finish_seal(*job);
    last_begun_ = now;
    return Time::max();
  }
  if (!worker_) worker_.emplace(loop_).set_urgent(true);
  worker_->start([sealing = job.get()] {
    sealing->run();
    return Result<>();
  });
  job_ = std::move(job);
  last_begun_ = now;
  return Time::max();
}

void Sealer::abandon() {
  if (job_) collect();
}

std::unique_ptr<SealJob> Sealer::collect() {
  std::ignore = worker_->collect();  // sealing cannot fail
  return std::move(job_);
}

}  // namespace toruscast

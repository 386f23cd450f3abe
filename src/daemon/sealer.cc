#include "daemon/sealer.h"

namespace toruscast {
namespace {

// A SealJob in the form that a Worker runs. It cannot fail.
struct SealWork final : Commit {
  explicit SealWork(std::unique_ptr<SealJob> begun) : job(std::move(begun)) {}

  Result<> run() override {
    job->run();
    return {};
  }

  std::unique_ptr<SealJob> job;
};

}  // namespace

Time Sealer::step(Node& node, Duration spacing, Time now) {
  if (worker_ && worker_->done())
    node.finish_seal(*static_cast<SealWork&>(**worker_->collect()).job);
  if (now < last_begun_ + spacing) return last_begun_ + spacing;
  std::unique_ptr<SealJob> job = node.begin_seal(now);
  if (!job) return Time::max();
  if (!worker_) worker_.emplace(loop_).set_urgent(true);
  worker_->start(std::make_unique<SealWork>(std::move(job)));
  last_begun_ = now;
  return Time::max();
}

void Sealer::abandon() {
  if (worker_ && worker_->busy()) (void)worker_->collect();
}

}  // namespace toruscast

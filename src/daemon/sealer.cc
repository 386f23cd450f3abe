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

void Sealer::step(Node& node, Time now) {
  if (done()) node.finish_seal(*static_cast<SealWork&>(**worker_->collect()).job);
  std::unique_ptr<SealJob> job = node.begin_seal(now);
  if (!job) return;
  if (!worker_) worker_.emplace(loop_);
  worker_->start(std::make_unique<SealWork>(std::move(job)));
}

void Sealer::abandon() {
  if (worker_ && worker_->busy()) (void)worker_->collect();
}

}  // namespace toruscast

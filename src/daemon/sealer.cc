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
  static const Duration gap = 1us * atoi(getenv("X_SEAL") ? getenv("X_SEAL") : "0");
  static Time last;
  if (now < last + gap) return;
  std::unique_ptr<SealJob> job = node.begin_seal(now);
  if (!job) return;
  last = now;
  if (!worker_) worker_.emplace(loop_).set_urgent(true);
  worker_->start(std::make_unique<SealWork>(std::move(job)));
}

void Sealer::abandon() {
  if (worker_ && worker_->busy()) (void)worker_->collect();
}

}  // namespace toruscast

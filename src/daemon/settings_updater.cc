#include "daemon/settings_updater.h"

namespace toruscast {

// A read may block for ever, so one that is still under way is left to the end of the process.
SettingsUpdater::~SettingsUpdater() {
  if (job_ && !job_->worker->ends_within(1s)) std::ignore = job_.release();
}

std::optional<Settings> SettingsUpdater::step(const Settings& in_use,
                                              const reconfig::ManifestStore& store, Time now) {
  if (job_) {
    if (!job_->worker->done()) return std::nullopt;
    const std::unique_ptr<Job> job = std::move(job_);
    std::ignore = job->worker->collect();
    const bool is_new = job->settings.manifest > in_use.manifest ||
                        job->keys.problem() != keys_.problem() ||
                        job->keys.node_secret() != keys_.node_secret();
    keys_ = std::move(job->keys);
    if (is_new) return std::move(job->settings);
  }
  const ManifestVersion saved = store.saved_version();
  if (saved == in_use.manifest && (keys_.problem().empty() || now < look_again_at_))
    return std::nullopt;
  look_again_at_ = now + 1s;
  job_.reset(new Job{keys_, in_use, store.history()});
  job_->worker.emplace(loop_).start([&job = *job_, saved] {
    while (job.settings.manifest < saved)
      apply_manifest(job.settings, job.history, job.settings.manifest + 1);
    job.keys.add_secrets(job.settings, job.history.at(saved));
    return Result<>();
  });
  return std::nullopt;
}

}  // namespace toruscast

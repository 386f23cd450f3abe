#pragma once

#include "config/host_keys.h"
#include "daemon/worker.h"
#include "reconfig/manifest_store.h"

namespace toruscast {

// Makes the settings of each version of the manifest that the node has saved. That runs on a
// thread, since key files may be on a slow server, and a new signing key takes a key agreement with
// every node. While the host lacks a key that the manifest names, it looks for it once a second.
class SettingsUpdater {
 public:
  SettingsUpdater(HostKeys keys, EventLoop& loop) : keys_(std::move(keys)), loop_(loop) {}
  ~SettingsUpdater();

  // Returns the settings that are to follow those `in_use`, when there are any. The caller must
  // adopt them. Call it at least once a second, and whenever the loop has woken.
  std::optional<Settings> step(const Settings& in_use, const reconfig::ManifestStore& store,
                               Time now);
  // As of the settings that were returned last.
  const HostKeys& keys() const { return keys_; }

 private:
  struct Job {
    HostKeys keys;
    Settings settings;
    ManifestHistory history;
    std::optional<Worker> worker{};
  };

  HostKeys keys_;
  EventLoop& loop_;
  std::unique_ptr<Job> job_;
  Time look_again_at_;
};

}  // namespace toruscast

// The folder around an inventory. Every config in it follows from the inventory and the public
// keys, so a change is made to one of those, and the configs are written again.
#pragma once

#include "base/fd.h"
#include "site/inventory.h"
#include "site/keyring.h"

namespace toruscast {

// Throws std::filesystem::filesystem_error for a folder that cannot be read or made.
class Site {
 public:
  // Locks the folder. With `forget`, the inventory may have dropped controllers or topics.
  static Result<Site> open(const std::filesystem::path& inventory_file, bool forget);

  const Inventory& inventory() const { return inventory_; }
  Keyring& keyring(NodeId node) { return keyrings_[node.value]; }

  // Fails if any host's `key fence` was interrupted, since write() then does.
  Result<> check_no_unfinished_fence() const;

  // Makes the keys that are missing, and syncs. Returns the nodes whose config is new or changed.
  // It returns them again, also in a later run, until note_hosts_named().
  Result<std::vector<NodeId>> write();
  // The next write() returns this node, whether or not its config changes.
  void note_changed(NodeId node) {
    std::filesystem::create_directories(unnamed_hosts() / inventory_.hosts[node.value]);
  }
  void note_hosts_named() { std::filesystem::remove_all(unnamed_hosts()); }

 private:
  std::filesystem::path unnamed_hosts() const { return folder_ / "hosts-to-roll"; }
  std::optional<std::filesystem::path> earlier_config() const;
  Result<> check_change(bool forget);
  Result<> check_signing_keys_kept(const Config& before) const;
  Result<> retire_source_numbers(const Config& before) const;
  Result<> check_no_keys_inherited(const Config& before) const;
  std::vector<Source> forgotten_sources() const;
  Result<> make_missing_keys();
  Config config_for(NodeId node) const;

  std::filesystem::path folder_;
  Fd lock_;
  Inventory inventory_;
  std::vector<Keyring> keyrings_;  // by node
};

}  // namespace toruscast

// Reads a site's folder as the release before the manifest left it. That release kept the history
// of each host's keys in keys/HOST.toml, and the rest of the past in the inventory.
#pragma once

#include "site/inventory.h"
#include "site/key_files.h"

namespace toruscast {

class Migration {
 public:
  // For a folder without a manifest. In a new one there is nothing to migrate, which is no error.
  // It refuses an inventory that no longer describes the cluster of the old configs.
  static Result<Migration> read(const std::filesystem::path& site, const Inventory& inventory);

  // Sets the keys that the hosts are using. The records are by node.
  void add_present_keys(std::span<KeyRecord> records) const;
  // Adds the fences, and the former keys and topics, by which the logs' entries are judged.
  void add_past(Manifest& first, const Inventory& inventory) const;

 private:
  struct Host {
    KeyRecord present;
    std::vector<NodeKeyBytes> former_node_keys;
    std::vector<PreManifestRules::SigningKey> former_signing_keys;
    std::vector<GenerationFence> fences;
  };
  static Result<Host> read_host(const std::filesystem::path& keys, const std::string& name,
                                uint64_t epoch);

  std::vector<Host> hosts_;  // by node
};

// That release could forget a source, and left a file for each. Nodes have delivered its seqs, and
// no manifest says where they end, so its number must not be used again.
Result<> check_no_forgotten_source(const std::filesystem::path& site, const Inventory& inventory);

}  // namespace toruscast

// The files that hold keys: a host's public keys in the site's folder, and the secrets.
#pragma once

#include <filesystem>
#include <optional>

#include "wire/node_key.h"

namespace toruscast {

// keys/HOST.toml: the public keys that a host has, or is to get with the next change.
struct KeyRecord {
  std::optional<NodeKeyBytes> node;
  std::string signing;  // or empty
};

// An earlier release wrote these beside the keys, and nothing needs them now.
inline constexpr std::array kObsoleteRecordKeys{"former_node", "node_key_revision",
                                                "replacing_node_key"};

// A file that is missing has no keys. Nor has one with an earlier release's lists of keys, since
// the migration has put those into the manifest.
Result<KeyRecord> load_key_record(const std::filesystem::path& file);
Result<> save_key_record(const KeyRecord& record, const std::filesystem::path& file);

// Appends a line, since a host needs its old key until the change is in force. The file and its
// folder are made if they are missing, and the caller must then sync them.
Result<> add_secret_key(const std::filesystem::path& file, const std::string& secret);

// Whether this is the secret of the record's node key or signing key.
bool is_secret_of(const KeyRecord& record, const std::string& secret);

}  // namespace toruscast

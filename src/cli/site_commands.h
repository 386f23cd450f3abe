// The subcommands that work on a site's folder or on key files, and need no daemon.
#pragma once

#include <optional>
#include <vector>

#include "base/result.h"

namespace toruscast::cli {

struct RevocationOptions {
  std::vector<std::string> hosts;
  bool successor = false;  // keys/ has the new keys of each
  bool again = false;      // the last change has revoked them too, and this is no repetition of it
  bool move = false;       // the last change has revoked it at another fence, which was wrong
  std::optional<uint64_t> unused_seqs;
  std::string fence;             // only for a cluster that is stopped
  std::string good_state_until;  // a seq; or a receipt, where the fence is known
  std::string state_of;          // a host that has been revoked earlier
};

struct SigningOptions {
  std::vector<std::string> keys;  // by default, those in the site's folder
  std::string base;               // a history that a node has saved
  std::optional<uint32_t> after;  // the version in force; those signed after it are given up
  RevocationOptions revocation;
};

struct InitOptions {
  std::string inventory;
  bool stopped = false;
  SigningOptions signing;
  std::string signed_change;  // has the signatures, if other holders had to give theirs
};
Result<> init(const InitOptions& options);

struct ConfigSignOptions {
  std::string inventory;
  std::string out;
  bool dry_run = false;
  bool stopped = false;
  SigningOptions signing;
};
Result<> config_sign(const ConfigSignOptions& options);

struct ConfigCosignOptions {
  std::string file;
  bool dry_run = false;
  SigningOptions signing;
};
Result<> config_cosign(const ConfigCosignOptions& options);

struct KeyMakeOptions {
  std::string use;  // node, signing or site
  std::string file;
  std::string algorithm = "ed25519";
};
Result<> key_make(const KeyMakeOptions& options);

}  // namespace toruscast::cli

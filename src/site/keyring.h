// One host's keys, the steps that replace one, and the one step that revokes a controller.
//
//     keys/HOST.toml            the public keys that others accept, the newest last
//     keys/HOST.node.key.next   a new secret, from add() until switch_over(); likewise for signing
//     keys/HOST.fencing         from fence() until finish_fence()
//     hosts/HOST/node.key       the secret in use. It need not stay here once the host has it
#pragma once

#include "config/config.h"

namespace toruscast {

enum class KeyUse { kNode, kSigning };

class Keyring {
 public:
  // Empty for a host that is new.
  static Result<Keyring> open(const std::filesystem::path& site, const std::string& host);

  const std::vector<ControllerConfig::Key>& keys(KeyUse use) const { return keys_[size_t(use)]; }

  // A host's first key is in use at once.
  Result<> add(KeyUse use, Algorithm signing_algorithm);
  Result<> check_switchable(KeyUse use) const;
  Result<> switch_over(KeyUse use);
  // All but the newest.
  Result<> revoke_node_keys();
  // Changes this host's config alone, so that it stops trusting what it noted under its old key.
  Result<> finish_node_key();
  uint64_t node_key_revision() const { return node_key_revision_; }
  bool is_replacing_node_key() const { return is_replacing_node_key_; }  // from switch to finish
  Result<> revoke_signing_keys(Seq last_seq);

  // For a compromised controller: replaces both secrets at once, and stops accepting the old node
  // keys. The new signing key begins the next generation, after `last_good`.
  Result<> fence(const EntryId& last_good, Seq good_state_until, Algorithm signing_algorithm);
  // Once all configs have the fence.
  Result<> finish_fence();
  Result<> check_no_unfinished_fence() const;
  // Without `good_state_until`, the one that was named before stays, and so must its fence.
  Result<> move_fence(const EntryId& last_good, std::optional<Seq> good_state_until);
  // At a renumbering: notes the epoch that it ends on each fence that has none yet.
  Result<> date_fences(uint64_t epoch);
  std::optional<EntryId> last_fence() const;

 private:
  std::filesystem::path record() const;
  std::filesystem::path unfinished_fence() const;
  std::filesystem::path secret(KeyUse use) const;
  std::filesystem::path next_secret(KeyUse use) const;
  size_t accepted(KeyUse use) const;
  Result<> check_revocable(KeyUse use) const;
  Result<> save() const;

  std::filesystem::path site_;
  std::string host_;
  std::array<std::vector<ControllerConfig::Key>, 2> keys_;  // by use
  // Of a controller. Nobody accepts them, but the operator may need one for `former_node_keys`.
  std::vector<std::string> former_node_keys_;
  uint64_t node_key_revision_ = 0;
  bool is_replacing_node_key_ = false;
  bool is_fencing_ = false;  // in this run
};

}  // namespace toruscast

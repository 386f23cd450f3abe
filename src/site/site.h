// The folder around an inventory. See docs/guide/install.md.
//
//     hosts/HOST/       that host's files. Its secrets need not stay here once it has them
//     keys/HOST.toml    its public keys
//     manifests/        see archive.h
//     replaced-keys/    secrets that hosts/ had for keys which their hosts have since replaced
//     site-keys/        the secret site keys that sign unless others are named
#pragma once

#include "base/fd.h"
#include "site/archive.h"
#include "site/draft.h"

namespace toruscast {

// Throws std::filesystem::filesystem_error for a folder that cannot be read or made.
class Site {
 public:
  // Locks the folder.
  static Result<Site> open(const std::filesystem::path& inventory_file);

  const Inventory& inventory() const { return inventory_; }
  bool has_manifest() const { return installed_.has_value(); }
  const Manifest& installed() const { return *installed_.value().newest(); }
  std::vector<std::filesystem::path> site_key_files() const;
  std::filesystem::path secret_file(const ManifestDraft::NewKey& key) const;

  // Makes the first manifest, of a new cluster or of one that an earlier release has set up.
  // Returns the keys that it had to make for that.
  Result<std::vector<ManifestDraft::NewKey>> make_first_manifest();

  // `base` may be empty. See ManifestArchive::load().
  Result<ManifestArchive> load_archive(const std::filesystem::path& base) const;
  Result<ManifestDraft> draft(const ManifestArchive& archive) const;
  // Saves the draft's new keys, and takes the secrets of replaced keys out of hosts/. Call it
  // before write_hosts(), and before signing: the next draft then has the same keys, and so is the
  // same.
  Result<> update_keys(const ManifestDraft& draft) const;
  Result<> save(const ManifestArchive& archive) const { return archive.save(manifests()); }
  // Makes these versions the hosts' manifest file, from the next write_hosts() on.
  Result<> install(const ManifestHistory& history);

  // Writes each host's config and manifest, and syncs. Returns the nodes whose files are new or
  // changed. It returns them again, also in a later run, until note_hosts_named().
  Result<std::vector<NodeId>> write_hosts() const;
  void note_hosts_named() const { std::filesystem::remove_all(unnamed_hosts()); }
  // Those whose config write_hosts() would give other grants.
  std::vector<NodeId> hosts_with_other_grants() const;

 private:
  std::filesystem::path unnamed_hosts() const { return folder_ / "hosts-to-roll"; }
  std::filesystem::path manifests() const { return folder_ / "manifests"; }
  std::filesystem::path home(NodeId node) const;
  std::filesystem::path record_file(NodeId node) const;
  Result<std::vector<KeyRecord>> load_key_records() const;
  Result<> set_replaced_secrets_aside(const ManifestDraft& draft) const;
  Result<NodeKeyBytes> default_site_key() const;
  Config config_for(NodeId node) const;

  std::filesystem::path folder_;
  Fd lock_;
  Inventory inventory_;
  std::optional<ManifestHistory> installed_;
};

}  // namespace toruscast

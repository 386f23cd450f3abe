// The versions of the manifest, as far as a signing tool knows them.
//
//     manifests/installed    the hosts' manifest file
//     manifests/N.change     each signed change, by the version that it makes
//     manifests/discarded/   those that were signed and then given up
#pragma once

#include <filesystem>

#include "manifest/history.h"

namespace toruscast {

// The tool is offline, and never learns whether a change was pushed. So it takes each signed change
// as final, and builds the next one on it. Then it cannot sign two drafts of one version by
// mistake.
class ManifestArchive {
 public:
  explicit ManifestArchive(ManifestHistory in_force);
  // `base` is a history that a node has saved. It overrules the folder's changes.
  static Result<ManifestArchive> load(const std::filesystem::path& folder,
                                      const ManifestHistory& installed,
                                      const std::optional<ManifestHistory>& base);
  // Writes the changes, durably, and moves every other out of the way.
  Result<> save(const std::filesystem::path& folder) const;

  // The versions that are known to be in force. Later ones are only known to be signed.
  const ManifestHistory& in_force() const { return in_force_; }
  const std::vector<ManifestPtr>& versions() const { return versions_; }
  const Manifest& newest() const { return *versions_.back(); }
  const Manifest& parent_of(const ManifestChange& change) const;
  // Whether the first of the later changes is a revocation that nodes have, and that lacks its
  // fence.
  bool is_fence_awaited() const { return is_fence_awaited_; }
  // The newest version that cannot be given up.
  ManifestVersion last_certain() const { return in_force_.version() + (is_fence_awaited_ ? 2 : 0); }
  // Null if all the versions are known to be in force.
  const ManifestChange* last_change() const { return later_.empty() ? nullptr : &later_.back(); }

  // The change may lack signatures, since other holders add theirs elsewhere.
  Result<> append(ManifestChange change);
  Result<> discard_after(ManifestVersion version);
  // Takes all the versions to be in force. It fails for one that lacks signatures or a fence.
  // `fences` are for the revocations of the last change.
  Result<> put_in_force(const std::vector<StreamEnd>& fences = {});
  // The newest version is a fence step, and is in force. Its digest stays the same.
  Result<> move_fences(const std::vector<StreamEnd>& fences);

  // The file of one of the later changes. While that lacks signatures it is a draft, which also has
  // the versions before it, so that another holder's tool can show what it does.
  std::string to_text(const ManifestChange& change) const;
  static Result<ManifestArchive> from_draft_text(std::string_view text);

 private:
  ManifestHistory in_force_;
  std::vector<ManifestChange> later_;  // without the fence steps
  std::vector<ManifestPtr> versions_;  // from the first on
  bool is_fence_awaited_ = false;
};

Result<ManifestChange> load_change(const std::filesystem::path& file);

}  // namespace toruscast

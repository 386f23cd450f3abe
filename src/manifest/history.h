#pragma once

#include "manifest/change.h"

namespace toruscast {

// Every version from the first on, and the changes between them. An entry is judged for ever by the
// version that it names, so none is dropped. Copies share the versions. It is not thread-safe, but
// a ManifestPtr may be handed to any thread.
class ManifestHistory {
 public:
  explicit ManifestHistory(ManifestPtr first);

  ManifestPtr first() const { return versions_.front(); }
  ManifestPtr newest() const { return versions_.back(); }
  ManifestVersion version() const { return versions_.back()->version; }
  // Null for a version that is not here. What they point to lasts as long as the history.
  ManifestPtr at(ManifestVersion version) const;
  const ManifestChange* change_to(ManifestVersion version) const;
  std::span<const ManifestPtr> versions() const { return versions_; }
  // A copy without the versions after `last`, which must be here.
  ManifestHistory up_to(ManifestVersion last) const;

  // Applies the change to the newest version. One that is refused changes nothing.
  Result<> append(ManifestChange change);

 private:
  std::vector<ManifestPtr> versions_;
  std::vector<std::shared_ptr<const ManifestChange>> changes_;  // the first makes version 2
};

}  // namespace toruscast

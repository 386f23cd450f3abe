#include "manifest/history.h"

namespace toruscast {

ManifestHistory::ManifestHistory(ManifestPtr first) : versions_{std::move(first)} {
  INVARIANT(version() == kFirstManifest);
}

ManifestPtr ManifestHistory::at(ManifestVersion version) const {
  if (version < kFirstManifest || version > this->version()) return nullptr;
  return versions_[version - kFirstManifest];
}

const ManifestChange* ManifestHistory::change_to(ManifestVersion version) const {
  if (version <= kFirstManifest || version > this->version()) return nullptr;
  return changes_[version - kFirstManifest - 1].get();
}

ManifestHistory ManifestHistory::up_to(ManifestVersion last) const {
  INVARIANT(at(last) != nullptr);
  ManifestHistory part = *this;
  part.changes_.resize(last - kFirstManifest);
  part.versions_.resize(part.changes_.size() + 1);
  return part;
}

Result<> ManifestHistory::append(ManifestChange change) {
  const Result<ManifestPtr> next = apply_change(*versions_.back(), change);
  TRY(next);
  TRY(check_level_is_known((*next)->site.level));
  versions_.push_back(*next);
  changes_.push_back(std::make_shared<const ManifestChange>(std::move(change)));
  return {};
}

}  // namespace toruscast

#include "reconfig/manifest_store.h"

#include "manifest/encoding.h"
#include "reconfig/checked_file.h"

namespace toruscast::reconfig {

ManifestStore::ManifestStore(ManifestHistory installed, Disk& disk, VerifierFactory make_verifier)
    : make_verifier_(std::move(make_verifier)),
      history_(std::move(installed)),
      installed_(history_.version()) {
  ManifestVersion version = kFirstManifest + 1;
  while (load(disk, version) || version <= installed_) ++version;
  saved_ = history_.version();
}

// An installed version needs no certificate here, but a neighbour that lacks it does.
bool ManifestStore::load(Disk& disk, ManifestVersion version) {
  const std::optional<Bytes> bytes = read_checked_file(disk, file_name(version));
  const auto frame = bytes ? decode_as<CertifiedChange>(*bytes) : std::nullopt;
  if (!frame) return false;
  if (version > installed_) return add(*frame).has_value();
  if (!std::ranges::equal(frame->change, encode_change(*history_.change_to(version)))) return false;
  certificates_[version] = frame->votes;
  return true;
}

Result<> ManifestStore::add(ManifestChange change, std::vector<Vote> votes) {
  TRY(checker().check_certificate(votes, change.id()));
  if (change.site && !check_level_is_known(change.site->level) &&
      apply_change(*history_.newest(), change)) {
    lacked_level_ = change.site->level;
  }
  if (!change.is_fence_step()) TRY(check_pushable(change));
  if (change.is_fence_step() && change.ends.empty()) return fail("its fence step names no fence");
  TRY(history_.append(std::move(change)));
  certificates_[history_.version()] = std::move(votes);
  return {};
}

Result<> ManifestStore::add(const CertifiedChange& frame) {
  Result<ManifestChange> change = decode_change(frame.change);
  TRY(change);
  return add(std::move(*change), frame.votes);
}

std::optional<Bytes> ManifestStore::frame_of(ManifestVersion version) const {
  const auto found = certificates_.find(version);
  if (found == certificates_.end()) return std::nullopt;
  const Bytes change = encode_change(*history_.change_to(version));
  return encode_as_frame(CertifiedChange{version, change, found->second});
}

std::string ManifestStore::file_name(ManifestVersion version) {
  return fmt::format("manifest-{:08}", version.value);
}

}  // namespace toruscast::reconfig

#include "reconfig/installed_history.h"

#include "manifest/encoding.h"
#include "reconfig/checked_file.h"
#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {
namespace {

constexpr char kCopyName[] = "installed-manifest";
constexpr uint64_t kMaxCopyBytes = 1024 * MiB;  // above any manifest file that a daemon reads

std::string read_copy(Disk& disk) {
  return std::string(as_text(read_checked_file(disk, kCopyName, kMaxCopyBytes).value_or(Bytes())));
}

std::optional<ManifestChange> certified_change(Disk& disk, ManifestVersion version) {
  const auto bytes = read_checked_file(disk, ManifestStore::file_name(version));
  const auto frame = bytes ? decode_as<CertifiedChange>(*bytes) : std::nullopt;
  if (!frame) return std::nullopt;
  Result<ManifestChange> change = decode_change(frame->change);
  return change ? std::optional(*std::move(change)) : std::nullopt;
}

// Root may move a fence, so another fence step is no rival.
bool has_certified_rival(Disk& disk, const ManifestChange& change) {
  const std::optional<ManifestChange> saved = certified_change(disk, change.version);
  return saved && !change.is_fence_step() && saved->parent == change.parent &&
         saved->id() != change.id();
}

bool has_changed_another_first_version(Disk& disk, const Manifest& first) {
  const std::optional<ManifestChange> saved = certified_change(disk, kFirstManifest + 1);
  return saved && saved->cluster == cluster_id(first.cluster) && saved->parent != first.digest;
}

// The digests leave the fences out, so a file that moves one agrees with the copy.
InstalledHistory compare_with_copy(const ManifestHistory& file, Disk& disk) {
  const std::string text = read_copy(disk);
  // This spares the usual start a second check of every signature.
  if (text.empty() || text == history_to_text(file)) return {file};
  const Result<ManifestHistory> copy = history_from_text(text);
  // The log refuses the config of another cluster, with better advice.
  if (!copy || copy->first()->cluster != file.first()->cluster) return {file};
  // A first version that was never changed has nothing that could be undone.
  if (copy->version() == kFirstManifest && !certified_change(disk, kFirstManifest + 1))
    return {file};
  const ManifestVersion common = std::min(file.version(), copy->version());
  for (ManifestVersion version = kFirstManifest; version <= common; ++version) {
    if (file.at(version)->digest != copy->at(version)->digest) return {*copy, version};
  }
  return {copy->version() > file.version() ? *copy : file};
}

}  // namespace

InstalledHistory read_installed_history(const ManifestHistory& file, Disk& disk) {
  InstalledHistory found = compare_with_copy(file, disk);
  if (found.contradicted) return found;
  if (has_changed_another_first_version(disk, *file.first()))
    return {file, kFirstManifest, /*is_lost=*/true};
  for (ManifestVersion version = kFirstManifest + 1; version <= file.version(); ++version) {
    if (has_certified_rival(disk, *file.change_to(version)))
      return {file.up_to(version - 1), version};
  }
  return found;
}

Result<> record_installed_history(const ManifestHistory& history, Disk& disk) {
  const std::string text = history_to_text(history);
  if (text != read_copy(disk)) TRY(write_checked_file(disk, kCopyName, as_bytes(text)));
  return disk.sync_directory();
}

}  // namespace toruscast::reconfig

#include "reconfig/saved_history.h"

#include "manifest/encoding.h"
#include "reconfig/checked_file.h"

namespace toruscast::reconfig {
namespace {

std::string label_of(ManifestVersion version) { return fmt::format("toruscast-votes-{}", version); }

// Root may move a fence, so another fence step is no rival.
bool has_rival(Disk& disk, const ManifestChange& change) {
  const auto bytes = read_checked_file(disk, ManifestStore::file_name(change.version));
  const auto frame = bytes ? decode_as<CertifiedChange>(*bytes) : std::nullopt;
  if (!frame || change.is_fence_step()) return false;
  const Result<ManifestChange> saved = decode_change(frame->change);
  return saved && saved->parent == change.parent && saved->id() != change.id();
}

}  // namespace

std::string saved_history_text(const ManifestStore& store) {
  const ManifestHistory& history = store.history();
  std::string text = history_to_text(history);
  for (ManifestVersion version = kFirstManifest + 1; version <= history.version(); ++version) {
    if (!history.change_to(version)->is_fence_step()) continue;
    if (const auto frame = store.frame_of(version))
      text += to_text_block(label_of(version), *frame);
  }
  return text;
}

Result<> check_saved_fences(std::string_view text, ManifestVersion installed) {
  const Result<ManifestHistory> history = history_from_text(text);
  TRY(history);
  for (ManifestVersion version = installed + 1; version <= history->version(); ++version) {
    const ManifestChange& step = *history->change_to(version);
    if (!step.is_fence_step()) continue;
    const Bytes bytes = from_text_block(label_of(version), text).value_or(Bytes());
    const CertifiedChange certified = decode_as<CertifiedChange>(bytes).value_or(CertifiedChange());
    const VerifierFactory verifiers = real_verifier;
    if (VoteChecker(*history->at(version - 1), verifiers)
            .check_certificate(certified.votes, step.id()))
      continue;
    return fail("the sentinels have not certified its fence in version {}; save it on another node",
                version);
  }
  return {};
}

ManifestHistory uncontradicted_part(const ManifestHistory& installed, Disk& disk) {
  for (ManifestVersion last = kFirstManifest; last < installed.version(); ++last) {
    if (!has_rival(disk, *installed.change_to(last + 1))) continue;
    ManifestHistory part(installed.first());
    while (part.version() < last && part.append(*installed.change_to(part.version() + 1))) continue;
    return part;
  }
  return installed;
}

}  // namespace toruscast::reconfig

#include "reconfig/saved_history.h"

#include "manifest/encoding.h"

namespace toruscast::reconfig {
namespace {

std::string label_of(ManifestVersion version) { return fmt::format("toruscast-votes-{}", version); }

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
    return fail(
        "the sentinels have not certified its fence in version {}. A fence that was set in a stop "
        "has no certificate: save the versions on more than {} nodes, and if those files are "
        "equal, copy one to manifests/installed",
        version, history->newest()->topology.fault_budget);
  }
  return {};
}

}  // namespace toruscast::reconfig

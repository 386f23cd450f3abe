#include "cli/planned_change.h"

#include "cli/revocation_options.h"
#include "command/output.h"
#include "config/files.h"
#include "config/hostlist.h"
#include "reconfig/saved_history.h"
#include "site/site_keys.h"

namespace toruscast::cli {

Result<> check_fences_of_base(const Site& site, const SigningOptions& options) {
  if (options.base.empty()) return {};
  const Result<std::string> saved = read_small_file(options.base, kMaxManifestFileBytes);
  TRY(saved);
  return about_file(options.base, reconfig::check_saved_fences(*saved, site.installed().version));
}

Result<PlannedChange> plan_change(const Site& site, const SigningOptions& options) {
  Result<ManifestArchive> archive = site.load_archive(options.base);
  TRY(archive);
  if (!options.revocation.state_of.empty()) TRY(check_fences_of_base(site, options));
  const Manifest last_signed = archive->newest();
  if (options.after) TRY(archive->discard_after(ManifestVersion(*options.after)));
  if (const Result<> known = check_level_is_known(archive->newest().site.level); !known) {
    return fail(
        "this folder has signed a rise, and {}. If that was never pushed, give --after N, with the "
        "version that `toruscast config show` prints",
        known.error());
  }
  Result<ManifestDraft> draft = site.draft(*archive);
  TRY(draft);
  const auto revocation =
      plan_revocation(options.revocation, site.inventory(), *archive, draft->manifest);
  TRY(revocation);
  for (const auto& kept : archive->newest().controllers) {
    const ControllerPolicy& policy = kept->policy;
    if (last_signed.has_revoked(policy.signing_key) &&
        std::ranges::count(revocation->revoked, policy.source, &Revocation::source) == 0) {
      warn(
          fmt::format("--after gives up the REVOCATION of source {}, which can then publish again. "
                      "Revoke it anew before that if it is compromised",
                      policy.source));
    }
  }
  ManifestChange change = diff(archive->newest(), draft->manifest, revocation->revoked);
  change.good_state = revocation->good_state;
  if (!revocation->repeated_host.empty() && !change.changes_nothing()) {
    return fail(
        "version {} has revoked {} already, and this is another change. To revoke its successor, "
        "add --again; if that version was never pushed, add --after {}",
        change.version - 2, revocation->repeated_host, change.version - 3);
  }
  TRY(check_leaves_dropped_level(archive->newest(), change));
  TRY(preview_change(archive->newest(), change));
  return PlannedChange{*std::move(archive), *std::move(draft), std::move(change), revocation->ends,
                       revocation->awaited_fences};
}

Result<> sign(ManifestChange& change, const Manifest& parent, const SigningOptions& options,
              const std::vector<std::filesystem::path>& default_keys) {
  const std::vector<std::filesystem::path> named(options.keys.begin(), options.keys.end());
  return sign_with_keys(change, parent, named.empty() ? default_keys : named,
                        options.after == parent.version.value);
}

// A topic with control characters could otherwise hide other lines from a holder who is to sign.
static std::string without_controls(const std::string& line) {
  std::string shown;
  unsigned char before = 0;
  for (const unsigned char c : line) {
    const bool is_wide_control = std::exchange(before, c) == 0xc2 && c < 0xa0;
    if (is_wide_control) shown.pop_back();
    shown +=
        c < ' ' || c == 0x7f || is_wide_control ? fmt::format("\\x{:02x}", c) : std::string(1, c);
  }
  return shown;
}

std::string describe(const ManifestChange& change, const ManifestArchive& archive) {
  const Manifest& parent = archive.parent_of(change);
  std::string text =
      fmt::format("version {} of {}:", change.version, without_controls(parent.cluster));
  // In a renumbering an id has one name before the change and another after it, so none is used.
  const bool keeps_hosts = !change.site || change.site->hosts == parent.site.hosts;
  std::vector<std::string> hosts;
  if (keeps_hosts) hosts = expand_hostlist(parent.site.hosts).value_or(hosts);
  const auto versions = std::span(archive.versions()).first(parent.version.value);
  for (const std::string& line : describe_change(versions, change, hosts))
    text += "\n  " + without_controls(line);
  return text;
}

std::string host_names(const Inventory& inventory, const std::vector<NodeId>& nodes) {
  std::vector<std::string> names;
  for (const NodeId node : nodes) names.push_back(inventory.hosts[node.value]);
  return fold_hostlist(names);
}

}  // namespace toruscast::cli

// config sign and config cosign. Both print what the change does, and reach no node.
#include "cli/output_file.h"
#include "cli/planned_change.h"
#include "command/output.h"
#include "config/files.h"
#include "site/racks.h"

namespace toruscast::cli {
namespace {

namespace fs = std::filesystem;

Result<> check_replaceable(const fs::path& file) {
  if (file.empty()) return fail("give --out FILE, or --dry-run");
  return check_output_file(file, "--out", "a change", [](std::string_view text) {
    return text.starts_with("toruscast-change");
  });
}

Result<> write_change(const ManifestChange& change, const ManifestArchive& archive,
                      const std::string& file) {
  const Result<ManifestPtr> complete = apply_change(archive.parent_of(change), change);
  TRY(replace_durably(file, archive.to_text(change), 0644));
  if (!complete) {
    print_line(fmt::format("{}. The next holder runs: toruscast config cosign {} --key KEY",
                           complete.error(), file));
  } else if (check_pushable(change)) {
    print_line(fmt::format("signed. On a controller, run: toruscast config push {}", file));
  } else {
    print_line(fmt::format("signed. Run: toruscast init INVENTORY --signed {}", file));
  }
  return flush_output();
}

void give_advice(const Site& site, const PlannedChange& plan) {
  const Inventory& inventory = site.inventory();
  for (const ManifestDraft::NewKey& key : plan.draft.new_keys) {
    warn(fmt::format("give {} its new key first: {}", inventory.hosts[key.node.value],
                     site.secret_file(key).string()));
  }
  if (const std::vector<NodeId> nodes = site.hosts_with_other_grants(); !nodes.empty()) {
    warn(fmt::format(
        "grants are not in the manifest. For those of {}, run `toruscast init`, give those hosts "
        "their files, and reload them",
        host_names(inventory, nodes)));
  }
  for (const std::string& warning : inventory_warnings(inventory)) warn(warning);
  for (const std::string& warning : rack_warnings(inventory)) warn(warning);
}

// The same command gives the same change again, so a run that was cut short can be repeated, and
// another holder can sign in the same folder.
Result<> return_to_last_change(PlannedChange& plan) {
  ManifestArchive& archive = plan.archive;
  const ManifestChange* last = archive.last_change();
  if (!last) {
    return fail(
        "there is nothing to sign: version {} of the manifest has all that the inventory says. "
        "Addresses, paths, tuning and grants take `toruscast init`",
        archive.newest().version);
  }
  warn(fmt::format("nothing has changed since version {} was signed, so this is that change again",
                   last->version));
  plan.change = *last;
  return archive.discard_after(archive.parent_of(plan.change).version);
}

}  // namespace

Result<> config_sign(const ConfigSignOptions& options) {
  if (!options.dry_run) TRY(check_replaceable(options.out));
  const Result<Site> site = Site::open(options.inventory);
  TRY(site);
  Result<PlannedChange> plan = plan_change(*site, options.signing);
  TRY(plan);
  if (plan->change.changes_nothing()) {
    if (options.signing.after && !options.dry_run) TRY(site->save(plan->archive));
    TRY(return_to_last_change(*plan));
  }
  const Manifest& parent = plan->archive.newest();
  print_line(describe(plan->change, plan->archive));
  TRY(flush_output());
  if (const Result<> pushable = check_pushable(plan->change); !pushable && !options.stopped)
    return fail("{}. With every daemon stopped, use `toruscast init --stopped`", pushable.error());
  if (options.dry_run) return {};

  TRY(site->update_keys(plan->draft));
  TRY(sign(plan->change, parent, options.signing, site->site_key_files()));
  TRY(plan->archive.append(plan->change));
  TRY(site->save(plan->archive));
  give_advice(*site, *plan);
  return write_change(plan->change, plan->archive, options.out);
}

Result<> config_cosign(const ConfigCosignOptions& options) {
  if (!options.dry_run && options.signing.keys.empty())
    return fail("give --key FILE, or --dry-run");
  const Result<std::string> text = read_small_file(options.file, kMaxManifestFileBytes);
  TRY(text);
  const auto archive = about_file(options.file, ManifestArchive::from_draft_text(*text));
  TRY(archive);
  ManifestChange change = *archive->last_change();
  const Manifest& parent = archive->parent_of(change);
  print_line(describe(change, *archive));
  TRY(flush_output());
  if (options.dry_run) return {};
  TRY(sign(change, parent, options.signing, {}));
  // If the change was named by a link, that stays.
  return write_change(
      change, *archive,
      fs::is_symlink(options.file) ? fs::canonical(options.file).string() : options.file);
}

}  // namespace toruscast::cli

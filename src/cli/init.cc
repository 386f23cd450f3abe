// init prints one line: the hosts that need their new files.
#include "cli/planned_change.h"
#include "command/node_status.h"
#include "command/output.h"
#include "site/racks.h"

namespace toruscast::cli {
namespace {

Result<> make_first_manifest(Site& site, const InitOptions& options) {
  const SigningOptions& signing = options.signing;
  if (!options.signed_change.empty() || !signing.base.empty() || signing.after ||
      !signing.revocation.hosts.empty() || !signing.revocation.state_of.empty()) {
    return fail(
        "nothing was written, since this folder has no manifest to change. Use the inventory in "
        "the site's folder, or copy any host's file `manifest` to manifests/installed");
  }
  const Result<std::vector<ManifestDraft::NewKey>> made = site.make_first_manifest();
  TRY(made);
  const Inventory& inventory = site.inventory();
  // Where some hosts have made their own keys, the others were probably meant to as well.
  if (made->empty() || made->size() == inventory.hosts.size() + inventory.controllers.size())
    return {};
  std::set<NodeId> nodes;
  for (const ManifestDraft::NewKey& key : *made) nodes.insert(key.node);
  warn(fmt::format("keys/ lacked keys of {}, so this folder now holds new secrets for them",
                   host_names(inventory, {nodes.begin(), nodes.end()})));
  return {};
}

// `config sign` has left its draft in the folder. That is made again, and must be the same, unless
// an earlier run has installed it.
Result<PlannedChange> plan_signed_change(const Site& site, InitOptions& options) {
  const Result<ManifestChange> given = load_change(options.signed_change);
  TRY(given);
  const Result<ManifestArchive> archive = site.load_archive(options.signing.base);
  TRY(archive);
  const ManifestChange* draft = archive->last_change();
  if (draft && draft->id() == given->id() && draft->version == archive->in_force().version() + 1)
    options.signing.after = archive->in_force().version().value;
  options.stopped = true;
  Result<PlannedChange> plan = plan_change(site, options.signing);
  TRY(plan);
  const ManifestChange* installed = archive->in_force().change_to(given->version);
  if (installed && installed->id() == given->id() && plan->change.changes_nothing()) return plan;
  if (given->id() != plan->change.id()) {
    const bool lacks_options =
        given->revoked != plan->change.revoked || given->good_state != plan->change.good_state;
    return fail("nothing was written, since {} is not the change that the inventory asks for{}",
                options.signed_change,
                lacks_options ? ". Repeat the options with which it was signed, such as --revoke, "
                                "and give a revocation its --fence"
                              : "");
  }
  plan->change = *given;
  return plan;
}

Result<> add_signatures(PlannedChange& plan, const Site& site, const InitOptions& options) {
  const Manifest& parent = plan.archive.newest();
  if (options.signed_change.empty())
    TRY(sign(plan.change, parent, options.signing, site.site_key_files()));
  const Result<ManifestPtr> next = apply_change(parent, plan.change);
  if (next) return {};
  return fail(
      "{}. Collect them with `toruscast config sign --stopped` and `config cosign`, and give "
      "that file to --signed",
      next.error());
}

// The hosts take their manifest file on trust, so it must not get a version that the running
// cluster has never had, or a rival of one that it has.
Result<> install_change(Site& site, InitOptions options) {
  Result<PlannedChange> plan = options.signed_change.empty() ? plan_change(site, options.signing)
                                                             : plan_signed_change(site, options);
  TRY(plan);
  TRY(check_fences_of_base(site, options.signing));
  ManifestArchive& archive = plan->archive;
  if (!options.stopped && site.installed().topology.epoch == site.inventory().common.epoch) {
    if (plan->change.changes_nothing()) {
      if (!options.signing.revocation.hosts.empty())
        return fail("nothing was written, since `init` revokes only with --stopped");
      return site.update_keys(plan->draft);
    }
    return fail(
        "nothing was written, since the inventory changes the manifest. For a cluster that runs, "
        "use `toruscast config sign` and `config push`. If no daemon runs, add --stopped. It "
        "would be {}",
        describe(plan->change, archive));
  }
  if (!options.signing.after && archive.newest().version > archive.last_certain()) {
    return fail(
        "this folder has signed the versions up to {0}, and cannot tell which of those after {1} "
        "were pushed. Give --after N, with the version that `toruscast config show` prints",
        archive.newest().version, archive.last_certain());
  }
  TRY(archive.put_in_force(plan->awaited_fences));
  if (options.signing.revocation.move) TRY(archive.move_fences(std::exchange(plan->fences, {})));
  if (!plan->change.changes_nothing()) {
    if (plan->fences.size() < plan->change.revoked.size())
      return fail("no sentinel runs to choose the fence, so give --fence; see revocation.md");
    TRY(site.update_keys(plan->draft));
    TRY(add_signatures(*plan, site, options));
    warn("every host needs its files before any daemon starts. They have " +
         describe(plan->change, archive));
    TRY(archive.append(plan->change));
    TRY(archive.put_in_force(plan->fences));
  } else {
    TRY(site.update_keys(plan->draft));
  }
  TRY(site.install(archive.in_force()));
  return site.save(archive);
}

}  // namespace

Result<> init(const InitOptions& options) {
  Result<Site> site = Site::open(options.inventory);
  TRY(site);
  TRY(site->has_manifest() ? install_change(*site, options) : make_first_manifest(*site, options));
  const Inventory& inventory = site->inventory();
  const Result<std::vector<NodeId>> changed = site->write_hosts();
  TRY(changed);
  if (!changed->empty()) print_line(host_names(inventory, *changed));
  TRY(flush_output());
  site->note_hosts_named();
  warn(fmt::format(
      "with every controller at its full rate, a log keeps at least {} of history. A node that "
      "is away for longer can miss messages for good. For more, lower "
      "max_bytes_per_s and max_entries_per_s, or raise retain_bytes",
      roughly(inventory.least_retention().count())));
  for (const std::string& warning : inventory_warnings(inventory)) warn(warning);
  for (const std::string& warning : rack_warnings(inventory)) warn(warning);
  return {};
}

}  // namespace toruscast::cli

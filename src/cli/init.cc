// init prints one line: the hosts that need their new files.
#include "cli/node_status.h"
#include "cli/output.h"
#include "cli/planned_change.h"
#include "site/racks.h"

namespace toruscast::cli {
namespace {

Result<> make_first_manifest(Site& site) {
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

Result<> add_signatures(PlannedChange& plan, const Site& site, const InitOptions& options) {
  const Manifest& parent = plan.archive.newest();
  if (options.signed_change.empty()) {
    TRY(sign(plan.change, parent, options.signing, site.site_key_files()));
  } else {
    const Result<ManifestChange> given = load_change(options.signed_change);
    TRY(given);
    if (given->id() != plan.change.id())
      return fail("{} is not the change that the inventory asks for", options.signed_change);
    plan.change = *given;
  }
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
  if (!options.signed_change.empty()) {
    // `config sign` has left its draft in the folder. That is made again, and must be the same.
    const Result<ManifestChange> given = load_change(options.signed_change);
    TRY(given);
    const Result<ManifestArchive> archive = site.load_archive(options.signing.base);
    TRY(archive);
    const ManifestChange* draft = archive->last_change();
    if (draft && draft->id() == given->id() && draft->version == archive->in_force().version() + 1)
      options.signing.after = archive->in_force().version().value;
    options.stopped = true;
  }
  Result<PlannedChange> plan = plan_change(site, options.signing);
  TRY(plan);
  ManifestArchive& archive = plan->archive;
  const Manifest& in_force = *archive.in_force().newest();
  if (!options.stopped && site.installed().topology.epoch == site.inventory().common.epoch) {
    if (plan->change.changes_nothing()) return {};
    return fail(
        "nothing was written, since the inventory changes the manifest. For a cluster that runs, "
        "use `toruscast config sign` and `config push`. If no daemon runs, add --stopped. It "
        "would be {}",
        describe(plan->change, archive.newest()));
  }
  if (!options.signing.after && archive.newest().version > in_force.version) {
    return fail(
        "this folder has signed the versions up to {0}, and cannot tell which of those after {1} "
        "were pushed. Give --after N, with the version that `toruscast config show` prints",
        archive.newest().version, in_force.version);
  }
  TRY(archive.put_in_force());
  if (options.signing.revocation.move) TRY(archive.move_fences(std::exchange(plan->fences, {})));
  if (!plan->change.changes_nothing()) {
    if (plan->fences.size() < plan->change.revoked.size())
      return fail("no sentinel runs to choose the fence, so give --fence; see revocation.md");
    TRY(site.save_new_keys(plan->draft));
    TRY(add_signatures(*plan, site, options));
    warn("every host needs its files before any daemon starts. They have " +
         describe(plan->change, archive.newest()));
    TRY(archive.append(plan->change));
    TRY(archive.put_in_force(plan->fences));
  }
  TRY(site.install(archive.in_force()));
  return site.save(archive);
}

}  // namespace

Result<> init(const InitOptions& options) {
  Result<Site> site = Site::open(options.inventory);
  TRY(site);
  TRY(site->has_manifest() ? install_change(*site, options) : make_first_manifest(*site));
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

#include "cli/revocation_options.h"

#include "base/parse_number.h"
#include "manifest/retired_sources.h"
#include "wire/good_state.h"

namespace toruscast::cli {
namespace {

// `name` is HOST or HOST:SOURCE. A host may have had several controllers, of which all but one have
// been removed. A retired source only has its root there.
Result<const ControllerRecord*> find_controller(const std::string& name, const Inventory& inventory,
                                                const ManifestArchive& archive) {
  std::vector<const ControllerRecord*> removed;
  for (const auto& record : archive.newest().controllers) {
    const ControllerPolicy& policy = record->policy;
    if (policy.node.value >= inventory.hosts.size() ||
        is_retired(archive.versions(), policy.source))
      continue;
    const std::string& host = inventory.hosts[policy.node.value];
    if (name == fmt::format("{}:{}", host, policy.source)) return record.get();
    if (name != host) continue;
    if (record->state != ControllerState::kRemoved) return record.get();
    removed.push_back(record.get());
  }
  if (removed.empty()) return fail("{} is not a controller", name);
  if (removed.size() == 1) return removed.front();
  return fail("{0} has had several controllers; name one, such as {0}:{1} or {0}:{2}", name,
              removed[0]->policy.source, removed[1]->policy.source);
}

// A key that was made for a rotation may be in the attacker's hands too. A controller that stays
// removed has no use for a signing key.
Result<> check_successor(const RevocationOptions& options, const std::string& host,
                         const ControllerPolicy& old, const Manifest& parent,
                         const Manifest& wanted) {
  const ControllerRecord* next = wanted.controller(old.source);
  const bool stays_removed =
      !next && parent.controller(old.source)->state == ControllerState::kRemoved;
  const bool has_signing_key = next && next->policy.signing_key != old.signing_key;
  const bool has_node_key = wanted.node_keys[old.node] != parent.node_keys[old.node];
  if (options.successor && !((has_signing_key || stays_removed) && has_node_key)) {
    return fail("a successor needs a new node key {}in keys/{}.toml",
                stays_removed ? "" : "and a new signing key ", host);
  }
  if (options.successor || !(has_signing_key || has_node_key)) return {};
  return fail(
      "keys/{}.toml has a new key. If the attacker cannot have it, add --successor; otherwise "
      "delete that file",
      host);
}

// A revocation takes the host's node key, which its present controller needs too.
Result<> check_others_keep_links(const PlannedRevocation& plan, const Inventory& inventory,
                                 const Manifest& parent) {
  for (const Revocation& revocation : plan.revoked) {
    const NodeId node = parent.controller(revocation.source)->policy.node;
    const ControllerRecord* running = parent.running_on(node);
    if (!running ||
        std::ranges::count(plan.revoked, running->policy.source, &Revocation::source) > 0)
      continue;
    return fail(
        "revoking source {0} takes the node key of {1}, where source {2} runs. Put a new node key "
        "into keys/{1}.toml and add --successor, or add --revoke {1}",
        revocation.source, inventory.hosts[node.value], running->policy.source);
  }
  return {};
}

Result<> add_revocation(PlannedRevocation& plan, Source source, const RevocationOptions& options) {
  Revocation& revocation = plan.revoked.emplace_back(Revocation{.source = source});
  revocation.unused_seqs = options.unused_seqs.value_or(revocation.unused_seqs);
  const std::string& good = options.good_state_until;
  if (options.fence.empty()) {
    if (good.empty() || parse_number(good, revocation.good_state_until.value)) return {};
    return fail("give --good-state-until a seq; the sentinels check the state themselves");
  }
  const std::optional<EntryId> last = parse_entry_id(options.fence);
  if (!last) return fail("give --fence as INDEX:DIGEST, as `toruscast last-entry` prints it");
  const std::optional<Seq> seq = good.empty() ? Seq() : read_good_state_receipt(good, *last);
  if (!seq) {
    return fail(
        "the attacker may have stamped an older table, so with --fence, --good-state-until takes "
        "what `toruscast good-state` prints for that fence");
  }
  revocation.good_state_until = *seq;
  plan.ends.push_back({source, *last, /*has_good_state=*/true});
  return {};
}

Result<PlannedRevocation> plan_good_state(const RevocationOptions& options,
                                          const ControllerRecord& record) {
  const std::string& receipt = options.good_state_until;
  if (record.fences.empty()) return fail("{} has never been revoked", options.state_of);
  if (receipt == "0") return PlannedRevocation{.good_state = {{record.policy.source, ""}}};
  const std::optional<EntryId>& last = record.fences.back().last;
  if (!last) {
    return fail(
        "this folder does not know where the sentinels have put the fence. Run `toruscast config "
        "show --save FILE` on a node, and give that file to --base");
  }
  if (!read_good_state_receipt(receipt, *last)) {
    return fail(
        "the attacker may have stamped an older table, so --good-state-until takes 0, or what "
        "`toruscast good-state` prints for the fence {}",
        to_string(*last));
  }
  return PlannedRevocation{.good_state = {{record.policy.source, receipt}}};
}

// The revocation of that source in the newest signed change, if it has one.
std::optional<Revocation> just_revoked(Source source, const ManifestArchive& archive) {
  const std::vector<ManifestPtr>& versions = archive.versions();
  const ControllerRecord* record =
      versions.size() > 1 ? versions[versions.size() - 2]->controller(source) : nullptr;
  return record ? record->revocation : std::nullopt;
}

}  // namespace

Result<PlannedRevocation> plan_revocation(const RevocationOptions& options,
                                          const Inventory& inventory,
                                          const ManifestArchive& archive, const Manifest& wanted) {
  const Manifest& parent = archive.newest();
  if (options.hosts.empty()) {
    if (options.successor || options.again || options.move || options.unused_seqs ||
        !options.fence.empty())
      return fail("name the controller with --revoke HOST");
    if (options.state_of.empty() != options.good_state_until.empty())
      return fail("--good-state-until goes with --revoke or with --state-of, which needs it");
    if (options.state_of.empty()) return PlannedRevocation();
    return find_controller(options.state_of, inventory, archive).and_then([&](const auto* record) {
      return plan_good_state(options, *record);
    });
  }
  if (!options.state_of.empty()) return fail("give --revoke or --state-of, and not both");
  if (options.hosts.size() > 1 && !(options.fence + options.good_state_until).empty())
    return fail("--fence and --good-state-until are for one controller; revoke one at a time");
  if (wanted.topology != parent.topology) return fail("revoke a controller in a change of its own");

  PlannedRevocation plan;
  for (const std::string& name : options.hosts) {
    const Result<const ControllerRecord*> record = find_controller(name, inventory, archive);
    TRY(record);
    const ControllerPolicy& old = (*record)->policy;
    const std::string& host = inventory.hosts[old.node.value];
    TRY(add_revocation(plan, old.source, options));
    const std::optional<Revocation> last = just_revoked(old.source, archive);
    if (options.move) {
      if (last != plan.revoked.back() || plan.ends.empty() || options.again)
        return fail(
            "--move goes with the command that has made the newest version, and another --fence");
      return PlannedRevocation{.ends = plan.ends};
    }
    if (!last || options.again) {
      TRY(check_successor(options, host, old, parent, wanted));
      for (const GenerationFence& earlier : (*record)->fences) {
        if (!plan.ends.empty() && earlier.last && plan.ends[0].last.index < earlier.last->index)
          return fail("the fence lies below an earlier one, {}", to_string(*earlier.last));
      }
      continue;
    }
    // A command that is repeated must give the same change, and not revoke the successor.
    const std::optional<EntryId>& fence = (*record)->fences.back().last;
    const bool has_successor = !old.signing_key.empty();
    if (last != plan.revoked.back() || (has_successor && !options.successor) ||
        (!plan.ends.empty() && fence && fence != plan.ends[0].last)) {
      return fail(
          "version {} has revoked {} with other options. To revoke its successor, add --again; if "
          "that version was never pushed, add --after {}",
          parent.version - 1, host, parent.version - 2);
    }
    if (has_successor) {
      plan.repeated_host = host;
    } else if (!options.successor || wanted.controller(old.source)) {
      TRY(check_successor(options, host, old, parent, wanted));
    }
    plan.revoked.pop_back();
    if (archive.is_fence_awaited()) plan.awaited_fences = plan.ends;
    plan.ends.clear();
  }
  if (!options.successor) TRY(check_others_keep_links(plan, inventory, parent));
  return plan;
}

}  // namespace toruscast::cli

// init and key. Each prints one line: the hosts that need their new files, and then a restart.
#include <algorithm>

#include "cli/commands.h"
#include "cli/node_status.h"
#include "cli/output.h"
#include "config/hostlist.h"
#include "site/racks.h"
#include "site/site.h"
#include "wire/good_state.h"

namespace toruscast::cli {
namespace {

Result<> write_and_name_hosts(Site& site) {
  const Result<std::vector<NodeId>> changed = site.write();
  TRY(changed);
  std::vector<std::string> names;
  for (const NodeId node : *changed) names.push_back(site.inventory().hosts[node.value]);
  if (!names.empty()) print_line(fold_hostlist(names));
  TRY(flush_output());
  site.note_hosts_named();
  return {};
}

Result<> take_step(const KeyOptions& options, Site& site, NodeId node) {
  TRY(site.check_no_unfinished_fence());  // first, so that a refused step is not taken
  Keyring& keyring = site.keyring(node);
  const KeyUse use = options.signing ? KeyUse::kSigning : KeyUse::kNode;
  if (keyring.keys(use).empty()) {
    return fail("{} has no such key; `toruscast init` makes the first", options.host);
  }
  if (options.step == KeyOptions::kSwitch) {
    TRY(keyring.check_switchable(use));
    site.note_changed(node);  // first, or a run that is cut short would never name the host
    return keyring.switch_over(use);
  }
  if (options.step == KeyOptions::kAdd) {
    const Result<Algorithm> algorithm = options.algorithm.empty()
                                            ? site.inventory().signing_algorithm
                                            : parse_algorithm(options.algorithm);
    TRY(algorithm);
    return keyring.add(use, *algorithm);
  }
  if (options.step == KeyOptions::kFinish) return keyring.finish_node_key();
  if (!options.signing) return keyring.revoke_node_keys();
  if (options.last_seq) return keyring.revoke_signing_keys(Seq(*options.last_seq));
  return fail(
      "give --last-seq: what the controller had delivered of its own source, once it was ready "
      "with the new key");
}

}  // namespace

Result<> init(const InitOptions& options) {
  Result<Site> site = Site::open(options.inventory, options.forget);
  TRY(site);
  TRY(write_and_name_hosts(*site));
  warn(fmt::format(
      "with every controller at its full rate, a log keeps at least {} of history. A node that "
      "is away for longer can miss messages for good. For more, lower "
      "max_bytes_per_s and max_entries_per_s, or raise retain_bytes",
      roughly(site->inventory().common.least_retention().count())));
  for (const ControllerConfig& controller : site->inventory().common.controllers) {
    if (const auto warning = drop_warning(controller)) warn(*warning);
    if (!controller.former_node_keys.empty())
      warn(fmt::format("remove `former_node_keys` once source {} is ready", controller.source));
  }
  std::vector<std::string> unfinished;
  for (NodeId node; node.value < site->inventory().hosts.size(); ++node) {
    if (site->keyring(node).is_replacing_node_key())
      unfinished.push_back(site->inventory().hosts[node.value]);
  }
  if (!unfinished.empty())
    warn(fmt::format("the new node key of {} still needs `key finish`", fold_hostlist(unfinished)));
  for (const std::string& warning : inventory_warnings(site->inventory())) warn(warning);
  for (const std::string& warning : rack_warnings(site->inventory())) warn(warning);
  return {};
}

Result<> key(const KeyOptions& options) {
  Result<Site> site = Site::open(options.inventory, false);
  TRY(site);
  const Result<NodeId> node = site->inventory().find(options.host);
  TRY(node);
  TRY(take_step(options, *site, *node));
  if (options.step == KeyOptions::kRevoke && !options.signing)
    warn(fmt::format("once these hosts have been rolled, run `key finish` for {}", options.host));
  return write_and_name_hosts(*site);
}

Result<> key_fence(const KeyFenceOptions& options) {
  const std::optional<EntryId> entry = parse_entry_id(options.entry);
  if (!entry) return fail("give the entry as INDEX:DIGEST, as `toruscast last-entry` prints it");
  Result<Site> site = Site::open(options.inventory, false);
  TRY(site);
  const Result<NodeId> node = site->inventory().find(options.host);
  TRY(node);
  Keyring& keyring = site->keyring(*node);
  if (keyring.keys(KeyUse::kSigning).empty()) return fail("{} is not a controller", options.host);
  // With two marks, each fence would wait for the other to write the configs.
  for (NodeId other; other.value < site->inventory().hosts.size(); ++other) {
    if (other != *node) TRY(site->keyring(other).check_no_unfinished_fence());
  }
  // No host has been named for the keys of a run that was interrupted.
  const bool is_repeat = !keyring.check_no_unfinished_fence();
  if (const auto last = keyring.last_fence();
      last && !options.move && !options.again && !is_repeat) {
    return fail(
        "{} has been revoked before, after entry {}. Add --move if its clean controller has never "
        "been ready, or --again if that one is compromised too",
        options.host, last->index);
  }
  const auto& controllers = site->inventory().common.controllers;
  const auto listed = std::ranges::find(controllers, *node, &ControllerConfig::node);
  if (listed != controllers.end() && listed->unused_seqs_after_fence < kSafeUnusedSeqs) {
    return fail(
        "remove `unused_seqs_after_fence` from {} in the inventory. Nobody can know yet that no "
        "node will deliver past this fence",
        options.host);
  }
  if (listed != controllers.end() && !listed->former_node_keys.empty()) {
    return fail("remove `former_node_keys` from {} in the inventory", options.host);
  }
  const std::optional<Seq> good_state_until =
      options.good_state_until == "0" ? Seq()
                                      : read_good_state_receipt(options.good_state_until, *entry);
  if (!good_state_until && !options.good_state_until.empty()) {
    return fail(
        "--good-state-until takes what `toruscast good-state --source N --until SEQ {}` prints on "
        "most nodes, since the attacker may have stamped an older table",
        options.entry);
  }
  TRY(options.move ? keyring.move_fence(*entry, good_state_until)
                   : keyring.fence(*entry, good_state_until.value_or(Seq()),
                                   site->inventory().signing_algorithm));
  TRY(write_and_name_hosts(*site));

  const Inventory& inventory = site->inventory();
  std::vector<std::string> neighbours;
  for (Port port; port.value < inventory.common.shape.links(); ++port) {
    neighbours.push_back(inventory.hosts[inventory.common.shape.neighbour(*node, port).value]);
  }
  std::ranges::sort(neighbours);
  warn(fmt::format("roll {} first, then the others. Start {} last, once no node is `forked`",
                   fold_hostlist(neighbours), options.host));
  if (listed != controllers.end() && !listed->state_topics.empty() &&
      keyring.keys(KeyUse::kSigning).back().good_state_until == Seq()) {
    warn(fmt::format(
        "a node that has this fence hands over none of the state of {}. To keep what was "
        "published before the attack in force, run `toruscast good-state` on the nodes, and then "
        "this again with --move and --good-state-until",
        options.host));
  }
  return {};
}

}  // namespace toruscast::cli

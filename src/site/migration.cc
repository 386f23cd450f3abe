#include "site/migration.h"

#include <algorithm>

#include "config/files.h"
#include "config/section.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMigrateFirst =
    "Migrate with the inventory that the cluster has been running with, and change it afterwards";

Result<Section> load_toml(const fs::path& file) {
  const Result<std::string> text = read_small_file(file);
  TRY(text);
  return about_file(file, Section::parse(*text));
}

// A config of the highest epoch tells what the inventory said last time. Any other is that of a
// host which has left the torus, even if it is now coming back.
Result<std::optional<fs::path>> newest_config(const fs::path& hosts) {
  constexpr std::string_view kLine = "\nepoch = ";
  std::optional<fs::path> newest;
  uint64_t highest = 0;
  if (!fs::exists(hosts)) return newest;
  for (const auto& host : fs::directory_iterator(hosts)) {
    const fs::path file = host.path() / "config.toml";
    if (!fs::exists(file)) continue;
    const Result<std::string> text = read_small_file(file);
    TRY(text);
    const size_t at = text->find(kLine);
    const uint64_t epoch =
        at == text->npos ? 0 : std::strtoull(text->c_str() + at + kLine.size(), nullptr, 10);
    if (newest && epoch <= highest) continue;
    newest = file;
    highest = epoch;
  }
  return newest;
}

Result<> check_same_hosts(Section& config, const Inventory& inventory) {
  if (!config.has("hosts")) return {};
  // That release expanded three brackets in the ascending order.
  const std::string hosts = config.text("hosts");
  const std::optional<BothOrders> orders = both_orders(hosts);
  if (orders && inventory.orders_of_hosts) {
    return fail(
        "`hosts` has three or more brackets, which now expand in Slurm's order, so this cluster's "
        "hosts would move. To keep them where they are, write hosts = \"{}\"",
        inventory.orders_of_hosts->ascending);
  }
  if (expand_hostlist(orders ? orders->ascending : hosts) == inventory.hosts) return {};
  return fail("the hosts' configs have other `hosts`. {}", kMigrateFirst);
}

// Otherwise a node that catches up would stall at the old messages.
Result<> check_controller_kept(Section& old, const Inventory& inventory) {
  const NodeId node(old.number("node"));
  const Source source(old.has("source") ? old.number("source") : node.value);
  const auto now = std::ranges::find_if(inventory.controllers, [&](const ListedController& each) {
    return each.policy.source == source && each.policy.node == node;
  });
  if (now == inventory.controllers.end())
    return fail("the hosts' configs have source {} on node {}. {}", source, node, kMigrateFirst);
  std::vector<std::string> topics;
  if (old.has("topics")) topics = old.texts("topics");
  for (Section& retired : old.tables_if_any("retired_topics"))
    topics.push_back(retired.text("topic"));
  std::set<std::string> kept(now->policy.topics.begin(), now->policy.topics.end());
  for (const auto& retired : now->pre_manifest.retired_topics) kept.insert(retired.topic);
  for (const std::string& topic : topics) {
    if (kept.contains(topic)) continue;
    return fail("source {} would lose its topic {}. {}", source, topic, kMigrateFirst);
  }
  return {};
}

Result<> check_same_cluster(const fs::path& site, const fs::path& config_file,
                            const Inventory& inventory) {
  Result<Section> config = load_toml(config_file);
  TRY(config);
  if (!config->has("controller")) {
    return fail(
        "{} is missing, and a new one would split the cluster. Restore it, or copy any host's "
        "file `manifest` there",
        (site / "manifests/installed").string());
  }
  const Config& now = inventory.common;
  if (const std::string cluster = config->text("cluster"); cluster != now.cluster)
    return fail("this folder holds the cluster {}; give another cluster its own", cluster);
  const uint64_t epoch = config->has("epoch") ? config->number("epoch") : 1;
  if (epoch != now.epoch || Shape::parse(config->text("shape")) != now.shape) {
    return fail("the hosts' configs have the shape {} and epoch {}. {}", config->text("shape"),
                epoch, kMigrateFirst);
  }
  TRY(check_same_hosts(*config, inventory));
  for (Section& old : config->tables("controller")) TRY(check_controller_kept(old, inventory));
  for (const std::string& host : inventory.hosts) {
    const fs::path record = site / "keys" / (host + ".toml");
    if (fs::exists(record)) continue;
    return fail("{} is missing; restore it, since new keys would lock {} out", record.string(),
                host);
  }
  return {};
}

}  // namespace

Result<Migration::Host> Migration::read_host(const fs::path& keys, const std::string& name,
                                             uint64_t epoch) {
  Host host;
  const fs::path file = keys / (name + ".toml");
  if (!fs::exists(file)) return host;
  if (fs::exists(keys / (name + ".fencing")))
    return fail("`key fence` was interrupted for {}; run it again with the earlier release", name);
  Result<Section> top = load_toml(file);
  TRY(top);
  // The key in use comes last, unless a new one was added that has not been switched to.
  const auto used_keys = [&](std::string_view use) {
    auto listed = top->is_text(use) ? std::vector<Section>() : top->tables_if_any(use);
    if (listed.size() > 1 && fs::exists(keys / fmt::format("{}.{}.key.next", name, use))) {
      listed.back().text("public_key");
      listed.pop_back();
    }
    return listed;
  };
  for (Section& listed : used_keys("node")) {
    const Result<NodeKeyBytes> key = about_file(file, parse_node_key(listed.text("public_key")));
    TRY(key);
    if (const auto former = std::exchange(host.present.node, *key))
      host.former_node_keys.push_back(*former);
  }
  for (Section& listed : used_keys("signing")) {
    if (listed.has("starts_after")) {
      GenerationFence& fence = host.fences.emplace_back();
      fence.last = parse_entry_id(listed.text("starts_after"));
      fence.epoch = listed.has("fenced_in_epoch") ? listed.number("fenced_in_epoch", 1) : epoch;
      if (!fence.last) listed.reject("starts_after", "must be what `toruscast last-entry` printed");
    }
    auto& key = host.former_signing_keys.emplace_back();
    key.public_key = host.present.signing = listed.text("public_key");
    key.generation = Generation(host.fences.size());
    if (listed.has("last_seq")) key.last_seq = Seq(listed.number("last_seq"));
  }
  if (!host.former_signing_keys.empty()) host.former_signing_keys.pop_back();
  for (const char* key : kObsoleteRecordKeys) top->has(key);
  TRY(about_file(file, top->verdict()));
  return host;
}

Result<Migration> Migration::read(const fs::path& site, const Inventory& inventory) {
  const Result<std::optional<fs::path>> config = newest_config(site / "hosts");
  TRY(config);
  if (*config) TRY(check_same_cluster(site, **config, inventory));
  Migration migration;
  for (const std::string& name : inventory.hosts) {
    Result<Host> host = read_host(site / "keys", name, inventory.common.epoch);
    TRY(host);
    migration.hosts_.push_back(*std::move(host));
  }
  return migration;
}

void Migration::add_present_keys(std::span<KeyRecord> records) const {
  for (size_t node = 0; node < records.size(); ++node) {
    const KeyRecord& present = hosts_[node].present;
    if (present.node) records[node].node = present.node;
    if (!present.signing.empty()) records[node].signing = present.signing;
  }
}

void Migration::add_past(Manifest& first, const Inventory& inventory) const {
  for (const ListedController& listed : inventory.controllers) {
    const Host& host = hosts_[listed.policy.node.value];
    ControllerRecord record = *first.controller(listed.policy.source);
    record.pre_manifest = listed.pre_manifest;
    record.pre_manifest.signing_keys = host.former_signing_keys;
    std::ranges::copy(host.former_node_keys, std::back_inserter(record.pre_manifest.node_keys));
    record.fences = host.fences;
    if (!record.fences.empty()) record.fences.back().unused_seqs = listed.unused_seqs_after_fence;
    first.put(std::move(record));
  }
}

Result<> check_no_forgotten_source(const fs::path& site, const Inventory& inventory) {
  for (const ListedController& listed : inventory.controllers) {
    const ControllerPolicy& policy = listed.policy;
    const fs::path record = site / "forgotten-sources" / std::to_string(policy.source.value);
    if (!fs::exists(record)) continue;
    return fail(
        "source {} was forgotten, and must not be used again: give {} a `source` that is new. Only "
        "if no host was ever given a config without it, remove {}",
        policy.source, inventory.hosts[policy.node.value], record.string());
  }
  return {};
}

}  // namespace toruscast

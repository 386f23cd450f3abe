#include "site/site.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cstring>

#include "config/files.h"
#include "manifest/encoding.h"
#include "site/migration.h"
#include "site/site_keys.h"

namespace toruscast {

namespace fs = std::filesystem;

// So that a change in who may publish a topic changes only the configs of that topic's controllers.
static std::vector<Grant> grants_for(NodeId node, const Inventory& inventory) {
  const auto own = std::ranges::find(inventory.controllers, node,
                                     [](const ListedController& each) { return each.policy.node; });
  std::vector<Grant> grants = inventory.common.grants;
  for (Grant& grant : grants) {
    std::erase_if(grant.publish, [&](const std::string& topic) {
      return own == inventory.controllers.end() ||
             std::ranges::count(own->policy.topics, topic) == 0;
    });
  }
  std::erase_if(grants, [](const Grant& grant) {
    return grant.publish.empty() && grant.apply.empty() && !grant.operate;
  });
  return grants;
}

// In a folder from a backup, keys/ may be older than the manifest.
static KeyRecord updated(KeyRecord record, NodeId node, const Manifest& manifest) {
  if (manifest.node_keys[node] != kNoNodeKey) record.node = manifest.node_keys[node];
  const ControllerRecord* controller = manifest.running_on(node);
  if (controller && !controller->policy.signing_key.empty())
    record.signing = controller->policy.signing_key;
  return record;
}

Result<Site> Site::open(const fs::path& inventory_file) {
  Site site;
  TRY(load_inventory(inventory_file).map([&](Inventory read) {
    site.inventory_ = std::move(read);
  }));
  site.folder_ = fs::absolute(inventory_file).parent_path();
  site.lock_ = Fd(::open(site.folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!site.lock_ || ::flock(site.lock_.get(), LOCK_EX) != 0) {
    return fail("cannot lock {}: {}", site.folder_.string(), std::strerror(errno));
  }
  TRY(check_no_forgotten_source(site.folder_, site.inventory_));
  if (const fs::path file = site.manifests() / "installed"; fs::exists(file)) {
    TRY(load_manifest_file(file).map([&](auto read) { site.installed_ = std::move(read); }));
  }
  return site;
}

fs::path Site::home(NodeId node) const { return folder_ / "hosts" / inventory_.hosts[node.value]; }

fs::path Site::record_file(NodeId node) const {
  return folder_ / "keys" / (inventory_.hosts[node.value] + ".toml");
}

fs::path Site::secret_file(const ManifestDraft::NewKey& key) const {
  const Config& common = inventory_.common;
  return home(key.node) / (key.is_signing_key ? common.signing_key_file : common.node_key_file);
}

std::vector<fs::path> Site::site_key_files() const {
  std::vector<fs::path> files;
  if (!fs::exists(folder_ / "site-keys")) return files;
  for (const fs::path& file : fs::directory_iterator(folder_ / "site-keys")) {
    if (file.extension() == ".key") files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

Result<std::vector<KeyRecord>> Site::load_key_records() const {
  std::vector<KeyRecord> records;
  for (NodeId node; node.value < inventory_.hosts.size(); ++node) {
    Result<KeyRecord> record = load_key_record(record_file(node));
    TRY(record);
    records.push_back(*std::move(record));
  }
  return records;
}

// A host that has made a new key has its only copy. If hosts/HOST kept the file with the old one,
// giving the host its files would overwrite that copy. The old secret is kept, since the record may
// be a mistake.
Result<> Site::set_replaced_secrets_aside(const ManifestDraft& draft) const {
  const Result<std::vector<KeyRecord>> records = load_key_records();
  TRY(records);
  std::set<std::pair<NodeId, bool>> made_here;
  for (const auto& key : draft.new_keys) made_here.emplace(key.node, key.is_signing_key);
  for (NodeId node; node.value < records->size(); ++node) {
    const KeyRecord record = updated((*records)[node.value], node, draft.manifest);
    const auto is_named = [&](const std::string& secret) { return is_secret_of(record, secret); };
    for (const bool is_signing_key : {false, true}) {
      if (is_signing_key ? record.signing.empty() : !record.node) continue;
      if (made_here.contains({node, is_signing_key})) continue;
      const fs::path file = secret_file({.node = node, .is_signing_key = is_signing_key});
      const Result<std::vector<std::string>> secrets = read_secret_keys(file);
      if (!secrets || std::ranges::any_of(*secrets, is_named)) continue;
      const fs::path aside = folder_ / "replaced-keys" / inventory_.hosts[node.value];
      for (const std::string& secret : *secrets)
        TRY(add_secret_key(aside / file.filename(), secret));
      fs::remove(file);
    }
  }
  return {};
}

Result<NodeKeyBytes> Site::default_site_key() const {
  const fs::path file = folder_ / "site-keys/site.key";
  if (!fs::exists(file)) TRY(add_secret_key(file, generate_node_key().secret_key));
  TRY(sync_file_system(folder_));
  return public_site_key(file);
}

Result<std::vector<ManifestDraft::NewKey>> Site::make_first_manifest() {
  if (const Level oldest = supported_levels().oldest; inventory_.level.value_or(oldest) < oldest) {
    return fail("release {} begins no cluster below level {}; take `level` out of the inventory",
                release(), oldest);
  }
  const Result<Migration> migration = Migration::read(folder_, inventory_);
  TRY(migration);
  Result<std::vector<KeyRecord>> records = load_key_records();
  TRY(records);
  migration->add_present_keys(*records);
  Result<ManifestDraft> draft = make_draft(inventory_, *records, {});
  TRY(draft);
  migration->add_past(draft->manifest, inventory_);
  if (auto& keys = draft->manifest.site.site_keys; keys.empty())
    TRY(default_site_key().map([&](const NodeKeyBytes& key) { keys = {key}; }));
  const Result<ManifestPtr> first = first_manifest(draft->manifest);
  TRY(first);
  TRY(update_keys(*draft));
  TRY(install(ManifestHistory(*first)));
  return std::move(draft->new_keys);
}

Result<ManifestArchive> Site::load_archive(const fs::path& base) const {
  if (!installed_) {
    return fail("{} has no manifest yet; run `toruscast init` on its inventory first",
                folder_.string());
  }
  std::optional<ManifestHistory> saved;
  if (!base.empty()) TRY(load_manifest_file(base).map([&](auto read) { saved = std::move(read); }));
  return ManifestArchive::load(manifests(), *installed_, saved);
}

Result<ManifestDraft> Site::draft(const ManifestArchive& archive) const {
  return load_key_records().and_then([&](const std::vector<KeyRecord>& records) {
    return make_draft(inventory_, records, archive.versions());
  });
}

// A record is taken to mean that the host has the secret, so the secrets are synced first.
Result<> Site::update_keys(const ManifestDraft& draft) const {
  TRY(set_replaced_secrets_aside(draft));
  if (draft.new_keys.empty()) return {};
  for (const ManifestDraft::NewKey& key : draft.new_keys)
    TRY(add_secret_key(secret_file(key), key.secret));
  TRY(sync_file_system(folder_));
  for (const ManifestDraft::NewKey& key : draft.new_keys) {
    const ControllerRecord* controller = draft.manifest.running_on(key.node);
    const KeyRecord record{draft.manifest.node_keys[key.node],
                           controller ? controller->policy.signing_key : ""};
    TRY(save_key_record(record, record_file(key.node)));
  }
  return sync_file_system(folder_);
}

Result<> Site::install(const ManifestHistory& history) {
  installed_ = history;
  fs::create_directories(manifests());
  TRY(replace_durably(manifests() / "installed", history_to_text(history), 0644));
  return sync_path(folder_);
}

Config Site::config_for(NodeId node) const {
  Config config = inventory_.common;
  config.node = node;
  config.listen = inventory_.addresses[node.value];
  config.grants = grants_for(node, inventory_);
  for (Port port; port.value < config.shape.links(); ++port)
    config.neighbours.push_back(inventory_.addresses[config.shape.neighbour(node, port).value]);
  return config;
}

std::vector<NodeId> Site::hosts_with_other_grants() const {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < inventory_.hosts.size(); ++node) {
    const auto config = parse_config(read_small_file(home(node) / "config.toml").value_or(""), "");
    if (config && config->grants != grants_for(node, inventory_)) nodes.push_back(node);
  }
  return nodes;
}

Result<std::vector<NodeId>> Site::write_hosts() const {
  const std::string manifest = history_to_text(installed_.value());
  std::vector<fs::path> stale_manifests;
  fs::path good_manifest;  // its links need not be read
  std::vector<NodeId> changed;
  for (NodeId node; node.value < inventory_.hosts.size(); ++node) {
    const fs::path mark = unnamed_hosts() / inventory_.hosts[node.value];
    const std::string config =
        "# Written by `toruscast init`. Change the inventory, not this file.\n" +
        to_toml(config_for(node));
    if (const fs::path file = home(node) / "config.toml"; read_small_file(file) != config) {
      fs::create_directories(home(node));
      fs::create_directories(mark);
      TRY(write_small_file(file, config, 0644));
    }
    const fs::path file = home(node) / inventory_.common.manifest_file;
    if (std::error_code missing; fs::equivalent(file, good_manifest, missing) ||
                                 read_small_file(file, kMaxManifestFileBytes) == manifest) {
      good_manifest = file;
    } else {
      fs::create_directories(mark);
      stale_manifests.push_back(file);
    }
    if (fs::exists(mark)) changed.push_back(node);
  }
  TRY(write_linked_files(stale_manifests, manifest));
  TRY(sync_file_system(folder_));
  return changed;
}

}  // namespace toruscast

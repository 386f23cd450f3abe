#include "site/site.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cstring>

#include "base/parse_number.h"
#include "config/files.h"

namespace toruscast {

namespace fs = std::filesystem;

// A folder that is missing has no files. For one that cannot be listed it throws, since the checks
// that rest on its files would otherwise pass unseen.
static fs::directory_iterator files_in(const fs::path& folder) {
  return fs::exists(folder) ? fs::directory_iterator(folder) : fs::directory_iterator();
}

// So that a change in who may publish a topic changes only the configs of that topic's controllers.
static void drop_grants_for_other_hosts(Config& config) {
  const ControllerConfig* own = config.own_controller();
  for (Grant& grant : config.grants) {
    std::erase_if(grant.publish, [own](const std::string& topic) {
      return !own || std::ranges::count(own->topics, topic) == 0;
    });
  }
  std::erase_if(config.grants, [](const Grant& grant) {
    return grant.publish.empty() && grant.apply.empty() && !grant.operate;
  });
}

Result<Site> Site::open(const fs::path& inventory_file, bool forget) {
  Site site;
  TRY(load_inventory(inventory_file).map([&](Inventory read) {
    site.inventory_ = std::move(read);
  }));
  site.folder_ = fs::absolute(inventory_file).parent_path();
  site.lock_ = Fd(::open(site.folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!site.lock_ || ::flock(site.lock_.get(), LOCK_EX) != 0) {
    return fail("cannot lock {}: {}", site.folder_.string(), std::strerror(errno));
  }
  for (const std::string& host : site.inventory_.hosts) {
    Result<Keyring> keyring = Keyring::open(site.folder_, host);
    TRY(keyring);
    site.keyrings_.push_back(std::move(*keyring));
  }
  TRY(site.check_change(forget));
  return site;
}

// A config of the highest epoch tells what the inventory said last time. Any other is that of a
// host which has left the torus, even if it is now coming back.
std::optional<fs::path> Site::earlier_config() const {
  constexpr std::string_view kLine = "\nepoch = ";
  std::optional<fs::path> newest;
  uint64_t highest = 0;
  for (const auto& host : files_in(folder_ / "hosts")) {
    const fs::path file = host.path() / "config.toml";
    if (!fs::exists(file)) continue;
    const std::string text = read_small_file(file).value_or("");
    const size_t at = text.find(kLine);
    const uint64_t epoch =
        at == text.npos ? 0 : std::strtoull(&text[at + kLine.size()], nullptr, 10);
    if (newest && epoch <= highest) continue;
    newest = file;
    highest = epoch;
  }
  return newest;
}

Result<> Site::check_change(bool forget) {
  const std::optional<fs::path> file = earlier_config();
  if (!file) return {};
  const Result<Config> before = load_config(*file);
  TRY(before);
  TRY(check_same_torus(*before, inventory_));
  TRY(check_no_state_orphaned(*before, inventory_.common));
  if (!forget) TRY(check_nothing_dropped(*before, inventory_.common));
  TRY(check_nothing_added(*before, inventory_.common));
  TRY(check_signing_keys_kept(*before));
  TRY(retire_source_numbers(*before));
  TRY(check_no_keys_inherited(*before));
  if (inventory_.common.epoch == before->epoch) return {};
  // A controller's successor may have run in the epoch that ends, so only its own receipt will do.
  for (Keyring& ring : keyrings_) TRY(ring.date_fences(before->epoch));
  return {};
}

// A node that is replaced while a source is in no config does not learn where its stream ended. So
// a stream that took the number again could begin at seq 1, which the other nodes have delivered.
Result<> Site::retire_source_numbers(const Config& before) const {
  const auto has = [](const Config& config, Source source) {
    return std::ranges::count(config.controllers, source, &ControllerConfig::source) > 0;
  };
  const auto record = [this](Source source) {
    return folder_ / "forgotten-sources" / std::to_string(source.value);
  };
  for (const ControllerConfig& now : inventory_.common.controllers) {
    if (has(before, now.source) || !fs::exists(record(now.source))) continue;
    return fail(
        "source {} was forgotten, and must not be used again: give {} a `source` that is new. Only "
        "if no host was ever given a config without it, remove {}",
        now.source, inventory_.hosts[now.node.value], record(now.source).string());
  }
  for (const ControllerConfig& old : before.controllers) {
    if (has(inventory_.common, old.source)) continue;
    fs::create_directories(record(old.source).parent_path());
    TRY(write_small_file(record(old.source), old.keys.front().public_key, 0644));
  }
  return {};
}

// Keys are kept by host, but their fences and last seqs hold only for the stream that they signed.
// And whoever has had another source's key must not sign for this one.
Result<> Site::check_no_keys_inherited(const Config& before) const {
  std::map<std::string, std::string> owners;  // by public key
  for (const ControllerConfig& old : before.controllers) {
    for (const ControllerConfig::Key& key : old.keys)
      owners[key.public_key] = std::to_string(old.source.value);
  }
  for (const auto& record : files_in(folder_ / "forgotten-sources")) {
    const Result<std::string> key = read_small_file(record.path());
    TRY(key);
    owners[*key] = record.path().filename().string();
  }

  for (const ControllerConfig& now : inventory_.common.controllers) {
    if (std::ranges::count(before.controllers, now.source, &ControllerConfig::source) > 0) continue;
    for (const ControllerConfig::Key& key : keyrings_[now.node.value].keys(KeyUse::kSigning)) {
      const auto owner = owners.find(key.public_key);
      if (owner == owners.end()) continue;
      return fail(
          "source {} would inherit the signing keys of source {}. Remove the `signing` line from "
          "keys/{}.toml",
          now.source, owner->second, inventory_.hosts[now.node.value]);
    }
  }
  return {};
}

// Keys are kept by host, but a stream needs its signing keys on whichever host it moves to.
Result<> Site::check_signing_keys_kept(const Config& before) const {
  for (const ControllerConfig& now : inventory_.common.controllers) {
    const auto was = std::ranges::find(before.controllers, now.source, &ControllerConfig::source);
    if (was == before.controllers.end()) continue;
    const auto& kept = keyrings_[now.node.value].keys(KeyUse::kSigning);
    if (!kept.empty() && kept.front().public_key == was->keys.front().public_key) continue;
    return fail(
        "source {0} would lose its signing keys on {1}. Move the `signing` line from its former "
        "host's file in keys/ to keys/{1}.toml, and that host's signing.key to hosts/{1}/",
        now.source, inventory_.hosts[now.node.value]);
  }
  return {};
}

std::vector<Source> Site::forgotten_sources() const {
  std::vector<Source> sources;
  for (const auto& record : files_in(folder_ / "forgotten-sources")) {
    Source source;
    if (parse_number(record.path().filename().string(), source.value) &&
        std::ranges::count(inventory_.common.controllers, source, &ControllerConfig::source) == 0) {
      sources.push_back(source);
    }
  }
  std::ranges::sort(sources);
  return sources;
}

Result<> Site::make_missing_keys() {
  const auto provide = [this](Keyring& ring, KeyUse use) {
    return ring.keys(use).empty() ? ring.add(use, inventory_.signing_algorithm) : Result<>();
  };
  for (Keyring& ring : keyrings_) TRY(provide(ring, KeyUse::kNode));
  for (ControllerConfig& controller : inventory_.common.controllers) {
    TRY(provide(keyring(controller.node), KeyUse::kSigning));
    controller.keys = keyring(controller.node).keys(KeyUse::kSigning);
  }
  return {};
}

Config Site::config_for(NodeId node) const {
  Config config = inventory_.common;
  config.node = node;
  config.listen = inventory_.addresses[node.value];
  config.node_key_revision = keyrings_[node.value].node_key_revision();
  config.replacing_node_key = keyrings_[node.value].is_replacing_node_key();
  if (config.own_controller()) config.signing_key_file = "signing.key";
  drop_grants_for_other_hosts(config);
  for (ControllerConfig& controller : config.controllers) {
    if (controller.node != node && !config.shape.port_to(node, controller.node))
      controller.former_node_keys.clear();
  }
  const auto public_keys = [this](NodeId other) {
    std::vector<std::string> texts;
    for (const auto& key : keyrings_[other.value].keys(KeyUse::kNode))
      texts.push_back(key.public_key);
    return texts;
  };
  for (Port port; port.value < config.shape.links(); ++port) {
    const NodeId other = config.shape.neighbour(node, port);
    config.neighbours.push_back({inventory_.addresses[other.value], public_keys(other)});
  }
  for (const NodeId peer : config.peers()) config.peer_keys[peer] = public_keys(peer);
  // With its new node key, a controller must still know the entries that it made with the old one.
  if (config.own_controller() && public_keys(node).size() > 1)
    config.peer_keys[node] = public_keys(node);
  return config;
}

Result<> Site::check_no_unfinished_fence() const {
  for (const Keyring& ring : keyrings_) TRY(ring.check_no_unfinished_fence());
  return {};
}

Result<std::vector<NodeId>> Site::write() {
  TRY(check_no_unfinished_fence());
  TRY(make_missing_keys());
  inventory_.common.forgotten = forgotten_sources();
  std::vector<NodeId> changed;
  for (NodeId node; node.value < inventory_.hosts.size(); ++node) {
    const fs::path file = folder_ / "hosts" / inventory_.hosts[node.value] / "config.toml";
    const std::string text =
        "# Written by `toruscast init`. Change the inventory, not this file.\n" +
        to_toml(config_for(node));
    if (read_small_file(file) != text) {
      fs::create_directories(file.parent_path());
      note_changed(node);
      TRY(write_small_file(file, text, 0644));
    }
    if (fs::exists(unnamed_hosts() / inventory_.hosts[node.value])) changed.push_back(node);
  }
  TRY(sync_file_system(folder_));
  // Before any host is named, since a repeat replaces the keys.
  for (Keyring& ring : keyrings_) TRY(ring.finish_fence());
  return changed;
}

}  // namespace toruscast

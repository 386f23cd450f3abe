#include "config/host_keys.h"

#include "base/parallel.h"
#include "config/files.h"
#include "torus/shortest_paths.h"

namespace toruscast {
namespace {

using MacKeys = std::vector<MacKey>;

Result<std::vector<NodeKeyBytes>> read_node_secrets(const std::filesystem::path& file) {
  const Result<std::vector<std::string>> lines = read_secret_keys(file);
  TRY(lines);
  std::vector<NodeKeyBytes> secrets;
  for (const std::string& line : *lines) {
    const Result<NodeKeyBytes> secret = about_file(file, parse_node_key(line));
    TRY(secret);
    secrets.push_back(*secret);
  }
  return secrets;
}

// The zero keeps the tags that are in existing logs, whose notes would otherwise not count.
uint32_t tag_of(const NodeKeyBytes& secret) {
  Bytes tagged;
  Writer{tagged}(node_public_key(secret), uint64_t(0));
  const Digest digest = sha256(tagged);
  uint32_t tag = 0;
  Reader{digest}(tag);
  return tag;
}

// The cluster is in it, so that a MAC is worthless in another. There is none with a missing or bad
// public key, and signatures are then checked instead.
std::optional<MacKey> agree_mac_key(const Manifest& manifest, const NodeKeyBytes& my_secret,
                                    const NodeKeyBytes& their_public) {
  const auto key = shared_key(my_secret, their_public, "toruscast seals of " + manifest.cluster);
  return key ? std::optional(mac_key_from(*key)) : std::nullopt;
}

// This node's secret, and the other end's public key.
using KeyHalves = std::pair<NodeKeyBytes, NodeKeyBytes>;

std::optional<MacKey> agree_ack_key(const Manifest& manifest, const std::vector<KeyHalves>& pairs) {
  Bytes secrets;
  for (const auto& [mine, theirs] : pairs) {
    const Result<Digest> secret = shared_key(mine, theirs, "toruscast acks of " + manifest.cluster);
    if (!secret) return std::nullopt;
    Writer{secrets}(*secret);
  }
  return mac_key_from(sha256(secrets));
}

std::vector<NodeKeyBytes> keys_around(NodeId center, const Manifest& manifest) {
  const Shape& shape = manifest.topology.shape;
  std::vector<NodeKeyBytes> keys;
  for (Port port; port.value < shape.links(); ++port)
    keys.push_back(manifest.node_keys[shape.neighbour(center, port)]);
  return keys;
}

std::shared_ptr<const Authenticator> authenticator_for(const NodeKeyBytes& secret,
                                                       const std::vector<NodeKeyBytes>& peers) {
  std::vector<std::vector<Digest>> shared;
  for (const NodeKeyBytes& peer : peers) {
    const Result<Digest> key = shared_key(secret, peer, "toruscast acceptors");
    shared.push_back(key ? std::vector{*key} : std::vector<Digest>());
  }
  return make_authenticator(shared);
}

// `known` is null, or has the keys of the same secret with the nodes of `before`.
std::shared_ptr<const MacKeys> derive_mac_keys(const Settings& settings, const Manifest& manifest,
                                               const NodeKeyBytes& secret, const Manifest* before,
                                               std::shared_ptr<const MacKeys> known) {
  constexpr size_t kThreads = 8;
  constexpr size_t kLeastKeysPerThread = 64;
  if (settings.shape.nodes() > kMaxNodesWithMacs) return nullptr;
  const std::vector<NodeId> nodes = shortest_path_preorder(settings.shape, settings.self);
  std::vector<size_t> places;
  for (size_t place = 0; place < nodes.size(); ++place) {
    if (!known || manifest.node_keys[nodes[place]] != before->node_keys[nodes[place]])
      places.push_back(place);
  }
  if (places.empty()) return known;
  // Nobody else knows this one. A fixed key would let anybody answer for a node that has none.
  const MacKey unshared = agree_mac_key(manifest, secret, node_public_key(secret)).value();
  auto keys = std::make_shared<MacKeys>(known ? *known : MacKeys(nodes.size()));
  const size_t threads = std::min(kThreads, places.size() / kLeastKeysPerThread + 1);
  std::ignore = in_parallel(places.size(), threads, [&](size_t i) {
    const NodeKeyBytes& theirs = manifest.node_keys[nodes[places[i]]];
    (*keys)[places[i]] = agree_mac_key(manifest, secret, theirs).value_or(unshared);
    return Result<>();
  });
  return keys;
}

}  // namespace

Result<HostKeys> HostKeys::load(const Config& config) {
  const auto secrets = read_node_secrets(config.node_key_file);
  TRY(secrets);
  if (std::error_code unknown; std::filesystem::exists(config.signing_key_file, unknown)) {
    const auto signing_secrets = read_secret_keys(config.signing_key_file);
    TRY(signing_secrets);
    for (const std::string& secret : *signing_secrets)
      TRY(about_file(config.signing_key_file, parse_signer(secret)));
  }
  HostKeys keys;
  keys.node_key_file_ = config.node_key_file;
  keys.signing_key_file_ = config.signing_key_file;
  keys.node_secret_ = secrets->back();
  return keys;
}

void HostKeys::add_secrets(Settings& settings, const ManifestPtr& manifest) {
  const NodeKeyBytes before = node_secret_;
  const Result<> found = find_node_secret(manifest->node_keys[settings.self]);
  problem_ = found ? "" : found.error();
  if (found) vain_searches_.reset();
  const bool has_new_node_key = !last_ || node_secret_ != before;
  if (has_new_node_key) {
    settings.node_signer = parse_signer(node_key_text(node_secret_)).value();
    settings.node_key_tag = tag_of(node_secret_);
  }
  add_shared_keys(settings, *manifest, has_new_node_key);
  add_signer(settings, *manifest, has_new_node_key);
  add_pair_keys(settings, manifest);
  last_ = manifest;
}

Result<> HostKeys::find_node_secret(const NodeKeyBytes& public_key) {
  if (node_public_key(node_secret_) == public_key) return {};
  if (public_key == kNoNodeKey) {
    return fail(
        "the manifest gives this node no key, and so no links; make one with `toruscast key make`, "
        "and sign it into the manifest");
  }
  const auto secrets = read_node_secrets(node_key_file_);
  TRY(secrets);
  const auto named = std::ranges::find(*secrets, public_key, node_public_key);
  if (named == secrets->end()) {
    // Neighbours hand newer versions only to a key that one of those names, so each key has a turn.
    constexpr size_t kSearchesPerTurn = 5;
    if (vain_searches_) {
      const size_t turn = (*vain_searches_)++ / kSearchesPerTurn;
      node_secret_ = (*secrets)[secrets->size() - 1 - turn % secrets->size()];
    }
    return fail(
        "{} lacks the secret of {}, which the manifest names as this node's key; add it to that "
        "file, or sign one of the file's keys into the manifest",
        node_key_file_.string(), node_key_text(public_key));
  }
  node_secret_ = *named;
  return {};
}

// With any other key the controller would look well, and every node would drop what it sent.
Result<> HostKeys::find_signing_secret(const std::string& public_key) {
  const auto is_named = [verifier = parse_verifier(public_key).value()](const std::string& secret) {
    const ByteSpan probe = as_bytes("toruscast: is this our key?");
    return parse_signer(secret).map(
        [&](const auto& signer) { return verifier->verify(probe, signer->sign(probe)); });
  };
  if (is_named(signing_secret_) == true) return {};
  signing_secret_.clear();
  const auto secrets = read_secret_keys(signing_key_file_);
  TRY(secrets);
  for (const std::string& secret : *secrets) {
    const Result<bool> matches = about_file(signing_key_file_, is_named(secret));
    TRY(matches);
    if (!*matches) continue;
    signing_secret_ = secret;
    return {};
  }
  return fail(
      "{} lacks the signing key that the manifest names for this controller; add it to that file, "
      "or sign one of the file's keys into the manifest",
      signing_key_file_.string());
}

void HostKeys::add_shared_keys(Settings& settings, const Manifest& manifest,
                               bool has_new_node_key) const {
  for (Controller& controller : settings.controllers) {
    for (ControllerKey& key : controller.keys) {
      if (has_new_node_key) key.mac_key.reset();
      // MACs come only with new entries, so a former key needs none.
      if (key.mac_key || key.last_version < manifest.version) continue;
      if (const std::optional<NodeKeyBytes> exchange_key = public_exchange_key(key.public_key))
        key.mac_key = agree_mac_key(manifest, node_secret_, *exchange_key);
    }
    if (!settings.port_to(controller.node)) continue;
    const std::vector<NodeKeyBytes> peers = keys_around(controller.node, manifest);
    if (has_new_node_key || !controller.authenticator ||
        peers != keys_around(controller.node, *last_)) {
      controller.authenticator = authenticator_for(node_secret_, peers);
    }
  }
}

// A thief of only one of a controller's secrets cannot make it believe that a node has an entry.
void HostKeys::add_pair_keys(Settings& settings, const ManifestPtr& manifest) const {
  const auto agree = [manifest, self = settings.self, node_secret = node_secret_,
                      signing_secret = signing_secret_](Source source,
                                                        NodeId node) -> std::optional<MacKey> {
    const ControllerRecord* record = manifest->controller(source);
    if (!record || (record->policy.node == self && signing_secret.empty())) return std::nullopt;
    const bool is_own = record->policy.node == self;
    const NodeKeyBytes& theirs = manifest->node_keys[is_own ? node : record->policy.node];
    std::vector<KeyHalves> pairs{{node_secret, theirs}};
    if (const auto exchange_key = public_exchange_key(record->policy.signing_key)) {
      pairs.push_back(is_own ? KeyHalves{secret_exchange_key(signing_secret), theirs}
                             : KeyHalves{node_secret, *exchange_key});
    }
    return agree_ack_key(*manifest, pairs);
  };
  // Each is derived when it is first needed, since most never are.
  using Cache = std::map<std::pair<Source, NodeId>, std::optional<MacKey>>;
  settings.pair_key = [agree, cache = std::make_shared<Cache>()](Source source, NodeId node) {
    const auto [place, is_new] = cache->try_emplace({source, node});
    return is_new ? place->second = agree(source, node) : place->second;
  };
  for (Controller& controller : settings.controllers) {
    controller.ack_keys.clear();
    if (!controller.is_running()) continue;
    for (const Sentinel& sentinel : settings.sentinels) {
      if (controller.node != settings.self && sentinel.node != settings.self) continue;
      if (const std::optional<MacKey> key = agree(controller.source, sentinel.node))
        controller.ack_keys[sentinel.node] = *key;
    }
  }
}

void HostKeys::add_signer(Settings& settings, const Manifest& manifest, bool has_new_node_key) {
  const ControllerRecord* own = manifest.running_on(settings.self);
  const std::string before = signing_secret_;
  // Without its node key it would seal entries whose countersignatures are false.
  if (own && problem_.empty()) {
    if (const Result<> found = find_signing_secret(own->policy.signing_key); !found)
      problem_ = found.error();
  } else {
    signing_secret_.clear();
  }
  if (signing_secret_ != before) settings.mac_keys = nullptr;
  if (signing_secret_.empty()) return settings.signer.reset();
  if (has_new_node_key || signing_secret_ != before)
    settings.signer = with_node_key(parse_signer(signing_secret_).value(), settings.node_signer);
  settings.mac_keys = derive_mac_keys(settings, manifest, secret_exchange_key(signing_secret_),
                                      last_.get(), settings.mac_keys);
}

}  // namespace toruscast

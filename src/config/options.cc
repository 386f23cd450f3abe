#include "config/options.h"

#include <sys/random.h>

#include <algorithm>

#include "base/parallel.h"
#include "broadcast/apply_manifest.h"
#include "config/files.h"
#include "torus/shortest_paths.h"
#include "wire/node_key.h"

namespace toruscast {
namespace {

uint64_t random_number() {
  uint64_t number = 0;
  INVARIANT(::getentropy(&number, sizeof number) == 0);
  return number;
}

// The cluster is in it, so that a MAC is worthless in another.
Result<MacKey> agree_mac_key(const Config& config, const NodeKeyBytes& my_secret,
                             const NodeKeyBytes& their_public) {
  return shared_key(my_secret, their_public, "toruscast seals of " + config.cluster)
      .map(mac_key_from);
}

// For a neighbour of the controller at `center`.
Result<std::shared_ptr<const Authenticator>> load_authenticator(const Config& config,
                                                                const NodeKeyBytes& secret,
                                                                NodeId center) {
  std::vector<std::vector<Digest>> shared(config.shape.links());
  for (Port port; port.value < shared.size(); ++port) {
    const NodeId peer = config.shape.neighbour(center, port);
    const NodeKeyBytes& theirs = config.installed->newest()->node_keys[peer];
    if (theirs == kNoNodeKey) continue;
    const Result<Digest> key = shared_key(secret, theirs, "toruscast acceptors");
    if (!key) return fail("the public key of node {}: {}", peer, key.error());
    shared[port.value].push_back(*key);
  }
  return make_authenticator(shared);
}

// For a controller. A node that has no key gets a MAC under a key of zeros, which is no MAC at all.
Result<std::shared_ptr<const std::vector<MacKey>>> load_mac_keys(const Config& config) {
  constexpr size_t kThreads = 8;
  if (config.shape.nodes() > kMaxNodesWithMacs) return nullptr;
  const Result<NodeKeyBytes> secret =
      read_secret_key(config.signing_key_file).map(secret_exchange_key);
  TRY(secret);
  const std::vector<NodeId> nodes = shortest_path_preorder(config.shape, config.node);
  auto keys = std::make_shared<std::vector<MacKey>>(nodes.size());
  TRY(in_parallel(nodes.size(), kThreads, [&](size_t place) -> Result<> {
    const NodeKeyBytes& theirs = config.installed->newest()->node_keys[nodes[place]];
    if (theirs == kNoNodeKey) return {};
    const Result<MacKey> key = agree_mac_key(config, *secret, theirs);
    if (!key) return fail("the public key of node {}: {}", nodes[place], key.error());
    (*keys)[place] = *key;
    return {};
  }));
  return keys;
}

// With any other key the controller would look well, and every node would drop what it sent.
Result<std::shared_ptr<const Signer>> load_signer(const std::filesystem::path& file,
                                                  const Controller& own) {
  const Result<std::string> key = read_secret_key(file);
  TRY(key);
  const auto signer = parse_signer(*key);
  if (!signer) return fail("{}: {}", file.string(), signer.error());

  const ByteSpan probe = as_bytes("toruscast: is this our key?");
  if (own.keys.back().verifier->verify(probe, (*signer)->sign(probe))) return signer;
  return fail(
      "the signing key {} is not the one that the manifest has for controller {}; point "
      "signing_key_file at the right key",
      file.string(), own.node);
}

Result<> add_secrets(Settings& settings, Controller& controller, const Config& config,
                     const NodeKeyBytes& secret) {
  for (ControllerKey& key : controller.keys) {
    const std::optional<NodeKeyBytes> exchange_key = public_exchange_key(key.public_key);
    if (!exchange_key) continue;
    const Result<MacKey> mac_key = agree_mac_key(config, secret, *exchange_key);
    if (!mac_key)
      return fail("an exchange key of controller {}: {}", controller.node, mac_key.error());
    key.mac_key = *mac_key;
  }
  if (settings.port_to(controller.node)) {
    const auto authenticator = load_authenticator(config, secret, controller.node);
    TRY(authenticator);
    controller.authenticator = *authenticator;
  }
  if (controller.node != config.node || !controller.is_running()) return {};
  const auto signer = load_signer(config.signing_key_file, controller);
  TRY(signer);
  settings.signer = with_node_key(*signer, settings.node_signer);
  return load_mac_keys(config).map([&](auto keys) { settings.mac_keys = std::move(keys); });
}

}  // namespace

Result<Settings> make_settings(const Config& config) {
  Settings settings{
      .self = config.node,
      .tally_bytes = config.memory_bytes - std::min(config.memory_bytes, kFixedMemoryBytes),
      .replay_bytes = std::max(Settings().replay_bytes, 2 * config.log.retain_bytes),
      .retain_age = config.log.retain_age,
      .prefer_pull = config.prefer_pull,
      .skip_gaps = config.skip_gaps,
  };
  settings.first_incarnation =
      Incarnation(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  settings.nonce = random_number();
  settings.beat = Beat::of_this_machine();
  for (ManifestVersion version = kFirstManifest; version <= config.installed->version(); ++version)
    apply_manifest(settings, *config.installed, version);
  const Result<NodeKeyBytes> secret =
      read_secret_key(config.node_key_file).and_then(parse_node_key);
  if (!secret) return fail("{}: {}", config.node_key_file.string(), secret.error());
  // The zero keeps the tags that are in existing logs, whose notes would otherwise not count.
  Bytes tagged;
  Writer{tagged}(node_public_key(*secret), uint64_t(0));
  const Digest key_digest = sha256(tagged);
  Reader{key_digest}(settings.node_key_tag);
  settings.node_signer = parse_signer(node_key_text(*secret)).value();
  for (Controller& controller : settings.controllers)
    TRY(add_secrets(settings, controller, config, *secret));
  TRY(check_settings(settings));
  return settings;
}

Result<MeshOptions> make_mesh_options(const Config& config) {
  const Result<std::string> key = read_secret_key(config.node_key_file);
  TRY(key);
  const Manifest& manifest = *config.installed->newest();
  std::vector<Neighbour> neighbours;
  for (Port port; port.value < config.neighbours.size(); ++port) {
    const NodeId node = config.shape.neighbour(config.node, port);
    neighbours.push_back({.address = config.neighbours[port.value],
                          .public_keys = {node_key_text(manifest.node_keys[node])},
                          .is_controller = manifest.running_on(node) != nullptr});
  }
  return MeshOptions{.cluster = config.cluster,
                     .epoch = config.epoch,
                     .shape = config.shape,
                     .self = config.node,
                     .listen = config.listen,
                     .secret_key = *key,
                     .neighbours = std::move(neighbours)};
}

LogOptions make_log_options(const Config& config, const Settings& settings) {
  LogOptions options{.cluster = cluster_id(config.cluster),
                     .self = config.node,
                     .limits = config.log,
                     .salt = random_number(),
                     .epoch = config.epoch};
  for (const Controller& controller : settings.controllers) {
    if (config.shape.port_to(config.node, controller.node)) {
      options.staging_for.push_back(controller.source);
    }
    if (controller.node == config.node) options.own_source = controller.source;
    options.earlier_epoch_ends[controller.source] = controller.earlier_epoch_end;
    options.earlier_epoch_generations[controller.source] = controller.earlier_epoch_generation;
  }
  return options;
}

}  // namespace toruscast

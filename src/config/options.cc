#include "config/options.h"

#include <sys/random.h>

#include <algorithm>

#include "base/parallel.h"
#include "config/files.h"
#include "torus/sentinels.h"
#include "torus/shortest_paths.h"
#include "wire/end_of_epoch.h"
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

// Empty unless this node is that controller or one of its neighbours.
std::vector<std::string> node_keys_of(NodeId controller, const Config& config,
                                      const NodeKeyBytes& secret) {
  if (const auto port = config.shape.port_to(config.node, controller)) {
    return config.neighbours[port->value].public_keys;
  }
  if (controller != config.node) return {};
  std::vector<std::string> keys{node_key_text(node_public_key(secret))};
  if (const auto listed = config.peer_keys.find(controller); listed != config.peer_keys.end()) {
    keys.insert(keys.end(), listed->second.begin(), listed->second.end());
  }
  return keys;
}

Generation earlier_epoch_generation(const Config& config, const ControllerConfig& controller) {
  return Generation(std::ranges::count_if(controller.keys, [&](const ControllerConfig::Key& key) {
    return key.starts_after && key.fenced_in_epoch && key.fenced_in_epoch < config.epoch;
  }));
}

Result<std::shared_ptr<const Verifier>> parse_node_verifier(const std::string& text) {
  return parse_node_key(text).and_then([&](auto) { return parse_verifier(text); });
}

Result<Controller> make_controller(const Config& node, const NodeKeyBytes& secret,
                                   const ControllerConfig& config) {
  Controller controller{.source = config.source, .node = config.node, .topics = config.topics};
  const Result<Seq> end = end_of_earlier_epoch(node, config);
  TRY(end);
  controller.earlier_epoch_end = *end;
  controller.earlier_epoch_generation = earlier_epoch_generation(node, config);
  controller.cancelled_end = config.cancelled_end.value_or(Seq());
  controller.resume_after = std::max(*end, config.resume_after.value_or(Seq()));
  controller.unused_seqs_after_fence = config.unused_seqs_after_fence;
  controller.retired_topics = config.retired_topics;
  controller.rate = config.rate;
  controller.weight = config.weight;
  for (const auto& [public_key, last_seq, starts_after, fenced_in_epoch, good_state_until] :
       config.keys) {
    const auto verifier = parse_verifier(public_key);
    if (!verifier) return fail("a public_key of controller {}: {}", config.node, verifier.error());
    controller.keys.push_back({.verifier = *verifier,
                               .starts_after = starts_after,
                               .good_state_until = good_state_until});
    if (last_seq) controller.keys.back().last_seq = *last_seq;
    if (const auto exchange_key = public_exchange_key(public_key)) {
      const Result<MacKey> mac_key = agree_mac_key(node, secret, *exchange_key);
      if (!mac_key)
        return fail("an exchange key of controller {}: {}", config.node, mac_key.error());
      controller.keys.back().mac_key = *mac_key;
    }
  }
  std::vector<std::string> node_keys = node_keys_of(config.node, node, secret);
  node_keys.insert(node_keys.end(), config.former_node_keys.begin(), config.former_node_keys.end());
  for (const std::string& text : node_keys) {
    const auto verifier = parse_node_verifier(text);
    if (!verifier) return fail("a node key of controller {}: {}", config.node, verifier.error());
    controller.node_keys.push_back(*verifier);
  }
  return controller;
}

// Empty if the config does not list that node.
std::vector<std::string> public_keys_of(NodeId node, const Config& config,
                                        const NodeKeyBytes& secret) {
  if (node == config.node) return {node_key_text(node_public_key(secret))};
  const auto listed = config.peer_keys.find(node);
  return listed == config.peer_keys.end() ? std::vector<std::string>() : listed->second;
}

Result<std::vector<Sentinel>> load_sentinels(const Config& config, const NodeKeyBytes& secret) {
  std::vector<Sentinel> sentinels;
  std::vector<NodeId> unlisted;
  for (const NodeId node : sentinels_of(config.shape)) {
    Sentinel& sentinel = sentinels.emplace_back(Sentinel{.node = node});
    for (const std::string& text : public_keys_of(node, config, secret)) {
      const auto verifier = parse_node_verifier(text);
      if (!verifier) return fail("a public key of peer {}: {}", node, verifier.error());
      sentinel.keys.push_back(*verifier);
    }
    if (sentinel.keys.empty()) unlisted.push_back(node);
  }
  if (unlisted.empty()) return sentinels;
  return fail(
      "the config lacks the sentinels' keys. Run `toruscast init` on the site's inventory, and "
      "give every host its new config.toml. In a config that is written by hand, see that `shape` "
      "and `node` are right, and add a [[peer]] with the public_keys of each of these nodes: {}",
      fmt::join(unlisted, ", "));
}

// For a neighbour of the controller at `center`.
Result<std::shared_ptr<const Authenticator>> load_authenticator(const Config& config,
                                                                const NodeKeyBytes& secret,
                                                                NodeId center) {
  std::vector<std::vector<Digest>> shared(config.shape.links());
  for (Port port; port.value < shared.size(); ++port) {
    const NodeId peer = config.shape.neighbour(center, port);
    const std::vector<std::string> public_keys = public_keys_of(peer, config, secret);
    if (public_keys.empty()) {
      return fail(
          "add a [[peer]] with the public_keys of node {}, which is another neighbour of "
          "controller {}",
          peer, center);
    }
    for (const std::string& text : public_keys) {
      const Result<Digest> key = parse_node_key(text).and_then([&](const NodeKeyBytes& theirs) {
        return shared_key(secret, theirs, "toruscast acceptors");
      });
      if (!key) return fail("a public key of peer {}: {}", peer, key.error());
      shared[port.value].push_back(*key);
    }
  }
  return make_authenticator(shared);
}

// For a controller. A node that its config does not list gets a MAC under a key of zeros, which is
// no MAC at all. One that is being given a new key gets MACs again once it uses that key.
Result<std::shared_ptr<const std::vector<MacKey>>> load_mac_keys(const Config& config) {
  constexpr size_t kThreads = 8;
  if (config.shape.nodes() > kMaxNodesWithMacs) return nullptr;
  const Result<NodeKeyBytes> secret =
      read_secret_key(config.signing_key_file).map(secret_exchange_key);
  TRY(secret);
  const std::vector<NodeId> nodes = shortest_path_preorder(config.shape, config.node);
  auto keys = std::make_shared<std::vector<MacKey>>(nodes.size());
  TRY(in_parallel(nodes.size(), kThreads, [&](size_t place) -> Result<> {
    const auto listed = config.peer_keys.find(nodes[place]);
    if (listed == config.peer_keys.end() || listed->second.empty()) return {};
    const Result<MacKey> key =
        parse_node_key(listed->second.back()).and_then([&](const NodeKeyBytes& theirs) {
          return agree_mac_key(config, *secret, theirs);
        });
    if (!key) return fail("a public key of peer {}: {}", nodes[place], key.error());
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
  const Bytes signature = (*signer)->sign(probe);
  const auto listed = std::ranges::find_if(own.keys, [&](const ControllerKey& candidate) {
    return candidate.verifier->verify(probe, signature);
  });
  if (listed != own.keys.end()) {
    const bool fenced = std::any_of(listed + 1, own.keys.end(), [](const ControllerKey& later) {
      return later.starts_after.has_value();
    });
    if (!fenced && listed->last_seq == ControllerKey().last_seq) return signer;
    return fail("the signing key {} is revoked; put its successor there", file.string());
  }
  return fail(
      "the signing key {} matches none of controller {}'s public keys; point signing_key_file at "
      "the right key, or add this one's public key to every node's config",
      file.string(), own.node);
}

}  // namespace

Result<Seq> end_of_earlier_epoch(const Config& config, const ControllerConfig& controller) {
  if (controller.receipt.empty() && controller.first_epoch == config.epoch) return Seq();
  const uint64_t earlier = config.epoch - 1;
  const std::optional<Seq> end =
      read_receipt(controller.receipt, cluster_id(config.cluster), controller.source, earlier);
  // An end that was cancelled in this epoch comes after the receipt, and says nothing about it.
  const bool is_cancelled_since =
      controller.cancelled_in_epoch == config.epoch && end < controller.cancelled_end;
  if (end && end <= controller.cancelled_end && !is_cancelled_since) {
    return fail(
        "the `receipt` of source {} is not past its `cancelled_end`; run `toruscast end-epoch` "
        "again, in the old epoch and with that setting. Only if that end is one of epoch {}, which "
        "has already run, set `cancelled_in_epoch` to that",
        controller.source, config.epoch);
  }
  if (end) return *end;
  if (earlier == 0)
    return fail("in epoch 1, source {} can have no `receipt` or `first_epoch`", controller.source);
  return fail(
      "in epoch {0}, source {1} needs the `receipt` that `toruscast end-epoch` has printed on its "
      "controller in epoch {2}{3}. If it has never run before epoch {0}, or an earlier release has "
      "begun that epoch, see `first_epoch` in renumbering.md",
      config.epoch, controller.source, earlier,
      controller.receipt.empty() ? "" : ", and the one that is given is not that");
}

Result<Settings> make_settings(const Config& config) {
  Settings settings{
      .shape = config.shape,
      .self = config.node,
      .cluster = cluster_id(config.cluster),
      .epoch = config.epoch,
      .fault_budget = config.fault_budget.value_or(config.shape.max_fault_budget()),
      .tally_bytes = config.memory_bytes - std::min(config.memory_bytes, kFixedMemoryBytes),
      .replay_bytes = std::max(Settings().replay_bytes, 2 * config.log.retain_bytes),
      .retain_age = config.log.retain_age,
      .prefer_pull = config.prefer_pull,
      .skip_gaps = config.skip_gaps,
      .site_bytes_per_s = config.site_bytes_per_s,
  };
  settings.first_incarnation =
      Incarnation(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  settings.nonce = random_number();
  settings.beat = Beat::of_this_machine();
  settings.forgotten = config.forgotten;
  const Result<NodeKeyBytes> secret =
      read_secret_key(config.node_key_file).and_then(parse_node_key);
  if (!secret) return fail("{}: {}", config.node_key_file.string(), secret.error());
  // A config from the middle of a replacement may come back with a backup, long after its end.
  const uint64_t revision = config.replacing_node_key ? random_number() : config.node_key_revision;
  Bytes key_and_revision;
  Writer{key_and_revision}(node_public_key(*secret), revision);
  const Digest key_digest = sha256(key_and_revision);
  Reader{key_digest}(settings.node_key_tag);
  settings.node_signer = parse_signer(node_key_text(*secret)).value();
  for (const ControllerConfig& listed : config.controllers) {
    const Result<Controller> controller = make_controller(config, *secret, listed);
    TRY(controller);
    settings.controllers.push_back(*controller);
    if (settings.port_to(listed.node)) {
      const auto authenticator = load_authenticator(config, *secret, listed.node);
      TRY(authenticator);
      settings.controllers.back().authenticator = *authenticator;
    }
    if (listed.node != config.node) continue;
    const auto signer = load_signer(config.signing_key_file, *controller);
    TRY(signer);
    settings.signer = with_node_key(*signer, settings.node_signer);
    TRY(load_mac_keys(config).map([&](auto keys) { settings.mac_keys = std::move(keys); }));
  }
  TRY(load_sentinels(config, *secret).map([&](auto all) { settings.sentinels = std::move(all); }));
  settings.sentinel_quorum = sentinel_quorum(config.shape);
  TRY(check_settings(settings));
  return settings;
}

Result<MeshOptions> make_mesh_options(const Config& config) {
  const Result<std::string> key = read_secret_key(config.node_key_file);
  TRY(key);
  std::vector<Neighbour> neighbours = config.neighbours;
  for (const ControllerConfig& controller : config.controllers) {
    if (const std::optional<Port> port = config.shape.port_to(config.node, controller.node))
      neighbours.at(port->value).is_controller = true;
  }
  return MeshOptions{.cluster = config.cluster,
                     .epoch = config.epoch,
                     .shape = config.shape,
                     .self = config.node,
                     .listen = config.listen,
                     .secret_key = *key,
                     .neighbours = std::move(neighbours)};
}

LogOptions make_log_options(const Config& config) {
  LogOptions options{.cluster = cluster_id(config.cluster),
                     .self = config.node,
                     .limits = config.log,
                     .salt = random_number(),
                     .epoch = config.epoch};
  for (const ControllerConfig& controller : config.controllers) {
    if (config.shape.port_to(config.node, controller.node)) {
      options.staging_for.push_back(controller.source);
    }
    if (controller.node == config.node) options.own_source = controller.source;
    options.earlier_epoch_ends[controller.source] =
        end_of_earlier_epoch(config, controller).value_or(Seq());
    options.earlier_epoch_generations[controller.source] =
        earlier_epoch_generation(config, controller);
  }
  return options;
}

}  // namespace toruscast

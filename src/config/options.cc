#include "config/options.h"

#include <sys/random.h>

#include <algorithm>

#include "broadcast/apply_manifest.h"
#include "wire/node_key.h"

namespace toruscast {
namespace {

uint64_t random_number() {
  uint64_t number = 0;
  INVARIANT(::getentropy(&number, sizeof number) == 0);
  return number;
}

}  // namespace

Result<Settings> make_settings(const Config& config, const ManifestHistory& history,
                               HostKeys& keys) {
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
  for (ManifestVersion version = kFirstManifest; version <= history.version(); ++version)
    apply_manifest(settings, history, version);
  keys.add_secrets(settings, history.newest());
  TRY(check_settings(settings));
  return settings;
}

MeshOptions make_mesh_options(const Config& config, const Manifest& manifest,
                              const HostKeys& keys) {
  std::vector<Neighbour> neighbours;
  for (Port port; port.value < config.neighbours.size(); ++port) {
    const NodeId node = config.shape.neighbour(config.node, port);
    neighbours.push_back({.address = config.neighbours[port.value],
                          .is_controller = manifest.running_on(node) != nullptr});
    // A neighbour that has no key, or one that is no point of the curve, costs only its own link.
    if (const NodeKeyBytes& key = manifest.node_keys[node]; knock_between(keys.node_secret(), key))
      neighbours.back().public_keys = {node_key_text(key)};
  }
  return MeshOptions{.cluster = config.cluster,
                     .epoch = config.epoch,
                     .shape = config.shape,
                     .self = config.node,
                     .listen = config.listen,
                     .secret_key = node_key_text(keys.node_secret()),
                     .neighbours = std::move(neighbours),
                     .level = manifest.site.level};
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
    // A node may have removed controllers beside its present one, in any order.
    if (controller.node == config.node &&
        (!options.own_source || &controller == settings.controller_at(config.node)))
      options.own_source = controller.source;
    // A removed controller has not ended the epoch, and its stream never goes on in the next.
    if (controller.is_removed() && controller.earlier_epoch_end == Seq()) continue;
    options.earlier_epoch_ends[controller.source] = controller.earlier_epoch_end;
    options.earlier_epoch_generations[controller.source] = controller.earlier_epoch_generation;
  }
  return options;
}

}  // namespace toruscast

#include "lab/sim/site.h"

#include "lab/sim/keys.h"

namespace toruscast::lab {
namespace {

constexpr NodeKeyBytes kSecretSiteKey{1};

}  // namespace

SimSite::SimSite(std::string_view cluster, Settings& settings)
    : installed_(found(cluster, settings)) {
  settings.manifest_digests = {installed_.first()->digest};
}

ManifestPtr SimSite::found(std::string_view cluster, Settings& settings) {
  Manifest draft{.cluster = std::string(cluster),
                 .topology = {settings.epoch, settings.shape, settings.fault_budget},
                 .site = {.site_keys = {node_public_key(kSecretSiteKey)}},
                 .node_keys = NodeKeys(settings.shape.nodes())};
  draft.site.site_bytes_per_s = settings.site_bytes_per_s;
  for (NodeId node; node.value < settings.shape.nodes(); ++node) {
    draft.node_keys.set(node, enrol(sentinel_key(node).verifier));
  }
  for (Controller& controller : settings.controllers) {
    ControllerKey& key = controller.keys.front();
    key.public_key = node_key_text(enrol(key.verifier));
    draft.put({{controller.source, controller.node, controller.topics, controller.state_topics,
                controller.rate, controller.weight, key.public_key}});
  }
  return first_manifest(std::move(draft)).value();
}

NodeKeyBytes SimSite::enrol(std::shared_ptr<const Verifier> verifier) {
  const NodeKeyBytes name = sha256(as_bytes(std::to_string(verifiers_.size())));
  verifiers_[node_key_text(name)] = std::move(verifier);
  return name;
}

VerifierFactory SimSite::verifiers() const {
  return [this](const std::string& public_key) {
    const auto found = verifiers_.find(public_key);
    return found != verifiers_.end() ? found->second : sentinel_key(NodeId(kMaxNodes)).verifier;
  };
}

ManifestChange SimSite::sign(ManifestChange change) {
  sign_change(change, kSecretSiteKey);
  return change;
}

}  // namespace toruscast::lab

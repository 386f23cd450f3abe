#include "lab/sim/site.h"

namespace toruscast::lab {
namespace {

constexpr NodeKeyBytes kSecretSiteKey{1};

std::shared_ptr<const Signer> first_signer(NodeId owner, const Verifier& verifier) {
  const ByteSpan probe = as_bytes("whose key is this?");
  for (const auto algorithm : {{}, std::optional(Algorithm::kEd25519), {Algorithm::kRsa}}) {
    const KeyPair key = make_key(algorithm, owner, Generation());
    if (verifier.verify(probe, key.signer->sign(probe))) return key.signer;
  }
  return nullptr;
}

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
  draft.site.level = settings.level;
  settings.notes_since = settings.third_level_since = kFirstManifest;
  draft.site.site_bytes_per_s = settings.site_bytes_per_s;
  for (NodeId node; node.value < settings.shape.nodes(); ++node) {
    draft.node_keys.set(node, enrol(sentinel_key(node).verifier));
  }
  for (Controller& controller : settings.controllers) {
    ControllerKey& key = controller.keys.front();
    key.public_key = node_key_text(enrol(key.verifier));
    signers_[key.public_key] = first_signer(controller.node, *key.verifier);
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

NodeKeyBytes SimSite::make_node_key(NodeId node) {
  const auto edition = static_cast<uint32_t>(editions_.size() + 1);
  const NodeKeyBytes name = enrol(sentinel_key(node, edition).verifier);
  editions_[name] = edition;
  return name;
}

std::string SimSite::make_signing_key(NodeId node, std::optional<Algorithm> algorithm) {
  const KeyPair key = make_key(algorithm, node, ++signing_keys_made_[node]);
  const std::string name = node_key_text(enrol(key.verifier));
  signers_[name] = key.signer;
  return name;
}

void SimSite::add_secrets(Settings& settings, const Manifest& manifest) const {
  const auto edition_of = [&](NodeId node) {
    const auto found = editions_.find(manifest.node_keys[node]);
    return found == editions_.end() ? 0 : found->second;
  };
  add_shared_keys(settings, edition_of);
  settings.node_key_tag = edition_of(settings.self);
  const ControllerRecord* own = manifest.running_on(settings.self);
  const auto signer = own ? signers_.find(own->policy.signing_key) : signers_.end();
  settings.signer =
      signer == signers_.end() ? nullptr : with_node_key(signer->second, settings.node_signer);
}

ManifestChange SimSite::sign(ManifestChange change) {
  sign_change(change, kSecretSiteKey);
  return change;
}

}  // namespace toruscast::lab

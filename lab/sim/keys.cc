#include "lab/sim/keys.h"

#include "lab/sim/test_keys.h"
#include "torus/sentinels.h"
#include "torus/shortest_paths.h"
#include "wire/codec.h"

namespace toruscast::lab {
namespace {

// A keyed checksum in place of a signature, which would take most of a run's time. Simulated liars
// sign only with keys that they are given.
class ToyKey final : public Signer, public Verifier {
 public:
  ToyKey(NodeId owner, Generation generation)
      : secret_(owner.value + 1 + uint64_t{kMaxNodes} * generation.value) {}

  Bytes sign(ByteSpan statement) const override {
    Bytes signature;
    Writer out(signature);
    out(secret_ * 0x9e3779b97f4a7c15 ^ std::hash<std::string_view>()(as_text(statement)));
    return signature;
  }
  bool verify(ByteSpan statement, ByteSpan signature) const override {
    return std::ranges::equal(sign(statement), signature);
  }
  Bytes commitment_of(ByteSpan) const override { return sign({}); }

 private:
  Bytes sign_committed(ByteSpan, const MakeStatement& make) const override {
    return sign(make(commitment_of({})));
  }

  uint64_t secret_;
};

MacKey mac_key_of(NodeId controller, size_t key, NodeId node) {
  return mac_key_from(sha256(as_bytes(fmt::format("{}.{} to {}", controller, key, node))));
}

void add_mac_keys(Settings& settings, Controller& controller) {
  for (size_t key = 0; key < controller.keys.size(); ++key) {
    controller.keys[key].mac_key = mac_key_of(controller.node, key, settings.self);
  }
  if (controller.node != settings.self) return;
  auto keys = std::make_shared<std::vector<MacKey>>();
  for (NodeId node : shortest_path_preorder(settings.shape, controller.node)) {
    keys->push_back(mac_key_of(controller.node, controller.keys.size() - 1, node));
  }
  settings.mac_keys = std::move(keys);
}

}  // namespace

KeyPair make_key(std::optional<Algorithm> algorithm, NodeId owner, Generation generation) {
  if (!algorithm) {
    const auto key = std::make_shared<ToyKey>(owner, generation);
    return {key, key};
  }
  const auto& keys = algorithm == Algorithm::kRsa ? kRsaTestKeys : kEd25519TestKeys;
  const TestKey& key = keys[generation.value % std::size(keys)];
  return {parse_signer(key.secret_key).value(), parse_verifier(key.public_key).value()};
}

std::shared_ptr<const Signer> controller_signer(std::shared_ptr<const Signer> signing_key,
                                                NodeId owner, Generation generation) {
  return with_node_key(std::move(signing_key), sentinel_key(owner, generation.value).signer);
}

// No signing key is of so late a generation.
KeyPair sentinel_key(NodeId owner, uint32_t edition) {
  const auto key = std::make_shared<ToyKey>(owner, Generation(1000) + edition);
  return {key, key};
}

void add_authenticators(Settings& settings) {
  settings.sentinel_quorum = sentinel_quorum(settings.shape);
  settings.sentinels.clear();
  for (const NodeId node : sentinels_of(settings.shape)) {
    settings.sentinels.push_back({node, {sentinel_key(node).verifier}});
  }
  for (Controller& controller : settings.controllers) {
    controller.node_keys = {sentinel_key(controller.node, controller.generation().value).verifier};
  }
  add_shared_keys(settings, [](NodeId) { return 0; });
}

void add_shared_keys(Settings& settings, const std::function<uint32_t(NodeId)>& edition_of) {
  settings.node_signer = sentinel_key(settings.self, edition_of(settings.self)).signer;
  settings.mac_keys = nullptr;
  for (Controller& controller : settings.controllers) {
    add_mac_keys(settings, controller);
    controller.ack_keys.clear();
    for (const Sentinel& sentinel : settings.sentinels) {
      if (sentinel.node != settings.self && controller.node != settings.self) continue;
      const FixedBuffer<20> names(controller.source, controller.node, edition_of(controller.node),
                                  sentinel.node, edition_of(sentinel.node));
      controller.ack_keys[sentinel.node] = mac_key_from(sha256(names.bytes()));
    }
    controller.authenticator = nullptr;
    if (!settings.port_to(controller.node)) continue;
    std::vector<std::vector<Digest>> keys;
    for (Port port; port.value < settings.shape.links(); ++port) {
      const NodeId peer = settings.shape.neighbour(controller.node, port);
      const auto [low, high] = std::minmax(peer, settings.self);
      keys.push_back(
          {sha256(FixedBuffer<16>(low, edition_of(low), high, edition_of(high)).bytes())});
    }
    controller.authenticator = make_authenticator(keys);
  }
}

}  // namespace toruscast::lab

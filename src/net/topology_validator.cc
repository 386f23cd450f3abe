#include "net/topology_validator.h"

#include <sodium.h>

#include "torus/trees.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

constexpr size_t kMaxKeysPerPort = 4;
constexpr size_t kMaxNameShown = 64;

// Covers the numbering of nodes, ports and trees as well as the rule. Large shapes are sampled.
Digest fingerprint_trees(const Shape& shape) {
  Bytes bytes;
  const uint32_t stride = shape.nodes() / 4096 | 1;
  for (NodeId node(1); node.value < shape.nodes(); node = node + stride) {
    for (Tree tree; tree.value < shape.links(); ++tree) {
      const Port port = parent_port(shape, NodeId(0), node, tree);
      Writer{bytes}(port, shape.neighbour(node, port));
    }
  }
  return sha256(bytes);
}

}  // namespace

Result<TopologyValidator> TopologyValidator::create(const MeshOptions& options,
                                                    const NodeKeyBytes& secret_key) {
  const Shape& shape = options.shape;
  if (options.self.value >= shape.nodes()) {
    return fail("there is no node {} on a {} torus", options.self, shape.to_string());
  }
  if (options.neighbours.size() != shape.links()) {
    return fail("a node of a {} torus has {} neighbours, and {} are listed", shape.to_string(),
                shape.links(), options.neighbours.size());
  }
  TopologyValidator validator;
  validator.shape_ = shape;
  validator.mine_ = {.tree_rule_version = kTreeRuleVersion,
                     .cluster = options.cluster,
                     .epoch = options.epoch,
                     .shape = shape.to_string(),
                     .trees = fingerprint_trees(shape),
                     .from = options.self};
  INVARIANT(sodium_init() >= 0);
  randombytes_buf(&validator.mine_.run, sizeof validator.mine_.run);
  TRY(validator.set_keys(options, secret_key));
  return validator;
}

Result<PortSet> TopologyValidator::set_keys(const MeshOptions& options,
                                            const NodeKeyBytes& secret_key) {
  const Shape& shape = shape_;
  TopologyValidator next = *this;
  next.pins_.clear();
  for (Port port; port.value < shape.links(); ++port) {
    const std::vector<std::string>& keys = options.neighbours[port.value].public_keys;
    if (keys.size() > kMaxKeysPerPort) {
      return fail("port {} can have at most {} public keys", shape.port_name(port),
                  kMaxKeysPerPort);
    }
    for (const std::string& text : keys) {
      const auto key = parse_node_key(text);
      const auto knock = key.and_then([&](auto& key) { return knock_between(secret_key, key); });
      if (!knock) return fail("a key of port {} is bad: {}", shape.port_name(port), knock.error());
      next.pins_.push_back({port, *key, *knock});
    }
  }
  PortSet changed;
  for (Port port; port.value < shape.links(); ++port)
    changed[port.value] = next.server_name(port) != server_name(port);
  pins_ = std::move(next.pins_);
  return changed;
}

Hello TopologyValidator::hello(Port port) const {
  Hello hello = mine_;
  hello.port = port;
  hello.to = neighbour(port);
  return hello;
}

Result<> TopologyValidator::check(Port port, const NodeKeyBytes& key, const Hello& theirs) const {
  TRY(check_keys_are_distinct(port));
  TRY(check_same_cluster(theirs));
  TRY(check_identity(port, key, theirs));
  return check_their_view(port, theirs);
}

Result<> TopologyValidator::check_level(Level level, const Hello& theirs) const {
  if (theirs.levels.contains(std::max(level, mine_.levels.oldest))) return {};
  const std::string its_release = printable(theirs.release, kMaxNameShown);
  if (theirs.levels.newest < mine_.levels.oldest) {
    return fail(
        "a release that is too old: node {} runs {}, whose highest level is {}, and node {} "
        "supports none below {}; roll 0.4.0 over both, or upgrade every node in one stop",
        theirs.from, its_release, theirs.levels.newest, mine_.from, mine_.levels.oldest);
  }
  if (theirs.levels.newest < level) {
    return fail(
        "a release that is too old: node {} is at level {}, and node {} runs {}, whose highest "
        "level is {}; upgrade it",
        mine_.from, level, theirs.from, its_release, theirs.levels.newest);
  }
  return fail(
      "a release that is too new: node {} is at level {}, and node {} runs {}, whose lowest level "
      "is {}; raise the level under an earlier release first",
      mine_.from, level, theirs.from, its_release, theirs.levels.oldest);
}

Result<> TopologyValidator::check_keys_are_distinct(Port port) const {
  for (const Pin& here : pins_) {
    for (const Pin& there : pins_) {
      if (here.port != port || there.port == port || here.key != there.key) continue;
      return fail(
          "two ports to one neighbour: node {} lists the same key for {} and {}; give each "
          "port its own neighbour's key",
          mine_.from, shape_.port_name(port), shape_.port_name(there.port));
    }
  }
  return {};
}

Result<> TopologyValidator::check_same_cluster(const Hello& theirs) const {
  const NodeId self = mine_.from;
  if (!theirs.is_compatible()) {
    return fail("another protocol version: node {} speaks {} and its peer {}; upgrade the older",
                self, mine_.protocol_version, theirs.protocol_version);
  }
  if (theirs.cluster != mine_.cluster) {
    return fail(
        "another cluster: node {} is in \"{}\" and node {} in \"{}\"; correct the "
        "cluster's name or the neighbour's address",
        self, mine_.cluster, theirs.from, printable(theirs.cluster, kMaxNameShown));
  }
  if (theirs.epoch != mine_.epoch) {
    const auto [stale, current] = std::minmax(mine_.epoch, theirs.epoch);
    return fail("a stale epoch: node {} is still at epoch {}; give it its config for epoch {}",
                stale == mine_.epoch ? self : theirs.from, stale, current);
  }
  if (theirs.shape != mine_.shape) {
    return fail("another shape: node {} has {} and node {} has {}; give both the same shape", self,
                mine_.shape, theirs.from, printable(theirs.shape, kMaxNameShown));
  }
  if (theirs.tree_rule_version != mine_.tree_rule_version || theirs.trees != mine_.trees) {
    return fail(
        "another tree rule: node {} (version {}) and node {} (version {}) build different "
        "trees; run the same release on both",
        self, mine_.tree_rule_version, theirs.from, theirs.tree_rule_version);
  }
  return {};
}

Result<> TopologyValidator::check_identity(Port port, const NodeKeyBytes& key,
                                           const Hello& theirs) const {
  const NodeId expected = neighbour(port);
  const std::optional<Port> key_port = port_of_key(key);
  if (key_port == port && theirs.from == expected) return {};

  const std::string where = fmt::format("port {} of node {}", shape_.port_name(port), mine_.from);
  const std::optional<Port> id_port = port_of_node(theirs.from);
  if (theirs.from == mine_.from) {
    return fail(
        "a duplicated id: the other end of {} also calls itself node {}; correct its id or "
        "that port's address",
        where, theirs.from);
  }
  if (!key_port && theirs.from == expected) {
    return fail(
        "an unknown key: {} is offered {} as node {}'s; sign it into the manifest if it is, or "
        "else find the machine with the duplicated id",
        where, node_key_text(key), expected);
  }
  if (key_port && key_port != id_port) {
    const bool same_axis =
        id_port && shape_.direction(*id_port).axis == shape_.direction(*key_port).axis;
    const char* cause = !id_port ? "it has a wrong or duplicated id, or the key is another node's"
                        : same_axis ? "that axis is flipped in the list of neighbours"
                                    : "two axes are swapped in the list of neighbours";
    return fail(
        "a misplaced neighbour: node {} lists a key for node {} on port {}, but its holder "
        "calls itself node {}; either {}, or it is posing as that node",
        mine_.from, neighbour(*key_port), shape_.port_name(*key_port), theirs.from, cause);
  }
  const std::string belongs =
      id_port ? fmt::format(", which belongs on {}", shape_.port_name(*id_port)) : "";
  return fail(
      "a swapped cable: {} should lead to node {} but leads to node {}{}; correct the "
      "cable or the address",
      where, expected, theirs.from, belongs);
}

// We have the right node. Does it have us in the right place?
Result<> TopologyValidator::check_their_view(Port port, const Hello& theirs) const {
  const Port expected = shape_.opposite(port);
  if (theirs.port == expected && theirs.to == mine_.from) return {};
  if (theirs.port.value >= shape_.links()) return fail("node {} names no port", theirs.from);
  const bool same_axis = shape_.direction(theirs.port).axis == shape_.direction(expected).axis;
  return fail(
      "{}: node {} reaches node {} by its port {}, where it expects node {}; that cable "
      "belongs on its port {}",
      same_axis ? "a flipped axis" : "a swapped cable or axis", theirs.from, mine_.from,
      shape_.port_name(theirs.port), theirs.to, shape_.port_name(expected));
}

std::optional<Port> TopologyValidator::port_of_key(const NodeKeyBytes& key) const {
  const auto pin = std::ranges::find(pins_, key, &Pin::key);
  return pin == pins_.end() ? std::nullopt : std::optional(pin->port);
}

std::optional<Port> TopologyValidator::port_claimed(const Hello& theirs) const {
  if (const auto port = port_of_node(theirs.from)) return port;
  if (theirs.port.value < shape_.links()) return shape_.opposite(theirs.port);
  return std::nullopt;
}

std::string TopologyValidator::server_name(Port port) const {
  std::string name;
  for (const Pin& pin : pins_) {
    if (pin.port == port) name += pin.knock + ".";
  }
  return name + "toruscast";
}

std::optional<Port> TopologyValidator::port_knocked(ByteSpan client_hello) const {
  for (const Pin& pin : pins_) {
    if (as_text(client_hello).find(pin.knock) != std::string_view::npos) return pin.port;
  }
  return std::nullopt;
}

}  // namespace toruscast

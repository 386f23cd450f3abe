#include "broadcast/settings.h"

#include <algorithm>
#include <set>

#include "torus/trees.h"
#include "torus/verifier.h"
#include "wire/end_of_epoch.h"

namespace toruscast {

bool Controller::may_publish(std::string_view topic) const { return topics.contains(topic); }

std::optional<Seq> Controller::retired_after(std::string_view topic) const {
  const auto retired = std::ranges::find(retired_topics, topic, &RetiredTopic::topic);
  return retired == retired_topics.end() ? std::nullopt : retired->last_seq;
}

bool Controller::could_publish(std::string_view topic, Seq seq) const {
  return may_publish(topic) || std::ranges::any_of(retired_topics, [&](const RetiredTopic& old) {
           return old.topic == topic && seq <= old.last_seq.value_or(seq);
         });
}

bool Controller::could_publish(const Entry& entry) const {
  Seq seq = entry.header().first_seq;
  for (const StoredMessage& message : entry.messages()) {
    if (!could_publish(message.topic, seq)) return ended_epoch(entry).has_value();
    ++seq;
  }
  return true;
}

bool Controller::has_ended(uint64_t epoch, const Entry* last) const {
  return last && ended_epoch(*last) == epoch &&
         last->header().first_seq > std::max(cancelled_end, earlier_epoch_end) &&
         generation_of(last->header().incarnation) == generation();
}

bool Controller::belies_receipt(uint64_t epoch, Seq next, const Entry& entry) const {
  const Header& header = entry.header();
  if (earlier_epoch_end < next || header.next_seq() <= earlier_epoch_end) return false;
  return ended_epoch(entry) != epoch - 1 || header.first_seq != earlier_epoch_end ||
         generation_of(header.incarnation) < earlier_epoch_generation;
}

Generation Controller::generation() const {
  return Generation(std::ranges::count_if(
      keys, [](const ControllerKey& key) { return key.starts_after.has_value(); }));
}

Index Controller::fence() const {
  Index last;
  for (const ControllerKey& key : keys) last = key.starts_after ? key.starts_after->index : last;
  return last;
}

bool Controller::is_void(const Entry& entry) const {
  Generation owner;
  for (const ControllerKey& key : keys) {
    if (!key.starts_after) continue;
    if (entry.index() == key.starts_after->index && entry.id() != *key.starts_after) return true;
    if (entry.index() > key.starts_after->index) ++owner;
  }
  // planted: no-fence
  return generation_of(entry.header().incarnation) != owner;
}

bool Controller::has_signed(const Entry& entry, const ClusterId& cluster) const {
  VerifiedSeal none;
  return has_signed(entry, cluster, none);
}

bool Controller::has_signed(const Entry& entry, const ClusterId& cluster, VerifiedSeal& last,
                            const ReceivedMacs* macs) const {
  if (is_void(entry)) return false;
  const Digest& seal = entry.seal_digest();
  const auto by_any_key = [&](auto vouches) {
    Generation generation;
    for (const ControllerKey& key : keys) {
      if (key.starts_after) ++generation;
      if (generation != generation_of(entry.header().incarnation) ||
          entry.header().last_seq() > key.last_seq || !vouches(key)) {
        continue;
      }
      last.digest = seal;
      last.verifier = key.verifier.get();
      return true;
    }
    return false;
  };
  const auto is_known = [&](const ControllerKey& key) {
    // planted: any-mac-is-good
    const auto is_good = [&](const SealMac& mac) { return is_seal_mac(mac, *key.mac_key, seal); };
    // planted: a-checked-seal-holds-for-every-key
    return (last.verifier == key.verifier.get() && last.digest == seal) ||
           (macs && key.mac_key && std::ranges::any_of(*macs, is_good));
  };
  // planted: a-checked-seal-covers-any-entry
  if (by_any_key(is_known)) return entry.is_named_by_seal();
  return by_any_key([&](const ControllerKey& key) {
    ++last.signature_checks;
    return entry.signed_by(cluster, *key.verifier);
  });
}

bool Controller::has_countersigned(const Entry& entry, const ClusterId& cluster) const {
  return std::ranges::any_of(keys, [&](const ControllerKey& key) {
    return std::ranges::any_of(node_keys, [&](const auto& node_key) {
      return entry.countersigned_by(cluster, *key.verifier, *node_key);
    });
  });
}

// Parity goes to the trees of the longest axis, one of which may take the long way round it.
ErasureCoder Settings::coder() const {
  const Port last = shape.port({shape.longest_axis(), -1});
  return ErasureCoder(shape.links(), Tree(static_cast<uint8_t>((last.value + 1) % shape.links())));
}

// The largest shard, and some room for decided copies that the parent has not been told of.
size_t Settings::narrowest_lane_bytes() const {
  return coder().shard_bytes(kMaxEntryBytes) * 4 / 3 + 1;
}

// Two thirds of an even share, which leaves a third for the busy sources.
size_t Settings::least_lane_bytes() const {
  const size_t even = tally_bytes / std::max<size_t>(1, controllers.size() * shape.links());
  return std::clamp(even * 2 / 3, narrowest_lane_bytes(), kMaxLaneBytes);
}

namespace {

Result<> check_controllers(const Settings& settings) {
  std::set<NodeId> nodes;
  std::set<Source> sources;
  for (const Controller& controller : settings.controllers) {
    if (controller.node.value >= settings.shape.nodes()) {
      return fail("controller {} is not a node of {}", controller.node, settings.shape.to_string());
    }
    if (!nodes.insert(controller.node).second || !sources.insert(controller.source).second) {
      return fail("controller {} is listed twice; remove one", controller.node);
    }
    if (controller.keys.empty()) return fail("give controller {} a public key", controller.node);
    for (const ControllerKey& key : controller.keys) {
      if (!key.starts_after || key.starts_after->index <= controller.fence()) continue;
      return fail("list the keys of controller {} in the order of their `starts_after`",
                  controller.node);
    }
    if (settings.port_to(controller.node) && !controller.authenticator) {
      return fail("give this node the keys of the other neighbours of controller {}",
                  controller.node);
    }
  }
  if (nodes.contains(settings.self) && !settings.signer) {
    return fail("node {} is a controller; give it its signing key", settings.self);
  }
  return {};
}

}  // namespace

Result<> check_settings(const Settings& settings) {
  const Shape& shape = settings.shape;
  if (shape.links() == 0) return fail("a torus of one node has no trees; choose a larger shape");
  if (settings.self.value >= shape.nodes()) {
    return fail("{} has no node {}; ids run from 0 to {}", shape.to_string(), settings.self,
                shape.nodes() - 1);
  }
  if (settings.fault_budget > shape.max_fault_budget()) {
    return fail(
        "{} has {} trees, which cannot outvote {} faults; set the fault budget to {} or less",
        shape.to_string(), shape.links(), settings.fault_budget, shape.max_fault_budget());
  }
  TRY(check_controllers(settings));

  const size_t needed =
      settings.narrowest_lane_bytes() * settings.controllers.size() * shape.links();
  if (settings.tally_bytes < needed) {
    return fail("too little memory for {} controllers; allow at least {} MiB more",
                settings.controllers.size(), (needed - settings.tally_bytes) / MiB + 1);
  }

  // Every source's trees are those of node 0, moved.
  if (const auto sound = verify_families(shape, NodeId{0}, family_roots(shape, NodeId{0}));
      !sound) {
    return fail("the trees of {} are not independent ({}); choose another shape", shape.to_string(),
                sound.error());
  }
  return {};
}

}  // namespace toruscast

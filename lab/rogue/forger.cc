#include "lab/rogue/forger.h"

namespace toruscast::lab {
namespace {

// Without the key: bytes that have the form of a signature, so that they are not refused unread.
class Scribbler final : public Signer {
 public:
  Bytes sign(ByteSpan statement) const override {
    const Digest half = sha256(statement);
    Bytes signature(2 * half.size());
    for (size_t i = 0; i < signature.size(); ++i) signature[i] = half[i % half.size()];
    signature.back() &= 0x0f;  // Ed25519 refuses a larger scalar at a glance
    return signature;
  }
};

}  // namespace

EntryPtr forge(const Act& act, const ClusterId& cluster, const Controller& controller,
               const Entry* previous, Index index) {
  Header header{.source = controller.source,
                .index = index,
                .incarnation = Incarnation(1),
                .first_seq = Seq(1)};
  if (previous) {
    header.incarnation = previous->header().incarnation;
    header.first_seq = previous->header().next_seq();
    header.previous = previous->digest();
    header.manifest = previous->header().manifest;
  }
  const auto key = act.stolen_keys.find(controller.source);
  if (key == act.stolen_keys.end())
    return forge(act.gang, cluster, controller, header, Scribbler());
  return forge(act.gang, cluster, controller, header, *key->second);
}

EntryPtr forge(uint64_t gang, const ClusterId& cluster, const Controller& controller,
               const Header& place, const Signer& signer) {
  Header header = place;
  header.count = 1;
  header.ids = {};
  const std::string order = forged_order(gang);
  const std::string topic = controller.topics.empty() ? "routes" : controller.topics.front();
  Bytes body;
  append_message(body, {.topic = topic, .key = kForgedKey, .data = as_bytes(order)});
  return Entry::seal(header, body, cluster, signer);
}

}  // namespace toruscast::lab

#include "consensus/detour.h"

namespace toruscast {
namespace {

// One certificate can set off several more, so it costs its sender more than its size.
constexpr size_t kCostPerCertificateBytes = 16 * KiB;

}  // namespace

RateLimit& allowance_for(Context& context, Port via, const Detour& detour) {
  return context.detours
      .try_emplace({detour.source, via, detour.from, detour.to},
                   RateLimit::per_second(kDetourBytesPerS, kDetourBurstBytes))
      .first->second;
}

bool pay_for(Context& context, Port via, const Detour& detour) {
  RateLimit& limit = allowance_for(context, via, detour);
  if (context.now < limit.available_at()) return false;
  const size_t cost =
      is_frame<Certificate>(detour.frame) ? kCostPerCertificateBytes : kCostPerEntryBytes;
  limit.spend(detour.frame.size() + cost, context.now);
  return true;
}

bool has_detour(const Shape& shape, Port one, Port other) {
  return shape.direction(one).axis != shape.direction(other).axis;
}

void send_detour(Context& context, const Stream& stream, Port via, Port peer, const Frame& frame) {
  if (!context.can_send(via)) return;
  Bytes bytes;
  encode_frame(frame, bytes);
  const Port self = context.settings.shape.opposite(*stream.source_port());
  context.links.send(via, Detour{stream.source(), self, peer, bytes});
}

// This node's port to the controller is also the controller's port to the acceptor opposite.
void send_across(Context& context, const Stream& stream, Port third, const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  const Port opposite = *stream.source_port();
  const Port self = context.settings.shape.opposite(opposite);
  send_detour(context, stream, third, third, Detour{stream.source(), self, opposite, bytes});
}

// A slow link carries less than one way's allowance, and a full queue would drop the frames of all
// ways. So past the link's credit, each way may queue only about one entry in a round trip.
bool DetourForwarder::may_queue(Queued& queued, const LinkCredit& credit) {
  const bool is_under_way = credit.acknowledged() <= queued.from && queued.from < credit.sent();
  if (credit.has_credit() || !is_under_way) queued = {.from = credit.sent()};
  return queued.bytes < LinkCredit::kLeastWindowBytes;
}

bool DetourForwarder::forward(const Controller& controller, Port via, const Detour& detour) {
  const Settings& settings = context_.settings;
  const auto port_to_acceptor = [&](Port acceptor) {
    return settings.port_to(settings.shape.neighbour(controller.node, acceptor));
  };
  const std::optional<Port> out = port_to_acceptor(detour.to);
  if (!out || port_to_acceptor(detour.from) != via) return false;
  Queued& queued = queued_[{detour.source, detour.from, detour.to}];
  if (context_.can_send(*out) && may_queue(queued, context_.links.credit(*out)) &&
      pay_for(context_, via, detour)) {
    queued.bytes += detour.frame.size();
    context_.links.send(*out, detour);
  }
  return true;
}

}  // namespace toruscast

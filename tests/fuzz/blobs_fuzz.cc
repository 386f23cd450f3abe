// One node of a torus spoils the frames about blobs that it sends, and sends any bytes beside them,
// while a compromised controller offers and names whatever it likes. An honest controller's value
// still reaches every other node, and the disk checks that no node commits any other bytes.
#include "tests/blobs/torus.h"
#include "tests/fuzz/choices.h"

using namespace toruscast;
using namespace toruscast::blobs;

namespace {

Bytes spoil(fuzz::Choices& choose, const Bytes& frame) {
  if (choose.rarely()) return choose.bytes(200);
  if (auto status = decode_as<BlobStatus>(frame)) {
    status->holding = choose.near(status->holding);
    status->seq = choose.near(status->seq);
    status->receipts = choose.near(status->receipts);
    for (ChunkNumber& mark : status->marks) mark = choose.near(mark);
    return choose.near(encode_as_frame(*status));
  }
  if (auto request = decode_as<ChunkRequest>(frame)) {
    request->id.ref.size = choose.near(request->id.ref.size);
    request->chunk = choose.near(request->chunk);
    return encode_as_frame(*request);
  }
  if (auto receipt = decode_as<Receipt>(frame)) {
    receipt->sentinel = choose.near(receipt->sentinel);
    receipt->is_stored = !choose.rarely();
    return encode_as_frame(*receipt);
  }
  return choose.near(frame);
}

void misbehave(fuzz::Choices& choose, Torus& torus, const BlobRef& real) {
  const BlobRef ref{choose.near(real.size), choose.near(real.sha256), choose.near(real.table)};
  ByteSpan stamp;
  const Bytes body =
      choose.near(offers_body({}, BlobOffers(choose.below(6), {ref, choose.below(3)})));
  if (const auto offers = read_offers_body(body, stamp)) torus.log_offers(Source(1), *offers);
  if (const auto named = BlobRef::decode(choose.near(ref.encode())); named && choose.flag())
    torus.log_message({Source(1), *named}, choose.below(2), choose.rarely());
}

}  // namespace

FUZZ(input) {
  static const Value value(2 * kChunkBytes + 1, 1);
  fuzz::Choices choose(input);
  Torus torus("3x3");
  const NodeId liar(1 + choose.below(8));
  torus[liar.value].lie = [&](const Bytes& frame) {
    std::vector<Bytes> frames((choose.below(4) + 1) % 4);
    for (Bytes& each : frames) each = spoil(choose, frame);
    return frames;
  };
  const auto outgoing = torus.upload(0, value, /*key=*/1);
  INVARIANT(torus.run(20s, [&] {
    if (choose.rarely()) misbehave(choose, torus, value.ref);
    return outgoing->phase == Outgoing::kSafe && torus.all_hold(outgoing->id);
  }));
  for (uint32_t id = 0; id < 9; ++id) {
    const bool is_near_liar = NodeId(id) == liar || torus.shape.port_to(NodeId(id), liar);
    INVARIANT(is_near_liar || torus[id].bad_frames == 0);
  }
}

#include "lab/rogue/bad_supplier.h"

namespace toruscast::lab {
namespace {

// So many of the smallest entries exceed any credit.
constexpr size_t kEndlessRunEntries = 3000;
constexpr size_t kMostDelayedPieces = 256;

}  // namespace

void BadSupplier::twist(const Act& act, Port port, BulkPiece piece) {
  switch ((piece.session + act.gang) % kLies) {
    case kSpoiledBody: {
      Bytes spoiled(piece.bytes.begin(), piece.bytes.end());
      spoiled.back() ^= 1;
      piece.bytes = spoiled;
      return below_.send(port, piece);
    }
    case kForgedRun:
      return send_forgeries(act, port, piece, 1);
    case kEndlessRun:
      return send_forgeries(act, port, piece, kEndlessRunEntries);
    default:
      if (delayed_.size() < kMostDelayedPieces) delayed_.push_back({port, encode_as_frame(piece)});
  }
}

void BadSupplier::send_forgeries(const Act& act, Port port, const BulkPiece& first, size_t count) {
  if (first.offset > 0) return;
  const Controller& controller = *settings_.controller(first.source);
  EntryPtr entry = first.index > Index(1) ? store_.read(first.source, first.index - 1) : nullptr;
  for (Index index = first.index; count > 0 && below_.has_room(port); --count, ++index) {
    // Signing them all would tire the forger long before its victim.
    const Act keyless{.gang = act.gang};
    entry = forge(index == first.index ? act : keyless, settings_.cluster, controller, entry.get(),
                  index);
    below_.send(port, BulkPiece{first.source, first.session, index,
                                static_cast<uint32_t>(entry->bytes().size()), 0, entry->bytes()});
  }
}

Time BadSupplier::step(Time now) {
  if (!delayed_.empty() && now >= next_trickle_) {
    const auto& [port, frame] = delayed_.front();
    if (below_.has_room(port)) below_.send(port, *decode_as<BulkPiece>(frame));
    delayed_.pop_front();
    next_trickle_ = now + kTrickleInterval;
  }
  // The node inside steps after this, and may hand it a piece before it sleeps.
  return now + kTrickleInterval;
}

}  // namespace toruscast::lab

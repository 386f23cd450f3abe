// Full copies: every tree carries the whole entry.
#include "wire/carrier.h"

#include <algorithm>

namespace toruscast {

Carrier::Carrier(size_t trees) : trees_(trees) {}

size_t Carrier::piece_bytes(size_t entry_bytes) const { return entry_bytes; }

ByteSpan Carrier::cut(const Entry& entry, Tree, Bytes&) const { return entry.bytes(); }

EntryPtr Carrier::rebuild(const Digest& digest, size_t, const Pieces& pieces) const {
  for (ByteSpan piece : pieces) {
    const size_t alike =
        std::ranges::count_if(pieces, [&](ByteSpan other) { return same_bytes(piece, other); });
    if (piece.empty() || alike <= trees_ / 2) continue;
    EntryPtr entry = Entry::decode(Bytes(piece.begin(), piece.end()));
    return entry && entry->digest() == digest && entry->body_matches() ? entry : nullptr;
  }
  return nullptr;
}

}  // namespace toruscast

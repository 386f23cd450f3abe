#include "wire/carrier.h"

namespace toruscast {

EntryPtr Carrier::rebuild(const Digest& digest, size_t, const Pieces& pieces, TreeSet) const {
  for (ByteSpan piece : pieces) {
    if (piece.empty()) continue;
    EntryPtr entry = Entry::decode(Bytes(piece.begin(), piece.end()));
    if (entry && entry->digest() == digest && entry->body_matches()) return entry;
  }
  return nullptr;
}

}  // namespace toruscast

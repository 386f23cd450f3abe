// How the log names a blob: the bytes of a value that is too large for an entry, and that travel
// and are stored beside the log. See docs/guide/large-values.md.
#pragma once

#include <optional>

#include "base/limits.h"
#include "wire/codec.h"
#include "wire/hash.h"

namespace toruscast {

constexpr uint64_t kMaxValueBytes = 1024 * MiB;
// The blobs that one controller may be sending at a time.
constexpr size_t kMaxOffers = 4;

struct BlobRef {
  uint64_t size = 0;
  Digest sha256{};  // of the bytes
  Digest table{};   // of the first page of the table, with which each chunk is checked alone

  bool is_valid() const { return size > kMaxDataBytes && size <= kMaxValueBytes; }
  auto fields() { return std::tie(size, sha256, table); }
  auto operator<=>(const BlobRef&) const = default;

  Bytes encode() const {
    Bytes bytes;
    Writer{bytes}(*this);
    return bytes;
  }
  // Any bytes at all are safe.
  static std::optional<BlobRef> decode(ByteSpan bytes) {
    if (bytes.empty()) return std::nullopt;
    BlobRef ref;
    Reader in(bytes);
    in(ref);
    return in.done() && ref.is_valid() ? std::optional(ref) : std::nullopt;
  }
};

// A controller's request that all nodes fetch a blob ahead of its message.
struct BlobOffer {
  BlobRef ref;
  // Never 0, and new for each offer, so that a receipt for an earlier one cannot be replayed.
  uint64_t ticket = 0;
  // No earlier message names the blob. A node that restarts reads only the end of its log, and
  // could not otherwise tell that it may delete the blob of a publish that has failed.
  bool is_new = false;

  auto fields() { return std::tie(ref, ticket, is_new); }
  bool operator==(const BlobOffer&) const = default;
};
using BlobOffers = std::vector<BlobOffer>;

// The body of an entry without messages, which replaces all the controller's earlier offers.
inline Bytes offers_body(ByteSpan stamp, const BlobOffers& offers) {
  Bytes body;
  Writer{body}(stamp, offers);
  return body;
}

// Nothing if it is no such body. The stamp points into it.
inline std::optional<BlobOffers> read_offers_body(ByteSpan body, ByteSpan& stamp) {
  Reader in(body);
  ByteSpan found;
  BlobOffers offers;
  in(found, offers);
  const auto is_valid = [](const BlobOffer& offer) {
    return offer.ref.is_valid() && offer.ticket != 0;
  };
  if (!in.done() || found.size() > kMaxStampBytes || offers.size() > kMaxOffers ||
      !std::ranges::all_of(offers, is_valid)) {
    return std::nullopt;
  }
  stamp = found;
  return offers;
}

}  // namespace toruscast

#include "wire/id_chain.h"

#include "base/limits.h"
#include "wire/codec.h"
#include "wire/hash.h"

namespace toruscast {
namespace {

ShortDigest short_digest(ByteSpan bytes) {
  const Digest digest = sha256(bytes);
  ShortDigest half;
  Reader{digest}(half);
  return half;
}

}  // namespace

ShortDigest hash_publish_id(std::string_view topic, std::string_view id) {
  constexpr size_t kMostBytes = 2 * sizeof(uint32_t) + kMaxTopicBytes + kMaxPublishIdBytes;
  return short_digest(FixedBuffer<kMostBytes>(topic, id).bytes());
}

// Chains that were begun without content hashes are signed, and must keep their digests.
ShortDigest IdRecord::digest() const {
  FixedBuffer<sizeof(IdRecord)> buffer;
  BasicWriter out(buffer);
  out(seq, id, previous);
  if (content_hash != 0) out(content_hash);
  return short_digest(buffer.bytes());
}

IdRecord IdChain::extend(Seq seq, const ShortDigest& id, uint64_t content_hash) {
  const IdRecord record{seq, id, last, content_hash};
  ++count;
  last = record.digest();
  return record;
}

}  // namespace toruscast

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

ShortDigest IdRecord::digest() const {
  FixedBuffer<sizeof(IdRecord)> buffer;
  BasicWriter out(buffer);
  id_record_fields(out, *this);
  return short_digest(buffer.bytes());
}

IdRecord IdChain::extend(Seq seq, const ShortDigest& id) {
  const IdRecord record{seq, id, last};
  ++count;
  last = record.digest();
  return record;
}

}  // namespace toruscast

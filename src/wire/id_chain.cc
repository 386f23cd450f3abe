#include "wire/id_chain.h"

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
  Bytes bytes;
  bytes.reserve(2 * sizeof(uint32_t) + topic.size() + id.size());
  Writer{bytes}(topic, id);
  return short_digest(bytes);
}

ShortDigest IdRecord::digest() const {
  Bytes bytes;
  bytes.reserve(sizeof(IdRecord));
  Writer out(bytes);
  id_record_fields(out, *this);
  return short_digest(bytes);
}

IdRecord IdChain::extend(Seq seq, const ShortDigest& id) {
  const IdRecord record{seq, id, last};
  ++count;
  last = record.digest();
  return record;
}

}  // namespace toruscast

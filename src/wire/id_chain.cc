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

ShortDigest hash_publish_id(std::string_view id) { return short_digest(as_bytes(id)); }

ShortDigest IdRecord::digest() const {
  Bytes bytes;
  bytes.reserve(sizeof(IdRecord));
  Writer out(bytes);
  id_record_fields(out, *this);
  return short_digest(bytes);
}

IdRecord IdChain::extend(Seq seq, std::string_view publish_id) {
  const IdRecord record{seq, hash_publish_id(publish_id), last};
  ++count;
  last = record.digest();
  return record;
}

}  // namespace toruscast

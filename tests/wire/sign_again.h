#pragma once

#include "wire/codec.h"
#include "wire/entry.h"

namespace toruscast {

// What the thief of a signing key can make of an entry that was sealed alone: the same messages and
// the same countersignature, under another signature.
inline EntryPtr sign_again(const Entry& entry, const ClusterId& cluster, const Signer& stolen) {
  struct Thief final : Signer {
    Bytes sign(ByteSpan statement) const override { return key->sign(statement); }
    Bytes countersign(ByteSpan) const override { return {copied.begin(), copied.end()}; }
    const Signer* key = nullptr;
    ByteSpan copied;
  } thief;
  thief.key = &stolen;
  Reader in(entry.bytes());
  Header header;
  ByteSpan stretch, signature;
  header_fields(in, header);
  in(stretch, thief.copied, signature);
  return Entry::seal(header, in.rest(), cluster, thief);
}

}  // namespace toruscast

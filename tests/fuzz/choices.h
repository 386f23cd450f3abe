// A fuzzer's input, read as a series of choices. Blind bytes would never get past a hash, a
// signature or a checksum, so the fuzzers build what is nearly right and choose what to spoil.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "base/limits.h"
#include "wire/entry.h"

namespace toruscast::fuzz {

class Choices {
 public:
  explicit Choices(ByteSpan input) : input_(input.data(), input.size()) {}

  // After that every choice is the harmless one.
  bool used_up() { return input_.remaining_bytes() == 0; }

  size_t below(size_t count) { return input_.ConsumeIntegralInRange<size_t>(0, count - 1); }
  bool flag() { return input_.ConsumeBool(); }
  bool rarely() { return below(16) == 15; }
  Bytes bytes(size_t at_most) { return input_.ConsumeBytes<uint8_t>(below(at_most + 1)); }

  // Mostly `right`. Otherwise close to it, close to a power of two, or anything.
  template <std::unsigned_integral T>
  T near(T right) {
    switch (below(16)) {
      case 12:
        return right + below(7) - 3;
      case 13:
        return right + below(2048);
      case 14:
        return (uint64_t{2} << below(8 * sizeof(T))) + below(5) - 3;
      case 15:
        return input_.ConsumeIntegral<T>();
      default:
        return right;
    }
  }
  template <class Tag, class T>
  Number<Tag, T> near(Number<Tag, T> right) {
    return Number<Tag, T>(near(right.value));
  }
  Digest near(Digest right) {
    right[0] ^= rarely();
    return right;
  }
  Bytes near(ByteSpan right) {
    Bytes spoilt(right.begin(), right.end());
    if (rarely()) spoilt.resize(near(spoilt.size()) % (kMaxEntryBytes + 2));
    if (rarely()) scribble(spoilt);
    return spoilt;
  }

  void scribble(std::span<uint8_t> on) {
    if (on.empty()) return;
    on = on.subspan(below(on.size()));
    copy_bytes(bytes(std::min<size_t>(on.size(), 16)), on.data());
  }

 private:
  FuzzedDataProvider input_;
};

// Stands in for a real signature, which would take most of the time.
struct HashKey final : Signer, Verifier {
  Bytes sign(ByteSpan statement) const override {
    const Digest digest = sha256(statement);
    return {digest.begin(), digest.begin() + 4};
  }
  Bytes countersign(ByteSpan statement) const override { return sign(statement); }
  bool verify(ByteSpan statement, ByteSpan signature) const override {
    return same_bytes(sign(statement), signature);
  }
};

constexpr ClusterId kCluster{1};

inline Header header_after(Source source, const EntryPtr& previous) {
  if (!previous) return {source, Index{1}, Incarnation{1}, Seq{1}};
  const Header& before = previous->header();
  return {source, before.index + 1, before.incarnation, before.next_seq(), 0, previous->digest()};
}

// Signed, whatever the header says.
inline EntryPtr sealed(Header header, uint32_t messages, size_t data_bytes,
                       std::string_view topic = "routes") {
  Bytes data(data_bytes);
  for (size_t i = 0; i < std::min<size_t>(data_bytes, 512); ++i) data[i * 127 % data_bytes] = i;
  Bytes body;
  for (header.count = 0; header.count < messages; ++header.count) {
    append_message(body, {.topic = topic, .publish_id = "id", .data = data});
  }
  return Entry::seal(header, body, kCluster, HashKey());
}

}  // namespace toruscast::fuzz

#define FUZZ(input)                                                         \
  static void fuzz_one(toruscast::ByteSpan);                                \
  extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) { \
    fuzz_one({data, size});                                                 \
    return 0;                                                               \
  }                                                                         \
  static void fuzz_one(toruscast::ByteSpan input)

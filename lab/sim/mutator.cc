#include "lab/sim/mutator.h"

#include <deque>

#include "wire/codec.h"

namespace toruscast::lab {
namespace {

struct EntryParts {
  explicit EntryParts(ByteSpan entry) {
    Reader in(entry);
    header_fields(in, header);
    in(stretch, countersignature, signature);
    body = in.rest();
  }

  Bytes join() const {
    Bytes bytes;
    Writer out(bytes);
    header_fields(out, header);
    out(stretch, countersignature, signature);
    out.raw(body);
    return bytes;
  }

  Header header;
  ByteSpan stretch;
  ByteSpan countersignature;
  ByteSpan signature;
  ByteSpan body;
};

// Takes a list of fields, as a Reader or a Writer does, and changes one of them. The spans that it
// leaves are valid for as long as it lives.
class Mutator {
 public:
  explicit Mutator(Random& random) : random_(random) {}

  void operator()(auto&&... fields) {
    size_t skipped = random_.below(sizeof...(fields));
    ((skipped-- == 0 ? change(fields) : void()), ...);
  }

 private:
  template <std::unsigned_integral T>
  void change(T& value) {
    const uint64_t old = value;
    value = static_cast<T>(random_.pick(std::array<uint64_t, 10>{
        0, 1, old - 1, old + 1, old + 1, old + random_.below(2 * kWindowEntries),
        old ^ uint64_t{1} << random_.below(8 * sizeof(T)), (uint64_t{1} << 62) - random_.below(2),
        UINT64_MAX - random_.below(2), random_.next()}));
  }
  void change(Varint number) { change(number.value); }
  void change(bool& flag) { flag = !flag; }
  template <class Tag, class T>
  void change(Number<Tag, T>& number) {
    change(number.value);
  }
  template <uint8_t kTag, class T>
  void change(Extension<kTag, T>& extension) {
    change(extension.value);
  }
  template <size_t N>
  void change(std::array<uint8_t, N>& digest) {
    random_.one_in(4) ? digest.fill(0) : flip_a_bit(digest);
  }
  void change(Proofs& proofs) {
    ByteSpan& proof = proofs[random_.below(proofs.size())];
    random_.one_in(2) ? change(proof) : void(proof = random_.pick(proofs));
  }
  void change(Bytes& bytes) { bytes = scribbled(bytes); }
  void change(ByteSpan& bytes) { bytes = kept_.emplace_back(changed(bytes)); }

  // What the bytes hold is told by trying, so that a new frame needs no code here.
  Bytes changed(ByteSpan bytes) {
    if (random_.one_in(8)) return scribbled(bytes);
    if (const EntryPtr entry = Entry::decode_copy(bytes)) return changed_entry(*entry);
    const std::optional<Frame> frame = decode_frame(bytes);
    if (frame && !std::holds_alternative<ServiceFrame>(*frame))
      return mutate_frame(*frame, random_);

    Reader list(bytes);
    ByteSpan first;
    list(first);
    if (!Entry::decode_copy(first)) return scribbled(bytes);
    change(first);
    Bytes result;
    Writer out(result);
    out(first);
    out.raw(list.rest());
    return result;
  }

  Bytes changed_entry(const Entry& entry) {
    if (random_.one_in(4)) return respell_signature(entry);
    EntryParts parts(entry.bytes());
    random_.one_in(2) ? header_fields(*this, parts.header)
                      : (*this)(parts.stretch, parts.countersignature, parts.signature, parts.body);
    return parts.join();
  }

  Bytes scribbled(ByteSpan span) {
    Bytes bytes(span.begin(), span.end());
    switch (bytes.empty() ? 0 : random_.below(8)) {
      case 0:
        bytes.resize(bytes.size() + random_.spread(1, 32));
        break;
      case 1:
        bytes.insert(bytes.begin(), 0);
        break;
      case 2:
        bytes.erase(bytes.begin());
        break;
      case 3:
        bytes.resize(random_.one_in(2) ? 0 : random_.below(bytes.size()));
        break;
      default:
        flip_a_bit(bytes);
    }
    return bytes;
  }

  void flip_a_bit(std::span<uint8_t> bytes) {
    const size_t bit = random_.below(8 * bytes.size());
    bytes[bit / 8] ^= 1 << bit % 8;
  }

  Random& random_;
  std::deque<Bytes> kept_;
};

// An Ed25519 signature ends in a number that counts only modulo the order of the group.
void add_group_order(std::span<uint8_t, 32> number) {
  constexpr std::array<uint8_t, 32> kOrder = {0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58,
                                              0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14,
                                              0,    0,    0,    0,    0,    0,    0,    0,
                                              0,    0,    0,    0,    0,    0,    0,    0x10};
  unsigned sum = 0;
  for (size_t i = 0; i < number.size(); ++i) {
    sum = (sum >> 8) + number[i] + kOrder[i];
    number[i] = static_cast<uint8_t>(sum);
  }
}

}  // namespace

Bytes mutate_frame(Frame frame, Random& random) {
  Mutator mutator(random);
  std::visit([&](auto& kind) { std::apply(mutator, kind.fields()); }, frame);
  Bytes bytes;
  encode_frame(frame, bytes);
  return bytes;
}

Header mutate_header(Header header, Random& random) {
  Mutator mutator(random);
  header_fields(mutator, header);
  header.marks &= Header::kBacklogged | Header::kAwaited;  // or it could not be sealed
  return header;
}

Bytes respell_signature(const Entry& entry) {
  constexpr size_t kEd25519Bytes = 64;
  EntryParts parts(entry.bytes());
  Bytes signature(parts.signature.begin(), parts.signature.end());
  if (signature.size() == kEd25519Bytes) {
    add_group_order(std::span(signature).last<32>());
  } else if (!signature.empty() && signature.front() == 0) {
    signature.erase(signature.begin());
  } else {
    signature.insert(signature.begin(), 0);
  }
  parts.signature = signature;
  return parts.join();
}

Bytes spoil_some_macs(ByteSpan proof, Random& random) {
  constexpr size_t kMacBytes = 16;
  Bytes spoilt(proof.begin(), proof.end());
  for (size_t at = 0; at < spoilt.size(); at += kMacBytes) spoilt[at] ^= random.below(2);
  return spoilt;
}

}  // namespace toruscast::lab

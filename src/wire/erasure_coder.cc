#include "wire/erasure_coder.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

namespace toruscast {
namespace {

using Inputs = std::array<const uint8_t*, kMaxLinks>;

bool is_zeros(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

// One shard as a weighted sum of `inputs` others.
class Sum {
 public:
  Sum(const uint8_t* weights, size_t inputs) : inputs_(static_cast<int>(inputs)) {
    ec_init_tables(inputs_, 1, const_cast<uint8_t*>(weights), tables_.data());
  }
  void operator()(const Inputs& in, uint8_t* out, size_t bytes) const {
    ec_encode_data(static_cast<int>(bytes), inputs_, 1, const_cast<uint8_t*>(tables_.data()),
                   const_cast<uint8_t**>(in.data()), &out);
  }

 private:
  int inputs_;
  std::array<uint8_t, 32 * kMaxLinks> tables_;
};

}  // namespace

// How one majority of the shards gives the data shards.
struct ErasureCoder::Decoder {
  TreeSet from;
  std::vector<Sum> data;  // by shard
};

// The first `majority` shards are the entry itself, cut up and padded with zeros. The rest are rows
// of a Cauchy matrix, so that every majority of the rows can be inverted.
struct ErasureCoder::Code {
  // planted: majority-of-three
  explicit Code(size_t trees) : majority(trees / 2 + 1) {
    Bytes matrix(trees * majority);
    gf_gen_cauchy1_matrix(matrix.data(), static_cast<int>(trees), static_cast<int>(majority));
    for (size_t tree = 0; tree < trees; ++tree)
      shard.emplace_back(&matrix[tree * majority], majority);

    for (unsigned long set = 0; set < 1ul << trees; ++set) {
      if (TreeSet(set).count() != majority) continue;
      Decoder& decoder = decoders.emplace_back(Decoder{set});
      Bytes rows;
      for (size_t tree = 0; tree < trees; ++tree) {
        if (decoder.from[tree])
          std::copy_n(&matrix[tree * majority], majority, back_inserter(rows));
      }
      Bytes inverse(rows.size());
      INVARIANT(gf_invert_matrix(rows.data(), inverse.data(), static_cast<int>(majority)) == 0);
      for (size_t i = 0; i < majority; ++i)
        decoder.data.emplace_back(&inverse[i * majority], majority);
    }
  }

  static const Code& of(size_t trees) {
    static const std::vector<Code> codes = [] {
      std::vector<Code> all;
      for (size_t n = 1; n <= kMaxLinks; ++n) all.emplace_back(n);
      return all;
    }();
    return codes.at(trees - 1);
  }

  size_t majority;
  std::vector<Sum> shard;  // by row
  std::vector<Decoder> decoders;
};

ErasureCoder::ErasureCoder(size_t trees, Tree first_data_tree)
    : code_(Code::of(trees)),
      trees_(trees),
      majority_(code_.majority),
      first_(first_data_tree.value) {
  for (size_t row = 0; row < majority_; ++row) data_trees_.set(tree_of(row).value);
}

ByteSpan ErasureCoder::cut(const Entry& entry, Tree tree, Bytes& scratch) const {
  const ByteSpan bytes = entry.bytes();
  const size_t size = shard_bytes(bytes.size());
  const size_t last = majority_ - 1;
  const size_t row = row_of(tree);
  if (row <= last && (row + 1) * size <= bytes.size()) return bytes.subspan(row * size, size);

  // Scratch holds the last data shard, padded, and then the result.
  if (scratch.size() < 2 * size) scratch.resize(2 * size);
  std::fill(copy_bytes(bytes.subspan(last * size), scratch.data()), &scratch[size], 0);
  if (row == last) return {scratch.data(), size};

  Inputs data;
  for (size_t i = 0; i < last; ++i) data[i] = &bytes[i * size];
  data[last] = scratch.data();
  code_.shard[row](data, &scratch[size], size);
  return {&scratch[size], size};
}

bool ErasureCoder::is_shard_of(const Entry& entry, Tree tree, ByteSpan shard,
                               Bytes& scratch) const {
  const size_t size = shard_bytes(entry.bytes().size());
  if (carries_parity(tree) || shard.size() != size)
    return same_bytes(shard, cut(entry, tree, scratch));
  const ByteSpan rest = entry.bytes().subspan(row_of(tree) * size);
  const size_t unpadded = std::min(size, rest.size());
  return same_bytes(shard.first(unpadded), rest.first(unpadded)) &&
         is_zeros(shard.subspan(unpadded));
}

// A liar may vote for the true digest and alter its shard, and a shard alone cannot be checked. So
// majorities are tried until one hashes right: at most 15 of them with six trees, and usually one.
ErasureCoder::Rebuilt ErasureCoder::rebuild(const Digest& digest, size_t entry_bytes,
                                            const Shards& shards, TreeSet suspects) const {
  Shards rows;
  TreeSet silent;
  TreeSet suspect;
  for (Tree tree; tree.value < trees_; ++tree) {
    const size_t row = row_of(tree);
    rows[row] = shards[tree.value];
    silent[row] = rows[row].empty();
    suspect[row] = suspects[tree.value];
  }
  if (trees_ - silent.count() < majority_) return {};

  for (bool with_suspects : {false, true}) {
    for (const Decoder& decoder : code_.decoders) {
      if ((decoder.from & silent).any() || (decoder.from & suspect).any() != with_suspects)
        continue;
      Bytes bytes = join(decoder, shard_bytes(entry_bytes), rows);
      // The hash does not cover the padding, so a shard that is false only there still serves.
      const bool is_exact = is_zeros(ByteSpan(bytes).subspan(entry_bytes));
      bytes.resize(entry_bytes);
      Rebuilt rebuilt{Entry::decode(std::move(bytes))};
      if (!rebuilt.entry || rebuilt.entry->digest() != digest || !rebuilt.entry->body_matches()) {
        continue;
      }
      for (Tree tree; is_exact && tree.value < trees_; ++tree) {
        rebuilt.proven[tree.value] = decoder.from[row_of(tree)];
      }
      return rebuilt;
    }
  }
  return {};
}

// The data shards of this size, back to back.
Bytes ErasureCoder::join(const Decoder& decoder, size_t size, const Shards& rows) const {
  Inputs chosen;
  for (size_t row = 0, count = 0; count < majority_; ++row) {
    if (decoder.from[row]) chosen[count++] = rows[row].data();
  }
  Bytes bytes;
  bytes.reserve(majority_ * size);
  for (size_t i = 0; i < majority_; ++i) {
    if (decoder.from[i]) {
      bytes.insert(bytes.end(), rows[i].begin(), rows[i].end());
    } else {
      bytes.resize(bytes.size() + size);
      decoder.data[i](chosen, &bytes[i * size], size);
    }
  }
  return bytes;
}

}  // namespace toruscast

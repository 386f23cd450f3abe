// Shards that are missing or false. A true majority gives the entry, and nothing gives another.
#include "tests/fuzz/choices.h"
#include "wire/erasure_coder.h"

using namespace toruscast;
using namespace toruscast::fuzz;

FUZZ(input) {
  Choices choose(input);
  const size_t trees = 1 + choose.below(kMaxLinks);
  const ErasureCoder coder(trees);
  const size_t data_bytes = choose.near(choose.below(256)) % (kMaxDataBytes + 1);
  const EntryPtr truth = sealed(header_after(Source{7}, nullptr), 1, data_bytes);
  const size_t claimed_bytes = 1 + choose.near(truth->bytes().size() - 1) % kMaxEntryBytes;

  std::array<Bytes, kMaxLinks> held;
  Shards shards;
  size_t true_shards = 0;
  Bytes scratch;
  for (Tree tree; tree.value < trees; ++tree) {
    if (choose.flag()) continue;
    const ByteSpan right = coder.cut(*truth, tree, scratch);
    Bytes& shard = held[tree.value] = Bytes(right.begin(), right.end());
    shard.resize(coder.shard_bytes(claimed_bytes));
    if (choose.flag()) choose.scribble(shard);
    shards[tree.value] = shard;
    true_shards += same_bytes(shard, right);
  }

  const auto [rebuilt, proven] = coder.rebuild(truth->digest(), claimed_bytes, shards);
  for (Tree tree; tree.value < trees; ++tree) {
    INVARIANT(!proven[tree.value] || coder.is_shard_of(*truth, tree, shards[tree.value], scratch));
  }
  INVARIANT(!rebuilt || same_bytes(rebuilt->bytes(), truth->bytes()));
  INVARIANT(rebuilt || true_shards <= trees / 2 || claimed_bytes != truth->bytes().size());
}

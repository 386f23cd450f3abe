// Pieces that are missing or false. A true majority gives the entry, and nothing gives another.
#include "tests/fuzz/choices.h"
#include "wire/carrier.h"

using namespace toruscast;
using namespace toruscast::fuzz;

FUZZ(input) {
  Choices choose(input);
  const size_t trees = 1 + choose.below(kMaxLinks);
  const Carrier carrier(trees);
  const size_t data_bytes = choose.near(choose.below(256)) % (kMaxDataBytes + 1);
  const EntryPtr truth = sealed(header_after(Source{7}, nullptr), 1, data_bytes);
  const size_t claimed_bytes = 1 + choose.near(truth->bytes().size() - 1) % kMaxEntryBytes;

  std::array<Bytes, kMaxLinks> held;
  Pieces pieces;
  size_t true_pieces = 0;
  Bytes scratch;
  for (Tree tree; tree.value < trees; ++tree) {
    if (choose.flag()) continue;
    const ByteSpan right = carrier.cut(*truth, tree, scratch);
    Bytes& piece = held[tree.value] = Bytes(right.begin(), right.end());
    piece.resize(carrier.piece_bytes(claimed_bytes));
    if (choose.flag()) choose.scribble(piece);
    pieces[tree.value] = piece;
    true_pieces += same_bytes(piece, right);
  }

  const EntryPtr rebuilt = carrier.rebuild(truth->digest(), claimed_bytes, pieces);
  INVARIANT(!rebuilt || same_bytes(rebuilt->bytes(), truth->bytes()));
  INVARIANT(rebuilt || true_pieces <= trees / 2 || claimed_bytes != truth->bytes().size());
}

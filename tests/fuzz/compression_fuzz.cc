// Compressed data: any bytes as a block, any bytes as data, and a true block spoilt.
#include "tests/fuzz/choices.h"
#include "tests/wire/library_decoder.h"
#include "tests/wire/plain_decoder.h"

using namespace toruscast;
using namespace toruscast::fuzz;

static void check_block(const StoredData& data) {
  if (!data.is_compressed()) return;
  INVARIANT(agrees_with_libzstd(data));
  Bytes dirty(data.size, 0xee);
  INVARIANT(same_bytes(decompress({data.size, data.stored}, dirty), decode_plainly(data)));
}

FUZZ(input) {
  Choices choose(input);
  check_block({static_cast<uint32_t>(choose.below(256) * (choose.rarely() ? 257 : 1)), input});

  Bytes block, scratch;
  const StoredData truth = compress(input, block, static_cast<Compressor>(choose.below(3)));
  INVARIANT(same_bytes(decompress(truth, scratch), input));
  Bytes spoilt = choose.near(truth.stored);
  while (choose.flag()) choose.scribble(spoilt);
  check_block({truth.size, spoilt});
}

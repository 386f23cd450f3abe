// Entries: any bytes, and a true entry spoilt. A spoilt one never passes for the controller's.
#include "tests/fuzz/choices.h"

using namespace toruscast;
using namespace toruscast::fuzz;

static bool is_authentic(Bytes bytes) {
  const EntryPtr entry = Entry::decode(std::move(bytes));
  if (!entry) return false;
  Bytes body;
  Bytes scratch;
  size_t data_bytes = 0;
  for (const StoredMessage& stored : entry->messages()) {
    const MessageView message = decompress(stored, scratch);
    INVARIANT(check_limits(message));
    data_bytes += message.data.size();
    append_stored(body, stored);
  }
  INVARIANT(data_bytes < entry->uncompressed_size() &&
            entry->uncompressed_size() <= kMaxEntryBytes);
  INVARIANT(as_text(entry->bytes()).ends_with(as_text(body)));
  INVARIANT(!entry->follows(entry.get()));
  return entry->body_matches() && entry->signed_by(kCluster, HashKey());
}

FUZZ(input) {
  is_authentic({input.begin(), input.end()});

  Choices choose(input);
  const uint32_t messages = choose.below(4);
  const EntryPtr truth = sealed(header_after(Source{7}, nullptr), messages, choose.below(64));
  Bytes bytes = choose.near(truth->bytes());
  while (choose.flag()) choose.scribble(bytes);
  INVARIANT(is_authentic(bytes) == same_bytes(bytes, truth->bytes()));
}

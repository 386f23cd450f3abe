#include "lab/rogue/stale_state.h"

#include "lab/rogue/forger.h"
#include "state/table.h"

namespace toruscast::lab {

RowsSent falsify(RowsSent page, uint64_t gang, Bytes& scratch) {
  state::Rows rows = *state::decode_rows(page.rows);
  if (rows.empty()) return page;
  const auto victim = std::ranges::min_element(rows, {}, [](auto& row) { return row.second.seq; });
  if (state::Row& row = victim->second; gang % 3 == 0) {
    rows.erase(victim);
  } else {
    row.seq = gang % 3 == 1 ? row.seq - 1 : row.seq + 1'000'000;
    row.hash = sha256(as_bytes(kForgedKey));
  }
  scratch.clear();
  for (const auto& [slot, row] : rows) append_row(scratch, slot, row);
  return {page.source, scratch, page.heard_on, page.complete_until};
}

ValueSent falsify(ValueSent sent, Bytes& scratch) {
  auto value = state::decode_value(sent.value);
  if (!value) return sent;
  value->message.data = StoredData::uncompressed(as_bytes(kForgedKey));
  scratch = encode_value(*value);
  return {sent.source, scratch};
}

}  // namespace toruscast::lab

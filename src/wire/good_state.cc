#include "wire/good_state.h"

#include "base/parse_number.h"

namespace toruscast {

std::string make_good_state_receipt(const EntryId& fence, Seq good_until) {
  constexpr size_t kChecksumBytes = 8;
  const std::string fields = fmt::format("good-state {} {}", to_string(fence), good_until);
  const Digest checksum = sha256(as_bytes(fields));
  return fmt::format("{}:{}", good_until, to_hex(ByteSpan(checksum).first(kChecksumBytes)));
}

std::optional<Seq> read_good_state_receipt(std::string_view receipt, const EntryId& fence) {
  Seq seq;
  if (!parse_number(receipt.substr(0, receipt.find(':')), seq.value)) return std::nullopt;
  return receipt == make_good_state_receipt(fence, seq) ? std::optional(seq) : std::nullopt;
}

}  // namespace toruscast

#include "wire/end_of_epoch.h"

#include "base/parse_number.h"
#include "wire/codec.h"

namespace toruscast {

std::optional<uint64_t> ended_epoch(const Entry& entry) {
  if (entry.header().count != 1) return std::nullopt;
  const StoredMessage message = *entry.messages().begin();
  uint64_t epoch = 0;
  const bool is_end = message.topic == kEndOfEpochTopic && message.data.size == 0 &&
                      message.publish_id.empty() && parse_number(message.key, epoch) &&
                      message.key == std::to_string(epoch);
  return is_end ? std::optional(epoch) : std::nullopt;
}

std::string make_receipt(const ClusterId& cluster, Source source, uint64_t epoch, Seq seq) {
  constexpr size_t kChecksumBytes = 8;
  Bytes fields;
  Writer{fields}(kEndOfEpochTopic, cluster, source, epoch, seq);
  const Digest checksum = sha256(fields);
  return fmt::format("{}:{}:{}", epoch, seq, to_hex(ByteSpan(checksum).first(kChecksumBytes)));
}

std::optional<Seq> read_receipt(std::string_view receipt, const ClusterId& cluster, Source source,
                                uint64_t epoch) {
  const std::string_view rest = receipt.substr(receipt.find(':') + 1);
  Seq seq;
  if (!parse_number(rest.substr(0, rest.find(':')), seq.value) || seq == Seq()) return std::nullopt;
  return receipt == make_receipt(cluster, source, epoch, seq) ? std::optional(seq) : std::nullopt;
}

}  // namespace toruscast

#include "lab/sim/describe.h"

#include "wire/frames.h"

namespace toruscast::lab {
namespace {

std::string brief(const Digest& digest) { return to_hex(ByteSpan(digest).first(3)); }

std::string brief(ByteSpan bytes) {
  const EntryPtr entry = Entry::decode(Bytes(bytes.begin(), bytes.end()));
  return entry ? describe(*entry) : fmt::format("({} bytes)", bytes.size());
}

std::string field(const auto& value) {
  using Type = std::decay_t<decltype(value)>;
  if constexpr (std::is_same_v<Type, Digest> || std::is_same_v<Type, ByteSpan>) {
    return brief(value);
  } else if constexpr (std::is_same_v<Type, ShortDigest>) {
    return to_hex(ByteSpan(value).first(3));
  } else {
    return fmt::format("{}", value);
  }
}

}  // namespace

std::string describe(const Entry& entry) {
  const Header& header = entry.header();
  return fmt::format("[{}/{} @{} seq {}+{} {}]", header.source, header.index, header.incarnation,
                     header.first_seq, header.count, brief(entry.digest()));
}

std::string describe_frame(ByteSpan bytes) {
  static constexpr const char* kNames[] = {
      "Copy",      "Window",  "RangeAdvert",     "Prepare",      "Fetch",       "Lead",
      "Accept",    "Promise", "Fetched",         "Accepted",     "RollCall",    "RollAnswer",
      "Bid",       "Noted",   "RowsWanted",      "RowsSent",     "ValueWanted", "ValueSent",
      "IdsWanted", "IdsSent", "BackfillRequest", "BackfillReply"};
  std::optional<Frame> frame = decode_frame(bytes);
  if (!frame) return "garbage";
  std::string text = frame->index() < std::size(kNames) ? kNames[frame->index()] : "Frame";
  const auto add = [&](const auto&... values) { ((text += " " + field(values)), ...); };
  std::visit([&](auto& kind) { std::apply(add, kind.fields()); }, *frame);
  return text;
}

}  // namespace toruscast::lab

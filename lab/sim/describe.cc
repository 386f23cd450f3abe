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
  } else if constexpr (std::is_same_v<Type, Family>) {
    return value == kOwnFamily ? "own" : fmt::format("spare{}", value);
  } else if constexpr (std::is_same_v<Type, Proofs>) {
    std::string authors = "by";
    for (size_t port = 0; port < value.size(); ++port)
      authors += value[port].empty() ? "" : std::to_string(port);
    return authors;
  } else if constexpr (std::is_same_v<Type, Varint> || requires { value.is_set(); }) {
    return field(value.value);
  } else {
    return fmt::format("{}", value);
  }
}

}  // namespace

std::string describe(const Digest& digest) { return brief(digest); }

std::string describe(const Entry& entry) {
  const Header& header = entry.header();
  return fmt::format("[{}/{} @{} seq {}+{} {}]", header.source, header.index, header.incarnation,
                     header.first_seq, header.count, brief(entry.digest()));
}

const char* frame_name(size_t kind) {
  static constexpr const char* kNames[] = {
      "Copy",          "Retract",     "Window",      "Pull",      "Pulled",
      "RangeAdvert",   "SealMacs",    "Ping",        "Pong",      "BackfillRequest",
      "BackfillReply", "Adopted",     "BulkRequest", "BulkPiece", "Bid",
      "Prepare",       "Recheck",     "Fetch",       "Lead",      "Accept",
      "Certificate",   "Query",       "Release",     "Noted",     "Promise",
      "Rechecked",     "Fetched",     "Accepted",    "Progress",  "Locked",
      "Disowned",      "Detour",      "Poll",        "IdsWanted", "IdsSent",
      "RollCall",      "RollAnswer",  "RowsWanted",  "RowsSent",  "ValueWanted",
      "ValueSent",     "ServiceFrame"};
  static_assert(std::size(kNames) == std::variant_size_v<Frame>);
  return kNames[kind];
}

std::string describe_frame(ByteSpan bytes) {
  std::optional<Frame> frame = decode_frame(bytes);
  if (!frame) return "garbage";
  if (const Detour* detour = std::get_if<Detour>(&*frame)) {
    return fmt::format("Detour {} {}>{} {}", detour->source, detour->from, detour->to,
                       describe_frame(detour->frame));
  }
  if (const Window* window = std::get_if<Window>(&*frame)) {
    return fmt::format("Window {} {} {} {} overdue {}", window->source, field(window->family),
                       window->next, window->lane_bytes, window->overdue);
  }
  if (std::holds_alternative<ServiceFrame>(*frame)) {
    return fmt::format("ServiceFrame {} ({} bytes)", bytes[0], bytes.size());
  }
  std::string text = frame_name(frame->index());
  const auto add = [&](const auto&... values) { ((text += " " + field(values)), ...); };
  std::visit([&](auto& kind) { std::apply(add, kind.fields()); }, *frame);
  return text;
}

}  // namespace toruscast::lab

#include "quorum/ack.h"

namespace toruscast::quorum {
namespace {

// `io` is a Reader or a Writer.
void ack_fields(auto&& io, Ack& ack) {
  uint64_t source = ack.source.value;
  uint8_t packed = ack.sentinel << 1 | uint8_t{ack.has_state};
  io(Varint{source}, packed, Varint{ack.index.value}, Varint{ack.run_start.value}, ack.mac);
  ack.source = Source(static_cast<uint32_t>(source));
  ack.sentinel = packed >> 1;
  ack.has_state = (packed & 1) != 0;
}

}  // namespace

void append_ack(Bytes& acks, Ack ack) { ack_fields(Writer{acks}, ack); }

Ack read_ack(Reader& in) {
  Ack ack;
  ack_fields(in, ack);
  return ack;
}

std::optional<SealMac> mac_of(const Ack& ack, const Digest& entry, const Controller& controller,
                              const Settings& settings) {
  const auto key = controller.ack_keys.find(settings.sentinels[ack.sentinel].node);
  if (key == controller.ack_keys.end()) return std::nullopt;
  // planted: an-ack-counts-under-any-manifest
  const ManifestId manifest = manifest_id(settings);
  // planted: an-ack-counts-without-its-digest
  const FixedBuffer<80> text(entry, ack.source, ack.sentinel, ack.index, ack.run_start,
                             ack.has_state, manifest.version, manifest.digest);
  return short_mac(key->second, text.bytes());
}

}  // namespace toruscast::quorum

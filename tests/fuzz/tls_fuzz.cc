// The TLS record layer after the handshake. Its input is mostly authentic, since a neighbour has
// the key, and blind bytes would never get past a tag.
#include "tests/fuzz/choices.h"
#include "tests/net/tls_rig.h"

using namespace toruscast;

constexpr TrafficSecret kSecret = {1};

static void extend(Bytes& bytes, ByteSpan more) {
  bytes.insert(bytes.end(), more.begin(), more.end());
}

// Whatever is appended, however the socket takes it, and whenever the key changes, all arrives.
static void round_trip(fuzz::Choices& choose) {
  static const Bytes source = pattern(41000);
  TlsWriter writer;
  TlsReader reader(kSecret);
  writer.set_secret(kSecret);
  Bytes sent, received;
  const auto send = [&](size_t room) {
    std::array<iovec, 1> span;
    if (writer.gather(span) == 0) return;
    const ByteSpan bytes(static_cast<uint8_t*>(span[0].iov_base), std::min(room, span[0].iov_len));
    const Result<Bytes> data = feed(reader, bytes);
    INVARIANT(data);
    extend(received, *data);
    writer.mark_sent(bytes.size());
  };
  for (size_t step = 0, updates = 0; step < 16 && !choose.used_up(); ++step) {
    const ByteSpan data = ByteSpan(source).subspan(step, choose.below(choose.flag() ? 300 : 40000));
    writer.append(data);
    extend(sent, data);
    if (choose.rarely() && ++updates <= 8) writer.update_key();
    if (choose.flag()) writer.encrypt();
    send(choose.below(20000));
  }
  writer.encrypt();
  while (writer.queued_bytes() > 0) send(SIZE_MAX);
  INVARIANT(received == sent);
}

// Whatever the records are, the data that comes out is a prefix of the data that was put in them.
static void hostile(fuzz::Choices& choose) {
  TrafficKey key(kSecret);
  Bytes stream, sent;
  const size_t reads = 1 + choose.below(64);
  for (size_t count = 0; count < 32 && !choose.used_up(); ++count) {
    const uint8_t type = choose.near<uint8_t>(tls::kApplicationData - choose.below(3));
    const bool is_update = choose.rarely();
    const Bytes content =
        is_update ? Bytes{tls::kKeyUpdate, 0, 0, 1, choose.near<uint8_t>(0)} : choose.bytes(64);
    if (type == 0) continue;  // It would be padding.
    const Bytes record = forge_record(key, type, content, choose.near<size_t>(0) % 20000);
    if (is_update) key.update();
    if (type == tls::kApplicationData) extend(sent, content);
    extend(stream, choose.near(ByteSpan(record)));
  }
  TlsReader reader(kSecret);
  ByteSpan expected = sent;
  const size_t read_bytes = 1 + stream.size() / reads;
  for (ByteSpan rest = stream; !rest.empty();) {
    const Bytes read(rest.begin(), rest.begin() + std::min(read_bytes, rest.size()));
    rest = rest.subspan(read.size());
    const Bytes data = feed(reader, read).value_or(Bytes());
    INVARIANT(as_text(expected).starts_with(as_text(data)));
    expected = expected.subspan(data.size());
  }
}

FUZZ(input) {
  fuzz::Choices choose(input);
  choose.flag() ? round_trip(choose) : hostile(choose);
}

// The client protocol, both ways. What decodes encodes to the same bytes, less the unknown
// extensions of a reply.
#include <sys/mman.h>

#include "client/shared_frames.h"
#include "tests/fuzz/choices.h"
#include "tests/fuzz/extensions.h"
#include "wire/client_frames.h"
#include "wire/frame_set.h"

using namespace toruscast;

static void expect_framed(ByteSpan stream, ByteSpan frame) {
  INVARIANT(peek_length(stream) == frame.size());
  INVARIANT(same_bytes(stream.subspan(kLengthBytes), frame));
}

// The input is an announcement, and also all that the shared buffer holds after its round.
static void read_shared(ByteSpan input, const reply::InSharedBuffer& place) {
  const size_t bytes = kSharedBufferHeaderBytes + input.size();
  auto* memory = static_cast<uint8_t*>(
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  copy_bytes(input, memory + kSharedBufferHeaderBytes);
  client::SharedFrames frames({memory, bytes});
  if (!frames.turn_to(place)) return;
  INVARIANT(uint64_t{place.offset} + place.bytes <= bytes);
  while (frames.has_more()) {
    const std::optional<ByteSpan> frame = frames.take();
    INVARIANT(!frame || (place.round == 0 && frame->size() < place.bytes));
  }
}

FUZZ(input) {
  if (const auto place = decode_as<reply::InSharedBuffer>(input)) read_shared(input, *place);
  INVARIANT(peek_length(input).has_value() == (input.size() >= kLengthBytes));
  const bool looks_like_publish = is_publish(input);
  if (const auto request = decode_request(input)) {
    INVARIANT(looks_like_publish == std::holds_alternative<request::Publish>(*request));
    Bytes again;
    append_request(again, *request);
    expect_framed(again, input);
  }
  if (const auto reply = decode_reply(input)) {
    Bytes again;
    append_reply(again, *reply);
    const ByteSpan known = ByteSpan(again).subspan(kLengthBytes);
    INVARIANT(decode_reply(known).has_value());
    INVARIANT(peek_length(again) == known.size());
    INVARIANT(fuzz::is_same_but_for_extensions(known, input));
  }
}

// The client protocol, both ways. What decodes encodes to the same bytes, less the unknown
// extensions of a reply.
#include "tests/fuzz/choices.h"
#include "tests/fuzz/extensions.h"
#include "wire/client_frames.h"

using namespace toruscast;

static void expect_framed(ByteSpan stream, ByteSpan frame) {
  INVARIANT(peek_length(stream) == frame.size());
  INVARIANT(same_bytes(stream.subspan(kLengthBytes), frame));
}

FUZZ(input) {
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

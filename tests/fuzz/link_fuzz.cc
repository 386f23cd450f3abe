// A link's byte stream: how it is cut into reads changes no frame, and what decodes encodes to the
// same bytes, less the extensions that are unknown.
#include "net/frame_decoder.h"
#include "net/hello.h"
#include "tests/fuzz/choices.h"
#include "tests/fuzz/extensions.h"
#include "wire/frames.h"

using namespace toruscast;

static std::vector<Bytes> split(ByteSpan stream, size_t read_bytes) {
  FrameDecoder decoder;
  std::vector<Bytes> frames;
  while (!stream.empty() && !decoder.is_broken()) {
    // A copy, so that a frame which points into an earlier read is caught.
    const Bytes read(stream.begin(), stream.begin() + std::min(read_bytes, stream.size()));
    stream = stream.subspan(read.size());
    for (ByteSpan rest = read; const auto frame = decoder.next(rest);) {
      frames.emplace_back(frame->begin(), frame->end());
    }
    decoder.release_memory();
  }
  return frames;
}

static void decode(ByteSpan bytes) {
  if (const auto hello = decode_hello(bytes); hello && hello->is_compatible()) {
    INVARIANT(decode_hello(encode_hello(*hello)) == hello);
    INVARIANT(printable(hello->cluster, 64).find('\n') == std::string::npos);
  }
  if (const auto frame = decode_frame(bytes)) {
    Bytes again;
    encode_frame(*frame, again);
    INVARIANT(fuzz::is_same_but_for_extensions(again, bytes));
    if (again.size() < bytes.size()) decode(again);
  }
}

FUZZ(input) {
  if (input.empty()) return;
  const ByteSpan stream = input.subspan(1);
  const std::vector<Bytes> frames = split(stream, stream.size());
  INVARIANT(frames == split(stream, 1 + input[0]));
  for (const Bytes& frame : frames) decode(frame);
  decode(stream);
}

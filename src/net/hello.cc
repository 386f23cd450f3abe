#include "net/hello.h"

#include "wire/codec.h"

namespace toruscast {

Bytes encode_hello(const Hello& hello) {
  Bytes bytes;
  Writer{bytes}(hello.protocol_version, hello.oldest_protocol_version, hello.tree_rule_version,
                std::string_view(hello.cluster), hello.epoch, std::string_view(hello.shape),
                hello.trees, hello.from, hello.port, hello.to, hello.run, hello.manifest);
  return bytes;
}

std::optional<Hello> decode_hello(ByteSpan bytes) {
  Reader in(bytes);
  Hello hello;
  in(hello.protocol_version);
  // The Hello of a version that is too old need not name a range.
  hello.oldest_protocol_version = hello.protocol_version;
  if (hello.protocol_version >= kOldestProtocolVersion) in(hello.oldest_protocol_version);
  if (!in.ok() || hello.oldest_protocol_version > hello.protocol_version) return std::nullopt;
  if (!hello.is_compatible()) return hello;

  std::string_view cluster, shape;
  in(hello.tree_rule_version, cluster, hello.epoch, shape, hello.trees, hello.from, hello.port,
     hello.to, hello.run, hello.manifest);
  if (!in.done_but_for_extensions()) return std::nullopt;
  hello.cluster = cluster;
  hello.shape = shape;
  return hello;
}

std::string printable(std::string_view text, size_t max_size) {
  std::string safe(text.substr(0, max_size));
  std::ranges::replace_if(
      safe, [](char c) { return c < ' ' || c > '~'; }, '?');
  return safe;
}

}  // namespace toruscast

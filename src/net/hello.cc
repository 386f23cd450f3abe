#include "net/hello.h"

namespace toruscast {

Bytes encode_hello(const Hello& hello) {
  Bytes bytes;
  Writer{bytes}(hello.protocol_version, hello.tree_rule_version, std::string_view(hello.cluster),
                hello.epoch, std::string_view(hello.shape), hello.trees, hello.from, hello.port,
                hello.to, hello.run, hello.manifest, hello.levels.oldest, hello.levels.newest,
                std::string_view(hello.release), hello.answered_links);
  return bytes;
}

std::optional<Hello> decode_hello(ByteSpan bytes) {
  Reader in(bytes);
  Hello hello;
  in(hello.protocol_version);
  if (!in.ok()) return std::nullopt;
  if (!hello.is_compatible()) return hello;

  std::string_view cluster, shape, its_release;
  in(hello.tree_rule_version, cluster, hello.epoch, shape, hello.trees, hello.from, hello.port,
     hello.to, hello.run, hello.manifest, hello.levels.oldest, hello.levels.newest, its_release,
     hello.answered_links);
  if (!in.done_but_for_extensions()) return std::nullopt;
  hello.cluster = cluster;
  hello.shape = shape;
  hello.release = its_release;
  return hello;
}

std::string printable(std::string_view text, size_t max_size) {
  std::string safe(text.substr(0, max_size));
  std::ranges::replace_if(
      safe, [](char c) { return c < ' ' || c > '~'; }, '?');
  return safe;
}

}  // namespace toruscast

#include "wire/key_text.h"

#include <sodium.h>

namespace toruscast {

std::string key_to_text(std::string_view algorithm, ByteSpan key) {
  std::string base64(sodium_base64_ENCODED_LEN(key.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(base64.data(), base64.size(), key.data(), key.size(),
                    sodium_base64_VARIANT_ORIGINAL);
  base64.pop_back();  // the terminator
  return std::string(algorithm) + ":" + base64;
}

std::optional<Bytes> key_from_text(std::string_view algorithm, std::string_view text) {
  if (!text.starts_with(std::string(algorithm) + ":")) return std::nullopt;
  text.remove_prefix(algorithm.size() + 1);
  Bytes key(text.size() + 1);
  size_t size = 0;
  if (sodium_base642bin(key.data(), key.size(), text.data(), text.size(), " \r\n", &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0) {
    return std::nullopt;
  }
  key.resize(size);
  return key;
}

}  // namespace toruscast

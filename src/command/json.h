// Messages as lines of JSON.
#pragma once

#include "base/result.h"
#include "toruscast/client.h"

namespace toruscast::cli {

// A JSON string. Bytes that are not UTF-8 become U+FFFD.
std::string json_string(std::string_view text);

std::string to_base64(std::string_view bytes);

// The member "key". If that cannot hold the exact bytes, "key_base64" follows it.
std::string key_members(std::string_view key);
// `"after":["0:7"],` or nothing.
std::string after_member(const std::vector<std::pair<uint32_t, uint64_t>>& after);

// As one line on standard output. A large value is written piece by piece.
void print_json(const client::Delivery& delivery);

}  // namespace toruscast::cli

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
// `"uid":1000,"published_unix_ms":1800000000000,` with null for what is not known.
std::string origin_members(std::optional<uint32_t> uid, uint64_t published_unix_ms);
// The same for people: `2027-01-15T08:00:00.000Z uid 1000 `, with a dash for what is not known.
std::string origin_text(std::optional<uint32_t> uid, uint64_t published_unix_ms);

// As one line on standard output. A large value is written piece by piece.
void print_json(const client::Delivery& delivery, bool with_origin = false);

}  // namespace toruscast::cli

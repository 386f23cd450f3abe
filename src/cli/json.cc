#include "cli/json.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"

namespace toruscast::cli {
namespace {

using Json = nlohmann::json;

// OpenSSL's decoder is faster, but turns misplaced padding into data.
Result<std::string> from_base64(std::string_view text, const char* name) {
  std::string bytes(text.size(), '\0');
  size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<uint8_t*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0) {
    return fail("\"{}\" is not base64; use the standard alphabet, with padding", name);
  }
  bytes.resize(size);
  return bytes;
}

Result<> take_string(Json& object, const char* name, std::string& into) {
  if (!object[name].is_string()) return fail("the line needs \"{}\" to be a string", name);
  into = std::move(object[name].get_ref<std::string&>());
  return {};
}

// The reverse of key_members().
Result<> take_key(Json& object, std::string& key) {
  if (object["key_base64"].is_null()) return take_string(object, "key", key);
  TRY(take_string(object, "key_base64", key));
  Result<std::string> exact = from_base64(key, "key_base64");
  TRY(exact);
  if (!object["key"].is_null() && object["key"] != Json::parse(json_string(*exact))) {
    return fail(R"("key" and "key_base64" name different keys; remove one of them)");
  }
  key = std::move(*exact);
  return {};
}

}  // namespace

std::string json_string(std::string_view text) {
  return Json(text).dump(-1, ' ', true, Json::error_handler_t::replace);
}

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), as_bytes(bytes).data(),
                  static_cast<int>(bytes.size()));
  return text;
}

std::string key_members(std::string_view key) {
  const std::string text = json_string(key);
  if (Json::parse(text).get_ref<const std::string&>() == key) return R"("key":)" + text;
  return fmt::format(R"("key":{},"key_base64":"{}")", text, to_base64(key));
}

std::string to_json(const client::Delivery& delivery) {
  const client::Message& message = delivery.message;
  return fmt::format(
      R"({{"source":{},"seq":{},{}{}"topic":{},{},"data":"{}"}})", delivery.source, delivery.seq,
      delivery.gap > 0 ? fmt::format(R"("gap":{},)", delivery.gap) : "",
      message.expires_unix_ms > 0 ? fmt::format(R"("expires_unix_ms":{},)", message.expires_unix_ms)
                                  : "",
      json_string(message.topic), key_members(message.key), to_base64(message.data));
}

Result<client::Message> parse_message(std::string_view line) {
  Json object = Json::parse(line, nullptr, false);
  // The parser takes a NUL for the end of its input.
  if (!object.is_object() || line.find('\0') != std::string_view::npos) {
    return fail(
        R"(the line is not a JSON object; write {{"topic": ..., "key": ..., "data": ...}})");
  }
  client::Message message;
  TRY(take_string(object, "topic", message.topic));
  TRY(take_key(object, message.key));
  TRY(take_string(object, "data", message.data));
  if (!object["id"].is_null()) TRY(take_string(object, "id", message.id));
  if (const Json& expiry = object["expires_unix_ms"]; !expiry.is_null()) {
    if (!expiry.is_number_unsigned()) return fail("\"expires_unix_ms\" must be a whole number");
    message.expires_unix_ms = expiry;
  }
  Result<std::string> data = from_base64(message.data, "data");
  TRY(data);
  message.data = std::move(*data);
  return message;
}

}  // namespace toruscast::cli

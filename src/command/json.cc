#include "command/json.h"

#include <fmt/chrono.h>
#include <openssl/evp.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

using Json = nlohmann::json;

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

std::string after_member(const std::vector<std::pair<uint32_t, uint64_t>>& after) {
  std::string member;
  for (const auto& [source, seq] : after)
    member += fmt::format(R"({}"{}:{}")", member.empty() ? R"("after":[)" : ",", source, seq);
  return member.empty() ? member : member + "],";
}

std::string origin_members(std::optional<uint32_t> uid, uint64_t published_unix_ms) {
  return fmt::format(R"("uid":{},"published_unix_ms":{},)", uid ? std::to_string(*uid) : "null",
                     published_unix_ms != 0 ? std::to_string(published_unix_ms) : "null");
}

std::string origin_text(std::optional<uint32_t> uid, uint64_t published_unix_ms) {
  if (published_unix_ms == 0) return "- uid - ";
  return fmt::format("{:%FT%T}.{:03}Z uid {} ", fmt::gmtime(time_t(published_unix_ms / 1000)),
                     published_unix_ms % 1000, uid ? std::to_string(*uid) : "-");
}

void print_json(const client::Delivery& delivery, bool with_origin) {
  const client::Message& message = delivery.message;
  const std::string gap = delivery.gap > 0 ? fmt::format(R"("gap":{},)", delivery.gap) : "";
  std::string targets;
  if (message.to) {
    // `publish --jsonl` refuses a line with these members, since its ids may be of another epoch.
    targets = fmt::format(R"("to":"{}",)", *message.to);
    if (!delivery.is_for_this_node)
      targets += fmt::format(R"("for_this_node":false,"to_epoch":{},)", delivery.to_epoch);
  }
  targets += after_member(message.after);
  if (with_origin && delivery.published_unix_ms != 0)
    targets += origin_members(delivery.uid, delivery.published_unix_ms);
  if (const auto& seqs = delivery.transaction)
    targets += fmt::format(R"("transaction":[{},{}],)", seqs->first, seqs->second);
  // `publish --jsonl` refuses this member too, so that no replay puts the value back into force.
  if (delivery.is_withheld) targets += R"("withheld":true,)";
  // It has no data, so that nothing that reads these lines can take it for an empty value.
  if (delivery.kind == client::Delivery::kDeleted) {
    return print_line(fmt::format(R"({{"source":{},"seq":{},"kind":"deleted",{}{}"topic":{},{}}})",
                                  delivery.source, delivery.seq, targets, gap,
                                  json_string(message.topic), key_members(message.key)));
  }
  std::string line = fmt::format(
      R"({{"source":{},"seq":{},{}{}{}{}{}"topic":{},{},"data":"{})", delivery.source, delivery.seq,
      delivery.kind == client::Delivery::kState ? R"("kind":"state",)" : "", targets,
      delivery.age ? fmt::format(R"("age_ms":{},)", delivery.age->count()) : "", gap,
      message.expires_unix_ms > 0 ? fmt::format(R"("expires_unix_ms":{},)", message.expires_unix_ms)
                                  : "",
      json_string(message.topic), key_members(message.key), to_base64(message.data));
  if (message.file) {
    constexpr size_t kPieceBytes = 96 * KiB;  // a multiple of three, which base64 does not pad
    message.file->for_each_piece(
        [&](std::string_view piece) {
          std::fwrite(line.data(), 1, line.size(), stdout);
          line = to_base64(piece);
        },
        kPieceBytes);
  }
  print_line(line += R"("})");
}

}  // namespace toruscast::cli

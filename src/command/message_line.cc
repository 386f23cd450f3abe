#include "command/message_line.h"

#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/bytes.h"
#include "base/parse_number.h"
#include "command/json.h"
#include "wire/transaction.h"

namespace toruscast::cli {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kMembers[] = {"topic",           "key",  "key_base64", "data",   "id",
                                         "expires_unix_ms", "to",   "put",        "delete", "if",
                                         "approvals",       "after"};
constexpr std::string_view kMembersOfDeliveries[] = {
    "source", "seq", "gap", "kind", "age_ms", "transaction", "uid", "published_unix_ms"};

constexpr std::string_view kTransactionForm =
    R"(write "put": {KEY: BASE64, ...}, "delete": [KEY, ...] and "if": {KEY: SEQ, ...})";

constexpr std::string_view kAfterForm = R"(write "after": ["SOURCE:SEQ", ...], or leave it out)";

// Sees each step of the parser, and stops it with an exception at the first that no message has.
// The finished object would no longer show a member that was given twice.
class MemberCheck {
 public:
  bool operator()(int depth, Json::parse_event_t event, const Json& parsed) {
    using enum Json::parse_event_t;
    if (event == key) depth == 1 ? note(parsed.get_ref<const std::string&>()) : note_key(parsed);
    const bool has_keys = last_ == "put" || last_ == "delete" || last_ == "if";
    if (has_keys && depth > 1 && (event == object_start || event == array_start))
      throw std::invalid_argument(std::string(kTransactionForm));
    if (last_ == "transaction" && depth == 1 && event == array_start) return true;
    if (last_ == "after" && (event == object_start || event == array_start)) {
      if (depth == 1 && event == array_start) return true;
      throw std::invalid_argument(std::string(kAfterForm));
    }
    if (depth == 1 && last_ == "approvals" && event == array_start) return true;
    if (depth > 0 && !has_keys && (event == object_start || event == array_start)) {
      throw std::invalid_argument(
          last_.empty() ? "the line is a list; write each JSON object on a line of its own"
                        : fmt::format("\"{}\" cannot be an object or a list", last_));
    }
    return true;
  }

 private:
  void note_key(const std::string& key) {
    if (!seen_.insert(last_ + " " + key).second)
      throw std::invalid_argument(
          fmt::format("\"{}\" has {} twice; remove one", last_, json_string(key.substr(0, 80))));
  }

  void note(const std::string& name) {
    if (name == "withheld")
      throw std::invalid_argument(
          "the line is a revoked controller's withheld state; leave it out");
    if (std::ranges::count(kMembers, name) + std::ranges::count(kMembersOfDeliveries, name) == 0) {
      throw std::invalid_argument(fmt::format("unknown member {}; remove it, or use one of: {}",
                                              json_string(name.substr(0, 80)),
                                              fmt::join(kMembers, ", ")));
    }
    if (!seen_.insert(name).second) {
      throw std::invalid_argument(fmt::format("the line has \"{}\" twice; remove one", name));
    }
    last_ = name;
  }

  std::set<std::string> seen_;
  std::string last_;
};

auto not_an_object(std::string_view cause) {
  return fail(
      R"(the line is not a JSON object: {}; write {{"topic": ..., "key": ..., "data": ...}})"
      " on one line, in UTF-8, and end it with LF",
      cause);
}

Result<Json> parse_object(std::string_view line) try {
  // The parser would take a NUL for the end of its input.
  if (line.find('\0') != line.npos) return not_an_object("it has NUL bytes, as UTF-16 does");
  Json object = Json::parse(line, MemberCheck());
  if (!object.is_object()) return not_an_object(fmt::format("it is a JSON {}", object.type_name()));
  return object;
} catch (const std::invalid_argument& error) {
  return fail("{}", error.what());
} catch (const Json::exception& error) {
  // The library's text begins with its own error code, and may end with the whole message's data.
  std::string_view cause = error.what();
  cause.remove_prefix(cause.find(' ') + 1);
  return not_an_object(cause.substr(0, std::min<size_t>(cause.find("; last read"), 200)));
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

Result<> take_operations(const Json& object, std::vector<client::Operation>& operations) {
  if (object.contains("key") || object.contains("key_base64") || object.contains("data"))
    return fail(
        R"(a line with "put" or "delete" has its keys and data there; remove "key" and "data")");
  const Json puts = object.value("put", Json::object());
  const Json deletes = object.value("delete", Json::array());
  if (!puts.is_object() || !deletes.is_array() || !std::ranges::all_of(puts, &Json::is_string) ||
      !std::ranges::all_of(deletes, &Json::is_string)) {
    return fail("{}", kTransactionForm);
  }
  for (const Json& key : deletes) operations.push_back(client::Operation::remove(key));
  for (const auto& [key, text] : puts.items()) {
    Result<std::string> data = from_base64(text.get_ref<const std::string&>(), "put");
    TRY(data);
    operations.push_back(client::Operation::put(key, std::move(*data)));
  }
  return {};
}

Result<> take_conditions(const Json& object, client::Message& message) {
  const auto conditions = object.find("if");
  if (conditions == object.end()) return {};
  if (!conditions->is_object()) return fail("{}", kTransactionForm);
  for (const auto& [key, place] : conditions->items()) {
    const bool names_source =
        place.is_string() && place.get<std::string>().find(':') != std::string::npos;
    if (!add_condition(message, key, names_source ? place.get<std::string>() : place.dump()))
      return fail("{}", kTransactionForm);
  }
  return {};
}

Result<> take_prerequisites(const Json& object, client::Message& message) {
  const auto names = object.find("after");
  if (names == object.end()) return {};
  if (!names->is_array() || !std::ranges::all_of(*names, &Json::is_string))
    return fail("{}", kAfterForm);
  for (const Json& name : *names)
    TRY(add_prerequisite(message, name.get_ref<const std::string&>()));
  return {};
}

Result<> take_value(Json& object, client::Message& message) {
  if (object.contains("put") || object.contains("delete"))
    return take_operations(object, message.operations.emplace());
  TRY(take_key(object, message.key));
  if (object["kind"] != "deleted") return take_string(object, "data", message.data);
  if (object.contains("data"))
    return fail(R"(a line of the kind "deleted" has no "data"; remove one of the two)");
  message.operations = {client::Operation::remove(std::exchange(message.key, {}))};
  return {};
}

Result<> take_part(Json& object, std::optional<TransactionPart>& part) {
  const Json& seqs = object["transaction"];
  if (seqs.is_null()) return {};
  for (const char* name : {"put", "delete", "if", "approvals", "to", "expires_unix_ms", "after"}) {
    if (!object[name].is_null()) return fail(R"(a line with "transaction" cannot have "{}")", name);
  }
  if (seqs.size() == 2 && std::ranges::all_of(seqs, &Json::is_number_unsigned) &&
      object["source"].is_number_unsigned() && object["seq"].is_number_unsigned()) {
    part = TransactionPart{object["source"], seqs[0], object["seq"], seqs[1]};
    if (part->first_seq <= part->seq && part->seq <= part->last_seq &&
        part->last_seq - part->first_seq < kMaxOperations)
      return {};
  }
  return fail(R"(leave "source", "seq" and "transaction" as `subscribe` has printed them)");
}

}  // namespace

bool is_blank(std::string_view line) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  return line.find_first_not_of(" \t\r") == line.npos;
}

// OpenSSL's decoder turns misplaced padding into data, so its result must encode to the same text.
Result<std::string> from_base64(std::string_view text, const char* name) {
  std::string joined(text);
  if (text.find('\n') != text.npos || text.find('\r') != text.npos)  // base64(1) wraps its lines
    std::erase_if(joined, [](char letter) { return letter == '\r' || letter == '\n'; });
  std::string bytes(joined.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()),
                                   as_bytes(joined).data(), static_cast<int>(joined.size()));
  const int padding = (joined.ends_with('=') ? 1 : 0) + (joined.ends_with("==") ? 1 : 0);
  bytes.resize(std::max(size - padding, 0));
  if (to_base64(bytes) != joined)
    return fail("\"{}\" is not base64; use the standard alphabet, with padding", name);
  return bytes;
}

bool add_condition(client::Message& message, const std::string& key, std::string_view place) {
  if (const size_t colon = place.find(':'); colon != place.npos) {
    uint32_t source = 0;
    if (!parse_number(place.substr(0, colon), source) ||
        message.if_source.value_or(source) != source)
      return false;
    message.if_source = source;
    place.remove_prefix(colon + 1);
  }
  return parse_number(place, message.only_if.emplace_back(key, 0).second);
}

Result<> add_prerequisite(client::Message& message, std::string_view name) {
  const size_t colon = name.find(':');
  auto& [source, seq] = message.after.emplace_back();
  if (colon != name.npos && parse_number(name.substr(0, colon), source) &&
      parse_number(name.substr(colon + 1), seq))
    return {};
  return fail("{} names no message to wait for; write SOURCE:SEQ, as in 21:1500",
              json_string(name.substr(0, 80)));
}

Result<MessageLine> parse_message(std::string_view line) {
  Result<Json> parsed = parse_object(line);
  TRY(parsed);
  Json& object = *parsed;
  client::Message message;
  TRY(take_string(object, "topic", message.topic));
  TRY(take_conditions(object, message));
  TRY(take_prerequisites(object, message));
  TRY(take_value(object, message));
  if (!object["id"].is_null()) TRY(take_string(object, "id", message.id));
  // Null stands neither for never nor for every node, since it is what a script makes of a value
  // that it lacks.
  if (const auto expiry = object.find("expires_unix_ms"); expiry != object.end()) {
    if (!expiry->is_number_unsigned())
      return fail(R"("expires_unix_ms" must be a whole number; for never, leave it out)");
    message.expires_unix_ms = *expiry;
  }
  if (object.contains("to")) TRY(take_string(object, "to", message.to.emplace()));
  if (const auto approvals = object.find("approvals"); approvals != object.end()) {
    if (!approvals->is_array() || !std::ranges::all_of(*approvals, &Json::is_string))
      return fail(R"("approvals" must be a list, with the text of each approval's file)");
    message.approvals = *approvals;
  }
  Result<std::string> data = from_base64(message.data, "data");
  TRY(data);
  message.data = std::move(*data);
  MessageLine parsed_line{std::move(message), {}};
  TRY(take_part(object, parsed_line.part));
  return parsed_line;
}

}  // namespace toruscast::cli

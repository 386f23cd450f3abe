#include "cli/line_parser.h"

#include <nlohmann/json.hpp>

#include "cli/message_line.h"

namespace toruscast::cli {
namespace {

// The place of the quote that ends a JSON string. If that has yet to come, it is the end of the
// last whole character or escape.
size_t end_of_string(std::string_view text, size_t begin) {
  size_t at = begin;
  while (at < text.size() && text[at] != '"') {
    size_t length = 1;
    if (text[at] == '\\') length = text.substr(at + 1).starts_with('u') ? 6 : 2;
    if (at + length > text.size()) break;
    at += length;
  }
  return at;
}

// The place after the opening quote of the value of the outermost object's member "data".
std::optional<size_t> find_data(std::string_view text) {
  bool follows_name = false;
  for (size_t at = 0, quote = 0; (quote = text.find('"', at)) != text.npos;) {
    const std::string_view between = text.substr(at, quote - at);
    if (at > 0 && between.find_first_of("{[") != text.npos) break;
    if (follows_name && between.find(':') != text.npos) return quote + 1;
    at = end_of_string(text, quote + 1) + 1;
    follows_name = text.substr(quote, at - quote) == R"("data")";
  }
  return std::nullopt;
}

}  // namespace

void LineParser::append(std::string_view piece) {
  if (!outcome_) return;
  text_ += piece;
  if (!file_ && text_.size() > max_text_bytes_) data_begin_ = find_data(text_);
  if (data_begin_) {
    outcome_ = move_data_to_file();
  } else if (text_.size() > max_text_bytes_) {
    outcome_ =
        fail(R"(the line is too long; apart from "data" it may have {} bytes)", max_text_bytes_);
  }
}

Result<> LineParser::move_data_to_file() try {
  if (!file_) file_.emplace();
  const size_t begin = *data_begin_;
  const size_t end = end_of_string(text_, begin);
  const bool is_last = end < text_.size() && text_[end] == '"';
  TRY(decode(std::string_view(text_).substr(begin, end - begin), is_last));
  text_.erase(begin, end - begin);
  if (is_last) data_begin_.reset();
  return {};
} catch (const client::Error& error) {
  return fail("{}", error.what());
}

Result<> LineParser::decode(std::string_view escaped, bool is_last) {
  if (file_->is_too_large()) return {};
  if (escaped.find('\\') == escaped.npos && escaped.find('\r') == escaped.npos) {
    base64_ += escaped;
  } else {
    const auto text = nlohmann::json::parse(fmt::format(R"("{}")", escaped), nullptr,
                                            /*allow_exceptions=*/false);
    if (!text.is_string()) return fail(R"(the line is not a JSON object: "data" is malformed)");
    base64_ += text.get_ref<const std::string&>();
    std::erase_if(base64_, [](char letter) { return letter == '\r' || letter == '\n'; });
  }
  const size_t count = is_last || base64_.empty() ? base64_.size() : (base64_.size() - 1) / 4 * 4;
  const std::string_view whole_groups = std::string_view(base64_).substr(0, count);
  if (!is_last && whole_groups.ends_with('='))
    return fail(R"("data" is not base64: it goes on after its padding)");
  const Result<std::string> bytes = from_base64(whole_groups, "data");
  TRY(bytes);
  file_->append(*bytes);
  base64_.erase(0, count);
  return {};
}

Result<client::Message> LineParser::finish() {
  TRY(outcome_);
  Result<client::Message> message = parse_message(text_);
  if (message && file_) message->file = file_->finish();
  return message;
}

}  // namespace toruscast::cli

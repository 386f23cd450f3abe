// Reads a trace: CSV, as a script or a spreadsheet writes it.
#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/limits.h"
#include "base/parse_number.h"
#include "base/text_file.h"
#include "lab/scenario/traffic.h"

namespace toruscast::lab {
namespace {

using Fields = std::vector<std::string>;

constexpr std::string_view kColumns[] = {"at_us", "source", "topic", "key", "bytes"};

// Commas between double quotes do not split. White space outside quotes is not part of a field.
Result<Fields> split_row(std::string_view row) {
  Fields fields(1);
  std::string spaces;  // held back until it is known that the field goes on
  bool quoted = false;
  for (size_t i = 0; i < row.size(); ++i) {
    if (row[i] == '"') {
      quoted = !quoted;
      if (quoted && i > 0 && row[i - 1] == '"') fields.back() += '"';
    } else if (row[i] == ',' && !quoted) {
      fields.emplace_back();
      spaces.clear();
    } else if (std::isspace(uint8_t(row[i])) && !quoted) {
      if (!fields.back().empty()) spaces += row[i];
    } else {
      fields.back() += std::exchange(spaces, {}) + row[i];
    }
  }
  if (quoted) return fail("a double quote is not closed");
  return fields;
}

Result<Planned> parse_row(const Fields& fields, std::span<const NodeId> controllers) {
  if (fields.size() != std::size(kColumns)) {
    return fail("it has {} fields, and needs {}", fields.size(), fmt::join(kColumns, ","));
  }
  const auto not_a_number = [&](size_t column) {
    return fail("{} is \"{}\"; write a number of 0 or more, with no unit or separator",
                kColumns[column], fields[column]);
  };
  Planned message;
  double at_us = 0;
  if (!parse_number(fields[0], at_us) || !(at_us >= 0)) return not_a_number(0);
  if (at_us >= 1e15) return fail("at_us is {}; count from the start of the run", fields[0]);
  if (!parse_number(fields[1], message.source.value)) return not_a_number(1);
  if (!parse_number(fields[4], message.bytes)) return not_a_number(4);
  message.due = RunTime(std::llround(at_us));
  message.topic = fields[2];
  message.key = fields[3];
  if (std::ranges::count(controllers, NodeId(message.source.value)) == 0) {
    return fail("source {} is not among the controllers", message.source);
  }
  if (std::ranges::count(kTopics, message.topic) == 0) {
    return fail("the topic is \"{}\", and must be one of {}", message.topic,
                fmt::join(kTopics, ", "));
  }
  if (message.bytes > kMaxDataBytes || message.key.size() > kMaxKeyBytes) {
    return fail("a message has at most {} bytes, and a key {}", kMaxDataBytes, kMaxKeyBytes);
  }
  return message;
}

}  // namespace

Result<std::vector<Planned>> parse_trace(std::string_view csv,
                                         std::span<const NodeId> controllers) {
  const Result<std::string_view> text = utf8_text(csv);
  TRY(text);
  std::istringstream lines{std::string(*text)};
  std::vector<Planned> messages;
  bool has_header = false;
  std::string line;
  for (size_t number = 1; std::getline(lines, line); ++number) {
    const Result<Fields> fields = split_row(line);
    if (!fields) return fail("line {}: {}", number, fields.error());
    if (std::ranges::all_of(*fields, &std::string::empty)) continue;
    if (!std::exchange(has_header, true)) {
      if (std::ranges::equal(*fields, kColumns)) continue;
      return fail("line {} must be the header {}, with commas, and is: {}", number,
                  fmt::join(kColumns, ","), line.substr(0, 80));
    }
    Result<Planned> message = parse_row(*fields, controllers);
    if (!message) return fail("line {}: {}", number, message.error());
    if (!messages.empty() && message->due < messages.back().due) {
      return fail("line {}: the trace must be sorted by time", number);
    }
    messages.push_back(std::move(*message));
  }
  if (!has_header) return fail("it is empty, and needs the header {}", fmt::join(kColumns, ","));
  return messages;
}

}  // namespace toruscast::lab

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

// Where a trace has each of kColumns. They may be in any order, and beside others.
class Header {
 public:
  static Result<Header> parse(Fields names) {
    for (std::string& name : names) {
      for (char& c : name) c = char(std::tolower(uint8_t(c)));
    }
    Header header;
    header.width_ = names.size();
    for (const std::string_view column : kColumns) {
      if (std::ranges::count(names, column) != 1) {
        return fail("it must be the header {}, with commas, and have {} once",
                    fmt::join(kColumns, ","), column);
      }
      header.places_.push_back(std::ranges::find(names, column) - names.begin());
    }
    return header;
  }

  // The row's fields in the order of kColumns.
  Result<Fields> select(const Fields& row) const {
    if (row.size() != width_)
      return fail("it has {} fields, and the header has {}", row.size(), width_);
    Fields fields;
    for (const size_t place : places_) fields.push_back(row[place]);
    return fields;
  }

 private:
  size_t width_ = 0;
  std::vector<size_t> places_;
};

Result<Planned> parse_row(const Fields& fields, std::span<const NodeId> controllers) {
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
  std::optional<Header> header;
  std::string line;
  for (size_t number = 1; std::getline(lines, line); ++number) {
    const Result<Fields> fields = split_row(line);
    if (!fields) return fail("line {}: {}", number, fields.error());
    if (std::ranges::all_of(*fields, &std::string::empty)) continue;
    if (!header) {
      const Result<Header> parsed = Header::parse(*fields);
      if (!parsed) return fail("line {}: {}", number, parsed.error());
      header = *parsed;
      continue;
    }
    Result<Planned> message = header->select(*fields).and_then(
        [&](const Fields& selected) { return parse_row(selected, controllers); });
    if (!message) return fail("line {}: {}", number, message.error());
    if (!messages.empty() && message->due < messages.back().due) {
      return fail("line {}: the trace must be sorted by time", number);
    }
    messages.push_back(std::move(*message));
  }
  if (!header) return fail("it is empty, and needs the header {}", fmt::join(kColumns, ","));
  return messages;
}

}  // namespace toruscast::lab

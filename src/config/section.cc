#include "config/section.h"

#include <algorithm>
#include <deque>
#include <set>

#include "base/text_file.h"
#include "config/toml.h"

namespace toruscast {
namespace {

// The parser limits how deep values nest but not how deep dotted keys do, and frees them by
// recursion.
Result<> check_depth(std::string_view toml) {
  size_t line = 1;
  size_t dots = 0;
  for (const char c : toml) {
    if (c == '\n') ++line, dots = 0;
    if (c == '.' && ++dots > Section::kMaxDotsInLine) {
      return fail(
          R"(line {}: too long, with over {} dots; split it. A string in """ may span lines)", line,
          Section::kMaxDotsInLine);
    }
  }
  return {};
}

}  // namespace

struct Section::Table {
  const toml::table& values;
  std::string prefix;  // "log."
  std::set<std::string, std::less<>> known;

  const toml::node* find(std::string_view key) {
    known.emplace(key);
    return values.get(key);
  }
};

struct Section::Document {
  toml::table root;
  toml::table nothing;  // stands in for a table that is missing
  std::deque<Table> tables;
  std::string mistake;
};

Section::Section(std::shared_ptr<Document> document, Table& table)
    : document_(std::move(document)), table_(&table) {}

Result<Section> Section::parse(std::string_view toml) {
  TRY(utf8_text(toml));
  TRY(check_depth(toml));
  toml::parse_result parsed = toml::parse(toml);
  if (!parsed) {
    return fail("line {}: not TOML: {}", parsed.error().source().begin.line,
                parsed.error().description());
  }
  auto document = std::make_shared<Document>();
  document->root = std::move(parsed).table();
  return Section(document, document->tables.emplace_back(Table{document->root}));
}

bool Section::has(std::string_view key) { return table_->find(key) != nullptr; }

bool Section::contains(std::string_view key) const { return table_->values.contains(key); }

bool Section::is_text(std::string_view key) { return has(key) && table_->find(key)->is_string(); }

bool Section::is_empty_list(std::string_view key) {
  return has(key) && table_->find(key)->is_array() && table_->find(key)->as_array()->empty();
}

bool Section::is_octal(std::string_view key) {
  return has(key) && table_->find(key)->is_integer() &&
         table_->find(key)->as_integer()->flags() == toml::value_flags::format_as_octal;
}

std::string Section::text(std::string_view key) {
  const toml::node* node = table_->find(key);
  const std::string text = node && node->is_string() ? node->as_string()->get() : "";
  if (text.empty() || text.find('\0') != std::string::npos) {
    reject(key, "must be a string in quotes, and not an empty one");
  }
  return text;
}

std::string Section::path(std::string_view key) {
  std::string path = text(key);
  if (path.starts_with('~') || path.starts_with('$')) {
    reject(key, fmt::format("begins with {0}, which only a shell expands; write the full path, or "
                            "./{1} if that is really its name",
                            path.front(), path));
  }
  return path;
}

std::vector<std::string> Section::texts(std::string_view key) {
  const toml::node* node = table_->find(key);
  std::vector<std::string> texts;
  if (node && node->is_array() && node->is_homogeneous(toml::node_type::string)) {
    for (const toml::node& item : *node->as_array()) texts.push_back(item.as_string()->get());
  } else {
    reject(key, "must be a list of one or more strings, such as [\"a\", \"b\"]");
  }
  return texts;
}

uint64_t Section::number(std::string_view key, uint64_t least, uint64_t most) {
  const toml::node* node = table_->find(key);
  if (node && node->is_integer() && node->as_integer()->get() >= 0) {
    const uint64_t number = node->as_integer()->get();
    if (number >= least && number <= most) return number;
  }
  reject(key, most == kLargest ? fmt::format("must be a whole number, {} or more", least)
                               : fmt::format("must be a whole number from {} to {}", least, most));
  return least;
}

bool Section::flag(std::string_view key) {
  const toml::node* node = table_->find(key);
  if (node && node->is_boolean()) return node->as_boolean()->get();
  reject(key, "must be true or false");
  return false;
}

Section Section::table(std::string_view key) {
  const toml::node* node = table_->find(key);
  const toml::table* values = node ? node->as_table() : nullptr;
  if (!values) reject(key, fmt::format("must be a table, headed [{}{}]", table_->prefix, key));
  const Table table{values ? *values : document_->nothing,
                    fmt::format("{}{}.", table_->prefix, key)};
  return Section(document_, document_->tables.emplace_back(table));
}

std::vector<Section> Section::tables(std::string_view key) {
  const toml::node* node = table_->find(key);
  std::vector<Section> sections;
  if (!node || !node->is_array_of_tables()) {
    reject(key,
           fmt::format("must be one or more tables, each headed [[{}{}]]", table_->prefix, key));
    return sections;
  }
  for (const toml::node& item : *node->as_array()) {
    const Table table{*item.as_table(), fmt::format("{}{}.", table_->prefix, key)};
    sections.push_back(Section(document_, document_->tables.emplace_back(table)));
  }
  return sections;
}

void Section::reject(std::string_view key, std::string_view complaint) {
  if (!document_->mistake.empty()) return;
  const toml::node* node = table_->find(key);
  const bool has_line = node || !table_->prefix.empty();
  const auto line = (node ? node->source() : table_->values.source()).begin.line;
  document_->mistake = fmt::format("{}`{}{}` {}{}", has_line ? fmt::format("line {}: ", line) : "",
                                   table_->prefix, key, node ? "" : "is missing: it ", complaint);
}

Result<> Section::verdict() const {
  for (const Table& table : document_->tables) {
    for (const auto& [key, value] : table.values) {
      if (table.known.contains(key.str())) continue;
      // A line that is added at the end of a file falls into its last table.
      if (document_->tables.front().known.contains(key.str()) && !value.is_table()) {
        return fail(
            "line {}: `{}` is not a key of the table above it; move it before the first table",
            value.source().begin.line, key.str());
      }
      return fail("line {}: unknown key `{}{}`; remove it, or use one of: {}",
                  value.source().begin.line, table.prefix, key.str(), fmt::join(table.known, ", "));
    }
  }
  if (!document_->mistake.empty()) return tl::unexpected(document_->mistake);
  return {};
}

}  // namespace toruscast

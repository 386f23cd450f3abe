// Typed, checked reading of TOML. The library stays behind this header: it is slow to compile.
#pragma once

#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace toruscast {

// One table of a document. After a mistake it gives defaults and remembers the first one, so a
// parser reads all its keys and then asks once.
class Section {
 public:
  static constexpr uint64_t kLargest = std::numeric_limits<int64_t>::max();
  static constexpr size_t kMaxDotsInLine = 256;

  static Result<Section> parse(std::string_view toml);

  bool has(std::string_view key);
  // Like has(), but the key stays an unknown one.
  bool contains(std::string_view key) const;
  // Each of these complains if the key is missing, or its value is of another kind.
  std::string text(std::string_view key);
  std::string path(std::string_view key);
  std::vector<std::string> texts(std::string_view key);
  uint64_t number(std::string_view key, uint64_t least = 0, uint64_t most = kLargest);
  bool flag(std::string_view key);
  Section table(std::string_view key);
  std::vector<Section> tables(std::string_view key);
  std::vector<Section> tables_if_any(std::string_view key) {
    return has(key) ? tables(key) : std::vector<Section>();
  }
  bool is_text(std::string_view key);
  bool is_empty_list(std::string_view key);
  bool is_octal(std::string_view key);  // whether it is a number that begins with 0o

  // `complaint` goes on from the key's name: "must be even".
  void reject(std::string_view key, std::string_view complaint);

  // A key that nobody asked for, in any section that was read, or else the first mistake. In that
  // order, because a misspelt key is also a missing one.
  Result<> verdict() const;

 private:
  struct Document;
  struct Table;
  Section(std::shared_ptr<Document> document, Table& table);

  std::shared_ptr<Document> document_;
  Table* table_;
};

}  // namespace toruscast

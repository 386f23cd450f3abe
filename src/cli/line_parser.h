// Reads one line of `publish --jsonl` in bounded memory, however much data it has.
#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "client/temporary_file.h"
#include "toruscast/client.h"

namespace toruscast::cli {

// If the line grows long inside its member "data", that string is decoded into a file as it comes,
// and the JSON parser later sees an empty one in its place.
class LineParser {
 public:
  // It holds so much of the line in memory.
  explicit LineParser(size_t max_text_bytes = 1 * MiB) : max_text_bytes_(max_text_bytes) {}

  void append(std::string_view piece);
  Result<client::Message> finish();

 private:
  Result<> move_data_to_file();
  Result<> decode(std::string_view escaped, bool is_last);

  size_t max_text_bytes_;
  std::string text_;
  std::optional<size_t> data_begin_;  // in `text_`, while the rest of it belongs to the data
  std::optional<client::TemporaryFile> file_;
  std::string base64_;  // the last few characters, which may be the padded end
  Result<> outcome_;
};

}  // namespace toruscast::cli

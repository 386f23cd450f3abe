#pragma once

#include <charconv>
#include <string_view>

namespace toruscast {

// False unless all of `text` is a number that fits.
bool parse_number(std::string_view text, auto& number) {
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  return error == std::errc() && stop == end;
}

}  // namespace toruscast

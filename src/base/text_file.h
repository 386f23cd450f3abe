#pragma once

#include <string_view>

#include "base/result.h"

namespace toruscast {

// The text of a file that a user has saved, without the byte order mark of some editors. A parser
// would blame the first line for either of the two mistakes that this names.
inline Result<std::string_view> utf8_text(std::string_view file) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (file.starts_with(kByteOrderMark)) file.remove_prefix(kByteOrderMark.size());
  if (file.find('\0') != file.npos)
    return fail("it has NUL bytes, as UTF-16 does; save it as UTF-8");
  if (const size_t cr = file.find('\r'); cr < file.size() - 1 && file[cr + 1] != '\n') {
    return fail("its lines end in a bare carriage return; save it with LF or CRLF line ends");
  }
  return file;
}

}  // namespace toruscast

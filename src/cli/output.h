#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace toruscast::cli {

// To standard output. A failure shows at the next flush_output().
void print_line(std::string_view line);
Result<> flush_output();

// To standard error, after what has been printed.
void warn(std::string_view sentence);

// Somebody else's bytes, made safe for a terminal.
std::string printable(std::string_view text);

}  // namespace toruscast::cli

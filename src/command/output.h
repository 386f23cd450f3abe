#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace toruscast::cli {

// The caller's pipe may be non-blocking, which is not this process's to change, and stdio drops
// what such a pipe does not take at once. This replaces `stdout` and `stderr` with streams that
// wait instead. They have no fileno(). Call it before anything is printed.
void make_output_wait_for_its_reader();

// To standard output. A failure shows at the next flush_output().
void print_line(std::string_view line);
Result<> flush_output();

// To standard error, after what has been printed.
void warn(std::string_view sentence);

// Somebody else's bytes, made safe for a terminal.
std::string printable(std::string_view text);

}  // namespace toruscast::cli

// The files that options such as --out name.
#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace toruscast::cli {

// A command may create the file, or replace one that is empty or whose text is of the same kind as
// its output. A slip could otherwise destroy a key, the inventory, a link or a device.
// `kind` is for the message, as in "a change".
Result<> check_output_file(const std::filesystem::path& file, std::string_view option,
                           std::string_view kind,
                           const std::function<bool(std::string_view text)>& is_of_kind);

}  // namespace toruscast::cli

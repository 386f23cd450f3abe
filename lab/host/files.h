#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace toruscast::lab {

using Path = std::filesystem::path;

Result<std::string> read_file(const Path& file);
// A reader sees the old contents or the new, never a part.
Result<> replace_file(const Path& file, std::string_view contents);
Result<> remove_tree(const Path& path);
// Writes out all that is dirty on this path's file system, and lets the disk come to rest.
void settle_disk(const Path& path);

}  // namespace toruscast::lab

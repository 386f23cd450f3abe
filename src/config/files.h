// The small files around a node: its config, its keys, its pid.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace toruscast {

Result<std::string> read_small_file(const std::filesystem::path& file);

// The key on the file's one line. Refuses a file that other users could read or replace.
Result<std::string> read_secret_key(const std::filesystem::path& file);

// Readers see the old text or the new, never a part. It is not synced.
Result<> write_small_file(const std::filesystem::path& file, std::string_view text, unsigned mode);

// The same, but it is on the disk when this returns, and a power cut leaves the old text or the
// new.
Result<> replace_durably(const std::filesystem::path& file, std::string_view text, unsigned mode);

// Syncs one file or folder.
Result<> sync_path(const std::filesystem::path& path);

// Makes all that has been written or removed in the folder's file system outlast a power cut.
Result<> sync_file_system(const std::filesystem::path& folder);

}  // namespace toruscast

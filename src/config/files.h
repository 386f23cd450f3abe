// The small files around a node: its config, its keys, its pid.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "base/result.h"

namespace toruscast {

// A manifest file has every change up to the latest renumbering.
constexpr size_t kMaxManifestFileBytes = 64 * MiB;

// Puts the file's name before an error about its content.
template <class T>
Result<T> about_file(const std::filesystem::path& file, Result<T> result) {
  if (result) return result;
  return fail("{}: {}", file.string(), result.error());
}

Result<std::string> read_small_file(const std::filesystem::path& file, size_t max_bytes = 4 * MiB);

// The key on the file's one line. Refuses a file that other users could read or replace.
Result<std::string> read_secret_key(const std::filesystem::path& file);

// The same for a file that has one key or more, each of which begins a line.
Result<std::vector<std::string>> read_secret_keys(const std::filesystem::path& file);

// Readers see the old text or the new, never a part. It is not synced.
Result<> write_small_file(const std::filesystem::path& file, std::string_view text, unsigned mode);

// The same, but it is on the disk when this returns, and a power cut leaves the old text or the
// new.
Result<> replace_durably(const std::filesystem::path& file, std::string_view text, unsigned mode);
// The same for content that `write` puts into an empty file.
using ContentWriter = std::function<Result<>(int fd)>;
Result<> replace_durably(const std::filesystem::path& file, const ContentWriter& write,
                         unsigned mode);

// Like write_small_file() for each, but they are hard links to a few copies. The manifest of 4,096
// hosts would otherwise take 700 MB.
Result<> write_linked_files(std::span<const std::filesystem::path> files, std::string_view text);

// Syncs one file or folder.
Result<> sync_path(const std::filesystem::path& path);

// Makes all that has been written or removed in the folder's file system outlast a power cut.
Result<> sync_file_system(const std::filesystem::path& folder);

}  // namespace toruscast

#include "config/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <sstream>
#include <system_error>

#include "base/fd.h"
#include "base/text_file.h"

namespace toruscast {
namespace {

auto failed_to(std::string_view verb, const std::filesystem::path& file) {
  const std::string why = std::generic_category().message(errno);
  return fail("cannot {} {}: {}", verb, file.string(), why);
}

ContentWriter text_writer(const std::filesystem::path& file, std::string_view text) {
  return [&file, text](int fd) -> Result<> {
    for (std::string_view rest = text; !rest.empty();) {
      const ssize_t written = ::write(fd, rest.data(), rest.size());
      if (written < 0) return failed_to("write", file);
      rest.remove_prefix(written);
    }
    return {};
  };
}

// A draft that fails is removed, since the disk may be full.
Result<> replace_from_draft(const std::filesystem::path& file, const char* suffix, unsigned mode,
                            const ContentWriter& write) {
  const std::string draft = file.string() + suffix;
  ::unlink(draft.c_str());  // One that a crash has left may have another mode.
  const Fd fd(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!fd) return failed_to("write", file);
  Result<> outcome = write(fd.get());
  if (outcome && ::rename(draft.c_str(), file.c_str()) != 0) outcome = failed_to("write", file);
  if (!outcome) ::unlink(draft.c_str());
  return outcome;
}

}  // namespace

Result<std::string> read_small_file(const std::filesystem::path& file, size_t max_bytes) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd) return failed_to("read", file);
  std::string text;
  char chunk[4 * KiB];
  while (text.size() <= max_bytes) {
    const ssize_t got = ::read(fd.get(), chunk, sizeof chunk);
    if (got < 0) return failed_to("read", file);
    if (got == 0) return text;
    text.append(chunk, got);
  }
  return fail("{} is over {} bytes; check that it is the right file", file.string(), max_bytes);
}

Result<std::vector<std::string>> read_secret_keys(const std::filesystem::path& file) {
  struct stat about;
  if (::stat(file.c_str(), &about) != 0) return failed_to("read the key", file);
  if (about.st_mode & (S_IRWXO | S_IWGRP)) {
    return fail("the secret key {0} is open to other users; run: chmod 600 {0}", file.string());
  }
  const Result<std::string> bytes = read_small_file(file);
  TRY(bytes);
  const Result<std::string_view> text = utf8_text(*bytes);
  if (!text) return fail("the secret key {}: {}", file.string(), text.error());
  // No key has white space, so all of it comes from an editor, a template or a wrapped paste.
  std::vector<std::string> keys;
  std::istringstream lines{std::string(*text)};
  for (std::string line; std::getline(lines, line);) {
    std::erase_if(line, [](unsigned char c) { return std::isspace(c); });
    if (line.empty()) continue;
    if (keys.empty() || line.find(':') != line.npos) keys.emplace_back();
    keys.back() += line;
  }
  if (keys.empty()) return fail("the secret key {} is empty; copy it again", file.string());
  return keys;
}

Result<std::string> read_secret_key(const std::filesystem::path& file) {
  const Result<std::vector<std::string>> keys = read_secret_keys(file);
  TRY(keys);
  if (keys->size() > 1) return fail("{} has several keys; give each a file", file.string());
  return keys->front();
}

Result<> write_small_file(const std::filesystem::path& file, std::string_view text, unsigned mode) {
  return replace_from_draft(file, ".new", mode, text_writer(file, text));
}

Result<> replace_durably(const std::filesystem::path& file, std::string_view text, unsigned mode) {
  return replace_durably(file, text_writer(file, text), mode);
}

Result<> replace_durably(const std::filesystem::path& file, const ContentWriter& write,
                         unsigned mode) {
  TRY(replace_from_draft(file, ".next", mode, [&](int fd) -> Result<> {
    TRY(write(fd));
    if (::fsync(fd) != 0) return failed_to("sync", file);
    return {};
  }));
  return sync_path(file.has_parent_path() ? file.parent_path() : ".");
}

Result<> write_linked_files(std::span<const std::filesystem::path> files, std::string_view text) {
  constexpr size_t kLinksToOneCopy = 16'384;  // ext4 allows 65,000
  for (size_t i = 0; i < files.size(); ++i) {
    const size_t copy = i - i % kLinksToOneCopy;
    if (i == copy) {
      TRY(write_small_file(files[i], text, 0644));
      continue;
    }
    const std::string draft = files[i].string() + ".new";
    ::unlink(draft.c_str());
    if (::link(files[copy].c_str(), draft.c_str()) != 0 ||
        ::rename(draft.c_str(), files[i].c_str()) != 0) {
      return failed_to("write", files[i]);
    }
  }
  return {};
}

Result<> sync_path(const std::filesystem::path& path) {
  const Fd fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd || ::fsync(fd.get()) != 0) return failed_to("sync", path);
  return {};
}

Result<> sync_file_system(const std::filesystem::path& folder) {
  const Fd fd(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd || ::syncfs(fd.get()) != 0) return failed_to("sync", folder);
  return {};
}

}  // namespace toruscast

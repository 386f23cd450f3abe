// The names under which the witnesses have known one cursor. See docs/design/cursors.md.
#pragma once

#include <filesystem>
#include <vector>

#include "wire/apply_frames.h"

namespace toruscast::cli {

// Whether the witnesses' version says that a copy of this very file has gone on under another name.
// The file may then be a backup from before a move, or an original that has run none of the copy's
// orders, and nobody can tell which.
bool is_fork_mark(uint64_t witnessed, uint64_t own_version);

// A cursor that may be an old copy goes on so far ahead, that no witness has a later version.
uint64_t leap_past(uint64_t version);

// Turns a cursor's report into one that stores a fork mark for its version under all its names.
request::RegisterCursor to_fork_mark(request::RegisterCursor report);

// A cursor gets a new name when it is moved or copied, or is used by another user.
class CursorNames {
 public:
  // Takes what encode() has given. Anything else counts as no names.
  static CursorNames decode(std::string_view text);
  std::string encode() const;

  // Notes the present name. The file had `loaded_version` when it came to this process.
  void add(const std::filesystem::path& file, const std::string& secret, const Digest& name,
           uint64_t loaded_version);
  // Each name with the version to store under it. After a move that is the cursor's own. If the
  // original may still be in use, it is a fork mark.
  std::vector<std::pair<Digest, uint64_t>> to_report(uint64_t version) const;
  bool is_empty() const { return names_.empty(); }

  // These two are for the start, before add().
  // The file was last used at another path, where there still is one with its secret.
  bool has_left_its_original(const std::filesystem::path& file, const std::string& secret) const;
  // It was last used at this path in another folder, as before a restore or in another container.
  bool has_changed_folder(const std::filesystem::path& file) const;

 private:
  struct Name {
    std::string path;
    Digest digest{};
    // The device and inode of the path's folder. Another container has another folder there.
    std::pair<uint64_t, uint64_t> folder;
    uint64_t left_at = 0;    // the version at which the cursor took another name, or 0
    bool has_moved = false;  // It had left no file behind by then.
    auto fields() { return std::tie(path, digest, folder, left_at, has_moved); }
  };

  std::vector<Name> names_;  // oldest first
};

}  // namespace toruscast::cli

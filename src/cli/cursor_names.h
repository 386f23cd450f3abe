// The names under which the witnesses have known one cursor. See docs/design/cursors.md.
#pragma once

#include <filesystem>
#include <vector>

#include "wire/hash.h"

namespace toruscast::cli {

// Whether the witnesses' version says that a copy of this very file has gone on under another name.
// The file may then be a backup from before a move, or an original that has run none of the copy's
// orders, and nobody can tell which.
bool is_fork_mark(uint64_t witnessed, uint64_t own_version);

// A cursor gets a new name when it is moved or copied, or is used by another user.
class CursorNames {
 public:
  // Takes what encode() has given. Anything else counts as no names.
  static CursorNames decode(std::string_view text);
  std::string encode() const;

  // Notes the present name. The file had `loaded_version` when it came to this process.
  void add(const std::filesystem::path& file, const std::string& secret, const Digest& name,
           uint64_t loaded_version);
  // Each name with the version to store under it. After a move that is the cursor's own, and if the
  // old place is out of sight it is a fork mark. A name whose file still has this secret is left
  // out: the cursor was copied from there, and must not disturb its original.
  std::vector<std::pair<Digest, uint64_t>> to_report(const std::filesystem::path& file,
                                                     const std::string& secret,
                                                     uint64_t version) const;

 private:
  struct Name {
    std::string path;
    Digest digest{};
    // The device and inode of the path's folder. Another container has another folder there.
    std::pair<uint64_t, uint64_t> folder;
    uint64_t left_at = 0;    // the version at which the cursor took another name, or 0
    bool has_moved = false;  // It has been seen to have left no file behind.
    auto fields() { return std::tie(path, digest, folder, left_at, has_moved); }
  };

  std::vector<Name> names_;  // oldest first
};

}  // namespace toruscast::cli

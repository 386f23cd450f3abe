// The names under which the witnesses have known one cursor. See docs/design/cursors.md.
#pragma once

#include <filesystem>
#include <vector>

#include "wire/hash.h"

namespace toruscast::cli {

// A cursor gets a new name when it is moved, or is used by another user.
class CursorNames {
 public:
  // Takes what encode() has given. Anything else counts as no names.
  static CursorNames decode(std::string_view text);
  std::string encode() const;

  void add(const std::filesystem::path& file, const Digest& name);
  // Leaves out the name of a file that still has this secret. The cursor was copied from there, and
  // must not make its original seem old.
  std::vector<Digest> owned_by(const std::filesystem::path& file, const std::string& secret) const;

 private:
  std::vector<std::pair<std::string, Digest>> names_;  // with the path of each, oldest first
};

}  // namespace toruscast::cli

// The name of a cursor, which its file keeps wherever it is moved. See docs/design/cursors.md.
#pragma once

#include <string>
#include <vector>

#include "wire/hash.h"

namespace toruscast::cli {

struct CursorName {
  // Takes what encode() has given, in this release or in 0.3.0. Anything else gives an empty name.
  static CursorName decode(std::string_view encoded);
  std::string encode() const;

  // Takes the node's word on what the witnesses call the cursor. Returns whether they have called
  // it something else so far, because it had another name or another user.
  bool set_digest(const Digest& present);
  // For a file that an earlier release has saved last. That release may have moved it without a
  // trace, so all such files share one former name, which only their secrets tell apart.
  void add_name_of_converted_files();

  // What `status` and the results call the cursor.
  std::string text;
  // What the witnesses call it, which also covers its user. It is zeros until the node has said.
  Digest digest{};
  // What they have called it before, oldest first. The cursor goes on raising those records, or
  // they would vouch for its backups.
  std::vector<Digest> former_digests;
  // Release 0.3.0 has parted it from an original, which may still be in use as a second cursor.
  bool is_parted_copy = false;
};

}  // namespace toruscast::cli

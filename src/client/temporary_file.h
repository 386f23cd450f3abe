#pragma once

#include "base/fd.h"
#include "toruscast/value_file.h"

namespace toruscast::client {

// A nameless file in $TMPDIR or /var/tmp, for a value whose size is not known until all of it has
// been read. Each function throws Error if the disk fails.
class TemporaryFile {
 public:
  TemporaryFile();
  void append(std::string_view bytes);
  // It is already too large to be published, so the rest need not be kept.
  bool is_too_large() const;
  std::shared_ptr<const ValueFile> finish() { return std::make_shared<ValueFile>(file_.release()); }

 private:
  [[noreturn]] void give_up() const;

  std::string folder_;
  Fd file_;
  uint64_t size_ = 0;
};

}  // namespace toruscast::client

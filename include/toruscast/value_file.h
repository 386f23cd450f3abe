// A value that is in a file, so that it need not be in memory. See docs/guide/large-values.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace toruscast::client {

// Any number of threads may use one. Each function throws client::Error if a file fails.
class ValueFile {
 public:
  // What cannot be read twice, such as a pipe, is copied to a nameless file in $TMPDIR or /var/tmp.
  // The copy ends just past the largest size that can be published.
  static std::shared_ptr<const ValueFile> open(const std::string& path);
  // The same for `head` and all that is left to read from `fd`, which stays the caller's.
  static std::shared_ptr<const ValueFile> from_descriptor(int fd, std::string_view head = {});
  // A copy of the bytes, in memory.
  static std::shared_ptr<const ValueFile> from_bytes(std::string_view bytes);

  // Takes over the descriptor of a regular file.
  explicit ValueFile(int fd);
  ValueFile(const ValueFile&) = delete;
  ValueFile& operator=(const ValueFile&) = delete;
  ~ValueFile();

  // The file is exactly the value. Nothing here uses or moves the descriptor's position.
  int fd() const { return fd_; }
  uint64_t size() const { return size_; }

  // Fewer bytes only at the end. By default, all of the value.
  std::string read(uint64_t offset = 0, uint64_t count = UINT64_MAX) const;
  // Shows the value in order, in pieces of `piece_bytes` and a last one that may be shorter. If the
  // file has changed since it was opened, it throws in place of showing the last.
  void for_each_piece(const std::function<void(std::string_view)>& show,
                      size_t piece_bytes = 1 << 17) const;
  void write_to(int fd) const;

 private:
  int fd_;
  uint64_t size_ = 0;
  int64_t modified_ns_ = 0;
};

}  // namespace toruscast::client

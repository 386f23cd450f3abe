// A real directory.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <filesystem>
#include <optional>
#include <system_error>
#include <tuple>

#include "base/fd.h"
#include "log/disk.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

tl::unexpected<std::string> os_error(std::string_view action, const fs::path& path) {
  const int error = errno;
  return fail("cannot {} {}: {}", action, path.string(), std::generic_category().message(error));
}

using FileIdentity = std::tuple<uint32_t, uint32_t, uint64_t>;  // the device and the inode

// Of `fd` itself, if the path is empty. Asking for no timestamps spares the next write an update.
std::optional<FileIdentity> identity_of(int fd, const char* path) {
  struct statx file;
  if (::statx(fd, path, AT_EMPTY_PATH, STATX_INO, &file) != 0) return {};
  return FileIdentity(file.stx_dev_major, file.stx_dev_minor, file.stx_ino);
}

// Reads go through the page cache. write() goes round it where the file system allows: a commit is
// then one system call, and a busy log does not push the jobs' files out of memory. The kernel
// drops the cached pages under a direct write when it completes, so reads see no stale ones.
class PosixFile final : public File {
 public:
  PosixFile(fs::path path, Fd fd, FileIdentity identity, Access access)
      : path_(std::move(path)),
        directory_(path_.parent_path() / ""),
        fd_(std::move(fd)),
        identity_(identity),
        access_(access) {}

  ~PosixFile() override {
    if (dropped_until_ > 0) ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  Result<uint64_t> size() override {
    struct stat status;
    if (::fstat(fd_.get(), &status) != 0) return os_error("examine", path_);
    return status.st_size;
  }

  Result<size_t> read(uint64_t offset, std::span<uint8_t> into) override {
    size_t done = 0;
    while (done < into.size()) {
      const ssize_t got = ::pread(fd_.get(), &into[done], into.size() - done, offset + done);
      if (got == 0) break;
      if (got < 0 && errno != EINTR) return os_error("read", path_);
      if (got > 0) done += got;
    }
    if (access_ == Access::kReadOnly) drop_cache_behind(offset + done);
    return done;
  }

  void prefetch(uint64_t offset, uint64_t size) override {
    ::posix_fadvise(fd_.get(), offset, size, POSIX_FADV_WILLNEED);
  }

  void stop_reading_ahead() override { ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_RANDOM); }

  void evict(uint64_t offset, uint64_t size) override {
    ::posix_fadvise(fd_.get(), offset, size, POSIX_FADV_DONTNEED);
  }

  bool is_cached(uint64_t offset) override {
    uint8_t byte;
    const iovec into{&byte, 1};
    return ::preadv2(fd_.get(), &into, 1, offset, RWF_NOWAIT) >= 0 || errno != EAGAIN;
  }

  Result<> write(uint64_t offset, ByteSpan bytes) override {
    if (!std::exchange(tried_direct_, true)) open_direct();
    return write_all(offset, bytes, /*is_direct=*/true);
  }

  // The write-back begins at once. An error in it is left for sync() to report.
  Result<> write_cached(uint64_t offset, ByteSpan bytes) override {
    needs_sync_ = true;
    TRY(write_all(offset, bytes, /*is_direct=*/false));
    ::sync_file_range(fd_.get(), offset, bytes.size(), SYNC_FILE_RANGE_WRITE);
    return {};
  }

  Result<> sync() override {
    if (!std::exchange(needs_sync_, false) && direct_) return {};  // O_DSYNC has done it
    if (::fdatasync(fd_.get()) == 0) return {};
    const auto error = os_error("sync", path_);
    // Linux now calls those pages clean. The next start must not believe that they are on disk.
    ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED);
    return error;
  }

  int synced_descriptor() const override { return needs_sync_ ? -1 : direct_.get(); }

  Result<> resize(uint64_t size) override {
    needs_sync_ = true;
    if (::ftruncate(fd_.get(), size) != 0) return os_error("resize", path_);
    return {};
  }

  void allocate(uint64_t offset, uint64_t size) override {
    if (::fallocate(fd_.get(), 0, offset, size) == 0 || errno != EOPNOTSUPP) needs_sync_ = true;
  }

  // By the whole path, and not through the directory's descriptor, which follows a rename. An open
  // file's inode number is never reused.
  Result<> check_name(const std::string& name) override {
    const std::string path = directory_ + name;
    const auto named = identity_of(AT_FDCWD, path.c_str());
    if (!named) return os_error("find", path);
    if (*named != identity_) return fail("{} is now another file", path);
    return {};
  }

 private:
  Result<> write_all(uint64_t offset, ByteSpan bytes, bool is_direct) {
    while (!bytes.empty()) {
      const Fd& to = is_direct && direct_ ? direct_ : fd_;
      const ssize_t put = ::pwrite(to.get(), bytes.data(), bytes.size(), offset);
      if (put >= 0) {
        bytes = bytes.subspan(put);
        offset += put;
      } else if (errno == EINVAL && &to == &direct_) {
        direct_ = Fd();  // refused for its alignment, before anything was written
      } else if (errno != EINTR) {
        return os_error("write", path_);
      }
    }
    return {};
  }

  // A tool that goes through a whole log should not fill the machine's memory with it.
  void drop_cache_behind(uint64_t offset) {
    constexpr uint64_t kStep = 2 * MiB;
    const uint64_t until = (std::max(offset, kStep) / kStep - 1) * kStep;
    if (until > std::exchange(dropped_until_, until)) {
      ::posix_fadvise(fd_.get(), 0, until, POSIX_FADV_DONTNEED);
    }
  }

  void open_direct() {
    if (access_ == Access::kReadOnly) return;
    direct_ = Fd(::open(path_.c_str(), O_WRONLY | O_DIRECT | O_DSYNC | O_CLOEXEC));
  }

  fs::path path_;          // as it was opened
  std::string directory_;  // with its last slash
  Fd fd_;
  FileIdentity identity_;
  Access access_;
  uint64_t dropped_until_ = 0;
  Fd direct_;
  bool tried_direct_ = false;
  bool needs_sync_ = false;
};

class PosixDisk final : public Disk {
 public:
  PosixDisk(fs::path path, Fd directory, Access access)
      : path_(std::move(path)), directory_(std::move(directory)), access_(access) {}

  Result<std::vector<std::string>> list() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator file(path_, error), end; file != end; file.increment(error)) {
      names.push_back(file->path().filename());
    }
    if (error) return fail("cannot list {}: {}", path_.string(), error.message());
    return names;
  }

  Result<std::shared_ptr<File>> open(const std::string& name) override {
    return open_with(name, access_ == Access::kReadOnly ? O_RDONLY : O_RDWR);
  }

  Result<std::shared_ptr<File>> create(const std::string& name) override {
    TRY(check_writable());
    return open_with(name, O_RDWR | O_CREAT | O_EXCL);
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    TRY(check_writable());
    if (::renameat(directory_.get(), from.c_str(), directory_.get(), to.c_str()) == 0) return {};
    return os_error("rename", path_ / from);
  }

  Result<> remove(const std::string& name) override {
    TRY(check_writable());
    if (::unlinkat(directory_.get(), name.c_str(), 0) == 0) return {};
    return os_error("remove", path_ / name);
  }

  Result<> sync_directory() override {
    if (::fsync(directory_.get()) == 0) return {};
    return os_error("sync", path_);
  }

  std::optional<uint64_t> free_bytes() override {
    struct statvfs disk;
    if (::fstatvfs(directory_.get(), &disk) != 0 || disk.f_blocks == 0) return std::nullopt;
    return uint64_t{disk.f_bavail} * disk.f_frsize;
  }

  std::optional<uint64_t> size_bytes() override {
    struct statvfs disk;
    if (::fstatvfs(directory_.get(), &disk) != 0) return std::nullopt;
    return uint64_t{disk.f_blocks} * disk.f_frsize;
  }

 private:
  Result<std::shared_ptr<File>> open_with(const std::string& name, int flags) {
    Fd fd(::openat(directory_.get(), name.c_str(), flags | O_CLOEXEC, 0640));
    if (!fd) return os_error("open", path_ / name);
    const auto identity = identity_of(fd.get(), "");
    if (!identity) return os_error("examine", path_ / name);
    return std::make_shared<PosixFile>(path_ / name, std::move(fd), *identity, access_);
  }

  Result<> check_writable() const {
    if (access_ == Access::kReadWrite) return {};
    return fail("{} is open for reading only", path_.string());
  }

  fs::path path_;
  Fd directory_;
  Access access_;
};

Fd open_as_directory(const fs::path& path) {
  return Fd(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// A new directory is durable only once its parent is synced.
Result<> make_directory(const fs::path& path) {
  if (::access(path.c_str(), F_OK) == 0 || !path.has_relative_path()) return {};
  TRY(make_directory(path.parent_path()));
  if (::mkdir(path.c_str(), 0750) != 0 && errno != EEXIST) return os_error("create", path);
  const Fd parent = open_as_directory(path / "..");
  if (!parent || ::fsync(parent.get()) != 0) return os_error("sync the parent of", path);
  return {};
}

}  // namespace

Result<std::unique_ptr<Disk>> open_directory(const std::string& path, Access access) {
  if (access == Access::kReadWrite) TRY(make_directory(path));
  Fd directory = open_as_directory(path);
  if (!directory) return os_error("open the data directory", path);
  if (access == Access::kReadWrite && ::flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return os_error("lock", path);
    return fail("{} is in use by another process: stop that one, or choose another data directory",
                path);
  }
  return std::make_unique<PosixDisk>(path, std::move(directory), access);
}

}  // namespace toruscast

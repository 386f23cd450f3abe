#include "toruscast/value_file.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <system_error>

#include "client/connection.h"
#include "client/open_value.h"
#include "client/read_value.h"
#include "client/temporary_file.h"

namespace toruscast::client {
namespace {

constexpr const char* kFileChanged = "the value's file has changed while it was being read";

[[noreturn]] void throw_errno(const std::string& action, const std::string& advice = "") {
  throw Error("cannot " + action + ": " + std::generic_category().message(errno) + advice);
}

std::pair<uint64_t, int64_t> size_and_time(int fd) {
  struct stat about {};
  ::fstat(fd, &about);
  return {about.st_size, about.st_mtim.tv_sec * uint64_t{1'000'000'000} + about.st_mtim.tv_nsec};
}

// The descriptor may be non-blocking, which is not this library's to change.
bool should_retry(int fd, short event) {
  pollfd wanted{.fd = fd, .events = event};
  if (errno != EAGAIN) return errno == EINTR;
  ::poll(&wanted, 1, -1);
  return true;
}

bool write_all(int fd, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(fd, bytes.data(), bytes.size());
    if (count < 0 && !should_retry(fd, POLLOUT)) return false;
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return true;
}

void read_at(int fd, uint64_t offset, std::string& into) {
  for (size_t done = 0; done < into.size();) {
    const ssize_t count =
        ::pread(fd, &into[done], into.size() - done, static_cast<off_t>(offset + done));
    if (count == 0) throw Error(kFileChanged);
    if (count < 0 && errno != EINTR) throw_errno("read the value's file");
    done += std::max<ssize_t>(count, 0);
  }
}

// False at the end of the input.
bool read_more(int input, std::string& buffer) {
  char piece[64 * KiB];
  ssize_t count = 0;
  while ((count = ::read(input, piece, sizeof piece)) < 0) {
    if (!should_retry(input, POLLIN)) throw_errno("read the input");
  }
  buffer.append(piece, count);
  return count > 0;
}

void copy_input(int input, std::string buffer, Message& message) {
  while (buffer.size() <= kMaxDataBytes) {
    if (read_more(input, buffer)) continue;
    message.data = std::move(buffer);
    return;
  }
  TemporaryFile copy;
  do {
    copy.append(buffer);
    buffer.clear();
  } while (!copy.is_too_large() && read_more(input, buffer));
  message.file = copy.finish();
}

// The files in /proc and /sys are regular too, but their sizes mean nothing.
bool has_true_size(int fd) {
  struct statvfs about {};
  return ::fstatvfs(fd, &about) == 0 && about.f_blocks > 0;
}

}  // namespace

void read_value(int fd, Message& message, std::string_view head) {
  struct stat about {};
  const bool is_regular = ::fstat(fd, &about) == 0 && S_ISREG(about.st_mode);
  const auto before = size_and_time(fd);
  const off_t begin = ::lseek(fd, 0, SEEK_CUR);
  bool is_whole = true;
  if (is_regular && before.first > kMaxDataBytes && begin == std::ssize(head)) {
    Fd file(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
    if (!file) throw_errno("open the input");
    message.file = std::make_shared<const ValueFile>(file.release());
  } else {
    copy_input(fd, std::string(head), message);
    // A file's time moves only at a tick of the clock, so it may miss a change that is undone.
    is_whole = !has_true_size(fd) || message.size() > kMaxValueBytes ||
               ::lseek(fd, 0, SEEK_CUR) == std::max(begin, static_cast<off_t>(before.first));
  }
  if (is_regular && (!is_whole || size_and_time(fd) != before)) throw Error(kFileChanged);
}

TemporaryFile::TemporaryFile() {
  const char* chosen = std::getenv("TMPDIR");
  folder_ = chosen && *chosen != '\0' ? chosen : "/var/tmp";
  std::string name = folder_ + "/toruscast-XXXXXX";
  file_ = Fd(::mkostemp(name.data(), O_CLOEXEC));
  if (!file_) give_up();
  ::unlink(name.c_str());
}

void TemporaryFile::append(std::string_view bytes) {
  if (!write_all(file_.get(), bytes)) give_up();
  size_ += bytes.size();
}

bool TemporaryFile::is_too_large() const { return size_ > kMaxValueBytes; }

void TemporaryFile::give_up() const {
  throw_errno("keep the input in " + folder_, "; set TMPDIR to a folder with room for it");
}

std::shared_ptr<const ValueFile> ValueFile::open(const std::string& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) throw_errno("read " + path);
  return from_descriptor(file.get());
}

std::shared_ptr<const ValueFile> ValueFile::from_descriptor(int fd, std::string_view head) {
  Message value;
  read_value(fd, value, head);
  if (value.file) return value.file;
  TemporaryFile copy;
  copy.append(value.data);
  return copy.finish();
}

std::shared_ptr<const ValueFile> ValueFile::from_bytes(std::string_view bytes) {
  Fd file(::memfd_create("value", MFD_CLOEXEC));
  if (!file || !write_all(file.get(), bytes)) throw_errno("copy the value");
  return std::make_shared<const ValueFile>(file.release());
}

ValueFile::ValueFile(int fd) : fd_(fd) { std::tie(size_, modified_ns_) = size_and_time(fd); }

ValueFile::~ValueFile() { ::close(fd_); }

std::string ValueFile::read(uint64_t offset, uint64_t count) const {
  std::string bytes(std::min(count, size_ - std::min(size_, offset)), '\0');
  read_at(fd_, offset, bytes);
  return bytes;
}

void ValueFile::for_each_piece(const std::function<void(std::string_view)>& show,
                               size_t piece_bytes) const {
  std::string piece;
  for (uint64_t offset = 0; offset < size_; offset += piece.size()) {
    piece.resize(std::clamp<uint64_t>(piece_bytes, 1, size_ - offset));
    read_at(fd_, offset, piece);
    if (offset + piece.size() == size_ && size_and_time(fd_) != std::pair(size_, modified_ns_))
      throw Error(kFileChanged);
    show(piece);
  }
}

void ValueFile::write_to(int fd) const {
  for_each_piece([fd](std::string_view piece) {
    if (!write_all(fd, piece)) throw_errno("write the value");
  });
}

Connection begin_opening(const std::string& socket, Source source, const BlobRef& blob,
                         std::chrono::milliseconds patience) {
  Connection connection(socket);
  const Request request = request::OpenValue{source, blob, static_cast<uint32_t>(patience.count())};
  connection.send({&request, 1}, 0ms);  // A new socket has room for it.
  return connection;
}

OpenedValue open_value(const std::string& socket, Source source, const BlobRef& blob,
                       std::chrono::milliseconds patience) {
  // The node first reads all of the value, and perhaps those of a few other readers.
  constexpr auto kVerifyTimeout = 5min;
  patience = std::clamp<std::chrono::milliseconds>(patience, 0ms, 24h);
  Connection connection = begin_opening(socket, source, blob, patience);
  return finish_opening(socket, connection, connection.await_reply(patience + kVerifyTimeout));
}

OpenedValue finish_opening(const std::string& socket, Connection& connection, const Reply& reply) {
  if (const auto* refused = std::get_if<reply::Refused>(&reply))
    return {.reason = std::string(refused->reason)};
  if (const auto* unknown = std::get_if<reply::Unknown>(&reply))
    return {.is_coming = true, .reason = std::string(unknown->reason)};
  expect<reply::ValueOpened>(connection, reply);
  Fd file = connection.take_descriptor();
  if (!file) {
    throw Error("a large value's file has not come through " + socket +
                "; raise the limit on open files, and use the node's own socket and not a proxy");
  }
  return {std::make_shared<const ValueFile>(file.release())};
}

}  // namespace toruscast::client

#include "lab/fleet/checkpoint.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <cstring>

namespace toruscast::lab {

using Notice = Bulletin::Notice;

Checkpoint::~Checkpoint() {
  if (fd_) ::unlink(file_.c_str());
}

Result<> Checkpoint::open() {
  fd_ = Fd(::open(file_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!fd_) return fail("cannot open {}: {}", file_.string(), std::strerror(errno));
  return {};
}

std::optional<Checkpoint::Contents> Checkpoint::read(size_t notices) const {
  Header header;
  std::vector<Notice> all(notices);
  const iovec parts[] = {{&header, sizeof header}, {all.data(), notices * sizeof(Notice)}};
  const ssize_t size = ::preadv(fd_.get(), parts, 2, 0);
  if (size != ssize_t(parts[0].iov_len + parts[1].iov_len) || header.run_id != run_id_)
    return std::nullopt;
  return Contents{WallTime(std::chrono::nanoseconds(header.zero_unix_ns)), header.written, all};
}

void Checkpoint::write(const RunClock& clock, std::span<const Notice> notices) const {
  Header header{run_id_, clock.unix_ns(0us), clock.now()};
  const iovec parts[] = {{&header, sizeof header},
                         {const_cast<Notice*>(notices.data()), notices.size_bytes()}};
  std::ignore = ::pwritev(fd_.get(), parts, 2, 0);  // the next makes up for one that fails
}

}  // namespace toruscast::lab

#include "daemon/shared_buffer.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "wire/frame_set.h"
#include "wire/shared_buffer_frames.h"

namespace toruscast {
namespace {

// Fewer bytes cost the socket no more than their announcement does.
constexpr size_t kLeastSharedBytes = 8 * KiB;

template <class Kind>
FixedBuffer<32> short_frame(const Kind& reply) {
  FixedBuffer<32> frame;
  with_fields(reply, [&](const auto&... fields) {
    BasicWriter{frame}(static_cast<uint32_t>(encoded_bytes(fields...)), fields...);
  });
  return frame;
}

}  // namespace

SharedBuffer::~SharedBuffer() {
  if (bytes_) ::munmap(bytes_, kBytes);
}

// The seals leave this mapping as the only way to change the file, even for root.
bool SharedBuffer::open() {
  Fd file(::memfd_create("toruscast-replies", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), kBytes) != 0) return false;
  void* const mapped = ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapped == MAP_FAILED) return false;
  constexpr int kSeals = F_SEAL_FUTURE_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
  if (::fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    ::munmap(mapped, kBytes);
    return false;
  }
  file_ = std::move(file);
  bytes_ = static_cast<uint8_t*>(mapped);
  return true;
}

std::unique_ptr<SharedBuffer::Writer> SharedBuffer::share_with(ClientSocket& socket) {
  if (socket.queued_bytes() > 0 || (!file_ && !open())) return nullptr;
  if (!socket.try_send_with(short_frame(reply::SharedBufferOpened{kBytes}).bytes(), file_))
    return nullptr;
  return std::make_unique<Writer>(*this, socket);
}

// A client whose connection has ended may still be reading. It looks at the round after it has
// copied a frame, so the round must change before any byte does.
void SharedBuffer::begin_round(const Writer& holder) {
  holder_ = &holder;
  used_bytes_ = kSharedBufferHeaderBytes;
  std::atomic_ref(*reinterpret_cast<uint64_t*>(bytes_)).store(++round_);
#ifndef __SANITIZE_THREAD__  // it knows no fences, and cannot see the other process anyway
  std::atomic_thread_fence(std::memory_order_release);
#endif
}

SharedBuffer::Writer::~Writer() {
  if (buffer_.holder_ == this) buffer_.holder_ = nullptr;
}

bool SharedBuffer::Writer::append(std::span<const iovec> pieces, size_t bytes) {
  if (unannounced_bytes_ == 0) {
    if (bytes < kLeastSharedBytes) return false;
    if (!buffer_.holder_ || buffer_.holder_->socket_.is_empty()) buffer_.begin_round(*this);
  }
  if (buffer_.holder_ != this || buffer_.used_bytes_ + bytes > kBytes) return false;
  for (const iovec& piece : pieces) {
    std::memcpy(buffer_.bytes_ + buffer_.used_bytes_, piece.iov_base, piece.iov_len);
    buffer_.used_bytes_ += piece.iov_len;
  }
  unannounced_bytes_ += bytes;
  return true;
}

void SharedBuffer::Writer::announce(Time now) {
  if (unannounced_bytes_ == 0) return;
  const auto offset = static_cast<uint32_t>(buffer_.used_bytes_ - unannounced_bytes_);
  const FixedBuffer<32> frame = short_frame(
      reply::InSharedBuffer{buffer_.round_, offset, std::exchange(unannounced_bytes_, 0)});
  const iovec piece{const_cast<uint8_t*>(frame.bytes().data()), frame.bytes().size()};
  socket_.write({&piece, 1}, now);
}

}  // namespace toruscast

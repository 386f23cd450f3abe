#include "client/shared_frames.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>

namespace toruscast::client {

std::unique_ptr<SharedFrames> SharedFrames::map(const Fd& file, size_t bytes) {
  struct stat status {};
  if (bytes < kSharedBufferHeaderBytes || ::fstat(file.get(), &status) != 0 ||
      size_t(status.st_size) < bytes) {
    return nullptr;
  }
  const void* mapped = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file.get(), 0);
  if (mapped == MAP_FAILED) return nullptr;
  return std::make_unique<SharedFrames>(ByteSpan(static_cast<const uint8_t*>(mapped), bytes));
}

SharedFrames::~SharedFrames() { ::munmap(const_cast<uint8_t*>(mapping_.data()), mapping_.size()); }

bool SharedFrames::turn_to(const reply::InSharedBuffer& place) {
  if (uint64_t{place.offset} + place.bytes > mapping_.size()) return false;
  unread_ = mapping_.subspan(place.offset, place.bytes);
  round_ = place.round;
  return true;
}

// Nothing is parsed where it lies, since the bytes count only if the round is the same afterwards.
std::optional<ByteSpan> SharedFrames::take() {
  Reader in(unread_);
  ByteSpan frame;
  in(frame);
  unread_ = in.rest();
  if (copy_.size() < frame.size()) copy_.resize(frame.size());
  copy_bytes(frame, copy_.data());
#ifndef __SANITIZE_THREAD__  // it knows no fences, and cannot see the other process anyway
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
  const uint64_t round =
      __atomic_load_n(reinterpret_cast<const uint64_t*>(mapping_.data()), __ATOMIC_RELAXED);
  if (!in.ok() || round != round_) return std::nullopt;
  return ByteSpan(copy_).first(frame.size());
}

}  // namespace toruscast::client

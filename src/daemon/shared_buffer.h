#pragma once

#include "daemon/client_socket.h"

namespace toruscast {

// Memory that subscribers can read, and that carries their replies past the socket, for which the
// kernel would allocate, clear and free every page. See journal/feeding-subscribers.md.
//
// It has the frames of one subscriber at a time. It is filled from its start again once that
// subscriber's socket is empty, which is how the client says that it has read them. Whatever finds
// no room here goes through the socket, so nobody ever waits for it. The daemon reads nothing from
// it, and has only one in its life, so a client that keeps it can tie up nothing.
class SharedBuffer {
 public:
  // It holds two commits of 100 ms at the peak. Only as much is touched as one round needs.
  static constexpr size_t kBytes = 2 * MiB;

  // One subscriber's use of the buffer.
  class Writer {
   public:
    Writer(SharedBuffer& buffer, ClientSocket& socket) : buffer_(buffer), socket_(socket) {}
    Writer(const Writer&) = delete;
    ~Writer();

    // Takes all these whole frames, which have so many `bytes`, or else none.
    bool append(std::span<const iovec> pieces, size_t bytes);
    // Tells the client of what has been appended. Nothing else may go to it in between.
    void announce(Time now);

   private:
    SharedBuffer& buffer_;
    ClientSocket& socket_;
    uint32_t unannounced_bytes_ = 0;
  };

  SharedBuffer() = default;
  SharedBuffer(const SharedBuffer&) = delete;
  ~SharedBuffer();

  // Passes the buffer to this client, to which nothing may be queued. Null if the system refuses.
  std::unique_ptr<Writer> share_with(ClientSocket& socket);

 private:
  bool open();
  void begin_round(const Writer& holder);

  Fd file_;
  uint8_t* bytes_ = nullptr;
  size_t used_bytes_ = 0;
  uint64_t round_ = 0;
  const Writer* holder_ = nullptr;  // its client may not have read all that is here
};

}  // namespace toruscast

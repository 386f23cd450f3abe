#pragma once

#include <sys/uio.h>

#include "base/fd.h"
#include "daemon/passed_descriptors.h"
#include "net/event_loop.h"
#include "wire/client_frames.h"

namespace toruscast {

// The daemon's end of one client's connection. It never blocks, and it leaves bytes in the kernel
// wherever it can: a large request is read only when it is asked for, and replies are queued only
// while the socket will take them whole. So a client that waits, or does not read, needs no buffer.
class ClientSocket {
 public:
  // This much is read without being asked for. It holds a small request, or a large one's length.
  static constexpr size_t kReadAheadBytes = 512;

  ClientSocket(Fd fd, EventLoop& loop, Time now);
  ClientSocket(const ClientSocket&) = delete;
  ~ClientSocket();
  // For a SocketCloser. Nothing else may be called afterwards.
  Fd release();

  int fd() const { return fd_.get(); }

  ByteSpan input() const { return {input_.get() + consumed_, received_ - consumed_}; }
  void consume(size_t bytes);
  // Reads until input() has `wanted` bytes. Returns false if they have not all arrived.
  bool fill(size_t wanted, Time now);
  // Whether fill() would succeed. It reads nothing.
  bool has_arrived(size_t wanted) const;
  // Throws away some input, at most `bytes`, and returns how much.
  size_t discard(size_t bytes, Time now);
  // A request that is larger than the read-ahead has been given its buffer.
  bool has_large_input() const { return input_capacity_ > kReadAheadBytes; }
  bool input_ended() const { return input_ended_; }

  // Call it only while has_room(), or as a last word. Otherwise the reply has to wait in memory.
  void queue(const Reply& reply);
  // Sends a short reply at once, and passes the file with it. Nothing may be queued.
  void send_with(const Reply& reply, const Fd& file, Time now);
  // The same for an encoded reply. If the kernel refuses, nothing is sent and the client stays.
  bool try_send_with(ByteSpan frame, const Fd& file);
  // Whether the client has taken all replies out of its socket. It asks the kernel.
  bool is_empty() const;
  size_t queued_bytes() const { return output_.size(); }
  // Whether the socket can take what is queued, and the largest message after it.
  bool has_room() const;
  // So many bytes may be written, and the largest message after them. It is 0 unless has_room().
  size_t room_bytes() const;
  // Writes the queue and then these replies, and queues whatever the socket does not take.
  void write(std::span<const iovec> pieces, Time now);
  // Whether the client has left more than a few replies unread. It may ask the kernel.
  bool is_backed_up();
  // Writes the queue, and asks the kernel whether a socket that seemed full has been read since.
  void flush(Time now);

  // The client reads at once, and the kernel would not give it as wide a socket as it needs.
  bool is_too_narrow() const;
  // Blocks until the socket has room, or for `patience`.
  void await_room(Duration patience);

  // Has the loop wake for more input, or not, and for room if there is none.
  void wait_for(bool input);
  // Whether the client or the daemon has used the socket since wait_for() was last called.
  bool has_news() const { return has_news_; }
  // For a read without a word from the loop.
  void expect_input() { has_news_ = readable_ = true; }
  // Whether its input wakes the loop from a rest.
  void set_urgent(bool urgent) { loop_.set_urgent(fd_.get(), urgent); }

  // Asks the kernel whether the client has hung up. What it has sent can then still be read.
  bool check_for_hang_up();
  bool gone() const { return gone_; }
  // The buffers, apart from the one for reading ahead.
  size_t buffer_bytes() const;
  // When a request last began to be read, or a reply was last written. More bytes of the same
  // request do not count, or a client could keep a buffer for ever by sending one now and then.
  Time last_active() const { return last_active_; }

 private:
  bool may_have_more_input() const { return readable_ && !input_ended_; }
  size_t receive(std::span<uint8_t> into);
  void move_input_to_buffer_of(size_t capacity);
  bool is_full() const;
  void measure_unread();

  Fd fd_;
  EventLoop& loop_;
  uint32_t events_;
  bool has_news_ = true;
  bool readable_ = true;
  bool input_ended_ = false;
  bool gone_ = false;
  bool was_full_ = false;  // when `unread_bytes_` was last measured
  bool is_widened_ = false;
  Time last_active_;

  std::unique_ptr<uint8_t[]> input_;  // not a vector, which would clear what recv() is to fill
  size_t input_capacity_ = 0;
  size_t received_ = 0;
  size_t consumed_ = 0;

  Bytes output_;
  size_t send_buffer_bytes_;
  // At least as much as the kernel charges to the send buffer for what the client has not read.
  size_t unread_bytes_ = 0;
};

}  // namespace toruscast

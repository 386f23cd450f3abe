#pragma once

#include "base/fd.h"
#include "net/event_loop.h"
#include "wire/client_frames.h"

namespace toruscast {

// The daemon's end of one client's connection. It never blocks, and has buffers only while there
// are bytes in them.
class ClientSocket {
 public:
  ClientSocket(Fd fd, EventLoop& loop, Time now);
  ClientSocket(const ClientSocket&) = delete;
  ~ClientSocket();

  ByteSpan input() const { return {input_.get() + consumed_, received_ - consumed_}; }
  void consume(size_t bytes) { consumed_ += bytes; }
  // Adds to input(), which is shorter than the `wanted` bytes of one request. False if nothing has
  // arrived.
  bool receive(size_t wanted, Time now);
  // At the end of a turn: gives back the room that receive() took and input() does not fill.
  void shrink_input();
  bool may_have_more_input() const { return readable_; }
  bool input_ended() const { return input_ended_; }

  void queue(const Reply& reply);
  bool has_room() const;
  bool flushed() const { return output_.empty(); }
  // Writes what the socket takes of the queue.
  void flush(Time now);

  // Has the loop wake for more input, or not, and for room if anything is still queued.
  void wait_for(bool input);
  // From now on its input wakes the loop from a rest.
  void make_urgent() { loop_.set_urgent(fd_.get(), true); }

  bool gone() const { return gone_; }
  size_t buffer_bytes() const { return input_capacity_ + output_.capacity(); }
  Time last_active() const { return last_active_; }

 private:
  void move_input_to_buffer_of(size_t capacity);

  Fd fd_;
  EventLoop& loop_;
  uint32_t events_;
  bool readable_ = true;
  bool writable_ = true;
  bool input_ended_ = false;
  bool gone_ = false;
  Time last_active_;

  std::unique_ptr<uint8_t[]> input_;  // not a vector, which would clear what recv() is to fill
  size_t input_capacity_ = 0;
  size_t received_ = 0;
  size_t consumed_ = 0;
  Bytes output_;
};

}  // namespace toruscast

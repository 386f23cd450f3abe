#pragma once

#include <functional>
#include <string>

#include "base/fd.h"
#include "base/time.h"
#include "client/shared_frames.h"
#include "wire/client_frames.h"

namespace toruscast::client {

constexpr Time kNever = Time::max();

Time deadline_after(std::chrono::milliseconds timeout);

// While one lives, no request of this thread waits for its answer much beyond that time. It is for
// a caller with a deadline of its own, which a paused daemon must not make it miss.
class WaitLimit {
 public:
  explicit WaitLimit(Time end);
  WaitLimit(const WaitLimit&) = delete;
  ~WaitLimit();

 private:
  Time before_;
};

// From now on this process connects through the operator's socket, if the daemon has opened that.
// It has few places, so it is not for programs that stay connected. Call it before any thread
// starts.
void prefer_operator_socket();

constexpr std::string_view kCannotShareMemory = "cannot map the memory that the daemon shares";

// Frames to and from the daemon. One thread may write while another reads.
class Connection {
 public:
  // Throws Error if no daemon listens there.
  explicit Connection(const std::string& socket);

  // Writes what the socket takes within `patience`, and returns the rest. Nothing is left once the
  // connection is lost: the reader finds that out, after the replies that came before.
  ByteSpan write_some(ByteSpan bytes, std::chrono::milliseconds patience);

  // The next reply, valid until the next read, or nothing at the deadline. Throws Error, this time
  // and every later time, if the connection is lost or the daemon says goodbye.
  std::optional<Reply> read(Time deadline);
  // Takes what has arrived into memory, without waiting.
  void read_ahead();

  // One request and its reply. Throws Error if it is refused or not answered in time.
  Reply ask(const Request& request, std::chrono::milliseconds timeout);
  // The same, but a refusal is a reply like any other.
  Reply exchange(const Request& request, std::chrono::milliseconds timeout);
  // The same for several requests, which are all written at once, so they must fit in the socket.
  void exchange(std::span<const Request> requests, std::chrono::milliseconds timeout,
                const std::function<void(const Reply&)>& on_reply);
  // The two halves of exchange(), for a caller that has other work between them. await_reply()
  // calls `meanwhile` at short intervals, once it has had to wait.
  void send(std::span<const Request> requests, std::chrono::milliseconds timeout);
  Reply await_reply(std::chrono::milliseconds timeout, const std::function<void()>& meanwhile = {});
  // Whether anything has arrived in the socket, or it has ended.
  bool has_input() const;
  // The last descriptor that the daemon has passed, if any.
  Fd take_descriptor() { return std::move(passed_); }

  // Every reply has been read, and no other will come.
  bool is_lost() const { return !lost_.empty(); }
  // Replies may still be unread.
  bool is_hung_up() const;
  void shutdown();
  int fd() const { return fd_.get(); }
  [[noreturn]] void give_up(std::string reason);
  [[noreturn]] void give_up_on_nonsense();

 private:
  std::optional<Reply> take_reply();
  std::optional<ByteSpan> take_frame();
  bool follow_shared_buffer(ByteSpan frame);
  bool receive();
  [[noreturn]] void give_up_after(std::chrono::milliseconds timeout);
  bool wait_for(short events, Time deadline) const;

  std::string socket_;
  Fd fd_;
  Fd passed_;
  Bytes buffer_;
  size_t begin_ = 0;  // of what is unread in buffer_
  size_t end_ = 0;
  std::unique_ptr<SharedFrames> shared_;
  size_t peeked_bytes_ = 0;  // that have been received, and are still in the socket
  bool ended_ = false;
  bool is_widened_ = false;
  std::string lost_;  // why, once it is
};

// A reply that must be of one kind.
template <class Kind>
Kind expect(Connection& connection, const Reply& reply) {
  if (!std::holds_alternative<Kind>(reply)) connection.give_up_on_nonsense();
  return std::get<Kind>(reply);
}

}  // namespace toruscast::client

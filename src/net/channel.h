#pragma once

#include <functional>

#include "base/fd.h"
#include "base/limits.h"
#include "net/event_loop.h"
#include "net/frame_decoder.h"
#include "net/send_pool.h"
#include "net/socket.h"
#include "net/tls.h"
#include "net/work_account.h"
#include "wire/frames.h"

namespace toruscast {

// Frames over TLS over one socket. A turn of the loop costs one send and a few recvs at most,
// however many frames there are. Once it has failed it does nothing more, and waits to be
// destroyed.
class Channel {
 public:
  // The protocol stops at kLinkQueueBytes, or at this much with a batch that the pool is writing.
  static constexpr size_t kMaxUnsentBytes = kLinkQueueBytes + 208 * KiB;
  // The last frame may be of any size, and a few small ones do not wait for room. Past this, the
  // peer asks for answers and reads none.
  static constexpr size_t kMaxQueuedBytes = kMaxUnsentBytes + kMaxFrameBytes + 16 * KiB;
  // With one more frame, one that is being received, and the TLS records that are partly filled.
  static constexpr size_t kMostBytes = kMaxQueuedBytes + 2 * kMaxFrameBytes + 80 * KiB;

  // Is given heartbeats too, as empty frames. May close the channel, but not destroy it.
  using Receiver = std::function<void(ByteSpan frame)>;

  // The pool, if there is one, may write large batches, and must outlive the channel.
  Channel(EventLoop& loop, const TlsContext& tls, Fd socket, Receiver receiver,
          SendPool* pool = nullptr);
  ~Channel() { close(""); }

  // From now on what it reads is paid from this account, which must outlive it. Without one, only
  // the work of each turn is bounded.
  void charge_to(WorkAccount& account) { account_ = &account; }

  // One of these comes first. The socket of a call may still be connecting.
  void call(std::string server_name);
  void answer(ByteSpan first_bytes);

  void queue(const Frame& frame);
  // For greetings and heartbeats, which never follow a long queue. It is not held to any limit.
  void queue_bytes(ByteSpan frame);
  // Leaves out a batch that the pool is writing, so that the next can be queued meanwhile.
  size_t queued_bytes() const { return tls_.queued_bytes(); }
  bool has_room() const {
    return is_open() && queued_bytes() < kLinkQueueBytes &&
           queued_bytes() + lent_bytes_ < kMaxUnsentBytes;
  }

  // Writes what is queued, and begins a new turn of reading, in which it may at once pass on frames
  // that the last had no share left for. Returns when to call again, if no event comes sooner.
  Time flush(Time now);
  // Whether a flush would write something, or has to be repeated soon.
  bool needs_flush() const;
  void set_urgent(bool urgent) {
    if (is_open()) loop_.set_urgent(socket_.get(), urgent);
  }
  // The loop calls this when there is something to read, and anyone may.
  void read();
  // Frees buffers that a busy spell has grown.
  void release_memory();
  // Adds what it points to, and not the channel itself.
  void add_to(WorkingSet& set) const;

  // See Links::path_round_trip().
  Duration path_round_trip() const { return least_round_trip(socket_.get()); }

  void close(std::string reason);
  bool is_open() const { return static_cast<bool>(socket_); }
  const std::string& failure() const { return failure_; }
  bool has_read_damage() const { return tls_.has_read_damage(); }

  bool is_connecting() const { return connecting_; }
  const NodeKeyBytes& peer_key() const { return tls_.peer_key(); }  // once a frame has come
  // Whole records that have passed their check. Damaged bytes are no sign of life.
  uint64_t plain_bytes_received() const { return plain_bytes_received_; }
  uint64_t bytes_received() const { return bytes_received_; }
  uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  struct Sent {
    size_t bytes = 0;
    int error = 0;
  };

  static Sent send_spans(int socket, std::span<iovec> spans);
  void handle(uint32_t epoll_events);
  void finish_connecting();
  void take(ByteSpan ciphertext);
  void pass_on(ByteSpan plain);
  Time begin_turn(Time now);
  bool has_share() const { return may_read_ && unpaid_work_ < WorkAccount::kTurnShare; }
  bool can_write() const;
  void write();
  bool write_in_pool(Time now);
  void finish_pool_write();
  void note_sent(Sent sent, bool has_more);
  bool check(const Result<>& outcome);

  EventLoop& loop_;
  Fd socket_;
  TlsSession tls_;
  Receiver receiver_;
  std::string server_name_;
  std::string failure_;

  uint32_t watched_events_;
  bool connecting_ = false;
  bool socket_is_full_ = false;
  int send_error_ = 0;

  // While `pool_write_` is valid, the two members after it belong to a thread of the pool, and the
  // socket must stay open.
  SendPool* pool_;
  std::future<void> pool_write_;
  TlsWriter lent_;
  Sent pool_sent_;
  size_t lent_bytes_ = 0;  // as `lent_` had when it was handed over

  FrameDecoder decoder_;
  Bytes postponed_;  // decrypted, and not yet decoded. It takes the place of the decoder's buffer
  WorkAccount* account_ = nullptr;
  Duration unpaid_work_{};  // of this turn
  bool may_read_ = true;    // false while the account is overdrawn

  uint64_t plain_bytes_received_ = 0;
  uint64_t bytes_received_ = 0;
  uint64_t bytes_sent_ = 0;
};

}  // namespace toruscast

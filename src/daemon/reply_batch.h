#pragma once

#include <sys/uio.h>

#include "daemon/shared_buffer.h"

namespace toruscast {

// Gathers a subscriber's replies for one write. A message's data is not copied here: it goes
// from the log's own entry to the socket or the shared buffer. One batch serves all subscribers,
// one after the other, and holds nothing in between. See journal/feeding-subscribers.md.
class ReplyBatch {
 public:
  // A batch is written once it has this much, unless the socket has less room.
  static constexpr size_t kFullBytes = 64 * KiB;

  // Until end(), all replies to this client must go through the batch. `shared` may be null.
  void begin(ClientSocket& socket, SharedBuffer::Writer* shared, Time now);
  void end();

  // Whether the socket can take the largest message. If need be, it writes what has gathered.
  bool make_room() { return (bytes_ < room_bytes_ && has_spare_pieces()) || write(); }
  // Replies may point into this entry from now on, and the batch keeps it for as long as they do.
  void borrow_from(EntryPtr entry);
  // At most a Progress and one other reply may follow each make_room() that succeeds. All
  // their long fields but the data must lie in that entry.
  template <class Kind>
  void queue(const Kind& reply);

  // Since begin().
  size_t total_bytes() const { return written_bytes_ + bytes_; }

 private:
  // Anything shorter takes less time to copy than to hand to the kernel as a piece of its own.
  static constexpr size_t kLeastBorrowedBytes = 512;
  static constexpr size_t kMostPieces = 256;

  struct Sink;

  bool has_spare_pieces() const;
  void borrow(ByteSpan bytes);
  void end_copied_piece();
  bool write();

  ClientSocket* socket_ = nullptr;
  SharedBuffer::Writer* shared_ = nullptr;
  Time now_;
  size_t room_bytes_ = 0;
  size_t bytes_ = 0;
  size_t written_bytes_ = 0;

  std::vector<iovec> pieces_;
  std::unique_ptr<uint8_t[]> copies_;  // of all that is not borrowed
  uint8_t* piece_begin_ = nullptr;     // of the copied bytes that are in no piece yet
  uint8_t* piece_end_ = nullptr;
  EntryPtr lender_;
  std::vector<EntryPtr> lenders_;  // those that a piece points into
  size_t lent_bytes_ = 0;          // their sizes
};

}  // namespace toruscast

#include "daemon/reply_batch.h"

#include "base/limits.h"
#include "wire/frame_set.h"

namespace toruscast {
namespace {

// A batch that has copied a byte less than kClientQueueBytes takes one more message, of which it
// may have to copy the decoded data and the short fields.
constexpr size_t kCopiesBytes = kClientQueueBytes + kMaxDataBytes + 12 * KiB;

}  // namespace

// It keeps its own cursor, which the compiler can hold in a register across a reply's fields.
struct ReplyBatch::Sink {
  void append(ByteSpan bytes) {
    if (bytes.size() >= kLeastBorrowedBytes && is_lent(bytes)) {
      batch.piece_end_ = next;
      batch.borrow(bytes);
      borrowed_bytes += bytes.size();
      return;
    }
    INVARIANT(bytes.size() <= size_t(end - next));
    next = copy_bytes(bytes, next);
  }

  bool is_lent(ByteSpan bytes) const {
    const ByteSpan lent = batch.lender_ ? batch.lender_->bytes() : ByteSpan();
    const std::less_equal<const uint8_t*> is_in_order;
    return is_in_order(lent.data(), bytes.data()) &&
           is_in_order(bytes.data() + bytes.size(), lent.data() + lent.size());
  }

  ReplyBatch& batch;
  uint8_t* next = batch.piece_end_;
  const uint8_t* end = batch.copies_.get() + kCopiesBytes;
  size_t borrowed_bytes = 0;
};

void ReplyBatch::begin(ClientSocket& socket, SharedBuffer::Writer* shared, Time now) {
  if (!copies_) copies_ = std::make_unique_for_overwrite<uint8_t[]>(kCopiesBytes);
  piece_begin_ = piece_end_ = copies_.get();
  socket_ = &socket;
  shared_ = shared;
  now_ = now;
  written_bytes_ = 0;
  write();
}

void ReplyBatch::end() {
  if (bytes_ > 0) write();
  if (shared_) shared_->announce(now_);
  lender_.reset();
  socket_ = nullptr;
}

void ReplyBatch::borrow_from(EntryPtr entry) { lender_ = std::move(entry); }

template <class Kind>
[[gnu::flatten]] void ReplyBatch::queue(const Kind& reply) {
  uint8_t* const start = piece_end_;
  Sink sink{*this};
  BasicWriter out(sink);
  out(uint32_t{0});
  with_fields(reply, out);
  piece_end_ = sink.next;
  const size_t bytes = (sink.next - start) + sink.borrowed_bytes;
  const auto length = static_cast<uint32_t>(bytes - kLengthBytes);
  std::memcpy(start, &length, kLengthBytes);
  bytes_ += bytes;
}

template void ReplyBatch::queue(const reply::Delivery&);
template void ReplyBatch::queue(const reply::Gap&);
template void ReplyBatch::queue(const reply::Progress&);

// The entries that it keeps may have come from the disk, and are then in no other bound.
bool ReplyBatch::has_spare_pieces() const {
  return pieces_.size() < kMostPieces && lent_bytes_ < 2 * kFullBytes &&
         piece_end_ < copies_.get() + kClientQueueBytes;
}

[[gnu::noinline]] void ReplyBatch::borrow(ByteSpan bytes) {
  end_copied_piece();
  pieces_.push_back({const_cast<uint8_t*>(bytes.data()), bytes.size()});
  if (!lenders_.empty() && lenders_.back() == lender_) return;
  lenders_.push_back(lender_);
  lent_bytes_ += lender_->bytes().size();
}

void ReplyBatch::end_copied_piece() {
  if (piece_begin_ == piece_end_) return;
  pieces_.push_back({piece_begin_, size_t(piece_end_ - piece_begin_)});
  piece_begin_ = piece_end_;
}

bool ReplyBatch::write() {
  end_copied_piece();
  if (!shared_ || !shared_->append(pieces_, bytes_)) {
    if (shared_) shared_->announce(now_);
    socket_->write(pieces_, now_);
  }
  written_bytes_ += std::exchange(bytes_, 0);
  pieces_.clear();
  lenders_.clear();
  lent_bytes_ = 0;
  piece_begin_ = piece_end_ = copies_.get();
  room_bytes_ = std::min(socket_->room_bytes(), kFullBytes);
  return room_bytes_ > 0;
}

}  // namespace toruscast

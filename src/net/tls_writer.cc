#include "net/tls_writer.h"

#include <utility>

#include "base/limits.h"
#include "base/result.h"

namespace toruscast {
namespace {

// RFC 8446 allows AES-GCM about 2^24 records a key.
constexpr size_t kRecordsPerKey = 1 << 22;
// No record is begun in less room than this, so any control record fits.
constexpr size_t kLeastRoom = 256;
// About what a turn sends on a link that carries only votes.
constexpr size_t kUsualBatchBytes = 512;
// Enough for all that the protocol queues before it stops.
constexpr size_t kMaxSpareBlocks = (kLinkQueueBytes + kMaxFrameBytes) / tls::kMaxContentBytes + 2;

// The last byte says that the peer need not update its own key.
constexpr std::array<uint8_t, 5> kKeyUpdateMessage = {tls::kKeyUpdate, 0, 0, 1, 0};
constexpr uint8_t kFatal = 2;

}  // namespace

void TlsWriter::append_to_new_records(ByteSpan bytes) {
  while (!bytes.empty()) {
    if (cursor_ == limit_) {
      close_record(tls::kApplicationData);
      if (records_under_key_ >= kRecordsPerKey) {
        append_control_record(tls::kHandshake, kKeyUpdateMessage);
        records_under_key_ = 0;
      }
      open_record();
    }
    const size_t count = std::min<size_t>(bytes.size(), limit_ - cursor_);
    cursor_ = copy_bytes(bytes.first(count), cursor_);
    bytes = bytes.subspan(count);
  }
}

void TlsWriter::append_alert(tls::Alert alert) {
  append_control_record(tls::kAlert, std::array<uint8_t, 2>{kFatal, alert});
}

// However often the peer asks, it gets at most one KeyUpdate for each record that we have to send.
void TlsWriter::update_key() {
  close_record(tls::kApplicationData);
  records_under_key_ = kRecordsPerKey;
}

void TlsWriter::append_control_record(tls::ContentType type, ByteSpan content) {
  close_record(tls::kApplicationData);
  open_record();
  cursor_ = copy_bytes(content, cursor_);
  close_record(type);
}

void TlsWriter::open_record() {
  if (blocks_.empty() || blocks_.back().closed + kLeastRoom > tls::kMaxRecordBytes) {
    if (spare_blocks_.empty()) spare_blocks_.emplace_back();
    blocks_.splice(blocks_.end(), spare_blocks_, spare_blocks_.begin());
  }
  Block& block = blocks_.back();
  open_record_ = &block.bytes[block.closed];
  cursor_ = open_record_ + tls::kHeaderBytes;
  limit_ = &block.bytes[tls::kMaxRecordBytes - tls::kTrailerBytes];
}

void TlsWriter::close_record(tls::ContentType type) {
  if (!open_record_) return;
  *cursor_ = type;
  const size_t size = cursor_ + tls::kTrailerBytes - open_record_;
  const size_t length = size - tls::kHeaderBytes;
  const uint8_t header[] = {tls::kApplicationData, 3, 3, uint8_t(length >> 8), uint8_t(length)};
  copy_bytes(header, open_record_);
  blocks_.back().closed += size;
  closed_bytes_ += size;
  ++records_under_key_;
  open_record_ = cursor_ = limit_ = nullptr;
}

void TlsWriter::encrypt() {
  INVARIANT(key_);
  close_record(tls::kApplicationData);
  for (Block& block : blocks_) {
    while (block.encrypted < block.closed) {
      uint8_t* const start = &block.bytes[block.encrypted];
      const std::span record(start, tls::record_bytes(start));
      // KeyUpdate is the only handshake message that we send here.
      const bool is_key_update = record[record.size() - tls::kTrailerBytes] == tls::kHandshake;
      key_->encrypt(record);
      if (is_key_update) key_->update();
      block.encrypted += record.size();
    }
  }
}

size_t TlsWriter::gather(std::span<iovec> spans) {
  size_t count = 0;
  for (Block& block : blocks_) {
    if (count == spans.size() || block.sent == block.encrypted) break;
    spans[count++] = {&block.bytes[block.sent], block.encrypted - block.sent};
  }
  return count;
}

void TlsWriter::mark_sent(size_t count) {
  closed_bytes_ -= count;
  while (count > 0) {
    Block& block = blocks_.front();
    const size_t part = std::min(count, block.encrypted - block.sent);
    INVARIANT(part > 0);
    block.sent += part;
    count -= part;
    if (block.sent < block.closed || (open_record_ && blocks_.size() == 1)) continue;
    block.sent = block.encrypted = block.closed = 0;
    spare_blocks_.splice(spare_blocks_.begin(), blocks_, blocks_.begin());
    if (spare_blocks_.size() > kMaxSpareBlocks) spare_blocks_.pop_back();
  }
}

void TlsWriter::add_to(WorkingSet& set) const {
  if (!key_) return;
  set.add(key_);
  key_->add_to(set);
}

// The list's own pointers lie just before a block.
void TlsWriter::prefetch() const {
  if (spare_blocks_.empty()) return;
  prefetch_line(reinterpret_cast<uintptr_t>(&spare_blocks_.front()) - 2 * sizeof(void*));
  toruscast::prefetch(&spare_blocks_.front(), kUsualBatchBytes);
}

void TlsWriter::lend(TlsWriter& borrower) {
  INVARIANT(key_ && borrower.blocks_.empty());
  close_record(tls::kApplicationData);
  borrower.blocks_.swap(blocks_);
  borrower.closed_bytes_ = std::exchange(closed_bytes_, 0);
  borrower.key_ = std::move(key_);
}

void TlsWriter::take_back(TlsWriter& borrower) {
  blocks_.splice(blocks_.begin(), borrower.blocks_);
  closed_bytes_ += std::exchange(borrower.closed_bytes_, 0);
  key_ = std::move(borrower.key_);
  spare_blocks_.splice(spare_blocks_.begin(), borrower.spare_blocks_);
  while (spare_blocks_.size() > kMaxSpareBlocks) spare_blocks_.pop_back();
}

}  // namespace toruscast

// Only OpenSSL's older interface shows the state of a hash.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "blobs/chunks.h"

#include <openssl/sha.h>

namespace toruscast::blobs {
namespace {

// A full page has room for one more digest, which is that of the next page.
constexpr uint32_t kStatesPerPage = kChunkBytes / sizeof(Digest) - 1;

static_assert(kChunkBytes % SHA256_CBLOCK == 0 && kChunkBytes <= kMaxDataBytes);
static_assert(sizeof(SHA256_CTX::h) == sizeof(Digest));

// Where the table has the state that follows this chunk of the data.
uint64_t state_offset(uint32_t data_chunk) {
  return (data_chunk + data_chunk / kStatesPerPage) * sizeof(Digest);
}

uint64_t page_digest_offset(uint32_t page) { return page * kChunkBytes - sizeof(Digest); }

}  // namespace

uint32_t Layout::pages() const { return (data_chunks() - 2) / kStatesPerPage + 1; }

uint64_t Layout::table_bytes() const { return state_offset(data_chunks() - 2) + sizeof(Digest); }

Extent Layout::extent(ChunkNumber chunk) const {
  const bool is_page = chunk < pages();
  const uint64_t offset = (is_page ? chunk : chunk - pages()) * kChunkBytes;
  const uint64_t end = is_page ? table_bytes() : size_;
  return {is_page ? Part::kTable : Part::kData, offset, std::min(kChunkBytes, end - offset)};
}

ChunkHasher::ChunkHasher() {
  SHA256_CTX context;
  SHA256_Init(&context);
  std::memcpy(state_.data(), context.h, state_.size());
}

const Digest& ChunkHasher::add(ByteSpan chunk, bool is_last) {
  SHA256_CTX context;
  SHA256_Init(&context);
  std::memcpy(context.h, state_.data(), state_.size());
  const uint64_t bits = offset_ * 8;
  context.Nl = static_cast<uint32_t>(bits);
  context.Nh = static_cast<uint32_t>(bits >> 32);
  SHA256_Update(&context, chunk.data(), chunk.size());
  offset_ += chunk.size();
  if (is_last) {
    SHA256_Final(state_.data(), &context);
  } else {
    std::memcpy(state_.data(), context.h, state_.size());
  }
  return state_;
}

bool is_authentic(const BlobRef& ref, ChunkNumber chunk, ByteSpan bytes, const TableReader& table) {
  const Layout layout(ref.size);
  if (chunk >= layout.chunks()) return false;
  const Extent extent = layout.extent(chunk);
  if (bytes.size() != extent.size) return false;
  if (extent.part == Part::kTable) {
    Digest expected = ref.table;
    return (chunk == 0 || table(page_digest_offset(chunk), expected)) && sha256(bytes) == expected;
  }

  const uint32_t number = chunk - layout.pages();
  ChunkHasher hasher;
  if (number > 0) {
    Digest before;
    if (!table(state_offset(number - 1), before)) return false;
    hasher = ChunkHasher(before, extent.offset);
  }
  const bool is_last = number + 1 == layout.data_chunks();
  Digest after = ref.sha256;
  return (is_last || table(state_offset(number), after)) && hasher.add(bytes, is_last) == after;
}

std::vector<ChunkNumber> find_authentic(const BlobRef& ref,
                                        const std::function<Bytes(const Extent&)>& read,
                                        const TableReader& table) {
  const Layout layout(ref.size);
  std::vector<ChunkNumber> found;
  for (ChunkNumber chunk = 0; chunk < layout.chunks(); ++chunk) {
    if (is_authentic(ref, chunk, read(layout.extent(chunk)), table)) {
      found.push_back(chunk);
    } else if (chunk < layout.pages()) {
      break;
    }
  }
  return found;
}

bool TableBuilder::add(ByteSpan chunk) {
  const uint32_t number = added_++;
  const bool is_last = added_ == Layout(ref_.size).data_chunks();
  ref_.sha256 = hasher_.add(chunk, is_last);
  return is_last || write_(state_offset(number), ref_.sha256);
}

std::optional<BlobRef> TableBuilder::finish() {
  const Layout layout(ref_.size);
  INVARIANT(added_ == layout.data_chunks());
  for (uint32_t page = layout.pages(); page-- > 0;) {
    const Extent extent = layout.extent(page);
    Bytes bytes(extent.size);
    if (!read_(extent.offset, bytes)) return std::nullopt;
    ref_.table = sha256(bytes);
    if (page > 0 && !write_(page_digest_offset(page), ref_.table)) return std::nullopt;
  }
  return ref_;
}

}  // namespace toruscast::blobs

#include "state/value_pack.h"

#include <charconv>
#include <utility>

#include "log/block_buffer.h"
#include "log/record.h"
#include "log/replace_file.h"
#include "wire/codec.h"

namespace toruscast::state {
namespace {

constexpr std::string_view kPackPrefix = "state-pack-";
constexpr std::string_view kHexDigits = "0123456789abcdef";
constexpr size_t kBitsInDigit = 4;

size_t bytes_of_index(size_t count) { return sizeof(uint32_t) + count * kPackItemBytes; }

uint64_t checksum_of_index(ByteSpan index) {
  const Digest digest = sha256(index);
  uint64_t checksum = 0;
  Reader{digest}(checksum);
  return checksum;
}

// Takes a hex number, and the dash after it, from the front of the text.
uint64_t take_hex_field(std::string_view& text) {
  const size_t digits = std::min(text.find('-'), text.size());
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + digits, number, 16);
  text.remove_prefix(std::min(digits + 1, text.size()));
  return number;
}

// What lies past the end of the file reads as zeros.
Result<Bytes> read_exactly(File& file, uint64_t offset, size_t size) {
  Bytes bytes(size);
  TRY(file.read(offset, bytes));
  return bytes;
}

}  // namespace

std::optional<PackName> PackName::parse(const std::string& name) {
  if (!name.starts_with(kPackPrefix)) return std::nullopt;
  std::string_view rest = std::string_view(name).substr(kPackPrefix.size());
  PackName parsed;
  parsed.serial = take_hex_field(rest);
  parsed.checksum = take_hex_field(rest);
  for (size_t bit = 0; bit < std::min(kMaxPackValues, rest.size() * kBitsInDigit); ++bit)
    parsed.removed[bit] =
        (kHexDigits.find(rest[bit / kBitsInDigit]) >> bit % kBitsInDigit & 1) != 0;
  return name == parsed.to_string() ? std::optional(parsed) : std::nullopt;
}

std::string PackName::to_string() const {
  std::string digits;
  for (size_t first = 0; first < kMaxPackValues; first += kBitsInDigit) {
    size_t digit = 0;
    for (size_t bit = 0; bit < kBitsInDigit; ++bit) digit |= size_t{removed[first + bit]} << bit;
    digits += kHexDigits[digit];
  }
  digits.erase(digits.find_last_not_of('0') + 1);
  return fmt::format("{}{:x}-{:016x}{}{}", kPackPrefix, serial, checksum, digits.empty() ? "" : "-",
                     digits);
}

Result<PackIndex> read_pack_index(File& file, const PackName& name) {
  const Result<Bytes> head = read_exactly(file, 0, bytes_of_index(0));
  TRY(head);
  uint32_t count = 0;
  Reader{*head}(count);
  if (count > kMaxPackValues) return {};
  const Result<Bytes> bytes = read_exactly(file, 0, bytes_of_index(count));
  TRY(bytes);
  if (checksum_of_index(*bytes) != name.checksum) return {};

  Reader in(ByteSpan(*bytes).subspan(head->size()));
  PackIndex index;
  for (auto offset = static_cast<uint32_t>(bytes->size()); index.size() < count;) {
    ValueLabel label;
    uint32_t size = 0;
    in(label.first, label.second, size);
    if (size > kMaxPackedValueBytes) return {};
    const PackItem item{offset, static_cast<uint16_t>(size), static_cast<uint16_t>(index.size())};
    index.emplace_back(label, item);
    offset += size;
  }
  return index;
}

Result<Bytes> read_pack_item(File& file, PackItem item) {
  return read_exactly(file, item.offset, item.size);
}

void PackWriter::add(const ValueLabel& label, ByteSpan value) {
  INVARIANT(index_.size() < kMaxPackValues && value.size() <= kMaxPackedValueBytes);
  index_.emplace_back(label, PackItem{.size = static_cast<uint16_t>(value.size()),
                                      .number = static_cast<uint16_t>(index_.size())});
  values_.push_back(value);
}

Result<PackName> PackWriter::write(Disk& disk, const std::string& draft, uint64_t serial) {
  Bytes head;
  Writer{head}(static_cast<uint32_t>(index_.size()));
  size_t end = bytes_of_index(index_.size());
  for (auto& [label, item] : index_) {
    Writer{head}(label.first, label.second, uint32_t{item.size});
    item.offset = static_cast<uint32_t>(std::exchange(end, end + item.size));
  }
  BlockBuffer buffer;
  const std::span<uint8_t> blocks = buffer.take(round_up_to_block(end));
  copy_bytes(head, blocks.data());
  for (const auto& [label, item] : index_)
    copy_bytes(values_[item.number], blocks.subspan(item.offset).data());
  std::ranges::fill(blocks.subspan(end), 0);

  const PackName name{serial, checksum_of_index(head)};
  TRY(replace_file(disk, draft, name.to_string(), blocks));
  return name;
}

}  // namespace toruscast::state

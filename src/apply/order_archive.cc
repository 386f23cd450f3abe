#include "apply/order_archive.h"

#include <fcntl.h>

#include <charconv>
#include <cstring>
#include <ranges>

#include "base/fd.h"
#include "command/output.h"
#include "config/files.h"

namespace toruscast::cli {
namespace {

// A file is a row of these, followed by their SHA-256.
struct ArchivedOrder {
  static constexpr size_t kBytes = 32;

  OrderPrint print;
  MessageName first;
  bool has_ended = false;
  bool is_passed_over = false;
  int16_t exit_code = 0;

  auto fields() { return std::tie(print, first, has_ended, is_passed_over, exit_code); }
};

// One save may add many records to a window that is nearly full.
constexpr size_t kMaxArchiveFileBytes = 64 * MiB;

uint32_t prefix_of(const OrderPrint& print) { return static_cast<uint32_t>(print.first >> 32); }

}  // namespace

std::optional<OrderArchive::File> OrderArchive::index_of(ByteSpan bytes) {
  if (bytes.size() < sizeof(Digest)) return std::nullopt;
  const ByteSpan rows = bytes.first(bytes.size() - sizeof(Digest));
  if (!std::ranges::equal(sha256(rows), bytes.last(sizeof(Digest)))) return std::nullopt;
  File file;
  for (Reader in(rows); in.ok() && !in.rest().empty();) {
    ArchivedOrder order;
    in(order);
    file.prefixes.push_back(prefix_of(order.print));
    Seq& last = file.last_seqs[order.first.first];
    last = std::max(last, order.first.second);
  }
  return file;
}

Result<OrderArchive> OrderArchive::open(std::filesystem::path folder) try {
  OrderArchive archive;
  archive.folder_ = std::move(folder);
  if (!std::filesystem::exists(archive.folder_)) return archive;
  for (const auto& each : std::filesystem::directory_iterator(archive.folder_)) {
    const std::string name = each.path().filename();
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name != std::to_string(number)) continue;
    const Result<std::string> bytes = read_small_file(each.path(), kMaxArchiveFileBytes);
    TRY(bytes);
    if (std::optional<File> file = index_of(as_bytes(*bytes))) {
      archive.files_[number] = std::move(*file);
    } else {
      warn(each.path().string() +
           " is damaged, so its orders may run again if they are sent through another controller");
      archive.remove(number);
    }
  }
  return archive;
} catch (const std::filesystem::filesystem_error& error) {
  return fail("{}", error.what());
}

Result<std::optional<RanOrders::Record>> OrderArchive::find(const OrderPrint& print) const {
  for (const auto& [number, file] : files_ | std::views::reverse) {
    for (const uint32_t& match : std::ranges::equal_range(file.prefixes, prefix_of(print))) {
      std::array<uint8_t, ArchivedOrder::kBytes> row{};
      const auto offset = static_cast<off_t>((&match - file.prefixes.data()) * row.size());
      const Fd fd(::open(path_of(number).c_str(), O_RDONLY | O_CLOEXEC));
      errno = fd ? EIO : errno;  // if the read is short
      if (!fd || ::pread(fd.get(), row.data(), row.size(), offset) != std::ssize(row))
        return fail("cannot read {}: {}", path_of(number).string(), std::strerror(errno));
      ArchivedOrder order;
      Reader{row}(order);
      if (order.print != print) continue;
      RanOrders::Record record{.first = order.first, .is_passed_over = order.is_passed_over};
      if (order.has_ended) record.exit = Exit{order.exit_code};
      return record;
    }
  }
  return std::nullopt;
}

Result<> OrderArchive::add(const Records& records) try {
  if (records.empty()) return {};
  Bytes bytes;
  for (const auto& [print, record] : records) {
    Writer{bytes}(ArchivedOrder{print, record.first, record.exit.has_value(), record.is_passed_over,
                                static_cast<int16_t>(record.exit.value_or(Exit()).code)});
  }
  INVARIANT(bytes.size() == records.size() * ArchivedOrder::kBytes);
  Writer{bytes}(sha256(bytes));
  if (std::filesystem::create_directory(folder_)) TRY(sync_path(folder_.parent_path()));
  const uint64_t number = files_.empty() ? 1 : files_.rbegin()->first + 1;
  TRY(replace_durably(path_of(number), as_text(bytes), 0600));
  files_[number] = index_of(bytes).value();
  if (files_.size() > kMaxFiles) remove(files_.begin()->first);
  has_grown_ = true;
  return {};
} catch (const std::filesystem::filesystem_error& error) {
  return fail("{}", error.what());
}

void OrderArchive::trim(const std::function<Seq(Source)>& first_logged) {
  if (!std::exchange(has_grown_, false)) return;
  std::map<Source, Seq> firsts;
  const auto is_trimmed = [&](const std::pair<const Source, Seq>& last) {
    if (!firsts.contains(last.first)) firsts[last.first] = first_logged(last.first);
    return last.second < firsts.at(last.first);
  };
  std::vector<uint64_t> outdated;
  for (const auto& [number, file] : files_) {
    // The latest file stays, so that a new cursor too knows some ids for longer than the log.
    if (number != files_.rbegin()->first && std::ranges::all_of(file.last_seqs, is_trimmed))
      outdated.push_back(number);
  }
  for (const uint64_t number : outdated) remove(number);
}

void OrderArchive::remove(uint64_t number) {
  ::unlink(path_of(number).c_str());
  files_.erase(number);
}

}  // namespace toruscast::cli

#include "apply/waiting_order_files.h"

#include <sys/stat.h>

#include "base/parse_number.h"
#include "command/output.h"
#include "config/files.h"
#include "wire/codec.h"

namespace toruscast::cli {
namespace {

constexpr std::string_view kValueExtension = ".value";
constexpr std::string_view kSuccessesExtension = ".after";
// That is the most orders that can wait, each of the largest size that is not a large value.
constexpr uint64_t kMostSavedBytes = 4096 * uint64_t{MiB};
// `apply` stops if it cannot save its cursor, which is on the same disk.
constexpr uint64_t kSparedDiskBytes = 64 * MiB;
// The daemon's log may be on that disk too, and needs the room more.
constexpr uint64_t kSparedPerSavedByte = 3;

struct SavedOrder {
  client::Message message;
  bool has_targets = false;
  std::string targets{};
  bool is_large = false;
  Digest value_sha256{};
  bool has_print = false;
  OrderPrint print{};

  auto fields() {
    return std::tie(message.topic, message.key, message.id, message.expires_unix_ms, message.data,
                    message.after, has_targets, targets, is_large, value_sha256, has_print, print);
  }
};

std::optional<MessageName> order_of_file(const std::filesystem::path& file) {
  const std::string name = file.stem();
  const size_t hyphen = name.find('-');
  MessageName order;
  if (hyphen == std::string::npos || !parse_number(name.substr(0, hyphen), order.first.value) ||
      !parse_number(name.substr(hyphen + 1), order.second.value))
    return std::nullopt;
  return order;
}

}  // namespace

WaitingOrderFiles::WaitingOrderFiles(CursorFile& cursor)
    : cursor_(cursor), folder_(cursor.path().string() + ".waiting") {
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(folder_, ignored)) {
    const std::optional<MessageName> order = order_of_file(file.path());
    std::error_code error;
    const uint64_t bytes = file.file_size(error);
    if (!order || error) continue;
    saved_[*order].bytes += bytes;
    total_bytes_ += bytes;
  }
  match_cursor();
}

std::filesystem::path WaitingOrderFiles::file_of(MessageName order,
                                                 std::string_view extension) const {
  return folder_ / fmt::format("{}-{}{}", order.first, order.second, extension);
}

// With the cursor's secret in it, no other cursor takes the file for an order of its own streams.
Digest WaitingOrderFiles::checksum(MessageName order, ByteSpan fields) const {
  return sha256(
      FixedBuffer<76>(cursor_.registration().secret, order.first, order.second, sha256(fields))
          .bytes());
}

Result<> WaitingOrderFiles::write_fields(MessageName order, std::string_view extension,
                                         ByteSpan fields) {
  TRY(write_small_file(file_of(order, extension),
                       std::string(as_text(checksum(order, fields))).append(as_text(fields)),
                       0600));
  syncer_.sync(file_of(order, extension));
  return {};
}

std::optional<Bytes> WaitingOrderFiles::read_fields(MessageName order,
                                                    std::string_view extension) const {
  const std::string text = read_small_file(file_of(order, extension)).value_or("");
  Reader in(as_bytes(text));
  Digest stored{};
  in(stored);
  if (!in.ok() || stored != checksum(order, in.rest())) return std::nullopt;
  return Bytes(in.rest().begin(), in.rest().end());
}

Result<> WaitingOrderFiles::check_room(uint64_t bytes) const {
  if (total_bytes_ + bytes > kMostSavedBytes)
    return fail("the orders in {} would exceed 4 GiB", folder_.string());
  const uint64_t free_bytes = std::filesystem::space(folder_).available;
  if (free_bytes < unwritten_bytes_ + bytes +
                       std::max(kSparedDiskBytes, kSparedPerSavedByte * (total_bytes_ + bytes)))
    return fail("the disk of {} is short of room", folder_.string());
  return {};
}

Result<> WaitingOrderFiles::write(const Run& order) try {
  const MessageName name = order.name();
  const client::Message& message = order.delivery.message;
  const SavedOrder saved{.message = message,
                         .has_targets = message.to.has_value(),
                         .targets = message.to.value_or(""),
                         .is_large = message.file != nullptr,
                         .value_sha256 = order.check.sha256,
                         .has_print = order.print.has_value(),
                         .print = order.print.value_or(OrderPrint())};
  Bytes fields;
  Writer{fields}(saved);
  // An earlier process's files stay, since they may be all that a crash would leave now.
  const std::filesystem::path value_file = file_of(name, kValueExtension);
  if (!saved_.contains(name) || read_fields(name, "") != fields ||
      (message.file && !std::filesystem::exists(value_file))) {
    remove(name);
    std::filesystem::create_directory(folder_);
    TRY(check_room(message.size()));
    if (message.file) TRY(write_small_file(value_file, "", 0600));
    TRY(write_fields(name, "", fields));
  }
  Saved& entry = saved_[name];
  total_bytes_ += message.size() - std::exchange(entry.bytes, message.size());
  entry.is_checked = true;
  if (!message.file) return {};
  entry.copy = syncer_.copy(message.file, order.check.sha256, value_file);
  unwritten_bytes_ += entry.bytes;
  return {};
} catch (const std::runtime_error& error) {
  return fail("{}", error.what());
}

void WaitingOrderFiles::save(const Run& order) {
  const auto saved = saved_.find(order.name());
  if (saved != saved_.end() && saved->second.is_checked) return;
  if (const Result<> written = write(order); !written) give_up(order.name(), written.error());
}

void WaitingOrderFiles::give_up(MessageName order, const std::string& reason) {
  if (!std::exchange(has_warned_, true))
    warn(reason + ", so a waiting order is lost in a gap if the log drops it");
  remove(order);
}

void WaitingOrderFiles::release_deleted_value(Run& order) try {
  auto& file = order.delivery.message.file;
  const auto saved = saved_.find(order.name());
  struct stat about {};
  if (!file || saved == saved_.end() || !saved->second.copy ||
      saved->second.copy->state != FileSyncer::Copy::kDone || ::fstat(file->fd(), &about) != 0 ||
      about.st_nlink > 0)
    return;
  file = client::ValueFile::open(file_of(order.name(), kValueExtension));
} catch (const client::Error&) {
  remove(order.name());  // The order keeps the file that it has, and is saved again.
}

std::optional<Run> WaitingOrderFiles::load(MessageName order) try {
  if (!saved_.contains(order)) return std::nullopt;
  const Bytes fields = read_fields(order, "").value_or(Bytes());
  SavedOrder saved;
  Reader in(fields);
  in(saved);
  if (!in.done()) throw client::Error("it is damaged");
  Run run{.delivery = {.source = order.first.value,
                       .seq = order.second.value,
                       .message = std::move(saved.message)},
          .check = {saved.value_sha256, Time::min()}};
  if (saved.has_targets) run.delivery.message.to = saved.targets;
  if (saved.has_print) run.print = saved.print;
  if (saved.is_large) {
    const auto& copy = saved_.at(order).copy;
    if (copy && copy->state == FileSyncer::Copy::kPending) syncer_.await_copies(0);
    run.delivery.message.file = client::ValueFile::open(file_of(order, kValueExtension));
  }
  saved_.at(order).is_checked = true;
  return run;
} catch (const client::Error&) {
  remove(order);
  return std::nullopt;
}

void WaitingOrderFiles::save_successes(MessageName order,
                                       const std::vector<MessageName>& succeeded) {
  const auto saved = saved_.find(order);
  if (saved == saved_.end() || saved->second.successes == succeeded.size()) return;
  Bytes fields;
  Writer{fields}(succeeded);
  if (write_fields(order, kSuccessesExtension, fields)) saved->second.successes = succeeded.size();
}

std::map<MessageName, std::vector<MessageName>> WaitingOrderFiles::load_successes() const {
  std::map<MessageName, std::vector<MessageName>> successes;
  for (const auto& [order, saved] : saved_) {
    if (const auto fields = read_fields(order, kSuccessesExtension))
      Reader{*fields}(successes[order]);
  }
  return successes;
}

void WaitingOrderFiles::match_cursor() {
  unwritten_bytes_ = 0;
  for (auto each = saved_.begin(); each != saved_.end();) {
    const std::shared_ptr<FileSyncer::Copy> copy = each->second.copy;
    if (copy && copy->state == FileSyncer::Copy::kPending) unwritten_bytes_ += each->second.bytes;
    const MessageName order = (each++)->first;
    const auto place = cursor_.places.find(order.first);
    if (place == cursor_.places.end() || !place->second.unfinished.contains(order.second)) {
      remove(order);
    } else if (copy && copy->state == FileSyncer::Copy::kFailed) {
      give_up(order, copy->error);
    } else {
      // Otherwise the next `apply` could not tell that the rest of a gap holds no order.
      place->second.last_finished = place->second.passed;
    }
  }
}

void WaitingOrderFiles::remove(MessageName order) {
  if (const auto saved = saved_.extract(order)) {
    total_bytes_ -= saved.mapped().bytes;
    if (saved.mapped().copy) saved.mapped().copy->is_cancelled = true;
  }
  std::error_code ignored;
  for (const std::string_view extension :
       {std::string_view(), kValueExtension, kSuccessesExtension})
    std::filesystem::remove(file_of(order, extension), ignored);
}

}  // namespace toruscast::cli

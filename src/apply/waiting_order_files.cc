#include "apply/waiting_order_files.h"

#include <fcntl.h>

#include <cstring>

#include "base/parse_number.h"
#include "client/env.h"
#include "client/while_waiting.h"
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
                                         ByteSpan fields) const {
  return write_small_file(file_of(order, extension),
                          std::string(as_text(checksum(order, fields))).append(as_text(fields)),
                          0600);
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

Result<> WaitingOrderFiles::write(const Run& order, uint64_t bytes) const try {
  std::filesystem::create_directory(folder_);
  if (total_bytes_ + bytes > kMostSavedBytes)
    return fail("the orders in {} would exceed 4 GiB", folder_.string());
  const uint64_t free_bytes = std::filesystem::space(folder_).available;
  if (free_bytes < bytes + std::max(kSparedDiskBytes, kSparedPerSavedByte * (total_bytes_ + bytes)))
    return fail("the disk of {} is short of room", folder_.string());
  const client::Message& message = order.delivery.message;
  if (message.file) {
    const std::filesystem::path path = file_of(order.name(), kValueExtension);
    std::filesystem::remove(path);  // An earlier run's program may still be reading it.
    const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file) return fail("cannot create {}: {}", path.string(), std::strerror(errno));
    message.file->write_to(file.get());
  }
  const SavedOrder saved{.message = message,
                         .has_targets = message.to.has_value(),
                         .targets = message.to.value_or(""),
                         .is_large = message.file != nullptr,
                         .value_sha256 = order.check.sha256,
                         .has_print = order.print.has_value(),
                         .print = order.print.value_or(OrderPrint())};
  Bytes fields;
  Writer{fields}(saved);
  return write_fields(order.name(), "", fields);
} catch (const std::runtime_error& error) {
  return fail("{}", error.what());
}

void WaitingOrderFiles::save(const Run& order) {
  const MessageName name = order.name();
  // An earlier process's file may be torn.
  if (saved_.contains(name) && (saved_.at(name).is_checked || load(name))) return;
  const uint64_t bytes = order.delivery.message.size();
  if (const Result<> written = write(order, bytes); !written) {
    remove(name);
    if (!std::exchange(has_warned_, true))
      warn(written.error() + ", so a waiting order is lost in a gap if the log drops it");
    return;
  }
  saved_[name] = {.bytes = bytes, .is_checked = true};
  total_bytes_ += bytes;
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
    run.delivery.message.file = client::ValueFile::open(file_of(order, kValueExtension));
    const client::WhileWaiting no_chore([] {});  // It could change the queue under the caller.
    if (!run.check.is_intact(*run.delivery.message.file)) throw client::Error("it is damaged");
    run.check.passed_at = client::env().now();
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
  for (auto each = saved_.begin(); each != saved_.end();) {
    const MessageName order = (each++)->first;
    const auto place = cursor_.places.find(order.first);
    if (place == cursor_.places.end() || !place->second.unfinished.contains(order.second)) {
      remove(order);
    } else {
      // Otherwise the next `apply` could not tell that the rest of a gap holds no order.
      place->second.last_finished = place->second.passed;
    }
  }
}

void WaitingOrderFiles::remove(MessageName order) {
  std::error_code ignored;
  for (const std::string_view extension :
       {std::string_view(), kValueExtension, kSuccessesExtension})
    std::filesystem::remove(file_of(order, extension), ignored);
  if (const auto saved = saved_.extract(order)) total_bytes_ -= saved.mapped().bytes;
}

}  // namespace toruscast::cli

#include "apply/ran_orders_file.h"

#include <fcntl.h>

#include <cstring>

#include "command/output.h"
#include "config/files.h"

namespace toruscast::cli {
namespace {

// A window of failures with the longest errors takes 25 MiB.
constexpr size_t kMaxGenerationBytes = 256 * MiB;
// Each renumbering is a stop of the whole cluster, so no retry outlasts more of them.
constexpr uint64_t kEpochsSearched = 3;

}  // namespace

Result<RanOrdersFile> RanOrdersFile::open(const CursorFile& cursor, size_t window) {
  RanOrdersFile ran;
  ran.records_ = RanOrders(window);
  ran.newer_path_ = cursor.path().string() + ".ids";
  ran.older_path_ = ran.newer_path_ + ".old";
  for (const std::string& path : {ran.older_path_, ran.newer_path_}) {
    ran.records_.begin_generation();
    ran.whole_bytes_ = 0;
    if (cursor.is_new()) ::unlink(path.c_str());
    if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) continue;
    const Result<std::string> text = read_small_file(path, kMaxGenerationBytes);
    TRY(text);
    if (const size_t damaged = ran.records_.load(*text)) {
      warn(
          fmt::format("{} has {} damaged lines, so as many orders may run again if they are sent "
                      "through another controller",
                      path, damaged));
    }
    ran.whole_bytes_ = text->rfind('\n') + 1;
  }
  const std::string folder = ran.newer_path_ + ".archive";
  std::error_code ignored;
  if (cursor.is_new()) std::filesystem::remove_all(folder, ignored);
  Result<OrderArchive> archive = OrderArchive::open(folder);
  TRY(archive);
  ran.archive_ = std::move(*archive);
  return ran;
}

void RanOrdersFile::put_start(const Run& run, uint64_t epoch, const std::optional<Exit>& exit) {
  for (const auto& print : {run.print, print_in_epoch(run.delivery, epoch)}) {
    if (print) records_.put(*print, {run.name(), exit});
  }
}

Result<std::optional<RanOrders::Record>> RanOrdersFile::find(const OrderPrint& print) const {
  if (const RanOrders::Record* record = records_.find(print)) return *record;
  return archive_.is_empty() ? std::nullopt : archive_.find(print);
}

Result<std::optional<RanOrders::Record>> RanOrdersFile::find(const Run& run, uint64_t epoch) const {
  auto found = find(*run.print);
  if (found && !*found && !archive_.is_empty()) found = find(*print_without_data(run.delivery));
  for (uint64_t back = 1; found && !*found && back < epoch && back <= kEpochsSearched; ++back) {
    const std::optional<OrderPrint> print = print_in_epoch(run.delivery, epoch - back);
    if (print) found = find(*print);
    if (found && *found) (*found)->is_passed_over = true;
  }
  return found;
}

Result<> RanOrdersFile::save() {
  if (const std::string lines = records_.take_lines(); outcome_ && !lines.empty())
    outcome_ = append(lines);
  return outcome_;
}

Result<> RanOrdersFile::append(const std::string& lines) {
  const auto failure = [this] {
    return fail("cannot write {}: {}", newer_path_, std::strerror(errno));
  };
  if (!file_) {
    file_ = Fd(::open(newer_path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
    if (!file_ || ::ftruncate(file_.get(), static_cast<off_t>(std::exchange(whole_bytes_, 0))) != 0)
      return failure();
    TRY(sync_path(std::filesystem::path(newer_path_).parent_path()));
  }
  errno = ENOSPC;  // if the write is short
  if (::write(file_.get(), lines.data(), lines.size()) != std::ssize(lines) ||
      ::fdatasync(file_.get()) != 0)
    return failure();
  if (!records_.is_full()) return {};
  TRY(archive_.add(records_.older()));
  if (::rename(newer_path_.c_str(), older_path_.c_str()) != 0) return failure();
  file_ = Fd();
  records_.begin_generation();
  return {};
}

}  // namespace toruscast::cli

#include "daemon/logging.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>

#include "base/rate_limit.h"

namespace toruscast {
namespace {

constexpr Duration kPatienceAtExit = 2s;

// A burst of lines, and then one a second.
class RationedStderr final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (!lines_.try_spend(std::chrono::steady_clock::now())) return standard_error().leave_out();
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    standard_error().write({line.data(), line.size()});
  }
  void flush_() override {}

  RateLimit lines_{1s, 60};
};

// A broken invariant and an uncaught exception print through stdio, and then abort. Their words
// must follow the queued lines, and must not keep a node that has crashed from ending.
void send_stdio_through_queue() {
  const auto write = [](void*, const char* text, size_t size) {
    standard_error().write({text, size});
    standard_error().flush(kPatienceAtExit);
    return ssize_t(size);
  };
  if (FILE* const stream = ::fopencookie(nullptr, "w", {.write = write})) {
    std::setbuf(stream, nullptr);
    stderr = stream;
  }
}

}  // namespace

LineWriter& standard_error() {
  // It is never destroyed, since a thread that hung may wake and log while the process exits.
  static LineWriter* const writer = [] {
    std::ignore = std::atexit([] { standard_error().flush(kPatienceAtExit); });
    return new LineWriter(STDERR_FILENO);
  }();
  return *writer;
}

void start_logging() {
  send_stdio_through_queue();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("toruscastd", std::make_shared<RationedStderr>()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
}

void StateNews::report(const Replica& node, Time now) {
  if (now < next_look_) return;
  next_look_ = now + 1s;
  const Status status = node.status(now);
  if (std::exchange(state_, status.state) != status.state) {
    spdlog::info("{}", status.headline());
  }
  if (const bool is_full = node.is_disk_full(now);
      std::exchange(was_disk_full_, is_full) != is_full) {
    is_full ? spdlog::error("the disk is full: free some space. Until then this node only relays")
            : spdlog::info("the disk has room again");
  }
  for (const SourceStatus& source : status.sources) {
    if (source.alarm.empty() || !alarmed_.insert(source.source).second) continue;
    spdlog::error("alarm on source {}: {}", source.source, source.alarm);
  }
}

}  // namespace toruscast

#include "daemon/logging.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <mutex>

namespace toruscast {
namespace {

// A burst of lines, and then one for each interval.
class RationedStderr final : public spdlog::sinks::base_sink<std::mutex> {
  static constexpr int kBurstLines = 60;
  static constexpr Duration kInterval = 1s;

  void sink_it_(const spdlog::details::log_msg& message) override {
    const Time now = std::chrono::steady_clock::now();
    if (spent_until_ > now + kBurstLines * kInterval) {
      ++dropped_;
      return;
    }
    spent_until_ = std::max(spent_until_, now) + kInterval;

    spdlog::memory_buf_t line;
    if (dropped_ > 0) fmt::format_to(fmt::appender(line), "({} lines left out)\n", dropped_);
    dropped_ = 0;
    formatter_->format(message, line);
    std::fwrite(line.data(), 1, line.size(), stderr);
  }
  void flush_() override {}

  Time spent_until_{};
  uint64_t dropped_ = 0;
};

}  // namespace

void start_logging() {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("toruscastd", std::make_shared<RationedStderr>()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
}

void StateNews::report(const Node& node, Time now) {
  if (now < next_look_) return;
  next_look_ = now + 1s;
  const Status status = node.status(now);
  if (std::exchange(state_, status.state) != status.state) {
    spdlog::info("{}", status.headline());
  }
  for (const SourceStatus& source : status.sources) {
    if (source.alarm.empty() || !alarmed_.insert(source.source).second) continue;
    spdlog::error("alarm on source {}: {}", source.source, source.alarm);
  }
}

}  // namespace toruscast

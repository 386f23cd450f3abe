#include "cli/log_backlog.h"

namespace toruscast::cli {
namespace {

// Neither a subscription that waits at a hole nor a long queue of orders may stop the state.
constexpr auto kPatience = 100ms;
constexpr uint64_t kMostOrdersBetweenKeys = 1024;

}  // namespace

LogBacklog::LogBacklog(std::map<Source, Seq> ends, uint64_t handed)
    : ends_(std::move(ends)),
      handed_before_(handed),
      advanced_at_(std::chrono::steady_clock::now()) {}

void LogBacklog::note_taken(const std::vector<client::Delivery>& notices, uint64_t handed) {
  for (const client::Delivery& notice : notices) {
    const auto end = ends_.find(Source(notice.source));
    if (end == ends_.end()) continue;
    advanced_at_ = std::chrono::steady_clock::now();
    if (Seq(notice.seq) >= end->second) ends_.erase(end);
  }
  if (handed - handed_before_ >= kMostOrdersBetweenKeys) ends_.clear();
}

Time LogBacklog::holds_state_until() const {
  return ends_.empty() ? Time::min() : advanced_at_ + kPatience;
}

}  // namespace toruscast::cli

#include "net/link_report.h"

#include <spdlog/spdlog.h>

namespace toruscast {

// Longer than the wait between two attempts, so a mistake shows for as long as it lasts.
constexpr Duration kRefusalShown = 3s;

void LinkReport::up(Time now) {
  status_.up = true;
  status_.problem.clear();
  ++status_.connects;
  refusal_shown_until_ = {};
  log_change(now);
}

void LinkReport::down(const std::string& reason, Time now) {
  status_.up = false;
  status_.problem = reason;
  log_change(now);
}

void LinkReport::refused(const std::string& reason, Time now) {
  refusal_shown_until_ = now + kRefusalShown;
  set_problem(reason, now);
}

void LinkReport::failed(const std::string& reason, Time now) {
  if (!status_.up && now >= refusal_shown_until_) set_problem(reason, now);
}

void LinkReport::count_bytes(uint64_t received, uint64_t sent) {
  status_.bytes_received += received;
  status_.bytes_sent += sent;
}

void LinkReport::tick(Time now) {
  if (status_.up && now >= refusal_shown_until_) status_.problem.clear();
  if (change_is_unlogged_) log_change(now);
}

void LinkReport::set_problem(const std::string& problem, Time now) {
  if (std::exchange(status_.problem, problem) != problem) log_change(now);
}

// Changes that come too fast are skipped, but the log always ends on the present state.
void LinkReport::log_change(Time now) {
  change_is_unlogged_ = !log_lines_.try_spend(now);
  if (change_is_unlogged_) return;
  if (status_.problem.empty()) {
    spdlog::info("{} is up", name_);
  } else {
    spdlog::warn("{} {}: {}", name_, status_.up ? "turned away a caller" : "is down",
                 status_.problem);
  }
}

}  // namespace toruscast

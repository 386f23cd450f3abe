#pragma once

#include "base/rate_limit.h"
#include "net/mesh.h"

namespace toruscast {

// What the operator is told of one link, in its status and, sparingly, in the log.
class LinkReport {
 public:
  LinkReport(std::string name, std::string problem)
      : name_(std::move(name)), status_{.problem = std::move(problem)} {}

  void up(Time now);
  void down(const std::string& reason, Time now);
  // A handshake with a proven neighbour showed a mistake. Lesser news does not hide that.
  void refused(const std::string& reason, Time now);
  // An attempt came to nothing, or was a stranger's.
  void failed(const std::string& reason, Time now);
  void count_bytes(uint64_t received, uint64_t sent);
  void tick(Time now);

  const LinkStatus& status() const { return status_; }

 private:
  void set_problem(const std::string& problem, Time now);
  void log_change(Time now);

  std::string name_;
  LinkStatus status_;
  Time refusal_shown_until_;
  RateLimit log_lines_{10s, 6};
  bool change_is_unlogged_ = false;
};

}  // namespace toruscast

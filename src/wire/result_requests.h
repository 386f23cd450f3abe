// The client protocol's requests and replies about the results of orders. See
// docs/guide/results.md.
#pragma once

#include <string_view>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "wire/codec.h"
#include "wire/key_filter.h"

namespace toruscast {

// The reason with which BeginApplying is refused while another connection has the name.
constexpr std::string_view kNameInUse = "another program reports on that topic under this name";

namespace request {

// This connection speaks for the program of this name on these topics. It and the next two are
// answered by Saved.
struct BeginApplying {
  static constexpr uint8_t kType = 20;
  std::string_view name;
  uint64_t run = 0;            // random, and the same for as long as the process lives
  uint32_t stuck_after_s = 0;  // 0: never
  std::vector<std::string_view> topics;
  // Extension 1 is retired.
  // The program could not start. If it had stopped on purpose, it now counts as dead.
  Extension<2, bool> has_failed{};
  Extension<3, KeyFilter> only{};  // It owes no result for other keys.
  auto fields() { return std::tie(name, run, stuck_after_s, topics, has_failed, only); }
};
// The outcome is one of succeeded, failed, expired and running.
struct ReportResult {
  static constexpr uint8_t kType = 21;
  Source source;
  Seq seq;
  std::string_view topic;
  std::string_view key;
  uint8_t outcome = 0;
  int16_t exit_code = 0;
  bool will_retry = false;  // after a failure
  // That is its meaning while the command runs. In a final report it marks an order that has the
  // result of another, which release 0.3.0 takes too, where it would hang up at an extension.
  bool holds_up_others = false;
  std::string_view error;
  // A node forgets the seqs of old deletions. A report on those is for all up to `seq`.
  enum Scope : uint8_t { kMessage, kDeletionsOfKey, kOtherDeletions };
  Extension<1, uint8_t> scope{};
  auto fields() {
    return std::tie(source, seq, topic, key, outcome, exit_code, will_retry, holds_up_others, error,
                    scope);
  }
};
struct KeepAlive {
  static constexpr uint8_t kType = 22;
  bool waits_until_saved = false;
  bool leaves = false;  // the program is stopping on purpose
  auto fields() { return std::tie(waits_until_saved, leaves); }
};
// Drops a program that is gone for good.
struct ForgetApplier {
  static constexpr uint8_t kType = 23;
  std::string_view name;
  auto fields() { return std::tie(name); }
};
// What became of this controller's message on its targets? Answered by Results.
struct AskResults {
  static constexpr uint8_t kType = 24;
  enum Until : uint8_t { kAnswered, kFinished, kFirstFailure };
  Seq seq;
  uint8_t until = kFinished;
  uint32_t timeout_ms = 0;
  std::string_view hostlist;  // empty: all of its targets
  // Without it, the last message of a transaction stands for the whole.
  Extension<1, bool> is_alone{};
  auto fields() { return std::tie(seq, until, timeout_ms, hostlist, is_alone); }
};
// On a controller: send Results for each of its orders, as they become complete. Progress says up
// to which seq all have been sent, and comes first. A Gap names seqs that the log cannot tell of.
// The request lasts until the connection ends, or until it is answered by Refused.
struct FollowResults {
  static constexpr uint8_t kType = 26;
  bool resumes = false;  // otherwise it begins with the next order
  Seq after;
  uint32_t timeout_ms = 0;
  std::vector<std::string_view> topics;  // empty: all
  auto fields() { return std::tie(resumes, after, timeout_ms, topics); }
};
// Has this node applied that message, or a newer value of its key? Answered by Prerequisite.
struct AskPrerequisite {
  static constexpr uint8_t kType = 25;
  Source source;
  Seq seq;
  auto fields() { return std::tie(source, seq); }
};

}  // namespace request

namespace reply {

// So many of this connection's final reports are on the disk.
struct Saved {
  static constexpr uint8_t kType = 20;
  uint64_t reports = 0;
  auto fields() { return std::tie(reports); }
};
// The groups lie end to end. Each is a u8 outcome, an i16 exit code, the error, a hostlist, and
// the list of those nodes' ids.
struct Results {
  static constexpr uint8_t kType = 21;
  Source source;
  Seq seq;
  std::string_view groups;
  auto fields() { return std::tie(source, seq, groups); }
};
struct Prerequisite {
  static constexpr uint8_t kType = 25;
  uint8_t verdict = 0;  // 0 applied, 1 not yet, 2 failed
  std::string_view reason;
  auto fields() { return std::tie(verdict, reason); }
};

}  // namespace reply
}  // namespace toruscast

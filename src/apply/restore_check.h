// Keeps a cursor that has come back from a backup from running orders again.
#pragma once

#include "apply/apply.h"
#include "apply/cursor_file.h"
#include "base/time.h"
#include "client/connection.h"
#include "client/env.h"

namespace toruscast::cli {

// The witnesses of an earlier epoch are gone. A cursor that has seen its end needs none of them.
void doubt_earlier_epochs(CursorFile& cursor, const reply::Streams& description);

// Tells the node that the cursor is in use, under the name that the options give it, if they do.
// Returns whether the node is sure that no cursor has had that name or that path before.
bool register_name(const ApplyOptions& options, CursorFile& cursor);

// No order is read until the cursor's witnesses have spoken, or the user has spoken for it. From
// then on this process knows what has run, and only reports. See docs/design/cursors.md.
//
// Each call throws client::Error if the daemon does not answer.
class RestoreCheck {
 public:
  RestoreCheck(const ApplyOptions& options, CursorFile& cursor)
      : options_(options), cursor_(cursor) {}

  // Call it for each new connection, since the daemon may have come back in another epoch.
  void follow_epoch();
  // Asks the node, unless the check is done. If the cursor is old or in doubt, it changes its
  // places.
  Result<> advance();
  bool is_done() const { return is_done_; }
  // It is not done, though the witnesses normally answer within milliseconds.
  bool is_overdue() const { return is_overdue_; }

  // Tells the node of the version that is on disk, if the check is done.
  void report(bool is_last = false);
  // The same if a report is due. It ignores the answer, which that of the next report() supersedes.
  void report_without_waiting();
  // When to call that for a version that the node lacks, or Time::max(). Nothing is due while
  // a report waits for its answer, so a chore of that wait may ask too.
  Time report_due_at() const;

 private:
  // What the witnesses know of the cursor's name, and the highest version of its former names.
  struct Findings : reply::CursorRegistered {
    uint64_t former_version = 0;
  };

  Findings ask() const;
  request::RegisterCursor begin_report();
  void send_report(bool is_last);
  // Whether a cursor that replaced this one would get another name, because this one has moved.
  bool has_moved() const;
  // Returns whether the cursor is current, and otherwise changes its places.
  bool confirm(const Findings& known);

  const ApplyOptions& options_;
  CursorFile& cursor_;
  const Time started_ = client::env().now();
  bool is_done_ = false;
  bool is_overdue_ = false;
  bool is_confirmed_ = false;  // the witnesses that spoke in time found the cursor current
  bool has_guessed_generation_ = false;
  bool is_reporting_ = false;
  uint64_t reported_version_ = 0;
  Time reported_at_;
  std::optional<client::Connection> unawaited_;  // of report_without_waiting()
  size_t unanswered_ = 0;                        // on that connection
};

}  // namespace toruscast::cli

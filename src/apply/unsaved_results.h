// Keeps the result of each order in the cursor until the daemon has saved it.
#pragma once

#include "apply/cursor_file.h"
#include "apply/handler.h"

namespace toruscast::cli {

// The write that passes an order thus holds its result too, and the next `apply` reports it if this
// one could not.
class UnsavedResults {
 public:
  UnsavedResults(CursorFile& cursor, client::Reporter& reporter)
      : cursor_(cursor), reporter_(reporter) {}

  // From the next save on, the cursor has this order as interrupted, until it gets its result.
  void note_begun(const client::Delivery& order);
  // Call it right after the Reporter has been given the result. Without an exit, it has expired.
  void add(const client::Delivery& order, const std::optional<Exit>& exit);
  // Reports what an earlier process has left. The node's stream must be the cursor's.
  void report_leftovers(Source source);
  void drop_saved();

 private:
  CursorFile& cursor_;
  client::Reporter& reporter_;
};

}  // namespace toruscast::cli

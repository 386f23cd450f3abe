// Keeps the RanOrders in two files beside the cursor, and moves older ones into an OrderArchive.
#pragma once

#include "apply/cursor_file.h"
#include "apply/order_archive.h"

namespace toruscast::cli {

class RanOrdersFile {
 public:
  // A new cursor begins without records, since it may be for a new stream with the old one's ids.
  static Result<RanOrdersFile> open(const CursorFile& cursor, size_t window = RanOrders::kWindow);

  RanOrders& records() { return records_; }
  OrderArchive& archive() { return archive_; }
  // Records that an order has begun, or with kNeverStarted that it has not after all.
  void put_start(const Run& run, uint64_t epoch, const std::optional<Exit>& exit = {});
  // The record of that order or of a copy, wherever it is. `run` has a print.
  Result<std::optional<RanOrders::Record>> find(const Run& run, uint64_t epoch) const;
  // Call it before each save of the cursor, so that no order has begun without its record. It costs
  // nothing if there is no new one. After a failure it goes on failing.
  Result<> save();

 private:
  Result<std::optional<RanOrders::Record>> find(const OrderPrint& print) const;
  Result<> append(const std::string& lines);

  std::string newer_path_;
  std::string older_path_;
  RanOrders records_;
  OrderArchive archive_;
  Fd file_;
  size_t whole_bytes_ = 0;  // of the newer file when it was read, up to its last whole line
  Result<> outcome_;
};

}  // namespace toruscast::cli

// The latest orders with a publish id that this cursor has run, by which `apply` knows one that
// comes again through another controller. It does no I/O. See docs/guide/failing-over.md.
#pragma once

#include <map>

#include "apply/run.h"

namespace toruscast::cli {

// Covers the topic, the id, and what a controller compares in a retry. Nothing without an id.
// `value` is the hash of its large value, if it has one.
std::optional<OrderPrint> print_of(const client::Delivery& order,
                                   const std::optional<Digest>& value);
// The same for an order whose data has not been read.
inline std::optional<OrderPrint> print_without_data(const client::Delivery& order) {
  return print_of(order, Digest());
}
// Targets are node ids, so a copy that comes after a renumbering can have another print. An order
// with targets is therefore also recorded under this one, which covers only its names.
std::optional<OrderPrint> print_in_epoch(const client::Delivery& order, uint64_t epoch);

// The records are in two generations, each of which is a file. So none is ever rewritten, and
// between one and two windows of them are known.
class RanOrders {
 public:
  static constexpr size_t kWindow = 65536;
  // In place of an exit code, it takes a record back.
  static constexpr int kNeverStarted = INT16_MIN + 1;

  struct Record {
    MessageName first;         // the order that has run
    std::optional<Exit> exit;  // once it has ended for good
    // It is from before the cursor began, or may have had other content in an earlier epoch.
    bool is_passed_over = false;
  };

  explicit RanOrders(size_t window = kWindow) : window_(window) {}

  const Record* find(const OrderPrint& print) const;
  void put(const OrderPrint& print, Record record);

  // The lines that put() has made since the last call. They belong at the end of the newer file.
  std::string take_lines() { return std::exchange(lines_, {}); }
  bool is_full() const { return newer_.size() >= window_; }
  const std::map<OrderPrint, Record>& older() const { return older_; }
  // Forgets the older generation, and begins another.
  void begin_generation() { older_ = std::exchange(newer_, {}); }
  // Adds a file's records to the newer generation. Any bytes at all are safe. Returns the number of
  // damaged lines, without a last one that a crash has cut short.
  size_t load(std::string_view text);

 private:
  size_t window_;
  std::map<OrderPrint, Record> newer_;
  std::map<OrderPrint, Record> older_;
  std::string lines_;
};

}  // namespace toruscast::cli

// The orders with a publish id that are too old for the RanOrders, or that a new cursor has passed
// over. Each is known for as long as the node's log keeps it. See docs/guide/failing-over.md.
#pragma once

#include <filesystem>
#include <functional>

#include "apply/ran_orders.h"
#include "base/result.h"

namespace toruscast::cli {

// The records lie in files that are sorted by print and never change. Memory has only four bytes of
// each print, so a file is read only for a likely match. The errors of failed runs are not kept.
class OrderArchive {
 public:
  using Records = std::map<OrderPrint, RanOrders::Record>;

  // A file of a whole window takes 2 MiB on disk and 256 KiB of memory. Past this many files, the
  // oldest goes even if the log still has its orders.
  static constexpr size_t kMaxFiles = 256;

  // A damaged file is reported, and removed.
  static Result<OrderArchive> open(std::filesystem::path folder);

  Result<std::optional<RanOrders::Record>> find(const OrderPrint& print) const;
  // They are on the disk when this returns.
  Result<> add(const Records& records);
  // Removes the files that have only orders from before `first_logged` of their sources. It asks
  // nothing unless a file has been added since the last call.
  void trim(const std::function<Seq(Source)>& first_logged);
  bool is_empty() const { return files_.empty(); }

 private:
  struct File {
    std::vector<uint32_t> prefixes;  // of its prints, in their order
    std::map<Source, Seq> last_seqs;
  };

  static std::optional<File> index_of(ByteSpan bytes);
  std::filesystem::path path_of(uint64_t number) const { return folder_ / std::to_string(number); }
  void remove(uint64_t number);

  std::filesystem::path folder_;
  std::map<uint64_t, File> files_;  // by their numbers, which rise with time
  bool has_grown_ = false;
};

}  // namespace toruscast::cli

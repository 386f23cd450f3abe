// Makes requests of the lines of `publish --jsonl`.
#pragma once

#include "cli/message_line.h"

namespace toruscast::cli {

// Most lines are a request each. But `subscribe` prints a line for each key of a transaction, and
// those lines are published together or not at all.
class LineGrouper {
 public:
  // It gets the numbers of a request's lines, and the request or why all those lines are refused.
  using Sink = std::function<void(std::vector<uint64_t>, Result<client::Message>)>;

  explicit LineGrouper(Sink sink) : sink_(std::move(sink)) {}

  void add(uint64_t number, Result<MessageLine> line);
  // Refuses the lines of a transaction whose last line has not come.
  void finish();

 private:
  void add_part(uint64_t number, MessageLine line);
  void emit(std::vector<uint64_t> numbers, Result<client::Message> request);

  Sink sink_;
  // The transaction that is being gathered, which has no lines if there is none.
  std::vector<uint64_t> numbers_;
  client::Message transaction_;
  TransactionPart next_part_;
  bool has_just_refused_ = false;
};

}  // namespace toruscast::cli

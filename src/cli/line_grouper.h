// Makes requests of the lines of `publish --jsonl`.
#pragma once

#include "command/message_line.h"

namespace toruscast::cli {

enum class LineKind : uint8_t { kMessage, kBlank };

// Most lines are a request each. But `subscribe` prints a line for each key of a transaction, and
// those lines are published together or not at all.
class LineGrouper {
 public:
  // It gets a request's lines, and the request or why all those lines are refused.
  using Sink = std::function<void(std::vector<LineKind>, Result<client::Message>)>;

  explicit LineGrouper(Sink sink) : sink_(std::move(sink)) {}

  void add(Result<MessageLine> line);
  void add_blank();
  // Refuses the lines of a transaction whose last line has not come.
  void finish();

 private:
  void add_part(MessageLine line);

  Sink sink_;
  // The transaction that is being gathered, which has no lines if there is none.
  std::vector<LineKind> lines_;
  client::Message transaction_;
  TransactionPart next_part_;
};

}  // namespace toruscast::cli

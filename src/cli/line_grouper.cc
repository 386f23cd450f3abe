#include "cli/line_grouper.h"

#include <utility>

#include "toruscast/keys.h"

namespace toruscast::cli {
namespace {

auto incomplete() {
  return fail(
      "another line of this line's transaction is missing or refused, so none of it is published; "
      "give all its lines in a row, as `subscribe --deletions` prints them, "
      R"(or remove "transaction" to publish this key alone)");
}

}  // namespace

void LineGrouper::add(Result<MessageLine> line) {
  if (!line || line->part != next_part_ || line->message.topic != transaction_.topic) finish();
  if (line && line->part) return add_part(std::move(*line));
  sink_({LineKind::kMessage},
        std::move(line).map([](MessageLine whole) { return std::move(whole.message); }));
}

void LineGrouper::add_blank() {
  if (lines_.empty()) return sink_({LineKind::kBlank}, fail("it is empty"));
  lines_.push_back(LineKind::kBlank);
}

void LineGrouper::finish() {
  if (!lines_.empty()) sink_(std::exchange(lines_, {}), incomplete());
}

void LineGrouper::add_part(MessageLine line) {
  const TransactionPart part = *line.part;
  client::Message& message = line.message;
  if (lines_.empty()) {
    if (part.seq != part.first_seq) return sink_({LineKind::kMessage}, incomplete());
    transaction_ = client::transaction(message.topic, {});
  }
  lines_.push_back(LineKind::kMessage);
  transaction_.operations->push_back(
      message.operations ? std::move(message.operations->front())
                         : client::Operation::put(std::move(message.key), std::move(message.data)));
  transaction_.id = std::move(message.id);
  next_part_ = part;
  ++next_part_.seq;
  if (part.seq == part.last_seq) sink_(std::exchange(lines_, {}), std::exchange(transaction_, {}));
}

}  // namespace toruscast::cli

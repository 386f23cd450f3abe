#include "apply/ran_orders.h"

#include "command/json.h"
#include "command/message_line.h"
#include "wire/report_notes.h"

namespace toruscast::cli {
namespace {

uint32_t check_of(ByteSpan bytes) {
  uint32_t check = 0;
  Reader{sha256(bytes)}(check);
  return check;
}

}  // namespace

std::optional<OrderPrint> print_of(const client::Delivery& order,
                                   const std::optional<Digest>& value) {
  const client::Message& message = order.message;
  if (message.id.empty()) return std::nullopt;
  Bytes fields;
  Writer{fields}(std::string_view(message.topic), std::string_view(message.id),
                 std::string_view(message.key), value ? *value : sha256(as_bytes(message.data)),
                 std::string_view(message.to.value_or("")), message.expires_unix_ms != 0,
                 message.after);
  OrderPrint print;
  Reader{sha256(fields)}(print);
  return print;
}

std::optional<OrderPrint> print_in_epoch(const client::Delivery& order, uint64_t epoch) {
  const client::Message& message = order.message;
  if (message.id.empty() || !message.to) return std::nullopt;
  Bytes fields;
  Writer{fields}(std::string_view(message.topic), std::string_view(message.id),
                 std::string_view(message.key), epoch);
  OrderPrint print;
  Reader{sha256(fields)}(print);
  return print;
}

const RanOrders::Record* RanOrders::find(const OrderPrint& print) const {
  for (const auto* generation : {&newer_, &older_}) {
    if (const auto found = generation->find(print); found != generation->end())
      return &found->second;
  }
  return nullptr;
}

// A line is the fields and their check, in base64. So damage to one costs no other.
void RanOrders::put(const OrderPrint& print, Record record) {
  if (record.exit)
    record.exit->error = record.exit->error.substr(0, record.exit->code != 0 ? kMaxErrorBytes : 0);
  const Exit exit = record.exit.value_or(Exit());
  Bytes bytes;
  Writer{bytes}(print, record.first, record.exit.has_value(), static_cast<int16_t>(exit.code),
                std::string_view(exit.error));
  Writer{bytes}(check_of(bytes));
  lines_ += to_base64(as_text(bytes)) + "\n";
  newer_[print] = std::move(record);
}

size_t RanOrders::load(std::string_view text) {
  size_t damaged = 0;
  for (size_t end = 0; (end = text.find('\n')) != text.npos; text.remove_prefix(end + 1)) {
    const std::string bytes = from_base64(text.substr(0, end), "").value_or("");
    OrderPrint print;
    MessageName first;
    bool has_ended = false;
    int16_t code = 0;
    std::string error;
    uint32_t check = 0;
    Reader in(as_bytes(bytes));
    in(print, first, has_ended, code, error, check);
    if (in.done() && check == check_of(as_bytes(bytes).first(bytes.size() - sizeof check))) {
      newer_[print] = {first, has_ended ? std::optional(Exit{code, error}) : std::nullopt};
    } else {
      ++damaged;
    }
  }
  return damaged;
}

}  // namespace toruscast::cli

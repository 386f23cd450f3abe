// The file in which `apply` keeps the orders that it has run. No bytes crash its parser, and damage
// costs only the lines that it touches.
#include "apply/ran_orders.h"
#include "command/json.h"
#include "tests/fuzz/choices.h"

using namespace toruscast;
using namespace toruscast::cli;

static OrderPrint print_number(size_t number) { return {number, 0}; }

static bool is_same(const RanOrders::Record& a, const RanOrders::Record& b) {
  return a.first == b.first && a.exit.has_value() == b.exit.has_value() &&
         (!a.exit || (a.exit->code == b.exit->code && a.exit->error == b.exit->error));
}

static RanOrders::Record any_record(fuzz::Choices& choose) {
  RanOrders::Record record{{choose.near(Source(3)), choose.near(Seq(7))}};
  if (choose.flag()) {
    record.exit = Exit{static_cast<int16_t>(choose.near<uint16_t>(1)),
                       std::string(as_text(choose.bytes(250)))};
  }
  return record;
}

FUZZ(input) {
  INVARIANT(RanOrders().load(as_text(input)) <= input.size());
  // These get past the base64.
  INVARIANT(RanOrders().load(to_base64(as_text(input)) + "\n") <= 1);

  fuzz::Choices choose(input);
  RanOrders written;
  std::string text;
  std::vector<std::pair<size_t, size_t>> lines;  // each with the line ends on both sides of it
  for (size_t number = 0, count = 1 + choose.below(8); number < count; ++number) {
    written.put(print_number(number), any_record(choose));
    const size_t start = text.empty() ? 0 : text.size() - 1;
    text += written.take_lines();
    lines.emplace_back(start, text.size() - start);
  }
  Bytes file(text.begin(), text.end());
  for (size_t times = choose.below(3); times > 0; --times) choose.scribble(file);
  if (choose.rarely()) file.resize(choose.below(file.size()));

  RanOrders read;
  const size_t damaged = read.load(as_text(file));
  INVARIANT(damaged == 0 || as_text(file) != std::string_view(text).substr(0, file.size()));
  for (size_t number = 0; number < lines.size(); ++number) {
    const auto [start, length] = lines[number];
    const bool is_whole = start + length <= file.size() &&
                          as_text(file).substr(start, length) == text.substr(start, length);
    const RanOrders::Record* record = read.find(print_number(number));
    INVARIANT(record ? is_same(*record, *written.find(print_number(number))) : !is_whole);
  }
}

// A node that lacks a controller's state is offered what is nearly right. Whatever it takes is the
// controller's.
#include "state/courier.h"
#include "tests/fuzz/choices.h"
#include "tests/state/rig.h"

using namespace toruscast;
using namespace toruscast::state;

namespace {

Bytes spoilt_frame(fuzz::Choices& choose, Holder& truth) {
  const Source source = choose.near(kKeeping);
  const Slot slot = choose.near(slot_of("routes", std::to_string(choose.below(3))));
  Bytes rows;
  for (const auto& [each, row] : truth.table().rows()) {
    if (!choose.rarely()) append_row(rows, choose.near(each), row);
  }
  rows = choose.near(rows);
  const Bytes value = choose.near(truth.keeper->read(kKeeping, slot).value_or(Bytes()));
  const std::array<Frame, 4> frames{RowsSent{source, rows, choose.near(uint8_t{0})},
                                    ValueSent{source, value}, RowsWanted{source, slot},
                                    ValueWanted{source, slot}};
  Bytes bytes;
  encode_frame(frames[choose.below(frames.size())], bytes);
  return choose.near(bytes);
}

}  // namespace

FUZZ(input) {
  decode_stamp(input);
  decode_rows(input);
  if (const auto value = decode_value(input)) INVARIANT(same_bytes(encode_value(*value), input));

  fuzz::Choices choose(input);
  Author author;
  Holder truth, node;
  for (const char* key : {"0", "1", "2", "0"}) {
    INVARIANT(truth.deliver(author.publish("routes", key, key)));
  }
  INVARIANT(node.deliver(author.publish("launch", "", "")));

  Void outside;
  const Settings settings{.shape = *Shape::parse("3x3x3"), .fault_budget = choose.below(3)};
  Courier courier(settings, *node.keeper, outside);
  for (const Port port : {Port(0), Port(1)}) courier.link_up(port);
  while (!choose.used_up()) {
    const Port port(choose.below(2));
    courier.step(node.now += choose.below(8) * 200ms);
    courier.receive(port, spoilt_frame(choose, truth));
    if (choose.rarely()) {
      courier.link_down(port);
      courier.link_up(port);
    }
  }

  INVARIANT(node.pass_a_second());
  if (const auto names = *node.disk.list(); node.keeper->shelf().saved().size() > 0) {
    node.disk.flip_bit(std::ranges::max(names), input[0] * 2);  // in a value's file
    node.open();
  }
  INVARIANT(!node.table().is_proven() || node.table().fingerprint() == truth.table().fingerprint());
  for (const char* key : {"0", "1", "2"}) INVARIANT(node.get(key).value_or(key) == key);
}

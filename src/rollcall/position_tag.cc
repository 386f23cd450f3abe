#include "rollcall/position_tag.h"

#include "wire/codec.h"

namespace toruscast::rollcall {

// Sixteen bits are enough. A liar that guesses right has spoken for one node in one round, and only
// beside more faults than the budget.
PositionReport with_tag(PositionReport report, Source caller, const MacKey& key) {
  Bytes statement;
  Writer{statement}(std::string_view("toruscast position"), caller, report.round, report.next_seq);
  if (report.retention) std::apply(Writer(statement), report.retention->fields());
  const SealMac mac = seal_mac(key, sha256(statement));
  report.round = static_cast<uint16_t>(report.round) | Round{mac[0]} << 16 | Round{mac[1]} << 24;
  return report;
}

bool has_good_tag(const PositionReport& report, Round begun, Source caller, const MacKey& key) {
  const PositionReport plain{round_of_tagged(report, begun), report.next_seq, report.retention};
  return with_tag(plain, caller, key).round == report.round;
}

}  // namespace toruscast::rollcall

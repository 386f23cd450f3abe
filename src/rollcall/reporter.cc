#include "rollcall/reporter.h"

namespace toruscast::rollcall {

Report NodeReporter::make_report(const Controller& caller, Time now) {
  Report report = report_health(node_.status(now), self_, caller.node);
  report.lacks_state = lacks_state_();
  report.delivered = store_.delivered(caller.source);
  if (const EntryPtr newest = store_.newest(caller.source)) {
    report.generation = static_cast<uint8_t>(generation_of(newest->header().incarnation).value);
  }
  // A node that has skipped a gap is past messages that it never had.
  if (const auto oldest = oldest_held(caller.source); oldest && *oldest <= report.delivered) {
    report.held = std::min<uint64_t>(report.delivered - *oldest + 1, UINT32_MAX);
  }
  return report;
}

Seq NodeReporter::decided(Source source) const {
  const EntryPtr newest = store_.newest(source);
  return newest ? newest->header().next_seq() - 1 : Seq();
}

std::optional<Seq> NodeReporter::oldest_held(Source source) {
  const std::vector<Hole>& holes = store_.holes(source);
  const Index floor = std::max(store_.floor(source), holes.empty() ? Index() : holes.back().to);
  auto& [known_floor, first_seq] = floors_[source];
  if (floor == Index(1)) return Seq(1);
  if (floor != known_floor) {
    const EntryPtr entry = floor < store_.next(source) ? store_.read(source, floor) : nullptr;
    if (!entry) return std::nullopt;
    known_floor = floor;
    first_seq = entry->header().first_seq;
  }
  return first_seq;
}

}  // namespace toruscast::rollcall

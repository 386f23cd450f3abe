#include "lab/rogue/perjury.h"

#include "rollcall/report.h"

namespace toruscast::lab {

RollAnswer perjure(RollAnswer answer, Seq delivered, Bytes& scratch) {
  using rollcall::Report;
  scratch.clear();
  for (size_t place = 0; place < answer.reports.size() / Report::kBytes; ++place) {
    const Report truth = rollcall::read_report(answer.reports, place);
    Report lie{.round = answer.round, .answered = 1};
    if (answer.first + place == 0) {
      lie = truth;
      lie.forged = lie.bad_frames = 0xff;
    } else if (truth.round != answer.round || !truth.answered || truth.delivered < delivered) {
      lie.delivered = delivered + 1000;
      lie.held = UINT32_MAX;
    } else {
      lie.state = static_cast<uint8_t>(State::kCatchingUp);
      lie.stuck_s = lie.alarm = lie.links_down = lie.forged = lie.bad_frames = 0xff;
    }
    append_report(scratch, lie);
  }
  answer.reports = scratch;
  return answer;
}

}  // namespace toruscast::lab

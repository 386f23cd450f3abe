#include "lab/rogue/perjury.h"

#include "rollcall/report.h"

namespace toruscast::lab {
namespace {

// Everybody seems to advance, so that nobody is left out as stalled, but at half the true rate.
RollAnswer make_all_look_slow(RollAnswer answer, Bytes& scratch) {
  const size_t count = answer.reports.size() / rollcall::report_bytes(answer.question);
  for (size_t place = 0; place < count; ++place) {
    rollcall::PositionReport lie = rollcall::read_position(answer.reports, place, answer.question);
    lie.round = answer.round;
    lie.next_seq = lie.next_seq / 2 + 1;
    // Its own word on its retention would name it at once, so it lies only for the others.
    if (lie.retention && answer.first + place > 0) lie.retention = {UINT16_MAX, 80, 1, 1, 0, 200};
    append_report(scratch, lie);
  }
  answer.reports = scratch;
  return answer;
}

}  // namespace

RollAnswer perjure(RollAnswer answer, Seq delivered, Bytes& scratch) {
  using rollcall::Report;
  scratch.clear();
  if (answer.question != kHealthQuestion) return make_all_look_slow(answer, scratch);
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
      lie.stuck_s = lie.release = lie.troubles = lie.links_down = lie.forged = lie.bad_frames =
          0xff;
    }
    append_report(scratch, lie);
  }
  answer.reports = scratch;
  return answer;
}

}  // namespace toruscast::lab

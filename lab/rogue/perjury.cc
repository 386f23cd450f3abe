#include "lab/rogue/perjury.h"

#include "rollcall/report.h"

namespace toruscast::lab {
namespace {

// Everybody seems to advance, so that nobody is left out as stalled, but at half the true rate.
RollAnswer make_all_look_slow(RollAnswer answer, Bytes& scratch) {
  using rollcall::PositionReport;
  for (size_t place = 0; place < answer.reports.size() / PositionReport::kBytes; ++place) {
    const uint32_t next_seq = rollcall::read_position(answer.reports, place).next_seq;
    append_report(scratch, PositionReport{answer.round, next_seq / 2 + 1});
  }
  answer.reports = scratch;
  return answer;
}

}  // namespace

RollAnswer perjure(RollAnswer answer, Seq delivered, Bytes& scratch) {
  using rollcall::Report;
  scratch.clear();
  if (answer.question == kPositionQuestion) return make_all_look_slow(answer, scratch);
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

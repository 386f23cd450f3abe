#include "daemon/roll_request.h"

namespace toruscast {

bool RollRequests::answer(const request::CallRoll& request, Core& core, ClientSocket& socket) {
  if (!core.settings().running_controller()) {
    socket.queue(reply::Refused{fmt::format(
        "node {} is not a controller; only a controller can call the roll", core.config().node)});
    return true;
  }
  if (!awaited_) {
    awaited_ = core.clerk().ask(request.seq);
    first_ = first_.value_or(*awaited_);
    just_asked_ = true;
  }
  if (!core.clerk().has_finished(*awaited_)) return false;
  awaited_.reset();

  Bytes answers;
  if (request.seq == Seq(0)) {
    for (const rollcall::Report& report : core.clerk().survey(*first_)) {
      append_report(answers, report);
    }
  } else {
    for (const bool holds : core.clerk().who_holds(request.seq, *first_)) answers.push_back(holds);
  }
  socket.queue(reply::Roll{answers});
  return true;
}

}  // namespace toruscast

#include "daemon/roll_request.h"

namespace toruscast {
namespace {

rollcall::Report with_latency(rollcall::Report report, NodeId node, rollcall::Round since,
                              Core& core) {
  // For a message from long ago, this controller's own delivery is close enough.
  const auto admitted_unix_ns = [&core](Seq seq) -> uint64_t {
    const std::optional<Source> own = core.node().own_source();
    const uint64_t admitted = core.admission_times().unix_ns(seq);
    return admitted == 0 && own ? core.log_feed().delivery_times().unix_ns(*own, seq) : admitted;
  };
  std::array<rollcall::Report, kMaxLinks> room;
  const std::optional<Duration> latency = rollcall::believe_latency(
      core.clerk().versions(node, since, room), core.clerk().enough(node), admitted_unix_ns);
  report.troubles &= ~rollcall::Report::kHasTime;
  report.troubles |= latency ? rollcall::Report::kHasTime : 0;
  report.held = latency.value_or(0s) / 1us;
  return report;
}

}  // namespace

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
    NodeId node;
    for (const rollcall::Report& report : core.clerk().survey(*first_)) {
      append_report(answers, with_latency(report, node, *first_, core));
      ++node;
    }
  } else {
    for (const bool holds : core.clerk().who_holds(request.seq, *first_)) answers.push_back(holds);
  }
  socket.queue(reply::Roll{answers});
  return true;
}

}  // namespace toruscast

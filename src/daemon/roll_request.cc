#include "daemon/roll_request.h"

namespace toruscast {
namespace {

rollcall::Report with_latency(rollcall::Report report, std::span<const rollcall::Report> versions,
                              size_t enough, Core& core) {
  // For a message from long ago, this controller's own delivery is close enough.
  const auto admitted_unix_ns = [&core](Seq seq) -> uint64_t {
    const std::optional<Source> own = core.node().own_source();
    const uint64_t admitted = core.admission_times().unix_ns(seq);
    return admitted == 0 && own ? core.log_feed().delivery_times().unix_ns(*own, seq) : admitted;
  };
  const std::optional<Duration> latency = believe_latency(versions, enough, admitted_unix_ns);
  report.troubles &= ~rollcall::Report::kHasTime;
  report.troubles |= latency ? rollcall::Report::kHasTime : 0;
  report.held = latency.value_or(0s) / 1us;
  return report;
}

}  // namespace

bool RollRequests::answer(const request::CallRoll& request, Core& core, ClientSocket& socket,
                          Time now) {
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

  const Bytes answers = request.seq == Seq() ? survey(core, now) : holders(request.seq, core, now);
  has_answered_ = true;
  socket.queue(reply::Roll{answers});
  return true;
}

void RollRequests::ask_directly(Seq seq, const std::vector<NodeId>& nodes, Core& core, Time now) {
  results::Collector* collector = core.replica().result_collector();
  if (!collector || (nodes.empty() && !direct_)) return;
  if (!direct_) direct_ = std::make_unique<DirectReports>();
  const Source own = core.settings().running_controller()->source;
  const EntryPtr newest = core.log().newest(own);
  direct_->ask(*collector, own, newest ? newest->header().incarnation : Incarnation(), seq, nodes,
               now);
  just_asked_ |= !nodes.empty();
}

Bytes RollRequests::survey(Core& core, Time now) {
  const std::vector<rollcall::Report> reports = core.clerk().survey(*first_);
  std::vector<NodeId> unheard;
  for (NodeId node; node.value < reports.size(); ++node) {
    if (!reports[node.value].answered) unheard.push_back(node);
  }
  ask_directly(Seq(), unheard, core, now);

  Bytes answers;
  std::array<rollcall::Report, kMaxLinks> room;
  for (NodeId node; node.value < reports.size(); ++node) {
    const rollcall::Report& report = reports[node.value];
    if (const rollcall::Report* own_word =
            report.answered || !direct_ ? nullptr : direct_->find(node)) {
      append_report(answers,
                    with_latency(believe(std::span(own_word, 1), 1), {own_word, 1}, 1, core));
    } else {
      append_report(answers, with_latency(report, core.clerk().versions(node, *first_, room),
                                          core.clerk().enough(node), core));
    }
  }
  return answers;
}

// Most waits end with the first round. And a node that every tree reaches is only late.
Bytes RollRequests::holders(Seq seq, Core& core, Time now) {
  const std::vector<bool> holds = core.clerk().who_holds(seq, *first_);
  std::vector<NodeId> hidden;
  std::array<rollcall::Report, kMaxLinks> room;
  for (NodeId node; has_answered_ && node.value < holds.size(); ++node) {
    if (!holds[node.value] && node != core.settings().self &&
        core.clerk().versions(node, *first_, room).size() < core.settings().shape.links())
      hidden.push_back(node);
  }
  ask_directly(seq, hidden, core, now);

  const auto generation = core.settings().running_controller()->generation();
  Bytes answers;
  for (NodeId node; node.value < holds.size(); ++node) {
    const rollcall::Report* own_word = direct_ ? direct_->find(node) : nullptr;
    answers.push_back(holds[node.value] ||
                      (own_word && own_word->holds(seq) &&
                       own_word->generation == static_cast<uint8_t>(generation.value)));
  }
  return answers;
}

}  // namespace toruscast

#include "rollcall/clerk.h"

#include <utility>

namespace toruscast::rollcall {
namespace {

// A controller calls a little less often than its neighbours would let it, so none has to wait.
constexpr Duration kSlack = 10ms;

}  // namespace

Clerk::Clerk(const Settings& settings, Links& links, LinkListener& protocol, Reporter reporter)
    : settings_(settings),
      links_(links),
      protocol_(protocol),
      reporter_(std::move(reporter)),
      begun_(static_cast<Round>(settings.nonce)),  // reports to an earlier run are not fresh
      finished_(begun_) {}

void Clerk::link_up(Port port) {
  up_ |= 1 << port.value;
  protocol_.link_up(port);
}

void Clerk::link_down(Port port) {
  up_ &= ~(1 << port.value);
  protocol_.link_down(port);
}

// The protocol counts what is refused here as a bad frame.
void Clerk::receive(Port port, ByteSpan bytes) {
  if (is_frame<RollCall, RollAnswer>(bytes)) {
    stirred_ = true;
    const std::optional<Frame> frame = decode_frame(bytes);
    if (frame && (is_frame<RollCall>(bytes) ? take(port, std::get<RollCall>(*frame))
                                            : take(port, std::get<RollAnswer>(*frame)))) {
      return;
    }
  }
  protocol_.receive(port, bytes);
}

bool Clerk::take(Port port, const RollCall& call) {
  const auto controller =
      std::ranges::find(settings_.controllers, call.source, &Controller::source);
  if (controller == settings_.controllers.end()) return true;  // it may be being added
  if (controller->node == settings_.self) return false;
  Calls& calls = calls_of(*controller);
  branch(calls, calls.routes.in[port.value]).call(call.round);
  return true;
}

bool Clerk::take(Port port, const RollAnswer& answer) {
  const auto calls = calls_.find(answer.source);
  if (calls == calls_.end()) return true;
  auto& branch = calls->second.branches[calls->second.routes.out[port.value].value];
  return !branch || branch->hear(port, answer);
}

Clerk::Calls& Clerk::calls_of(const Controller& controller) {
  const auto [place, is_new] = calls_.try_emplace(controller.source);
  Calls& calls = place->second;
  if (is_new) {
    calls.controller = &controller;
    calls.routes = routes_at(settings_.shape, controller.node, settings_.self);
  }
  return calls;
}

Branch& Clerk::branch(Calls& calls, Tree tree) {
  std::optional<Branch>& branch = calls.branches[tree.value];
  if (!branch) {
    branch.emplace(TreeOf{settings_.shape, calls.controller->node, tree}, calls.controller->source,
                   settings_.self, links_);
  }
  return *branch;
}

Time Clerk::step(Time now) {
  if (!stirred_ && now < wake_at_) return wake_at_;
  if (own_) lead(now);
  wake_at_ = step_branches(now);
  if (own_) {
    const auto is_busy = [](const auto& branch) { return branch && branch->is_busy(); };
    if (std::ranges::none_of(own_->branches, is_busy)) finished_ = begun_;
    if (wanted_ && finished_ == begun_) wake_at_ = std::min(wake_at_, next_round_at_);
  }
  return std::max(wake_at_, now);
}

Time Clerk::step_branches(Time now) {
  Time wake = Time::max();
  stirred_ = false;
  for (auto& [source, calls] : calls_) {
    const std::function<Report()> report = [&] { return reporter_(*calls.controller, now); };
    for (std::optional<Branch>& branch : calls.branches) {
      if (!branch) continue;
      wake = std::min(wake, branch->step(now, up_, report));
      stirred_ = stirred_ || branch->is_busy();  // it may be waiting for a link
    }
  }
  return wake;
}

void Clerk::lead(Time now) {
  if (!wanted_ || finished_ != begun_ || now < next_round_at_) return;
  wanted_ = false;
  own_report_ = reporter_(*own_->controller, now);
  ++begun_;
  for (Tree tree; tree.value < settings_.shape.links(); ++tree) {
    branch(*own_, tree).call(begun_);
    next_round_at_ = now + branch(*own_, tree).interval() + kSlack;
  }
}

Round Clerk::ask() {
  if (!own_) {
    const auto own = std::ranges::find(settings_.controllers, settings_.self, &Controller::node);
    INVARIANT(own != settings_.controllers.end());
    own_ = &calls_of(*own);
    places_.resize(settings_.shape.nodes());
    for (Tree tree; tree.value < settings_.shape.links(); ++tree) {
      const Subtree all({settings_.shape, settings_.self, tree}, settings_.self);
      for (uint32_t place = 0; place < all.nodes.size(); ++place) {
        places_[all.nodes[place].value][tree.value] = place;
      }
    }
  }
  wanted_ = stirred_ = true;
  return begun_ + 1;
}

bool Clerk::has_finished(Round round) const { return static_cast<int32_t>(finished_ - round) >= 0; }

std::span<const Report> Clerk::versions(NodeId node, Round since,
                                        std::array<Report, kMaxLinks>& room) const {
  if (node == settings_.self) return {&own_report_, 1};
  size_t count = 0;
  for (size_t tree = 0; tree < kMaxLinks && own_->branches[tree]; ++tree) {
    const ByteSpan reports = own_->branches[tree]->reports();
    if (reports.empty()) continue;
    const Report report = read_report(reports, places_[node.value][tree]);
    if (report.answered && report.round - since <= begun_ - since) room[count++] = report;
  }
  return std::span(room).first(count);
}

// A node's paths share no other node, so the faults within the budget reach no more of them.
size_t Clerk::enough(NodeId node) const {
  return node == settings_.self ? 1 : settings_.fault_budget + 1;
}

std::vector<bool> Clerk::who_holds(Seq seq, Round since) const {
  std::vector<bool> holders;
  std::array<Report, kMaxLinks> room;
  const auto holds = [seq](const Report& report) { return report.holds(seq); };
  for (NodeId node; node.value < places_.size(); ++node) {
    const size_t say_so = std::ranges::count_if(versions(node, since, room), holds);
    holders.push_back(say_so >= enough(node));
  }
  return holders;
}

std::vector<Report> Clerk::survey(Round since) const {
  std::vector<Report> reports;
  std::array<Report, kMaxLinks> room;
  for (NodeId node; node.value < places_.size(); ++node) {
    reports.push_back(believe(versions(node, since, room), enough(node)));
  }
  reports[settings_.self.value].answered = std::max<size_t>(1, settings_.shape.links());
  return reports;
}

}  // namespace toruscast::rollcall

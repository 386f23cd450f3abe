#include "rollcall/branch.h"

#include "torus/trees.h"

namespace toruscast::rollcall {
namespace {

// Whoever calls, a link carries at most 1 MB of reports a second for each source and question.
constexpr Duration kIntervalPerByte = 1us;
// After an overload each level of a tree holds an old call, and the newest waits behind them all.
// So a node that has been slow may make up for this many rounds at once.
constexpr int kSavedRounds = 3;
constexpr Duration kKeepReports = 5s;
constexpr uint32_t kReportsPerFrame = 1024;

bool leads_to_child(TreeOf of, NodeId node, Port port) {
  const NodeId neighbour = of.shape.neighbour(node, port);
  return neighbour != of.root &&
         parent_port(of.shape, of.root, neighbour, of.tree) == of.shape.opposite(port);
}

}  // namespace

Subtree::Subtree(TreeOf of, NodeId top) {
  for (std::vector<std::pair<NodeId, uint32_t>> stack{{top, 0}}; !stack.empty();) {
    const auto [node, depth] = stack.back();
    stack.pop_back();
    nodes.push_back(node);
    height = std::max(height, depth);
    for (auto port = static_cast<uint8_t>(of.shape.links()); port-- > 0;) {
      if (!leads_to_child(of, node, Port(port))) continue;
      stack.emplace_back(of.shape.neighbour(node, Port(port)), depth + 1);
    }
  }
}

Branch::Branch(TreeOf of, Source source, Question question, NodeId self, Links& links)
    : source_(source), question_(question), links_(links) {
  if (self != of.root) parent_ = parent_port(of.shape, of.root, self, of.tree);
  for (Port port; port.value < of.shape.links(); ++port) {
    if (!leads_to_child(of, self, port)) continue;
    const Subtree below(of, of.shape.neighbour(self, port));
    children_.push_back({port, count_, static_cast<uint32_t>(below.nodes.size()), below.height});
    count_ += children_.back().count;
    height_ = std::max(height_, below.height + 1);
  }
}

Duration Branch::interval() const {
  return std::max<Duration>(kLeastInterval, kIntervalPerByte * count_ * report_bytes(question_));
}

void Branch::call(Round round, Duration patience, Seq seq) {
  // Only a parent that has waited for the last answer may use the saved rounds.
  next_round_at_ = is_busy() ? begun_ + interval() : paid_until_;
  seq_ = seq;
  called_ = round;
  patience_ = std::clamp(patience, kLeastPatience, kMostPatience);
}

bool Branch::hear(Port port, const RollAnswer& answer) {
  const auto child = std::ranges::find(children_, port, &Stretch::port);
  const uint64_t end = answer.first + answer.reports.size() / report_bytes(question_);
  if (child == children_.end() || answer.reports.size() % report_bytes(question_) != 0 ||
      end > child->count) {
    return false;
  }
  if (reports_.empty()) return true;
  copy_bytes(answer.reports,
             reports_.data() + (child->first + answer.first) * report_bytes(question_));
  if (answer.round == round_ && end == child->count) child->answered = true;
  return true;
}

Time Branch::step(Time now, LinkStates links, const std::function<Bytes(Round, Seq)>& own_report) {
  waits_for_room_ = false;
  if (stage_ == Accept::kResting && called_ && now >= next_round_at_) {
    begin(now, own_report(*called_, seq_));
  }
  if (stage_ == Accept::kCollecting) {
    if (const Time give_up_at = collect(links.up); now < give_up_at) return give_up_at;
    // The root's own links say nothing of the other nodes.
    if (parent_ && question_ == kRetentionQuestion) mark_cut_off(links.long_down);
    stage_ = Accept::kAnswering;
  }
  if (stage_ == Accept::kAnswering) {
    waits_for_room_ = parent_ && has_port(links.up, *parent_) && !answer();
    if (waits_for_room_) return Time::max();
    stage_ = Accept::kResting;
  }

  if (called_) return next_round_at_;
  const Time keep_until = begun_ + patience_ * height_ + interval() + kKeepReports;
  if (now < keep_until && !reports_.empty()) return keep_until;
  if (!has_lagging_node()) reports_ = Bytes();
  return Time::max();
}

void Branch::begin(Time now, ByteSpan own_report) {
  round_ = *called_;
  called_.reset();
  stage_ = Accept::kCollecting;
  begun_ = now;
  paid_until_ = std::max(paid_until_, now - kSavedRounds * interval()) + interval();
  sent_ = 0;
  for (Stretch& child : children_) child.called = child.answered = false;

  reports_.resize(count_ * report_bytes(question_));
  copy_bytes(own_report, reports_.data());
}

// Returns until when it will wait for the children that have not answered.
Time Branch::collect(Ports up) {
  Time give_up_at = begun_;
  for (Stretch& child : children_) {
    if (child.answered || !has_port(up, child.port)) continue;
    give_up_at = std::max(give_up_at, begun_ + patience_ * (child.height + 2));
    if (child.called) continue;
    if (!links_.has_room(child.port)) {
      waits_for_room_ = true;
      continue;
    }
    links_.send(
        child.port,
        RollCall{source_, round_, question_, static_cast<uint8_t>(patience_ / 1ms), {seq_}});
    child.called = true;
  }
  return give_up_at;
}

void Branch::mark_cut_off(Ports long_down) {
  for (const Stretch& child : children_) {
    if (!has_port(long_down, child.port)) continue;
    Bytes mark;
    append_report(mark, PositionReport::cut_off(round_));
    for (uint32_t place = child.first; place < child.first + child.count; ++place)
      copy_bytes(mark, reports_.data() + place * mark.size());
  }
}

bool Branch::has_lagging_node() const {
  if (question_ != kRetentionQuestion) return false;
  for (size_t place = 0; place < reports_.size() / report_bytes(question_); ++place) {
    const PositionReport report = read_position(reports_, place, question_);
    if (report.retention->used > 0 && !report.is_cut_off()) return true;
  }
  return false;
}

// True once it has all been sent.
bool Branch::answer() {
  while (sent_ < count_ && links_.has_room(*parent_)) {
    const uint32_t count = std::min(kReportsPerFrame, count_ - sent_);
    const ByteSpan some =
        reports().subspan(sent_ * report_bytes(question_), count * report_bytes(question_));
    links_.send(*parent_, RollAnswer{source_, round_, sent_, some, question_});
    sent_ += count;
  }
  return sent_ == count_;
}

}  // namespace toruscast::rollcall

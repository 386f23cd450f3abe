#include "replica/direct_reports.h"

namespace toruscast {
namespace {

// A client may keep its connection and ask no more, and dead nodes never end an inquiry.
constexpr Duration kInquiryLifetime = 5s;

}  // namespace

void DirectReports::ask(results::Collector& collector, Source source, Incarnation incarnation,
                        Seq seq, const std::vector<NodeId>& nodes, Time now) {
  if (seq != seq_) *this = {};
  seq_ = seq;
  for (const auto& [result, senders] :
       inquiry_ ? inquiry_->groups(now) : results::Inquiry::Groups()) {
    if (result.error.size() != rollcall::Report::kBytes) continue;
    for (const NodeId node : senders)
      reports_[node] = rollcall::read_report(as_bytes(result.error), 0);
  }
  if (inquiry_ && now < ends_at_) return;
  asked_ = nodes.size();
  ends_at_ = now + kInquiryLifetime;
  inquiry_ = nodes.empty() ? nullptr
                           : collector.ask({source, seq}, nodes, incarnation,
                                           results::Collector::Priority::kReader, now, ends_at_);
}

size_t DirectReports::memory_bytes() const {
  constexpr size_t kTargetBytes = 48;
  constexpr size_t kReportBytes = 256;  // here and in the inquiry
  return sizeof *this + asked_ * kTargetBytes + reports_.size() * kReportBytes;
}

const rollcall::Report* DirectReports::find(NodeId node) const {
  const auto found = reports_.find(node);
  return found == reports_.end() ? nullptr : &found->second;
}

}  // namespace toruscast

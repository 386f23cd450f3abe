#include "lab/stages/node_trace.h"

#include <algorithm>

namespace toruscast::lab {

NodeTrace::NodeTrace(const Shape& shape, NodeId node, std::span<const TraceRecord> records,
                     const RunClock& clock, Interval measured) {
  const Source own(node.value);
  std::array<std::vector<std::pair<Point, TraceRecord>>, kMaxLinks> unwritten;
  std::vector<TraceRecord> uncommitted, committing;
  for (TraceRecord record : records) {
    if (record.port.value >= shape.links()) continue;
    const RunTime at = clock.from_unix_ns(record.unix_ns);
    if (measured.contains(at)) count(record);
    const Source neighbour(shape.neighbour(node, record.port).value);
    auto& queue = unwritten[record.port.value];
    switch (record.event) {
      case TraceEvent::kAdmitted:
        note(Point::kAdmitted, {.source = own, .index = Index(record.seq.value)}, at);
        break;
      case TraceEvent::kSealed:
        note(Point::kSealed, record, at);
        sealed_.push_back({record.seq, record.index, record.bytes});
        break;
      case TraceEvent::kProposalQueued:
        record.source = own;
        queue.emplace_back(Point::kProposalWritten, record);
        break;
      case TraceEvent::kProposalRead:
        note(Point::kProposalRead, {.source = neighbour, .index = record.index}, at);
        break;
      case TraceEvent::kAcceptedQueued:
        note(Point::kAccepted, {.source = neighbour, .index = record.index}, at);
        break;
      case TraceEvent::kCertificateQueued:
        note(Point::kCertified, {.source = own, .index = record.index}, at);
        break;
      case TraceEvent::kCertificateRead:
        note(Point::kCertificateRead, {.source = neighbour, .index = record.index}, at);
        break;
      case TraceEvent::kCopyQueued:
        queue.emplace_back(Point::kCopyWritten, record);
        break;
      case TraceEvent::kCopyRead:
        note(Point::kCopyRead, record, at);
        break;
      case TraceEvent::kLinkWritten:
        for (const auto& [point, queued] : queue) note(point, queued, at);
        queue.clear();
        break;
      case TraceEvent::kLinkRead:
        break;
      case TraceEvent::kDecided:
        note(Point::kDecided, record, at);
        uncommitted.push_back(record);
        break;
      case TraceEvent::kCommitBegun:
        committing = std::exchange(uncommitted, {});
        for (const TraceRecord& entry : committing) note(Point::kCommitBegun, entry, at);
        break;
      case TraceEvent::kCommitEnded:
        for (const TraceRecord& entry : committing) note(Point::kOnDisk, entry, at);
        break;
    }
  }
}

void NodeTrace::note(Point point, const TraceRecord& what, RunTime at) {
  std::vector<Passage>& passages = passages_[{point, what.source, what.port}];
  if (passages.empty() || passages.back().number < what.index.value) {
    passages.push_back({what.index.value, at});
  }
}

void NodeTrace::count(const TraceRecord& record) {
  const auto add_if = [&](TraceEvent event, uint64_t& times, uint64_t& bytes) {
    if (record.event != event) return;
    ++times;
    bytes += record.bytes;
  };
  add_if(TraceEvent::kDecided, work_.decided, work_.decided_bytes);
  add_if(TraceEvent::kSealed, work_.sealed, work_.sealed_bytes);
  add_if(TraceEvent::kLinkWritten, work_.writes, work_.written_bytes);
  add_if(TraceEvent::kLinkRead, work_.reads, work_.read_bytes);
  work_.accepted += record.event == TraceEvent::kProposalRead;
  work_.commits += record.event == TraceEvent::kCommitBegun;
}

RunTime NodeTrace::at(Point point, Source source, uint64_t number, Port port) const {
  const auto passages = passages_.find({point, source, port});
  if (passages == passages_.end()) return kNever;
  const auto passage = std::ranges::lower_bound(passages->second, number, {}, &Passage::number);
  return passage == passages->second.end() ? kNever : passage->at;
}

const NodeTrace::Sealed* NodeTrace::entry_of(Seq seq) const {
  const auto entry = std::ranges::lower_bound(sealed_, seq, {}, &Sealed::last_seq);
  return entry == sealed_.end() ? nullptr : &*entry;
}

}  // namespace toruscast::lab

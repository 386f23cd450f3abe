// One node's event trace, indexed by entry. Pure arithmetic.
#pragma once

#include <map>
#include <span>

#include "daemon/trace.h"
#include "lab/scenario/clock.h"

namespace toruscast::lab {

// What a node did while its CPU was measured. The least that it could have used follows from this.
struct NodeWork {
  uint64_t decided = 0, decided_bytes = 0;
  uint64_t sealed = 0, sealed_bytes = 0;
  uint64_t accepted = 0;  // proposals, whose signatures it must check
  uint64_t writes = 0, written_bytes = 0;
  uint64_t reads = 0, read_bytes = 0;  // all that one link gives in one turn is one read
  uint64_t commits = 0;
};

// A point that the entries of one source pass in order.
enum class Point : uint8_t {
  kAdmitted,  // by seq, and the others by index
  kSealed,
  kProposalWritten,
  kProposalRead,
  kAccepted,
  kCertified,
  kCertificateRead,
  kCopyWritten,
  kCopyRead,
  kDecided,
  kCommitBegun,
  kOnDisk,
};

class NodeTrace {
 public:
  NodeTrace() = default;
  // `records` are in the order of time. Sources are taken to have their controllers' ids.
  NodeTrace(const Shape&, NodeId, std::span<const TraceRecord> records, const RunClock&,
            Interval measured);

  // When this entry, or a later one, first passed the point; or kNever. A later one counts because
  // one frame can speak for all the entries before it.
  RunTime at(Point point, Source source, uint64_t number, Port port = {}) const;

  struct Sealed {
    Seq last_seq;
    Index index;
    uint64_t bytes = 0;
  };
  // The entry in which this controller sealed the message, or null.
  const Sealed* entry_of(Seq seq) const;
  const NodeWork& work() const { return work_; }

 private:
  struct Passage {
    uint64_t number = 0;
    RunTime at{};
  };
  void note(Point point, const TraceRecord& what, RunTime at);
  void count(const TraceRecord& record);

  std::map<std::tuple<Point, Source, Port>, std::vector<Passage>> passages_;  // numbers rise
  std::vector<Sealed> sealed_;
  NodeWork work_;
};

}  // namespace toruscast::lab

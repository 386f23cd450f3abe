// The event trace: when each entry passed each point of this node. See docs/development/stages.md.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/fd.h"
#include "net/mesh.h"
#include "wire/entry.h"

namespace toruscast {

// Add only at the end: the numbers are in the files.
enum class TraceEvent : uint8_t {
  kAdmitted,  // a client's message has its `seq`
  kSealed,    // the controller has signed the entry, whose last message is `seq`
  // Frames, on `port`. Those between a controller and an acceptor leave the source to the link.
  kProposalQueued,
  kProposalRead,
  kAcceptedQueued,
  kCertificateQueued,
  kCertificateRead,
  kCopyQueued,  // only in the source's own trees
  kCopyRead,
  // `bytes` have gone through the socket of `port` since the last such record.
  kLinkWritten,
  kLinkRead,
  kDecided,      // the entry is appended to the log
  kCommitBegun,  // all that was appended has gone to the disk's thread
  kCommitEnded,  // it is on disk, and the loop knows
};

// The file is an array of these, in the machine's byte order. Unused fields are 0.
struct TraceRecord {
  TraceEvent event{};
  Port port;
  uint16_t unused = 0;
  Source source;
  Index index;
  Seq seq;
  uint64_t bytes = 0;
  uint64_t unix_ns = 0;
};
static_assert(sizeof(TraceRecord) == 40);

// Writes records a buffer at a time, and never syncs. In a full file the newest records replace the
// oldest. For the loop's thread only.
class Trace {
 public:
  static constexpr size_t kBufferRecords = 1024;
  static constexpr size_t kFileBuffers = 4096;  // 160 MiB

  // Empties the file.
  static Result<std::unique_ptr<Trace>> open(const std::filesystem::path& file,
                                             size_t file_buffers = kFileBuffers);
  ~Trace() { flush(); }

  // Stamps the record with the time.
  void add(TraceRecord record);
  void add(TraceEvent event, const Entry& entry);

 private:
  Trace(Fd file, size_t file_buffers) : file_(std::move(file)), file_buffers_(file_buffers) {}
  void flush();

  Fd file_;  // closed by the first write that fails, since a node is worth more than its trace
  size_t file_buffers_;
  size_t buffers_written_ = 0;
  std::vector<TraceRecord> buffer_;
};

// The same links, with what passes through them traced.
std::unique_ptr<Mesh> with_trace(std::unique_ptr<Mesh> mesh, size_t links, Trace& trace);

}  // namespace toruscast

// Runs the work on the blobs' files on other threads, so that the loop never waits for it.
#pragma once

#include <map>

#include "daemon/blob_files.h"
#include "net/event_loop.h"

namespace toruscast {

// Everything here is called from the loop's thread, and so is each `done`. A thread starts when it
// has work, and ends when it has had none for a while. Nothing waits for one that hangs in the
// disk.
class BlobWorkers final : public blobs::BlobDisk {
 public:
  BlobWorkers(std::filesystem::path folder, EventLoop& loop);
  ~BlobWorkers() override;

  // It waits for the disk, and is only for a start.
  Result<BlobFiles::Inventory> scan(uint64_t keep_free);

  void allocate(const blobs::BlobId& id, uint64_t keep_free, Done<Allocation> done) override;
  void rename(const blobs::BlobId& from, const blobs::BlobId& to, Done<Result<>> done) override;
  void commit(const blobs::BlobId& id, Done<Result<>> done) override;
  void remove(const blobs::BlobId& id) override;
  void save_floors(Source source, blobs::Floors floors) override;
  void save_seq(const blobs::BlobId& id, Seq seq, bool is_young,
                std::chrono::seconds served) override;
  void measure_free(Done<uint64_t> done) override;
  void flush() override;
  void verify(const blobs::BlobId& id, Done<Write> done) override;
  void write(const blobs::BlobId& id, blobs::ChunkNumber chunk, Bytes bytes,
             Done<Write> done) override;
  void copy(const blobs::BlobId& from, const blobs::BlobId& to, Done<Write> done) override;
  void find_chunks(const blobs::BlobId& id, Done<std::vector<blobs::ChunkNumber>> done) override;
  void read(const blobs::BlobId& id, blobs::ChunkNumber chunk, Done<Bytes> done) override;

  // These two are for a client. The outcome appears in the result, and dropping that ends the work.
  template <class Outcome>
  using Pending = std::shared_ptr<std::optional<Outcome>>;
  // The value's frame is `head`, and then the next bytes on the socket, which nobody else may read
  // meanwhile. Without a blob to fill, the value is only hashed.
  Pending<BlobFiles::Upload> upload(uint64_t size, const std::optional<blobs::BlobId>& id,
                                    ByteSpan head, int socket);
  // Users take turns, so one user's many readers do not keep another's waiting.
  Pending<BlobFiles::Opened> open_verified(const blobs::BlobId& id, std::optional<uid_t> user);

 private:
  class Queue;
  struct Shared;
  struct ReaderLane;

  template <class Outcome>
  void run(Queue& queue, std::function<Outcome(const BlobFiles&)> work, Done<Outcome> done);
  void collect();
  void start_readers(ReaderLane& lane);

  EventLoop& loop_;
  std::shared_ptr<Shared> shared_;  // with the threads
  std::shared_ptr<Queue> checks_;
  std::shared_ptr<Queue> chunks_;
  std::shared_ptr<Queue> folder_;  // whatever changes the folder, in order
  std::shared_ptr<Queue> uploads_;
  std::shared_ptr<Queue> readers_;
  std::unique_ptr<ReaderLane> short_reads_;
  std::unique_ptr<ReaderLane> long_reads_;
  std::map<Source, blobs::Floors> floors_;  // as the names of their files have them
};

}  // namespace toruscast

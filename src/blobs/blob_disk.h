// The files of the blobs, as far as the protocol needs them.
#pragma once

#include "blobs/chunks.h"

namespace toruscast::blobs {

// A complete blob that a start has found.
struct FoundBlob {
  BlobId id;
  Seq seq;                        // as last given to save_seq(), or 0
  Duration age{};                 // since it was written
  bool is_young = false;          // as last given to save_seq(), or true
  std::chrono::seconds served{};  // the same, or 0
};

// The last messages of one source whose blobs have been dropped.
struct Floors {
  Seq dropped;   // A start fetches nothing up to this one.
  Seq for_good;  // Nor does a reader up to this. It leaves out what has given way to other files.
  bool operator==(const Floors&) const = default;
};

// No call waits for the disk. Each `done` is called later, on the caller's thread, and is followed
// by a step.
class BlobDisk {
 public:
  template <class Outcome>
  using Done = std::function<void(Outcome)>;

  struct Allocation {
    bool has_room = false;
    uint64_t free_bytes = 0;
    std::string error;  // if the cause was not a lack of room
  };
  struct Write {
    bool is_authentic = false;
    std::string error;  // if the disk has failed
  };

  virtual ~BlobDisk() = default;

  // These seven take effect in the order of the calls.
  // Creates the files of an unfinished blob at their full size, if that leaves `keep_free` bytes.
  virtual void allocate(const BlobId& id, uint64_t keep_free, Done<Allocation> done) = 0;
  // Gives the unfinished files of one blob to another, in place of any that it has.
  virtual void rename(const BlobId& from, const BlobId& to, Done<Result<>> done) = 0;
  // Syncs the files, and marks them as complete, so that a start finds them.
  virtual void commit(const BlobId& id, Done<Result<>> done) = 0;
  virtual void remove(const BlobId& id) = 0;
  virtual void save_floors(Source source, Floors floors) = 0;
  // Records beside a blob that this message names it, and whether its readers have yet to have
  // their time. A power cut may undo that, unless a commit has followed.
  virtual void save_seq(const BlobId& id, Seq seq, bool is_young, std::chrono::seconds served) = 0;
  virtual void measure_free(Done<uint64_t> done) = 0;
  // Only for a start. Unlike the other calls it waits, until the above have taken effect.
  virtual void flush() {}

  // Checks a chunk of an unfinished blob, and writes it if it is authentic.
  virtual void write(const BlobId& id, ChunkNumber chunk, Bytes bytes, Done<Write> done) = 0;
  // Fills the files of an unfinished blob with the bytes of a complete one, and checks those.
  virtual void copy(const BlobId& from, const BlobId& to, Done<Write> done) = 0;
  // Checks all the bytes of a complete blob. If they are right, it mends the table from them.
  virtual void verify(const BlobId& id, Done<Write> done) = 0;
  // The numbers of the authentic chunks in the files that an earlier run has left unfinished.
  virtual void find_chunks(const BlobId& id, Done<std::vector<ChunkNumber>> done) = 0;
  // The chunk, or no bytes if it cannot be read or is damaged.
  virtual void read(const BlobId& id, ChunkNumber chunk, Done<Bytes> done) = 0;
};

}  // namespace toruscast::blobs

// The files of a node's large values, in memory.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "blobs/blob_disk.h"

namespace toruscast::blobs {

struct Files {
  Bytes table;
  Bytes data;
  bool is_committed = false;
  Seq seq;
  bool is_young = true;
  std::chrono::seconds served{};

  Bytes& part(Part which) { return which == Part::kTable ? table : data; }
  TableReader reader() const {
    return [this](uint64_t offset, std::span<uint8_t> into) {
      INVARIANT(offset + into.size() <= table.size());
      copy_bytes(ByteSpan(table).subspan(offset, into.size()), into.data());
      return true;
    };
  }
  Bytes chunk(ChunkNumber number) {
    const Extent extent = Layout(data.size()).extent(number);
    const ByteSpan bytes = ByteSpan(part(extent.part)).subspan(extent.offset, extent.size);
    return {bytes.begin(), bytes.end()};
  }
};

struct Value {
  // Each seed gives other bytes in every chunk.
  Value(uint64_t size, uint32_t seed) : files{Bytes(Layout(size).table_bytes()), Bytes(size)} {
    for (uint64_t at = 0; at + 12 <= size; at += 4093)
      copy_bytes(FixedBuffer<12>(at, seed).bytes(), &files.data[at]);
    TableBuilder builder(size, files.reader(), [this](uint64_t offset, ByteSpan bytes) {
      copy_bytes(bytes, &files.table[offset]);
      return true;
    });
    const Layout layout(size);
    for (ChunkNumber chunk = layout.pages(); chunk < layout.chunks(); ++chunk)
      builder.add(files.chunk(chunk));
    ref = *builder.finish();
  }

  Files files;
  BlobRef ref;
};

// Work waits until run() is called.
class MemoryDisk final : public BlobDisk {
 public:
  void allocate(const BlobId& id, uint64_t keep_free, Done<Allocation> done) override {
    jobs.emplace_back([=, this] {
      const uint64_t free = capacity - std::min(capacity, used());
      const bool has_room = free >= keep_free + id.ref.size;
      if (has_room) files[id] = {Bytes(Layout(id.ref.size).table_bytes())};
      most_used = std::max(most_used, used());
      done({has_room, free});
    });
  }
  void rename(const BlobId& from, const BlobId& to, Done<Result<>> done) override {
    jobs.emplace_back([=, this] {
      files[to] = files.at(from);
      files.erase(from);
      done({});
    });
  }
  void copy(const BlobId& from, const BlobId& to, Done<Write> done) override {
    jobs.emplace_back([=, this] {
      (files.at(to) = files.at(from)).is_committed = false;
      done({sha256(files.at(to).data) == from.ref.sha256});
    });
  }
  void commit(const BlobId& id, Done<Result<>> done) override {
    jobs.emplace_back([=, this] {
      INVARIANT(sha256(files.at(id).data) == id.ref.sha256);
      files.at(id).is_committed = true;
      done({});
    });
  }
  void remove(const BlobId& id) override {
    jobs.emplace_back([=, this] { files.erase(id); });
  }
  void save_floors(Source source, blobs::Floors saved) override { floors[source] = saved; }
  void save_seq(const BlobId& id, Seq seq, bool is_young, std::chrono::seconds served) override {
    jobs.emplace_back([=, this] {
      if (!files.contains(id)) return;
      files.at(id).seq = seq;
      files.at(id).is_young = is_young;
      files.at(id).served = served;
    });
  }
  void measure_free(Done<uint64_t> done) override {
    jobs.emplace_back([=, this] { done(capacity - std::min(capacity, used())); });
  }
  void verify(const BlobId& id, Done<Write> done) override {
    add_unordered(done, [=, this]() -> Write {
      return {files.contains(id) && sha256(files.at(id).data) == id.ref.sha256};
    });
  }
  void write(const BlobId& id, ChunkNumber chunk, Bytes bytes, Done<Write> done) override {
    add_unordered(done, [=, this]() -> Write {
      if (!files.contains(id)) return {.error = "no such file"};
      Files& into = files.at(id);
      if (!is_authentic(id.ref, chunk, bytes, into.reader())) return {};
      const Extent extent = Layout(id.ref.size).extent(chunk);
      into.data.resize(id.ref.size);
      ++chunks_written;
      copy_bytes(bytes, &into.part(extent.part)[extent.offset]);
      return {.is_authentic = true};
    });
  }
  void find_chunks(const BlobId& id, Done<std::vector<ChunkNumber>> done) override {
    jobs.emplace_back([=, this] {
      if (!files.contains(id)) return done({});
      Files& found = files.at(id);
      found.data.resize(id.ref.size);
      const auto read = [&](const Extent& extent) {
        const ByteSpan bytes =
            ByteSpan(found.part(extent.part)).subspan(extent.offset, extent.size);
        return Bytes(bytes.begin(), bytes.end());
      };
      done(find_authentic(id.ref, read, found.reader()));
    });
  }
  void read(const BlobId& id, ChunkNumber chunk, Done<Bytes> done) override {
    jobs.emplace_back([=, this] {
      const bool is_there = files.contains(id) && !files.at(id).data.empty();
      done(is_there ? files.at(id).chunk(chunk) : Bytes());
    });
  }

  void run() {
    for (const auto& job : std::exchange(jobs, {})) job();
  }
  uint64_t used() const {
    uint64_t bytes = 0;
    for (const auto& [id, each] : files) bytes += id.ref.size;
    return bytes;
  }

  uint64_t capacity = 1024 * kMaxValueBytes;
  uint64_t most_used = 0;
  uint64_t chunks_written = 0;
  std::map<BlobId, Files> files;
  std::map<Source, blobs::Floors> floors;
  std::deque<std::function<void()>> jobs;
  // Whether a write or a check, or its outcome, is left for a later run(). BlobDisk promises no
  // order between those and the changes to the folder.
  std::function<bool()> is_put_off = [] { return false; };

 private:
  void add_unordered(const Done<Write>& done, const std::function<Write()>& work) {
    jobs.emplace_back(
        [=, this] { in_time([=, this] { in_time(std::bind_front(done, work())); }); });
  }
  void in_time(const std::function<void()>& action) {
    if (!is_put_off()) return action();
    jobs.emplace_back([=, this] { in_time(action); });
  }
};

}  // namespace toruscast::blobs

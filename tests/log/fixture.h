// A log on a simulated disk, and the streams that the tests put in it.
#pragma once

#include <gmock/gmock.h>

#include "lab/disk/sim_disk.h"
#include "log/log.h"

namespace toruscast {

constexpr Source kNear{1};  // a neighbouring controller
constexpr Source kFar{2};

struct NoSigner : Signer {
  Bytes sign(ByteSpan) const override { return {0}; }
};

// The entry after `previous`. Its messages are each `fill`, `bytes` times over.
inline EntryPtr entry_after(Source source, const EntryPtr& previous, uint32_t messages = 1,
                            size_t bytes = 100, char fill = 'x') {
  Header header{source, Index(1), Incarnation(1), Seq(1), messages};
  if (previous) {
    header.index = previous->index() + 1;
    header.first_seq = previous->header().next_seq();
    header.previous = previous->digest();
  }
  const std::string data(bytes, fill);
  Bytes body;
  for (uint32_t i = 0; i < messages; ++i) append_message(body, {"t", "k", "", 0, as_bytes(data)});
  return Entry::seal(header, body, cluster_id("test"), NoSigner());
}

inline bool same(const EntryPtr& a, const EntryPtr& b) {
  return a && b && std::ranges::equal(a->bytes(), b->bytes());
}

inline Result<> do_chores(Log& log, WallTime now) {
  while (auto chore = log.begin_chore(now)) {
    TRY(chore->run());
    log.finish_chore(std::move(chore));
  }
  return {};
}

// Commits and does chores until there is nothing left of either.
inline Result<> commit_all(Log& log, WallTime now) {
  while (true) {
    TRY(do_chores(log, now));
    auto commit = log.begin_commit(now);
    if (!commit) return {};
    TRY(commit->run());
    log.finish_commit(std::move(commit));
  }
}

// Lets time pass until the scrub has made a whole pass, and what it found has been dealt with.
inline Result<> scrub(Log& log, WallTime& now) {
  // The first pass to end may have begun earlier.
  for (const uint64_t passes = log.health().scrub_passes; log.health().scrub_passes < passes + 2;) {
    TRY(commit_all(log, now += 1s));
  }
  return {};
}

// For tests that change what one or two of a disk's calls do.
class ForwardingDisk : public Disk {
 public:
  explicit ForwardingDisk(Disk& below) : below_(below) {}

  Result<std::shared_ptr<File>> open(const std::string& name) override { return below_.open(name); }
  Result<std::vector<std::string>> list() override { return below_.list(); }
  Result<std::shared_ptr<File>> create(const std::string& name) override {
    return below_.create(name);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return below_.rename(from, to);
  }
  Result<> remove(const std::string& name) override { return below_.remove(name); }
  Result<> sync_directory() override { return below_.sync_directory(); }
  std::optional<uint64_t> free_bytes() override { return below_.free_bytes(); }

 private:
  Disk& below_;
};

inline LogOptions test_options() {
  return {cluster_id("test"), NodeId(7), {.segment_bytes = 64 * KiB}, {kNear}};
}

class LogTest : public testing::Test {
 protected:
  LogTest() {
    EXPECT_TRUE(Log::found(disk, options.cluster, options.self, now));
    reopen();
  }

  void reopen() {
    log.reset();
    ++options.salt;
    auto opened = Log::open(disk, options, now);
    if (!opened) throw std::runtime_error(opened.error());
    log = std::move(*opened);
  }
  // A log that is to have spares does not resume a segment that was none.
  void reopen_in_a_new_segment() {
    options.limits.spare_bytes = 1;
    reopen();
    options.limits.spare_bytes = 0;
  }
  void commit() { ASSERT_TRUE(commit_all(*log, now)); }
  void stop_cleanly() {
    log->seal();
    commit();
  }

  // The source's true stream, whether or not the log has it.
  EntryPtr entry(Source source, uint64_t index) {
    std::vector<EntryPtr>& stream = streams[source];
    while (stream.size() < index) {
      stream.push_back(
          entry_after(source, stream.empty() ? nullptr : stream.back(), 1, data_bytes));
    }
    return stream[index - 1];
  }
  // Writes what the log lacks up to `last`, one commit each.
  void fill(Source source, uint64_t last) {
    for (const Hole& hole : std::vector(log->holes(source))) {
      for (uint64_t index = hole.to.value - 1; hole.is_open() && index >= hole.from.value;
           --index) {
        log->restore({entry(source, index)});
        commit();
      }
    }
    while (log->next(source).value <= last) {
      log->append(entry(source, log->next(source).value));
      commit();
    }
  }
  bool holds(Source source, uint64_t index) {
    return same(log->read(source, Index(index)), entry(source, index));
  }
  // The first seq of each entry that a subscriber from `first` on would get.
  std::vector<uint64_t> subscribe(Source source, Seq first = Seq(1)) {
    std::vector<uint64_t> seqs;
    for (Cursor cursor{source, first}; const EntryPtr next = log->read_next({&cursor, 1});) {
      seqs.push_back(next->header().first_seq.value);
      cursor.next = next->header().next_seq();
    }
    return seqs;
  }

  std::vector<std::string> segments() {
    std::vector<std::string> names = *disk.list();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("segment"); });
    return names;
  }
  Bytes contents(const std::string& name) {
    const auto file = *disk.open(name);
    Bytes bytes(*file->size());
    EXPECT_TRUE(file->read(0, bytes));
    return bytes;
  }
  // The file and offset of the last copy of these bytes.
  std::pair<std::string, uint64_t> locate(ByteSpan wanted) {
    std::pair<std::string, uint64_t> place;
    for (const std::string& name : segments()) {
      const Bytes bytes = contents(name);
      const size_t offset = as_text(bytes).rfind(as_text(wanted));
      if (offset != std::string::npos) place = {name, offset};
    }
    return place;
  }
  void rot(const EntryPtr& entry) {
    const auto [name, offset] = locate(entry->bytes());
    disk.flip_bit(name, (offset + entry->bytes().size() / 2) * 8);
  }
  void zero_block(const std::string& name, uint64_t block) {
    alignas(kBlockBytes) static constexpr std::array<uint8_t, kBlockBytes> kZeros{};
    const auto file = *disk.open(name);
    ASSERT_TRUE(file->write(block * kBlockBytes, kZeros) && file->sync());
  }

  SimDisk disk{1};
  LogOptions options = test_options();
  WallTime now{1000h};
  std::unique_ptr<Log> log;
  size_t data_bytes = 100;
  std::map<Source, std::vector<EntryPtr>> streams;
};

}  // namespace toruscast

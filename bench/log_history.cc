// Measures what a long history costs a log: its memory, a start, a roll, and a read of an old
// entry. The entries come as at the peak, from 40 uneven sources. They are tiny and the segments
// are small in proportion, so that an hour has as many of both as it really would, and yet takes
// only 3 GB.
//
//   log_history_bench NEW_DIRECTORY MINUTES
#include <fcntl.h>
#include <malloc.h>

#include <filesystem>
#include <random>

#include "base/fd.h"
#include "log/log.h"

namespace toruscast {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint32_t kSources = 40;
constexpr uint64_t kEntriesInMinute = 3000 * 60;
constexpr uint64_t kEntriesInCommit = 600;
constexpr uint64_t kSegmentBytes = 1536 * KiB;
constexpr int kReads = 20'000;

struct Unsigned final : Signer {
  Bytes sign(ByteSpan) const override { return {0}; }
};

double ms_since(Clock::time_point start) { return (Clock::now() - start) / 1.0ms; }
double heap_mib() { return double(::mallinfo2().uordblks + ::mallinfo2().hblkhd) / MiB; }

Result<std::unique_ptr<Log>> open_log(Disk& disk) {
  const LogLimits limits{
      .segment_bytes = kSegmentBytes, .retain_bytes = 0, .scanned_bytes = kSegmentBytes};
  return Log::open(disk, {.limits = limits}, {});
}

Result<> fill(Disk& disk, uint64_t entries) {
  const auto opened = open_log(disk);
  TRY(opened);
  Log& log = **opened;
  std::mt19937 random(1);
  std::discrete_distribution<uint32_t> sources(kSources, 0.5, kSources + 0.5,
                                               [](double rank) { return 1 / rank; });
  Bytes body;
  append_message(body, {.topic = "launch"});
  std::vector<double> planning_ms;
  for (uint64_t count = 1; count <= entries; ++count) {
    const Source source(sources(random));
    const Index index = log.next(source);
    log.append(
        Entry::seal({source, index, Incarnation(1), Seq(index.value), 1}, body, {}, Unsigned()));
    if (count % kEntriesInCommit != 0) continue;
    const auto start = Clock::now();
    auto commit = log.begin_commit({});
    if (count + kEntriesInMinute > entries) planning_ms.push_back(ms_since(start));
    TRY(commit->run());
    log.finish_commit(std::move(commit));
    while (auto chore = log.begin_chore({})) {
      TRY(chore->run());
      log.finish_chore(std::move(chore));
    }
  }
  // About one commit in ten plans a roll, so this is the median of those.
  std::ranges::sort(planning_ms);
  fmt::print("a roll in the last minute: {:.2f} ms\n", planning_ms[planning_ms.size() * 95 / 100]);
  return {};
}

Result<> measure_reads(Log& log) {
  std::mt19937_64 random(2);
  const auto start = Clock::now();
  for (int read = 0; read < kReads; ++read) {
    const Source source(random() % kSources);
    const Index index = log.floor(source) + random() % (log.next(source) - log.floor(source));
    if (!log.read(source, index)) return fail("entry {} of source {} is lost", index, source);
  }
  fmt::print("a read at random: {:.0f} us\n", ms_since(start) * 1000 / kReads);
  return {};
}

Result<> measure(const std::string& path, uint64_t minutes) {
  const auto disk = open_directory(path, Access::kReadWrite);
  TRY(disk);
  TRY(fill(**disk, minutes * kEntriesInMinute));
  for (const bool is_cold : {true, true, true, false}) {
    for (const auto& file : std::filesystem::directory_iterator(path)) {
      if (is_cold)
        ::posix_fadvise(Fd(::open(file.path().c_str(), O_RDONLY)).get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    const double heap_before = heap_mib();
    const auto start = Clock::now();
    const auto log = open_log(**disk);
    TRY(log);
    const double ms = ms_since(start);
    const double heap = heap_mib() - heap_before;
    uint64_t held = 0;
    for (const Source source : (*log)->sources())
      held += (*log)->next(source) - (*log)->floor(source);
    fmt::print("{} start: {:.0f} ms, {:.2f} MiB of heap, {:.1f} minutes held in {} files\n",
               is_cold ? "cold" : "warm", ms, heap, double(held) / kEntriesInMinute,
               (*disk)->list()->size());
    for (int pass = 0; pass < 2 && !is_cold; ++pass) TRY(measure_reads(**log));
  }
  return {};
}

}  // namespace
}  // namespace toruscast

int main(int argc, char** argv) {
  const uint64_t minutes = argc == 3 ? std::strtoull(argv[2], nullptr, 10) : 0;
  if (minutes == 0 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: log_history_bench NEW_DIRECTORY MINUTES\n");
    return 2;
  }
  const auto result = toruscast::measure(argv[1], minutes);
  std::filesystem::remove_all(argv[1]);
  if (!result) fmt::print(stderr, "{}\n", result.error());
  return result ? 0 : 1;
}

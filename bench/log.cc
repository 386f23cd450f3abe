// Measures the log alone, on a real disk: commits, recovery, and reading old entries.
//
//   log_bench NEW_DIRECTORY [SPARE_MIB [RETAIN_MIB]]
#include "log/log.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>
#include <future>

#include "base/fd.h"

namespace toruscast {
namespace {

using Clock = std::chrono::steady_clock;

// Twelve seconds of peak traffic, as a node that commits every two milliseconds would log it.
constexpr uint32_t kSources = 40;
constexpr size_t kEntries = 36'000;
constexpr size_t kEntriesInCommit = 6;
constexpr size_t kMessageBytes = 10'000;

double ms_since(Clock::time_point start) { return (Clock::now() - start) / 1.0ms; }
double mb_per_s(Clock::time_point start) {
  return kEntries * kMessageBytes / 1e3 / ms_since(start);
}

EntryPtr next_entry(const Log& log, Source source) {
  static const auto signer = *parse_signer(generate_signing_key().secret_key);
  const Index index = log.next(source);
  Bytes body;
  append_message(body, {"routes", "key", "", 0, Bytes(kMessageBytes, 1)});
  return Entry::seal({source, index, Incarnation(1), Seq(index.value), 1}, body, {}, *signer);
}

// Collects the chore if it is done, and starts the next on a thread of its own.
class Chores {
 public:
  Result<> step(Log& log) {
    if (chore_) {
      if (ran_.wait_for(0s) != std::future_status::ready) return {};
      TRY(ran_.get());
      log.finish_chore(std::move(chore_));
    }
    chore_ = log.begin_chore({});
    if (chore_) ran_ = std::async(std::launch::async, &Commit::run, chore_.get());
    return {};
  }

 private:
  std::unique_ptr<Commit> chore_;
  std::future<Result<>> ran_;
};

Result<> measure_commits(const std::string& path, const LogLimits& limits) {
  const auto disk = open_directory(path, Access::kReadWrite);
  TRY(disk);
  const auto log = Log::open(**disk, {.limits = limits}, {});
  TRY(log);
  Chores chores;
  std::vector<double> ms;
  for (size_t i = 1; i <= kEntries; ++i) {
    (*log)->append(next_entry(**log, Source(i % kSources)));
    if (i % kEntriesInCommit != 0) continue;
    const auto start = Clock::now();
    auto commit = (*log)->begin_commit({});
    TRY(commit->run());
    (*log)->finish_commit(std::move(commit));
    ms.push_back(ms_since(start));
    TRY(chores.step(**log));
  }
  std::ranges::sort(ms);
  fmt::print("commit ms: p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, max {:.2f}\n", ms[ms.size() / 2],
             ms[ms.size() * 99 / 100], ms[ms.size() * 999 / 1000], ms.back());
  return {};
}

void drop_page_cache(const std::string& path) {
  for (const auto& file : std::filesystem::directory_iterator(path)) {
    ::posix_fadvise(Fd(::open(file.path().c_str(), O_RDONLY)).get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

Result<> measure_reads(const std::string& path, bool cold) {
  const auto disk = open_directory(path, Access::kReadOnly);
  TRY(disk);
  if (cold) drop_page_cache(path);
  auto start = Clock::now();
  const auto log = Log::inspect(**disk);
  TRY(log);
  const double scan = mb_per_s(start);

  if (cold) drop_page_cache(path);
  start = Clock::now();
  for (size_t i = 0; i < kEntries; ++i) {
    if (!(*log)->read(Source(i % kSources), Index(1 + i / kSources))) return fail("lost an entry");
  }
  fmt::print("{} cache, MB/s: recovery {:.0f}, entry by entry {:.0f}\n", cold ? "cold" : "warm",
             scan, mb_per_s(start));
  return {};
}

Result<> measure(const std::string& path, const LogLimits& limits) {
  TRY(measure_commits(path, limits));
  if (limits.retain_bytes > 0) return {};  // the old entries are gone
  TRY(measure_reads(path, true));
  return measure_reads(path, false);
}

}  // namespace
}  // namespace toruscast

int main(int argc, char** argv) {
  if (argc < 2 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: log_bench NEW_DIRECTORY [SPARE_MIB [RETAIN_MIB]]\n");
    return 2;
  }
  const auto bytes = [&](int i) {
    return i < argc ? std::strtoull(argv[i], nullptr, 10) << 20 : 0;
  };
  const auto result =
      toruscast::measure(argv[1], {.retain_bytes = bytes(3), .spare_bytes = bytes(2)});
  std::filesystem::remove_all(argv[1]);
  if (!result) fmt::print(stderr, "{}\n", result.error());
  return result ? 0 : 1;
}

#include "log/id_archive.h"

#include <isa-l/crc.h>

#include <bit>
#include <sstream>

#include "log/block_buffer.h"

namespace toruscast {
namespace {

// One block of a run. The byte order is the machine's, so that a look-up need not decode it.
struct IdBlock {
  static constexpr size_t kCapacity = kBlockBytes / sizeof(uint64_t) - 1;

  uint32_t checksum = 0;  // of the rest, and of the block's number
  uint32_t count = 0;
  std::array<uint64_t, kCapacity> fingerprints{};

  std::span<uint8_t> bytes() { return {reinterpret_cast<uint8_t*>(this), sizeof *this}; }
  std::span<const uint64_t> used() const { return std::span(fingerprints).first(count); }
  uint32_t checksum_at(size_t number) {
    const std::span<uint8_t> rest = bytes().subspan(sizeof checksum);
    return crc32_iscsi(rest.data(), static_cast<int>(rest.size()), ~static_cast<uint32_t>(number));
  }
  // False if it is damaged.
  bool read(File& file, size_t number) {
    return file.read(number * kBlockBytes, bytes()) == kBlockBytes && count > 0 &&
           count <= kCapacity && checksum == checksum_at(number);
  }
};
static_assert(sizeof(IdBlock) == kBlockBytes && std::endian::native == std::endian::little);

// So much is written and synced at once. A merge then lets the log's other chores go first.
constexpr size_t kBlocksInPiece = 64;

std::string archive_prefix(Source source) { return fmt::format("publish-ids-{}.run-", source); }

}  // namespace

// Makes a run of rising fingerprints. It counts only once it has its name.
struct IdArchive::Job::Writer {
  Source source;
  RunPtr run;
  std::string draft;
  std::vector<IdBlock> piece{};

  bool is_piece_full() const {
    return piece.size() == kBlocksInPiece && piece.back().count == IdBlock::kCapacity;
  }

  void add(uint64_t fingerprint) {
    if (piece.empty() || piece.back().count == IdBlock::kCapacity) {
      piece.emplace_back();
      run->block_starts.push_back(fingerprint);
    }
    piece.back().fingerprints[piece.back().count++] = fingerprint;
    ++run->count;
    run->sum += fingerprint;
  }

  // The blocks stay in the cache, since look-ups will want all of them.
  Result<> write_piece(Disk& disk) {
    if (!run->file) {
      std::ignore = disk.remove(draft);  // A crash may have left one.
      TRY(disk.create(draft).map([this](auto file) { run->file = std::move(file); }));
    }
    if (piece.empty()) return {};
    const size_t first = run->block_starts.size() - piece.size();
    BlockBuffer buffer;
    const std::span<uint8_t> bytes = buffer.take(piece.size() * kBlockBytes);
    for (size_t i = 0; i < piece.size(); ++i) {
      piece[i].checksum = piece[i].checksum_at(first + i);
      copy_bytes(piece[i].bytes(), &bytes[i * kBlockBytes]);
    }
    piece.clear();
    TRY(run->file->write_cached(first * kBlockBytes, bytes));
    return run->file->sync();
  }

  Result<> finish(Disk& disk) {
    TRY(write_piece(disk));
    TRY(disk.rename(draft, name_of(source, *run)));
    return disk.sync_directory();
  }
};

struct IdArchive::Job::Merge {
  struct Input {
    RunPtr run;
    IdBlock block{};
    size_t next_block = 0;
    size_t next = 0;  // in `block`

    bool is_at_end() const { return next == block.count; }
    bool refill() {
      if (!is_at_end() || next_block == run->block_starts.size()) return true;
      next = 0;
      return block.read(*run->file, next_block++);
    }
    uint64_t front() const { return is_at_end() ? UINT64_MAX : block.fingerprints[next]; }
  };
  enum class State { kUnderWay, kDone, kFailed };

  std::array<Input, 2> inputs;
  Writer writer;
  State state = State::kUnderWay;

  Result<State> write_piece(Disk& disk) {
    while (!writer.is_piece_full()) {
      if (!std::ranges::all_of(inputs, &Input::refill)) return fail("a run is damaged");
      if (std::ranges::all_of(inputs, &Input::is_at_end))
        return writer.finish(disk).map([] { return State::kDone; });
      const uint64_t lowest = std::min(inputs[0].front(), inputs[1].front());
      for (Input& input : inputs) input.next += !input.is_at_end() && input.front() == lowest;
      writer.add(lowest);
    }
    return writer.write_piece(disk).map([] { return State::kUnderWay; });
  }
};

Result<> IdArchive::Job::run(Disk& disk) {
  for (const std::string& name : to_remove_) std::ignore = disk.remove(name);
  if (merge_) merge_->state = merge_->write_piece(disk).value_or(Merge::State::kFailed);
  if (!writer_) return {};
  std::ranges::sort(fingerprints_);
  fingerprints_.erase(std::ranges::unique(fingerprints_).begin(), fingerprints_.end());
  for (const uint64_t fingerprint : fingerprints_) {
    if (writer_->is_piece_full()) TRY(writer_->write_piece(disk));
    writer_->add(fingerprint);
  }
  return writer_->finish(disk);
}

std::string IdArchive::name_of(Source source, const Run& run) {
  return fmt::format("{}{}-{}-{}-{}-{}", archive_prefix(source), run.chain_begins_after, run.first,
                     run.last, run.count, run.sum);
}

std::vector<std::string> IdArchive::load(Disk& disk, const std::vector<std::string>& names) {
  runs_.clear();
  merge_.reset();
  std::vector<std::string> damaged;
  const std::string prefix = archive_prefix(source_);
  for (const std::string& name : names) {
    if (!name.starts_with(prefix)) continue;
    auto run = std::make_shared<Run>();
    std::string fields = name.substr(prefix.size());
    std::ranges::replace(fields, '-', ' ');
    std::istringstream(fields) >> run->chain_begins_after.value >> run->first.value >>
        run->last.value >> run->count >> run->sum;
    if (name != name_of(source_, *run)) {
      obsolete_.push_back(name);  // a draft
      continue;
    }
    run->file = disk.open(name).value_or(nullptr);
    uint64_t count = 0;
    for (IdBlock block;
         run->file && count < run->count && block.read(*run->file, run->block_starts.size());) {
      run->block_starts.push_back(block.fingerprints[0]);
      count += block.count;
    }
    if (count == run->count) {
      add(std::move(run));
    } else {
      damaged.push_back(name);
      obsolete_.push_back(name);
    }
  }
  return damaged;
}

IdLookup IdArchive::find(Seq chain_begins_after, uint64_t fingerprint) const {
  IdLookup found = IdLookup::kUnused;
  for (const RunPtr& run : runs_) {
    const auto after = std::ranges::upper_bound(run->block_starts, fingerprint);
    if (run->chain_begins_after != chain_begins_after || after == run->block_starts.begin())
      continue;
    const size_t number = after - run->block_starts.begin() - 1;
    if (!run->file->is_cached(number * kBlockBytes)) {
      run->file->prefetch(number * kBlockBytes, kBlockBytes);
      found = IdLookup::kBeingRead;
    } else if (IdBlock block; !block.read(*run->file, number)) {
      return IdLookup::kDamaged;
    } else if (std::ranges::binary_search(block.used(), fingerprint)) {
      return IdLookup::kUsed;
    }
  }
  return found;
}

// A run with the same name has the same fingerprints, and its file has just been replaced.
void IdArchive::add(RunPtr run) {
  const std::string name = name_of(source_, *run);
  std::erase(obsolete_, name);
  std::erase_if(runs_, [&](const RunPtr& each) { return name_of(source_, *each) == name; });
  const auto place = std::ranges::upper_bound(runs_, run->last, {}, &Run::last);
  runs_.insert(place, std::move(run));
}

void IdArchive::drop(const RunPtr& run) {
  if (std::erase(runs_, run) > 0) obsolete_.push_back(name_of(source_, *run));
}

// A run that the log has begun to trim takes no newer ids, or it would never go.
void IdArchive::begin_merge(Index floor) {
  for (size_t i = runs_.size(); i >= 2 && !merge_; --i) {
    const RunPtr& older = runs_[i - 2];
    const RunPtr& newer = runs_[i - 1];
    if (older->count >= 2 * newer->count || older->first < floor || !older->may_merge ||
        !newer->may_merge)
      continue;
    const Run merged{older->chain_begins_after, std::min(older->first, newer->first), newer->last};
    merge_ = std::make_shared<Job::Merge>(
        Job::Merge{{{{older}, {newer}}},
                   {source_, std::make_shared<Run>(merged), archive_prefix(source_) + "merging"}});
  }
}

std::optional<IdArchive::Job> IdArchive::take_job(IdHistory& history, Index floor) {
  const Seq chain = history.chain().begins_after;
  const auto is_needless = [&](const RunPtr& run) {
    return run->last < floor || run->chain_begins_after != chain;
  };
  for (auto run = runs_.end(); (run = std::ranges::find_if(runs_, is_needless)) != runs_.end();)
    drop(RunPtr(*run));

  Job job;
  Run run{chain, Index(UINT64_MAX)};
  IdFingerprints& fingerprints = history.fingerprints();
  for (auto next = fingerprints.tables().begin(); next != fingerprints.tables().end();) {
    const auto& [number, table] = *next++;
    if (!fingerprints.is_surplus(number)) break;
    if (table.last < floor) {
      fingerprints.drop(number, table.size);
      continue;
    }
    run.first = std::min(run.first, table.last);
    run.last = std::max(run.last, table.last);
    job.tables_.emplace_back(number, table.size);
    job.fingerprints_.reserve(job.fingerprints_.size() + table.size);
    for (const auto& bucket : table.buckets)
      std::ranges::copy(bucket, std::back_inserter(job.fingerprints_));
  }
  if (job.tables_.empty()) {
    begin_merge(floor);
    job.merge_ = merge_;
    // A run that was damaged goes only now that the ids which replace it are on the disk.
    job.to_remove_ = std::exchange(obsolete_, {});
    return job.merge_ || !job.to_remove_.empty() ? std::optional(std::move(job)) : std::nullopt;
  }
  job.writer_ = std::make_shared<Job::Writer>(
      Job::Writer{source_, std::make_shared<Run>(run), archive_prefix(source_) + "new"});
  return job;
}

void IdArchive::finish_job(const Job& job, IdHistory& history) {
  if (job.writer_) {
    add(job.writer_->run);
    if (job.writer_->run->chain_begins_after != history.chain().begins_after) return;
    for (const auto& [number, size] : job.tables_) history.fingerprints().drop(number, size);
  }
  if (!job.merge_ || merge_->state == Job::Merge::State::kUnderWay) return;
  const std::shared_ptr<Job::Merge> merge = std::exchange(merge_, nullptr);
  if (merge->state == Job::Merge::State::kFailed) {
    for (const auto& input : merge->inputs) input.run->may_merge = false;
    obsolete_.push_back(merge->writer.draft);
    return;
  }
  for (const auto& input : merge->inputs) drop(input.run);
  add(merge->writer.run);
}

}  // namespace toruscast

// Recovery of a damaged log. If checksums are left to fail, it gives only entries that were
// written. If they are repaired, so that any field can be anything, it still does not crash.
#include "lab/disk/sim_disk.h"
#include "log/log.h"
#include "log/segment.h"
#include "tests/fuzz/choices.h"

namespace toruscast::fuzz {
namespace {

constexpr Source kNear{1};
constexpr Source kFar{2};
constexpr WallTime kNow{1000h};
using Files = std::map<std::string, Bytes>;

Result<std::unique_ptr<Log>> open(Disk& disk, uint64_t salt, uint64_t scanned_bytes = 0) {
  const LogLimits limits{
      .segment_bytes = 16 * KiB, .retain_bytes = 96 * KiB, .scanned_bytes = scanned_bytes};
  return Log::open(disk, {kCluster, NodeId{7}, limits, {kNear}, salt, [](const Entry&) {}}, kNow);
}

void commit_all(Log& log) {
  while (auto commit = log.begin_commit(kNow)) {
    if (!commit->run()) return;
    log.finish_commit(std::move(commit));
    while (auto chore = log.begin_chore(kNow)) {
      if (!chore->run()) return;
      log.finish_chore(std::move(chore));
    }
  }
}

// A few segments, the first of them trimmed, with every type of record.
struct Sample {
  Sample() {
    SimDisk disk(1);
    INVARIANT(Log::found(disk, kCluster, NodeId{7}, kNow));
    const std::unique_ptr<Log> log = *open(disk, 1);
    for (uint64_t i = 1; i <= 16; ++i) {
      log->set_acceptor_state(kNear, {Incarnation{i}, i});
      log->append(next(kNear));
      if (i == 12) log->skip_to(kFar, next(kFar)->index() + 1);
      log->append(next(kFar));
      commit_all(*log);
    }
    log->stage({next(kNear), true});
    log->stage({next(kNear), false});
    log->seal();
    commit_all(*log);
    for (const auto& [name, content] : disk.snapshot()) {
      INVARIANT((*disk.open(name))->read(0, files[name] = Bytes(content.size)));
    }
  }

  EntryPtr next(Source source) {
    std::vector<EntryPtr>& stream = streams[source];
    const EntryPtr previous = stream.empty() ? nullptr : stream.back();
    return stream.emplace_back(sealed(header_after(source, previous), stream.size() % 3, 8));
  }

  Files files;
  std::map<Source, std::vector<EntryPtr>> streams;
};

void forge_header(Bytes& file, Choices& choose) {
  std::optional<SegmentHeader> header = decode_header(file);
  if (!header || file.size() < kFirstRecordOffset) return;
  header->node = choose.near(header->node);
  header->number = choose.near(header->number);
  header->first = choose.near(header->first);
  header->opening_bytes = choose.near(header->opening_bytes);
  header->previous_bytes = choose.near(header->previous_bytes);
  encode_headers(*header, file);
}

void forge_record(Bytes& file, Choices& choose) {
  const std::optional<SegmentHeader> header = decode_header(file);
  if (!header) return;
  const Framing framing(header->salt);
  std::vector<std::pair<uint32_t, RecordView>> records;
  for (size_t at = 0; (at = as_text(file).find(as_text(framing.marker()), at)) < file.size();
       ++at) {
    if (auto view = framing.decode(ByteSpan(file).subspan(at), at)) records.emplace_back(at, *view);
  }
  if (records.empty()) return;
  const auto [offset, old] = records[choose.below(records.size())];
  const RecordView& model = choose.flag() ? records[choose.below(records.size())].second : old;
  Record record{RecordType{uint8_t(choose.near(uint8_t(model.type)) % 128)},
                choose.near(model.payload), nullptr, old.ends_block != choose.rarely()};
  while (choose.flag() && record.fields.size() >= sizeof(uint64_t)) {
    uint8_t* const field = &record.fields[choose.below(record.fields.size() - 7)];
    uint64_t value;
    std::memcpy(&value, field, sizeof value);
    value = choose.near(value);
    std::memcpy(field, &value, sizeof value);
  }
  if (offset + record.size() > file.size()) return;
  framing.encode(record, offset, choose.near(old.group_start), std::span(file).subspan(offset));
}

void damage(Files& files, bool may_forge, Choices& choose) {
  const auto chosen = std::next(files.begin(), choose.below(files.size()));
  Bytes& file = chosen->second;
  switch (choose.below(may_forge ? 8 : 4)) {
    case 0:
      return choose.scribble(file);
    case 1:
      return file.resize(choose.below(file.size() + kBlockBytes));
    case 2:
      files.erase(chosen);
      return;
    case 3: {
      const SegmentNumber number(choose.near(uint32_t(choose.below(12))));
      files[choose.flag() ? open_name(number) : closed_name(number)] = file;
      return;
    }
    case 4:
      return forge_header(file, choose);
    default:
      return forge_record(file, choose);
  }
}

void load(SimDisk& disk, const Files& files) {
  alignas(kBlockBytes) static uint8_t blocks[256 * KiB];
  for (const auto& [name, bytes] : files) {
    const std::shared_ptr<File> file = *disk.create(name);
    copy_bytes(bytes, blocks);
    INVARIANT(file->write(0, {blocks, round_up_to_block(bytes.size())}));
    INVARIANT(file->resize(bytes.size()) && file->sync());
  }
}

// `truth` is null if checksums were repaired.
void read_all(Log& log, const Sample* truth) {
  for (Source source : log.sources()) {
    log.read(source, log.floor(source));
    log.read(source, log.next(source) - 1);
    Cursor cursor{source};
    for (int i = 0; const EntryPtr entry = log.read_next({&cursor, 1}); ++i) {
      INVARIANT(i < 100);
      cursor.next = entry->header().next_seq();
      if (!truth) continue;
      const EntryPtr& written = truth->streams.at(source).at(entry->index().value - 1);
      INVARIANT(same_bytes(entry->bytes(), written->bytes()));
    }
  }
}

// As a node would after the start: fetch what is missing.
void refill(Log& log, const Sample& sample) {
  for (const auto& [source, stream] : sample.streams) {
    for (const Hole& hole : log.holes(source)) {
      if (hole.lost || hole.to.value > stream.size()) continue;
      log.restore({stream.begin() + (hole.from.value - 1), stream.begin() + (hole.to.value - 1)});
    }
    for (const EntryPtr& entry : stream) {
      if (entry->index() == log.next(source)) log.append(entry);
    }
  }
  commit_all(log);
}

void recover(Choices choose) {
  static const Sample sample;
  Files files = sample.files;
  const bool may_forge = choose.flag();
  for (int i = 0; i < 8 && !files.empty() && !choose.used_up(); ++i) {
    damage(files, may_forge, choose);
  }
  const Sample* truth = may_forge ? nullptr : &sample;
  // A start scans only the last segment and trusts the summaries of the others, or it scans all.
  for (const uint64_t scanned_bytes : {uint64_t{0}, LogLimits().scanned_bytes}) {
    SimDisk disk(2);
    load(disk, files);
    if (const auto log = Log::inspect(disk)) read_all(**log, truth);
    for (uint64_t salt : {2, 3}) {
      const auto log = open(disk, salt, scanned_bytes);
      if (!log) break;
      read_all(**log, truth);
      refill(**log, sample);
    }
  }
}

}  // namespace
}  // namespace toruscast::fuzz

FUZZ(input) { toruscast::fuzz::recover(toruscast::fuzz::Choices(input)); }

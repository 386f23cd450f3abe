#include "log/recovery.h"

#include "base/limits.h"
#include "log/scanner.h"
#include "log/segment_reader.h"
#include "log/staged_places.h"

namespace toruscast {
namespace {

// The summary of the segment before the one with this header, if it is intact and makes sense.
std::optional<SegmentSummary> read_summary(Disk& disk, const SegmentHeader& header) {
  Bytes bytes(std::min<size_t>(header.summary_bytes, kMaxSummaryBytes));
  const auto got = open_segment(disk, header.number).and_then([&](const auto& file) {
    return file->read(header.summary_offset, bytes);
  });
  const auto record = Framing(header.salt).decode(bytes, header.summary_offset);
  if (!got || !record || record->type != RecordType::kSummary) return {};
  auto summary = parse_summary(record->payload);
  if (!summary || header.previous_bytes == 0) return {};

  const SegmentNumber number = header.number - 1;
  for (const auto& [source, run] : summary->runs) {
    if (run.entries == 0 || run.entries > EntryIndex::kMaxRunEntries || run.end() < run.first ||
        run.page.max_bytes == 0 || run.page.max_bytes > kBlockBytes ||
        (run.page.segment != number && run.page.segment != header.number)) {
      return {};
    }
  }
  for (const auto& [label, location] : summary->restored) {
    if (location.segment != number || label.count > kMaxEntryBytes) return {};
  }
  return summary;
}

class Recovery {
 public:
  // It scans the `suspects` whatever their summaries say. If it adds to them, its result is void.
  Recovery(Disk& disk, const LogOptions* options, WallTime now, std::set<SegmentNumber>& suspects)
      : disk_(disk), reader_(disk), options_(options), now_(now), suspects_(suspects) {}

  Result<Recovered> run() {
    auto listing = list_files(disk_);
    TRY(listing);
    out_.listing = std::move(*listing);
    if (out_.listing.segments.empty()) {
      note("The log began empty, with no first-boot record: this disk was new or wiped.");
      out_.all_in_doubt = true;
      return std::move(out_);
    }
    TRY(read_headers());
    TRY(check_leftovers());
    find_trim_mark();
    TRY(replay_segments());
    for (const auto& [source, last] : newest_at_trim_mark_) out_.streams[source].finish_trim(last);
    TRY(load_newest_entries());
    return std::move(out_);
  }

 private:
  // From the newest back, since that one knows which are only leftovers of an interrupted trim.
  Result<> read_headers() {
    const auto& files = out_.listing.segments;
    for (auto file = files.rbegin(); file != files.rend() && file->first >= first_; ++file) {
      const auto header = read_header(file->first);
      TRY(header);
      if (!*header) continue;
      TRY(check_identity(**header));
      if (file == files.rbegin() && file->second == open_name(file->first)) {
        TRY(check_begun(**header));
        if (last_unbegun_) continue;
      }
      if (headers_.empty()) {
        first_ = std::min((*header)->first, file->first);
        if (options_) out_.clock = RetentionClock(**header, options_->limits, now_);
        out_.scan_from = (*header)->scan_from;
        out_.writer = (*header)->node;
        out_.epoch = (*header)->epoch;
        if (options_ && (*header)->node != options_->self) {
          note("The log was written by node {}. Its staged entries are dropped.", (*header)->node);
          out_.is_foreign = true;
        }
      }
      headers_.emplace(file->first, **header);
    }
    // That is a disk that has failed or is away, and nothing says whose log it holds.
    if (headers_.empty() && header_error_) {
      return fail("no segment can be read ({}): check or replace the disk", *header_error_);
    }
    if (headers_.empty()) first_ = files.begin()->first;
    // An unbegun segment is never the first.
    if (last_unbegun_) first_ = std::min(first_, files.rbegin()->first - 1);
    return {};
  }

  // A segment is closed durably before the one after its successor begins. So an open one among
  // those that were trimmed earlier is the end of another copy of the log. An inspection may have
  // listed it just before a running writer closed it.
  Result<> check_leftovers() const {
    if (!options_ || headers_.empty()) return {};
    for (const auto& [number, name] : out_.listing.segments) {
      if (number >= first_ || number + 1 >= headers_.rbegin()->first) break;
      if (name != open_name(number)) continue;
      return fail(
          "{} is here though the log has trimmed it, so two copies of a log have been mixed. "
          "Nothing has been changed: keep only the files of the newer copy, or empty the data "
          "directory",
          name);
    }
    return {};
  }

  Result<std::optional<SegmentHeader>> read_header(SegmentNumber number) {
    const auto file = open_segment(disk_, number);
    TRY(file);
    const auto first = read_header_at(**file, 0);
    const auto second = read_header_at(**file, kBlockBytes);
    if (first.has_value() != second.has_value()) {
      note("One of the two headers of {} is damaged. Nothing is lost.", closed_name(number));
    }
    // A torn opening may have completed only one of them.
    const auto header = first && (first->opening_bytes > 0 || !second) ? first : second;
    if (header && is_readable_format(header->version) && header->number != number) return {};
    return header;
  }

  // A read that fails twice is damage.
  std::optional<SegmentHeader> read_header_at(File& file, uint64_t offset) {
    std::array<uint8_t, kSegmentHeaderBytes> bytes{};
    auto got = file.read(offset, bytes);
    if (!got) got = file.read(offset, bytes);
    if (!got) header_error_ = got.error();
    return got ? decode_header(bytes) : std::nullopt;
  }

  Result<> check_identity(const SegmentHeader& header) {
    if (!is_readable_format(header.version)) {
      return fail(
          "the log has format {} and this program reads format {}: run the version that "
          "wrote it. Before you empty the data directory, read the runbook on upgrading",
          header.version, kLogFormatVersion);
    }
    if (!options_) return {};
    if (header.cluster != options_->cluster) {
      return fail(
          "the log belongs to another cluster: correct the cluster's name or the data "
          "directory in the config, or empty that directory");
    }
    return {};
  }

  // Only the last file can be in doubt: no other is prepared until its opening is durable.
  Result<> check_begun(const SegmentHeader& header) {
    if (!header.prepared) return {};
    const auto begun = open_segment(disk_, header.number).and_then([&](const auto& file) {
      return was_begun(*file, header);
    });
    TRY(begun);
    if (*begun) return {};
    last_unbegun_ = true;
    if (header.opening_bytes > 0) {
      note("The first write to {} was torn, and is dropped.", closed_name(header.number));
    }
    return {};
  }

  // A mark counts only while a segment before it is missing that no opening has trimmed.
  void find_trim_mark() {
    const auto& files = out_.listing.segments;
    for (const SegmentNumber mark : out_.listing.trim_marks) {
      if (mark <= first_ || !header_of(mark)) continue;
      const uint32_t present = std::distance(files.lower_bound(first_), files.lower_bound(mark));
      if (first_ + present < mark) trim_mark_ = mark;
    }
  }

  Result<> replay_segments() {
    const auto& [last, last_name] = *out_.listing.segments.rbegin();
    SegmentNumber expected = first_;
    for (const auto& [number, name] : out_.listing.segments) {
      if (number < first_) continue;
      if (number > expected && number > trim_mark_) {
        lose("Segments {} to {} are missing.", expected, number - 1);
      }
      expected = number + 1;
      if (number == last && last_unbegun_) continue;
      TRY(replay_segment(number));
      has_passed_tail_opening_ = is_in_tail();
      for (const auto& [source, stream] : out_.streams) {
        if (!is_in_tail()) note_before_tail(source, stream.held().highest());
      }
    }
    out_.last_number = last_unbegun_ ? last - 1 : last;
    if (last_name == closed_name(last))
      lose("The last segment, {}, is missing.", ++out_.last_number);
    return {};
  }

  Result<> replay_segment(SegmentNumber number) {
    const SegmentHeader* header = header_of(number);
    const SegmentHeader* next = header_of(number + 1);
    Segment& segment = out_.segments.emplace_back(Segment{number});
    segment.written =
        next && next->opening_bytes > 0 ? next->previous_written : out_.clock.from_callers(now_);
    if (!header) {
      lose("Both headers of {} are damaged, so none of it can be read.", closed_name(number));
      segment.damaged = true;
      return {};
    }
    segment.salt = header->salt;
    const auto file = open_segment(disk_, number);
    TRY(file);
    if (const auto summary = next ? summary_for(**file, *next) : std::nullopt) {
      segment.bytes = next->previous_bytes;
      apply_summary(*summary, number);
      return {};
    }
    return scan(**file, *header, next ? next->previous_bytes : 0);
  }

  Result<> scan(File& file, const SegmentHeader& header, uint32_t known_bytes) {
    const SegmentNumber number = header.number;
    Segment& segment = out_.segments.back();
    staged_places_.clear();
    met_checkpoint_ = false;
    const ScanVisitor visitor{
        [&](const RecordView& record, uint32_t offset) { return apply(record, header, offset); },
        [&](uint32_t from, uint32_t to) {
          lose("Bytes {} to {} of {} are damaged.", from, to, closed_name(number));
          segment.damaged = true;
        }};
    const auto end = scan_segment(file, header, known_bytes, visitor);
    TRY(end);
    segment.bytes = end->valid_bytes;
    if (end->torn) {
      note("The last write to {} was torn, and is cut off at byte {}.", closed_name(number),
           end->valid_bytes);
    }
    // A summary has no promises, skips or staged entries. It leaves those to the next checkpoint.
    if (!met_checkpoint_) suspect(number - 1);
    // What a torn write left behind could pass for a record of a group that is written there later.
    const bool is_last = out_.listing.segments.rbegin()->second == open_name(number);
    if (is_last && end->clean && !segment.damaged) out_.resumable = header;
    return {};
  }

  // Nothing if the segment in `file` has to be scanned. `next` is the header of its successor.
  std::optional<SegmentSummary> summary_for(File& file, const SegmentHeader& next) {
    const SegmentNumber number = next.number - 1;
    if (!options_ || number >= out_.scan_from || number == trim_mark_ ||
        suspects_.contains(number) || file.size().value_or(0) < next.previous_bytes) {
      return {};
    }
    return read_summary(disk_, next);
  }

  void apply_summary(const SegmentSummary& summary, SegmentNumber number) {
    summarized_.insert(number);
    for (const auto& [source, run] : summary.runs) {
      forget_older_copies(source, run.first, run.end());
      out_.streams[source].hold(run, number);
    }
    for (const auto& [label, location] : summary.restored) hold(label, location);
    out_.segments.back().entries = summary.entries;
  }

  // Has it scanned at the next attempt, if it was taken from its summary at this one.
  bool suspect(SegmentNumber number) {
    if (summarized_.contains(number)) suspects_.insert(number);
    return summarized_.contains(number);
  }

  // An entry is logged a second time only if its first copy was found damaged.
  void forget_older_copies(Source source, Index first, Index end) {
    EntryIndex& held = out_.streams[source].held();
    if (held.first_held(first).value_or(end) >= end) return;
    for (const Index edge : {first, end - 1}) load_page_for(held, edge);
    held.erase(first, end);
  }

  bool apply(const RecordView& record, const SegmentHeader& header, uint32_t offset) {
    const Location location{header.number, offset, static_cast<uint32_t>(record.size())};
    switch (record.type) {
      case RecordType::kDecided:
        return apply_decided(record, location);
      case RecordType::kStaged:
        return apply_staged(record, location, header.node);
      case RecordType::kReference:
        return apply_reference(record);
      case RecordType::kIndexPage: {
        const auto page = parse_index_page(record.payload);
        if (page && out_.streams.find(page->source)) {
          out_.streams[page->source].held().adopt(*page, location);
        }
        return page.has_value();
      }
      case RecordType::kAcceptorState: {
        const auto acceptor = parse_acceptor_state(record.payload);
        if (acceptor)
          out_.streams[acceptor->first].set_acceptor_state(trusted(acceptor->second, header));
        return acceptor.has_value();
      }
      case RecordType::kCertified: {
        const auto certified = parse_certified(record.payload);
        const bool ours = (!options_ || header.node == options_->self) && has_present_key(header);
        if (certified && ours) out_.streams[certified->first].certified = certified->second;
        return certified.has_value();
      }
      case RecordType::kSkip: {
        const auto skip = parse_skip(record.payload);
        if (skip) out_.streams[skip->first].skip(skip->second);
        return skip.has_value();
      }
      case RecordType::kCheckpoint:
        return apply_checkpoint(record, header,
                                header.number == trim_mark_ && offset < header.opening_bytes);
      case RecordType::kSeal:
        if (!record.payload.empty()) out_.first_written = parse_first_written(record.payload);
        return true;
      case RecordType::kSummary:
        return true;
    }
    return false;
  }

  // A thief of a former key may have vouched for any entry in this node's name, and may have forged
  // any other acceptor's statement to it.
  bool has_present_key(const SegmentHeader& header) const {
    return !options_ || header.node_key_tag == options_->node_key_tag;
  }

  AcceptorState trusted(AcceptorState acceptor, const SegmentHeader& header) const {
    if (!has_present_key(header)) acceptor.complete_below = {};
    return acceptor;
  }

  bool apply_decided(const RecordView& record, Location location) {
    const auto decided = parse_decided(record.payload);
    if (!decided) return false;
    if (options_ && options_->on_entry) {
      const EntryPtr entry = decided->decode();
      if (!entry) return false;
      show(*entry);
    }
    hold(decided->label, location);
    return true;
  }

  bool apply_staged(const RecordView& record, Location location, NodeId writer) {
    const auto staged = parse_staged(record.payload);
    if (!staged) return false;
    staged_places_.note(staged->entry, location);
    const bool ours = !options_ || writer == options_->self;
    if (ours) out_.streams[staged->entry->source()].stage(*staged);
    return true;
  }

  bool apply_reference(const RecordView& record) {
    const auto reference = parse_reference(record.payload);
    if (!reference) return false;
    const auto [source, index, offset] = *reference;
    const auto place = staged_places_.take(source, index);
    // If that record is damaged, an earlier one may have staged a different entry at this index.
    if (!place || place->location.offset != offset) {
      lose("The record that held entry {} of source {} is damaged.", index, source);
      return true;
    }
    if (options_ && options_->on_entry) show(*place->entry);
    hold(EntryLabel::of(*place->entry), place->location);
    return true;
  }

  // Whether the segment that is being read belongs to the log's end. Nobody needs to be shown what
  // lies before that, and it is scanned only if its summary is damaged or its trim was cut short.
  bool is_in_tail() const {
    return out_.segments.back().number >= std::max(out_.scan_from, trim_mark_);
  }

  // Call it before hold(). Retention copies old entries into the tail, without those that followed
  // them. To replay such a copy would undo what they did, such as deleting its key.
  void show(const Entry& entry) {
    const Source source = entry.source();
    const Index index = entry.index();
    const EntryIndex& held = out_.streams[source].held();
    const Index before_tail = last_before_tail_[source];
    const bool is_newest = index >= std::max(before_tail, held.highest());
    const bool fills_hole = index > before_tail && !held.holds(index);
    if (is_in_tail() && (is_newest || fills_hole)) {
      options_->on_entry(entry);
      highest_shown_[source] = std::max(highest_shown_[source], index);
    } else if (options_->on_old_entry) {
      options_->on_old_entry(entry);
    }
  }

  void note_before_tail(Source source, Index index) {
    last_before_tail_[source] = std::max(last_before_tail_[source], index);
  }

  void hold(const EntryLabel& label, Location location) {
    if (label.index > out_.streams[label.source].held().highest())
      out_.continued.insert(label.source);
    forget_older_copies(label.source, label.index, label.index + 1);
    out_.streams[label.source].hold(label, location);
    ++out_.segments.back().entries;
  }

  // A checkpoint, with the staged entries after it, restates all that earlier records said but
  // their decided entries. So earlier damage can then have taken nothing else.
  bool apply_checkpoint(const RecordView& record, const SegmentHeader& header,
                        bool is_at_trim_mark) {
    auto checkpoint = parse_checkpoint(record.payload);
    if (!checkpoint) return false;
    out_.all_in_doubt = false;
    // After a loss it may also count entries that were in the tail, and have been fetched again.
    const bool opens_tail = !has_passed_tail_opening_ && !met_checkpoint_ && !out_.damaged;
    met_checkpoint_ = true;
    for (auto& [source, stream] : out_.streams) stream.drop_staged();
    for (auto& [source, newest, facts] : *checkpoint) {
      EntryIndex& held = out_.streams[source].held();
      if (held.holds(facts.first - 1)) load_page_for(held, facts.first);
      facts.acceptor = trusted(facts.acceptor, header);
      out_.streams[source].restore(std::move(facts));
      checkpointed_newest_[source] = newest;
      if (opens_tail) note_before_tail(source, newest);
      if (is_at_trim_mark) newest_at_trim_mark_[source] = newest;
    }
    return true;
  }

  void load_page_for(EntryIndex& held, Index index) {
    const auto page = held.missing_page(index);
    if (!page) return;
    // The page may lie in a segment that has not been reached yet.
    if (!find_segment(out_.segments, page->segment) ||
        !reader_.load_page(out_.segments, *page, held)) {
      suspect(held.segment_of(index));
    }
  }

  Result<> load_newest_entries() {
    for (auto& [source, stream] : out_.streams) {
      const Index index = stream.held().highest();
      if (index < checkpointed_newest_[source]) out_.lost_newest.insert(source);
      EntryPtr newest;
      if (stream.held().holds(index)) {
        load_page_for(stream.held(), index);
        const auto location = stream.held().find(index);
        if (location) newest = reader_.read(out_.segments, *location, source, index);
        const SegmentNumber segment = stream.held().segment_of(index);
        if (newest && options_ && options_->on_entry && highest_shown_[source] < index) {
          options_->on_entry(*newest);
        }
        if (!newest && !suspect(segment)) {
          return fail(
              "entry {} of source {} could not be read a second time: check the disk, "
              "then start again",
              index, source);
        }
      }
      stream.find_holes();
      repeat_leap(source, stream);
      stream.set_newest(std::move(newest));
      stream.delivered = stream.frontier();
    }
    return {};
  }

  // A leap is not logged, but a chain that was begun at its end shows it, and may have been
  // acknowledged. After damage, the chain may instead have lost its first records.
  void repeat_leap(Source source, LoggedStream& stream) {
    if (stream.staged().empty()) return;
    const Index first = stream.staged().front().entry->index();
    if (first > stream.next() && !out_.in_doubt(source)) stream.leap_to(first);
  }

  const SegmentHeader* header_of(SegmentNumber number) const {
    const auto found = headers_.find(number);
    return found == headers_.end() ? nullptr : &found->second;
  }

  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    if (out_.findings.size() < kMaxFindings) {
      out_.findings.push_back(fmt::format(format, std::forward<Args>(args)...));
    } else {
      out_.findings.back() = "There is more damage than is listed here.";
    }
  }

  // Records of unknown types are gone from this point in the log.
  template <class... Args>
  void lose(fmt::format_string<Args...> format, Args&&... args) {
    note(format, std::forward<Args>(args)...);
    out_.damaged = out_.all_in_doubt = true;
    out_.continued.clear();
  }

  Disk& disk_;
  SegmentReader reader_;
  const LogOptions* options_;
  WallTime now_;
  std::set<SegmentNumber>& suspects_;
  std::set<SegmentNumber> summarized_;
  bool met_checkpoint_ = false;  // in the segment that is being scanned
  bool has_passed_tail_opening_ = false;
  SourceMap<Index> last_before_tail_;
  SourceMap<Index> highest_shown_;
  Recovered out_;
  SegmentNumber first_;
  bool last_unbegun_ = false;  // the last file is only prepared, and counts for nothing
  std::map<SegmentNumber, SegmentHeader> headers_;
  std::optional<std::string> header_error_;
  std::map<Source, Index> checkpointed_newest_;
  SegmentNumber trim_mark_;  // the segments that are missing before it were deleted on purpose
  std::map<Source, Index> newest_at_trim_mark_;
  StagedPlaces staged_places_;
};

}  // namespace

Result<Recovered> recover(Disk& disk, const LogOptions* options, WallTime now,
                          std::set<SegmentNumber> suspects) {
  while (true) {
    const size_t before = suspects.size();
    Result<Recovered> recovered = Recovery(disk, options, now, suspects).run();
    if (suspects.size() == before) return recovered;
  }
}

}  // namespace toruscast

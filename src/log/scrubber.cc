#include "log/scrubber.h"

#include "log/scanner.h"

namespace toruscast {
namespace {

// The log's other chores wait for one slice at most, which takes a disk some tens of milliseconds.
constexpr uint64_t kUrgentSliceBytes = 4 * MiB;
// The scrub never stops, or a disk that is always slow would never be checked.
constexpr uint64_t kSliceDivisorBesideCommits = 16;
constexpr auto kLongCommit = 100ms;
constexpr auto kGivesWayFor = 5s;

}  // namespace

void SegmentAudit::read_more(Disk& disk) {
  const auto file = open_segment(disk, number());
  is_held_up_ = !file && !is_missing(disk, number());
  if (is_held_up_) return;
  if (file) (*file)->stop_reading_ahead();
  if (!file || (offset_ == 0 && !check_headers(**file))) {
    found_damage_ = true;
    intact_.clear();
    intact_pages_.clear();
    offset_ = segment_.bytes;
    return;
  }
  const uint32_t from = std::max(offset_, kFirstRecordOffset);
  const auto until = static_cast<uint32_t>(
      from + std::min<uint64_t>(slice_bytes_, std::max(from, segment_.bytes) - from));
  const ScanVisitor visitor{
      [this](const RecordView& record, uint32_t offset) { return note_record(record, offset); },
      [this](uint32_t /*from*/, uint32_t /*to*/) { found_damage_ = true; }};
  const uint32_t end = scan_part(**file, segment_.salt, segment_.bytes, from, until, visitor);
  // The jobs' files should keep the memory, and the next pass should read the medium.
  const uint64_t first_block = offset_ / kBlockBytes * kBlockBytes;
  (*file)->evict(first_block, round_up_to_block(end) - first_block);
  offset_ = end;
}

// False if neither is intact. The next start could then read none of the segment.
bool SegmentAudit::check_headers(File& file) {
  int intact = 0;
  for (const uint64_t offset : {uint64_t{0}, kBlockBytes}) {
    std::array<uint8_t, kSegmentHeaderBytes> bytes{};
    const auto header = file.read(offset, bytes) ? decode_header(bytes) : std::nullopt;
    intact += header && header->salt == segment_.salt;
  }
  found_damage_ |= intact < 2;
  return intact > 0;
}

bool SegmentAudit::note_record(const RecordView& record, uint32_t offset) {
  if (!lists_) return true;
  const Location location{number(), offset, static_cast<uint32_t>(record.size())};
  if (record.type == RecordType::kDecided) {
    const auto decided = parse_decided(record.payload);
    if (!decided) return false;
    intact_[decided->label.source].add(decided->label, location);
    staged_.erase({decided->label.source, decided->label.index});
  } else if (record.type == RecordType::kStaged) {
    const auto staged = parse_staged(record.payload);
    if (!staged) return false;
    const EntryLabel label = EntryLabel::of(*staged->entry);
    staged_[{label.source, label.index}] = {label, location};
  } else if (record.type == RecordType::kReference) {
    const auto reference = parse_reference(record.payload);
    if (!reference) return false;
    const auto staged = staged_.extract({reference->source, reference->index});
    if (!staged || staged.mapped().second.offset != reference->offset) return false;
    intact_[reference->source].add(staged.mapped().first, staged.mapped().second);
  } else if (record.type == RecordType::kIndexPage) {
    intact_pages_.insert(offset);
  }
  return true;
}

const EntryIndex& SegmentAudit::intact(Source source) const {
  static const EntryIndex none;
  const auto found = intact_.find(source);
  return found == intact_.end() ? none : found->second;
}

void Scrubber::note_commits(uint64_t committed_bytes, std::optional<WallTime> under_way_since,
                            WallTime now) {
  bool is_needed = under_way_since && now - *under_way_since >= kLongCommit;
  if (now - measured_at_ >= 1s) {
    const std::chrono::duration<double> elapsed = now - std::exchange(measured_at_, now);
    const uint64_t bytes = committed_bytes - std::exchange(committed_then_, committed_bytes);
    is_needed |= double(bytes) > double(bytes_per_s_) * elapsed.count();
  }
  if (is_needed) gives_way_until_ = now + kGivesWayFor;
}

std::shared_ptr<SegmentAudit> Scrubber::begin_slice(const Segments& segments, Location durable_end,
                                                    WallTime now) {
  if (audit_ && !find_segment(segments, audit_->number())) audit_.reset();  // it has been trimmed
  if (!audit_ || !is_urgent_) choose_urgent(segments, durable_end);
  const bool may_hurry = audit_ && is_urgent_ && !audit_->is_held_up();
  if (!may_hurry && now - slice_began_ < 1s) return nullptr;
  if (!audit_) choose_routine(segments, durable_end, now);
  if (!audit_) return nullptr;
  const uint64_t divisor = now < gives_way_until_ ? kSliceDivisorBesideCommits : 1;
  audit_->set_slice_bytes(is_urgent_ ? kUrgentSliceBytes : (bytes_per_s_ + divisor - 1) / divisor);
  slice_from_ = audit_->offset();
  slice_began_ = now;
  return audit_;
}

void Scrubber::finish_slice() {
  bytes_read_ += audit_->offset() - slice_from_;
  if (!audit_->is_complete()) return;
  if (!is_urgent_) pass_until_ = audit_->number();
  audit_.reset();
}

// A routine audit that is under way is dropped, and begins again later.
void Scrubber::choose_urgent(const Segments& segments, Location durable_end) {
  while (!urgent_.empty() && *urgent_.begin() < durable_end.segment) {
    if (const Segment* segment = find_segment(segments, urgent_.extract(urgent_.begin()).value())) {
      audit_ = std::make_shared<SegmentAudit>(*segment, true);
      is_urgent_ = true;
      return;
    }
  }
}

void Scrubber::choose_routine(const Segments& segments, Location durable_end, WallTime now) {
  if (!pass_until_) {
    if (bytes_per_s_ == 0 || now - pass_began_ < interval_) return;
    pass_until_ = durable_end.segment + 1;
    pass_began_ = now;
  }
  const auto after = std::ranges::lower_bound(segments, *pass_until_, {}, &Segment::number);
  if (after == segments.begin()) {
    pass_until_.reset();
    ++passes_;
    return;
  }
  Segment segment = *std::prev(after);
  const bool is_closed = segment.number < durable_end.segment;
  if (!is_closed) segment.bytes = durable_end.offset;
  audit_ = std::make_shared<SegmentAudit>(segment, is_closed && segment.damaged);
  is_urgent_ = false;
}

}  // namespace toruscast

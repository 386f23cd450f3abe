#include "log/segment.h"

#include <algorithm>
#include <charconv>

namespace toruscast {

std::string open_name(SegmentNumber number) { return closed_name(number) + ".open"; }
std::string closed_name(SegmentNumber number) { return fmt::format("segment-{:09}", number.value); }
std::string spare_name(uint32_t number) { return fmt::format("spare-{:09}", number); }
std::string trim_mark_name(SegmentNumber number) {
  return fmt::format("trimmed-{:09}", number.value);
}

Result<std::shared_ptr<File>> open_segment(Disk& disk, SegmentNumber number) {
  const auto unclosed = disk.open(open_name(number));
  if (unclosed) return unclosed;
  const auto closed = disk.open(closed_name(number));
  if (closed) return closed;
  // At most one of the names exists, and the error of the other would only say that.
  const auto names = disk.list();
  return names && std::ranges::count(*names, open_name(number)) > 0 ? unclosed : closed;
}

BlocksRead read_blocks(File& file, uint32_t offset, std::span<uint8_t> into) {
  if (const auto got = file.read(offset, into)) return {*got};
  BlocksRead read{into.size()};
  for (size_t done = 0, size; done < into.size(); done += size) {
    size = std::min(into.size() - done, kBlockBytes - (offset + done) % kBlockBytes);
    const std::span<uint8_t> block = into.subspan(done, size);
    const auto got = file.read(offset + done, block);
    std::ranges::fill(block.subspan(got.value_or(0)), 0);
    if (!got) read.unreadable_until = offset + done + size;
  }
  return read;
}

bool is_missing(Disk& disk, SegmentNumber number) {
  const auto listing = list_files(disk);
  return listing && !listing->segments.contains(number);
}

// A chore may be closing the segment meanwhile, so the name that it loses is tried first.
Result<> check_in_place(const SegmentFile& segment) {
  const Result<> as_before = segment.file->check_name(segment.name);
  if (as_before) return {};
  if (std::string closed = closed_name(segment.header.number); segment.file->check_name(closed)) {
    segment.name = std::move(closed);
    return {};
  }
  return fail(
      "the log has vanished ({}). Something removed, moved or replaced its files while the node "
      "ran. Start the node again, and it fetches what it lacks from its neighbours",
      as_before.error());
}

Result<Listing> list_files(Disk& disk) {
  const auto names = disk.list();
  TRY(names);
  Listing listing;
  for (const std::string& name : *names) {
    uint32_t number = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), number);
    if (number == 0 || number > UINT32_MAX / 2) continue;
    const SegmentNumber segment(number);
    if (name == open_name(segment) || name == closed_name(segment)) {
      // A listing that runs beside a rename may show both names, but only one can then be opened.
      if (listing.segments.contains(segment) && disk.open(closed_name(segment)) &&
          disk.open(open_name(segment))) {
        return fail(
            "both {} and {} are here, so two copies of a log have been mixed. Nothing has been "
            "changed: keep only the files of the newer copy, or empty the data directory",
            closed_name(segment), open_name(segment));
      }
      listing.segments[segment] = name;
    } else if (name == spare_name(number)) {
      listing.spares.push_back(number);
    } else if (name == trim_mark_name(segment)) {
      listing.trim_marks.insert(segment);
    }
  }
  std::ranges::sort(listing.spares);
  return listing;
}

}  // namespace toruscast

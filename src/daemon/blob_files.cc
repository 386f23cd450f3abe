#include "daemon/blob_files.h"

#include <sodium.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <map>
#include <set>

#include "base/parse_number.h"

namespace toruscast {
namespace {

using blobs::BlobId;
using blobs::kChunkBytes;
using blobs::Layout;

constexpr std::string_view kPrefix = "blob-";
constexpr std::string_view kUnfinished = ".part";
constexpr std::string_view kTable = ".table";
// Empty files, whose names end in a source and one of its floors. The second exists only while its
// floor is the higher.
constexpr std::string_view kForGoodPrefix = "blobs-trimmed-";
constexpr std::string_view kDroppedPrefix = "blobs-displaced-";

// Room is taken a piece at a time, so that another writer on the same disk is noticed in time.
constexpr uint64_t kAllocationStepBytes = 2 * MiB;

// So many chunks may be on their way to the disk. An upload has more, since nothing else of its
// publish can begin until it has ended.
constexpr uint64_t kFetchedChunksInFlight = 1;
constexpr uint64_t kUploadedChunksInFlight = 32;

std::string name_of(const BlobId& id) {
  return fmt::format("{}{}-{}-{}-{}", kPrefix, id.source, id.ref.size, to_hex(id.ref.sha256),
                     to_hex(id.ref.table));
}

// Takes the next field of a name.
std::string_view take_field(std::string_view& rest) {
  const std::string_view field = rest.substr(0, rest.find_first_of("-."));
  rest.remove_prefix(std::min(rest.size(), field.size() + 1));
  return field;
}

// Nothing unless the name is that of a blob, with or without a suffix.
std::optional<BlobId> parse_name(const std::string& name) {
  if (!name.starts_with(kPrefix)) return std::nullopt;
  std::string_view rest = std::string_view(name).substr(kPrefix.size());
  BlobId id;
  if (!parse_number(take_field(rest), id.source.value) ||
      !parse_number(take_field(rest), id.ref.size)) {
    return std::nullopt;
  }
  for (Digest* digest : {&id.ref.sha256, &id.ref.table}) {
    const std::string_view hex = take_field(rest);
    sodium_hex2bin(digest->data(), digest->size(), hex.data(), hex.size(), nullptr, nullptr,
                   nullptr);
  }
  return id.ref.is_valid() && name.starts_with(name_of(id)) ? std::optional(id) : std::nullopt;
}

std::optional<std::pair<Source, Seq>> parse_floor(std::string_view name, std::string_view prefix) {
  if (!name.starts_with(prefix)) return std::nullopt;
  std::string_view rest = name.substr(prefix.size());
  std::pair<Source, Seq> floor;
  const bool is_floor =
      parse_number(take_field(rest), floor.first.value) && parse_number(rest, floor.second.value);
  return is_floor ? std::optional(floor) : std::nullopt;
}

Fd open_file(const std::string& path, int flags) {
  return Fd(::open(path.c_str(), flags | O_CLOEXEC, 0600));
}

bool is_missing(const std::string& path) {
  return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

// A program that opens /dev/stdin opens the file anew, and needs the right to read it. So where the
// folder keeps other users out, the file's own mode need not.
void leave_access_to_folder(const Fd& file, const std::filesystem::path& folder) {
  struct stat about {};
  if (::stat(folder.c_str(), &about) == 0 && (about.st_mode & S_IXOTH) == 0)
    ::fchmod(file.get(), 0644);
}

std::string describe_errno(std::string_view action) {
  return fmt::format("the disk has failed to {} a large value: {}", action,
                     std::generic_category().message(errno));
}

// A short count sets no errno, so the rest is tried, which does.
bool write_at(const Fd& file, uint64_t offset, ByteSpan bytes) {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        ::pwrite(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (count <= 0) return false;
    done += count;
  }
  return true;
}

// The chunk goes to the disk at once, and only a few at a time. If a whole value waited in the page
// cache for its sync, the log's commits would then queue behind all of it.
bool write_chunk(const Fd& file, uint64_t offset, ByteSpan bytes, uint64_t chunks_in_flight) {
  const auto sync_range = [&](uint64_t from, uint64_t size, unsigned flags) {
    // A wait reports an error only once, so the final sync would not see it again.
    return ::sync_file_range(file.get(), static_cast<off_t>(from), static_cast<off_t>(size),
                             flags) == 0 ||
           errno == ENOSYS;
  };
  const bool must_wait = offset / kChunkBytes % chunks_in_flight == 0;
  return write_at(file, offset, bytes) &&
         (!must_wait || sync_range(0, 0, SYNC_FILE_RANGE_WAIT_BEFORE)) &&
         sync_range(offset, bytes.size(), SYNC_FILE_RANGE_WRITE);
}

bool read_at(const Fd& file, uint64_t offset, std::span<uint8_t> into) {
  return ::pread(file.get(), into.data(), into.size(), static_cast<off_t>(offset)) ==
         std::ssize(into);
}

// A file system that does not say is taken to have room.
uint64_t free_bytes(const std::filesystem::path& folder) {
  struct statvfs about {};
  if (::statvfs(folder.c_str(), &about) != 0 || about.f_blocks == 0) return UINT64_MAX / 4;
  return uint64_t{about.f_bavail} * about.f_frsize;
}

// False only if the disk is full. One that cannot reserve room is trusted to have it later.
bool reserve(const Fd& file, uint64_t offset, uint64_t size) {
  return ::fallocate(file.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(size)) == 0 ||
         (errno != ENOSPC && errno != EDQUOT);
}

// The table has its full size, and must outlive the result.
blobs::TableBuilder build_in_memory(uint64_t size, Bytes& table) {
  return {size,
          [&table](uint64_t offset, std::span<uint8_t> into) {
            copy_bytes(ByteSpan(table).subspan(offset, into.size()), into.data());
            return true;
          },
          [&table](uint64_t offset, ByteSpan bytes) {
            copy_bytes(bytes, &table[offset]);
            return true;
          }};
}

// Passes a value of that size from the input to the builder, and to the file if there is one.
BlobFiles::Upload take_value(uint64_t size, const BlobFiles::Input& input,
                             blobs::TableBuilder& builder, const Fd* file) {
  uint64_t taken = 0;
  for (Bytes chunk; taken < size;) {
    chunk.resize(std::min(kChunkBytes, size - taken));
    const uint64_t offset = taken;
    taken += input(chunk);
    if (taken < offset + chunk.size())
      return {taken, fail("only {} of the value's {} bytes have come", taken, size)};
    // A file that has been deleted to make room would take that room again.
    if (struct stat about{}; file && ::fstat(file->get(), &about) == 0 && about.st_nlink == 0)
      return {taken, fail("the disk no longer has room for the value")};
    if (!builder.add(chunk) ||
        (file && !write_chunk(*file, offset, chunk, kUploadedChunksInFlight)))
      return {taken, tl::unexpected(describe_errno("write"))};
  }
  const std::optional<BlobRef> ref = builder.finish();
  if (!ref) return {taken, tl::unexpected(describe_errno("write"))};
  return {taken, *ref};
}

}  // namespace

std::string BlobFiles::path(const BlobId& id, std::string_view suffix) const {
  return fmt::format("{}/{}{}", folder_.native(), name_of(id), suffix);
}

Result<> BlobFiles::sync_folder() const {
  const Fd folder = open_file(folder_, O_RDONLY | O_DIRECTORY);
  if (!folder || ::fsync(folder.get()) != 0) return tl::unexpected(describe_errno("sync"));
  return {};
}

Result<BlobFiles::Inventory> BlobFiles::scan(uint64_t keep_free) const {
  std::set<BlobId> found;
  Inventory inventory;
  std::error_code error;
  for (std::filesystem::directory_iterator file(folder_, error), end; !error && file != end;
       file.increment(error)) {
    const std::string name = file->path().filename();
    if (const std::optional<BlobId> id = parse_name(name)) found.insert(*id);
    for (const std::string_view prefix : {kForGoodPrefix, kDroppedPrefix}) {
      const auto floor = parse_floor(name, prefix);
      if (!floor) continue;
      blobs::Floors& floors = inventory.floors[floor->first];
      floors.dropped = std::max(floors.dropped, floor->second);
      if (prefix == kForGoodPrefix) floors.for_good = std::max(floors.for_good, floor->second);
    }
  }
  if (error) return fail("cannot list {}: {}", folder_.native(), error.message());

  for (const BlobId& id : found) {
    // An upload has no digests in its name until it has ended, and its publisher is gone.
    const bool is_upload = id.ref.table == Digest{};
    if (!is_missing(path(id))) {
      ::unlink(path(id, kUnfinished).c_str());
      inventory.complete.push_back(describe(id));
    } else if (is_upload || is_missing(path(id, kUnfinished)) || free_bytes(folder_) < keep_free) {
      remove(id);
    } else {
      inventory.unfinished.push_back(id);
    }
  }
  // The last run may have been killed before it synced their names.
  if (!found.empty()) TRY(sync_folder());
  return inventory;
}

blobs::FoundBlob BlobFiles::describe(const BlobId& id) const {
  constexpr std::chrono::seconds kOldest = 24h * 365;
  blobs::FoundBlob found{.id = id, .age = kOldest, .is_young = true};
  const Fd table = open_file(path(id, kTable), O_RDONLY);
  if (struct stat about{}; ::stat(path(id).c_str(), &about) == 0)
    found.age = std::clamp(std::chrono::seconds(::time(nullptr) - about.st_mtime), 0s, kOldest);
  if (Bytes record(3 * sizeof(uint64_t));
      read_at(table, Layout(id.ref.size).table_bytes(), record)) {
    uint64_t seq = 0, inverse = 0, aged = 0;
    Reader{record}(seq, inverse, aged);
    if (seq != ~inverse) return found;
    found.seq = Seq(seq);
    found.is_young = aged != inverse;
    if (aged <= uint64_t(blobs::kLeastRetention / 1s)) found.served = std::chrono::seconds(aged);
  }
  return found;
}

// The seq follows the last page of the table, and its inverse follows that, so that damage shows.
// The inverse is repeated once the blob is no longer young. Until then that place says for how long
// its readers have had it.
void BlobFiles::save_seq(const BlobId& id, Seq seq, bool is_young,
                         std::chrono::seconds served) const {
  Bytes record;
  Writer{record}(seq.value, ~seq.value, is_young ? uint64_t(served.count()) : ~seq.value);
  write_at(open_file(path(id, kTable), O_WRONLY), Layout(id.ref.size).table_bytes(), record);
}

uint64_t BlobFiles::measure_free() const { return free_bytes(folder_); }

blobs::BlobDisk::Allocation BlobFiles::allocate(const BlobId& id, uint64_t keep_free) const {
  const uint64_t size = id.ref.size;
  const uint64_t table_bytes = Layout(size).table_bytes();
  const uint64_t free_before = free_bytes(folder_);
  if (free_before < keep_free + size + table_bytes) return {.free_bytes = free_before};

  blobs::BlobDisk::Allocation outcome;
  const Fd data = open_file(path(id, kUnfinished), O_WRONLY | O_CREAT);
  const Fd table = open_file(path(id, kTable), O_WRONLY | O_CREAT);
  if (!data || !table) outcome.error = describe_errno("create");
  outcome.has_room = data && table && reserve(table, 0, table_bytes);
  for (uint64_t done = 0; outcome.has_room && done < size; done += kAllocationStepBytes) {
    outcome.free_bytes = free_bytes(folder_) + done;
    outcome.has_room = outcome.free_bytes >= keep_free + size;
    if (outcome.has_room && !reserve(data, done, std::min(kAllocationStepBytes, size - done)))
      outcome = {.error = describe_errno("find room for")};
  }
  if (!outcome.has_room) remove(id);
  return outcome;
}

Result<> BlobFiles::rename(const BlobId& from, const BlobId& to) const {
  for (const std::string_view suffix : {kTable, kUnfinished}) {
    if (::rename(path(from, suffix).c_str(), path(to, suffix).c_str()) != 0)
      return tl::unexpected(describe_errno("rename"));
  }
  return {};
}

// The data gets its final name last, so a file of that name is always whole.
Result<> BlobFiles::commit(const BlobId& id) const {
  for (const std::string_view suffix : {kTable, kUnfinished}) {
    const Fd file = open_file(path(id, suffix), O_WRONLY);
    if (!file || ::fdatasync(file.get()) != 0) return tl::unexpected(describe_errno("sync"));
  }
  if (::rename(path(id, kUnfinished).c_str(), path(id).c_str()) != 0)
    return tl::unexpected(describe_errno("rename"));
  return sync_folder();
}

void BlobFiles::remove(const BlobId& id) const {
  // A thread that is still writing would otherwise keep the room, and history would give way for
  // it.
  std::ignore = ::truncate(path(id, kUnfinished).c_str(), 0);
  for (const std::string_view suffix : {std::string_view(), kUnfinished, kTable})
    ::unlink(path(id, suffix).c_str());
}

// If this is lost, the node only asks its neighbours for some blobs in vain.
void BlobFiles::save_floors(Source source, blobs::Floors earlier, blobs::Floors floors) const {
  const auto path_of = [&](std::string_view prefix, Seq floor) {
    return fmt::format("{}/{}{}-{}", folder_.native(), prefix, source, floor);
  };
  const auto move = [&](std::string_view prefix, Seq from, Seq to) {
    if (::rename(path_of(prefix, from).c_str(), path_of(prefix, to).c_str()) != 0)
      open_file(path_of(prefix, to), O_WRONLY | O_CREAT);
  };
  move(kForGoodPrefix, earlier.for_good, floors.for_good);
  if (floors.dropped > floors.for_good) {
    move(kDroppedPrefix, earlier.dropped, floors.dropped);
  } else if (earlier.dropped > earlier.for_good) {
    ::unlink(path_of(kDroppedPrefix, earlier.dropped).c_str());
  }
}

blobs::BlobDisk::Write BlobFiles::write(const BlobId& id, blobs::ChunkNumber chunk,
                                        ByteSpan bytes) const {
  Fd file = open_file(path(id, kTable), O_RDWR);
  if (!file) return {.error = describe_errno("open")};
  if (!blobs::is_authentic(id.ref, chunk, bytes, std::bind_front(read_at, std::cref(file))))
    return {};
  const blobs::Extent extent = Layout(id.ref.size).extent(chunk);
  if (extent.part == blobs::Part::kData) file = open_file(path(id, kUnfinished), O_WRONLY);
  if (!file || !write_chunk(file, extent.offset, bytes, kFetchedChunksInFlight))
    return {.error = describe_errno("write")};
  return {.is_authentic = true};
}

std::vector<blobs::ChunkNumber> BlobFiles::find_chunks(const BlobId& id) const {
  const Fd data = open_file(path(id, kUnfinished), O_RDONLY);
  const Fd table = open_file(path(id, kTable), O_RDONLY);
  const auto read = [&](const blobs::Extent& extent) {
    Bytes bytes(extent.size);
    const Fd& file = extent.part == blobs::Part::kData ? data : table;
    return read_at(file, extent.offset, bytes) ? bytes : Bytes();
  };
  return blobs::find_authentic(id.ref, read, std::bind_front(read_at, std::cref(table)));
}

// The file may get its final name at any moment, but never loses it again.
Bytes BlobFiles::read(const BlobId& id, blobs::ChunkNumber chunk) const {
  const blobs::Extent extent = Layout(id.ref.size).extent(chunk);
  const bool is_data = extent.part == blobs::Part::kData;
  Fd file = open_file(path(id, is_data ? kUnfinished : kTable), O_RDONLY);
  if (!file && is_data) file = open_file(path(id), O_RDONLY);
  Bytes bytes(file ? extent.size : 0);
  const Fd table = open_file(path(id, kTable), O_RDONLY);
  const bool is_good =
      file && read_at(file, extent.offset, bytes) &&
      blobs::is_authentic(id.ref, chunk, bytes, std::bind_front(read_at, std::cref(table)));
  if (!is_good) bytes.clear();
  return bytes;
}

BlobFiles::Upload BlobFiles::fill(const BlobId& id, const Input& input) const {
  const Fd data = open_file(path(id, kUnfinished), O_WRONLY);
  const Fd table = open_file(path(id, kTable), O_RDWR);
  if (!data || !table) return {0, tl::unexpected(describe_errno("open"))};
  blobs::TableBuilder builder(id.ref.size, std::bind_front(read_at, std::cref(table)),
                              std::bind_front(write_at, std::cref(table)));
  Upload upload = take_value(id.ref.size, input, builder, &data);
  // The table may replace that of a complete blob, so it must be synced before it is renamed.
  if (upload.ref && ::fdatasync(table.get()) != 0)
    upload.ref = tl::unexpected(describe_errno("write"));
  return upload;
}

BlobFiles::Upload BlobFiles::hash(uint64_t size, const Input& input) {
  Bytes table(Layout(size).table_bytes());
  blobs::TableBuilder builder = build_in_memory(size, table);
  return take_value(size, input, builder, /*file=*/nullptr);
}

blobs::BlobDisk::Write BlobFiles::copy(const BlobId& from, const BlobId& to) const {
  const Fd original = open_file(path(from), O_RDONLY);
  if (!original && errno != ENOENT) return {.error = describe_errno("open")};
  uint64_t offset = 0;
  bool is_readable = true;
  const Upload filled = fill(to, [&](std::span<uint8_t> into) {
    is_readable = read_at(original, std::exchange(offset, offset + into.size()), into);
    return is_readable ? into.size() : 0;
  });
  if (is_readable && !filled.ref) return {.error = filled.ref.error()};
  return {.is_authentic = is_readable && *filled.ref == from.ref};
}

blobs::BlobDisk::Write BlobFiles::verify(const BlobId& id) const {
  const Fd file = open_file(path(id), O_RDONLY);
  if (!file && errno != ENOENT) return {.error = describe_errno("open")};
  struct stat about {};
  if (::fstat(file.get(), &about) != 0 || uint64_t(about.st_size) != id.ref.size) return {};

  Bytes table(Layout(id.ref.size).table_bytes());
  blobs::TableBuilder builder = build_in_memory(id.ref.size, table);
  Bytes chunk;
  for (uint64_t offset = 0; offset < id.ref.size; offset += chunk.size()) {
    chunk.resize(std::min(kChunkBytes, id.ref.size - offset));
    if (!read_at(file, offset, chunk)) return {};
    builder.add(chunk);
  }
  if (builder.finish() != id.ref) return {};

  const Fd table_file = open_file(path(id, kTable), O_RDWR | O_CREAT);
  Bytes stored(table.size());
  const bool is_intact = read_at(table_file, 0, stored) && stored == table;
  if (!is_intact && !(write_at(table_file, 0, table) && ::fdatasync(table_file.get()) == 0))
    return {.error = describe_errno("write")};
  return {.is_authentic = true};
}

BlobFiles::Opened BlobFiles::open_verified(const BlobId& id) const {
  Fd file = open_file(path(id), O_RDONLY);
  if (!file && errno != ENOENT) return {.error = describe_errno("open")};
  struct stat about {};
  bool is_whole = ::fstat(file.get(), &about) == 0 && uint64_t(about.st_size) == id.ref.size;
  blobs::ChunkHasher hasher;
  Digest state{};
  Bytes chunk;
  for (uint64_t offset = 0; is_whole && offset < id.ref.size; offset += chunk.size()) {
    chunk.resize(std::min(kChunkBytes, id.ref.size - offset));
    is_whole = read_at(file, offset, chunk);
    state = hasher.add(chunk, /*is_last=*/offset + chunk.size() == id.ref.size);
  }
  if (!is_whole || state != id.ref.sha256) return {.is_damaged = true};
  leave_access_to_folder(file, folder_);
  return {std::move(file)};
}

}  // namespace toruscast

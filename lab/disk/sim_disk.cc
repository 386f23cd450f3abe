#include "lab/disk/sim_disk.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace toruscast {
namespace {

constexpr size_t kSectorBytes = SimDisk::kSectorBytes;
using SectorBytes = std::array<uint8_t, kSectorBytes>;
constexpr SectorBytes kZeros{};

SimDisk::Sector make_sector(const uint8_t* bytes, const SectorPool* pool = nullptr) {
  if (std::memcmp(bytes, kZeros.data(), kSectorBytes) == 0) return nullptr;
  if (const uint8_t* shared = pool ? pool->find({bytes, kSectorBytes}) : nullptr) {
    return {SimDisk::Sector(), reinterpret_cast<const SectorBytes*>(shared)};  // owns nothing
  }
  auto sector = std::make_shared<SectorBytes>();
  std::memcpy(sector->data(), bytes, kSectorBytes);
  return sector;
}

void set_size(SimDisk::Content& content, uint64_t size) {
  content.size = size;
  content.sectors.resize((size + kSectorBytes - 1) / kSectorBytes);
}

}  // namespace

class SimDisk::SimFile final : public File {
 public:
  SimFile(SimDisk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

  Result<uint64_t> size() override { return inode_->content.size; }

  bool is_cached(uint64_t) override { return !disk_.cold_; }

  Result<size_t> read(uint64_t offset, std::span<uint8_t> into) override {
    disk_.cold_reads_ += disk_.cold_;
    const Content& content = inode_->content;
    const size_t size = std::min(into.size(), content.size - std::min(offset, content.size));
    const auto bad = inode_->bad_blocks.lower_bound(offset / kBlockBytes);
    if (bad != inode_->bad_blocks.end() && *bad * kBlockBytes < offset + size) {
      return fail("Input/output error");
    }
    disk_.bytes_read_ += size;
    for (size_t done = 0; done < size;) {
      const Sector& sector = content.sectors[(offset + done) / kSectorBytes];
      const size_t within = (offset + done) % kSectorBytes;
      const size_t step = std::min(size - done, kSectorBytes - within);
      std::memcpy(&into[done], (sector ? *sector : kZeros).data() + within, step);
      done += step;
    }
    return size;
  }

  Result<> write(uint64_t offset, ByteSpan bytes) override {
    INVARIANT(offset % kBlockBytes == 0 && bytes.size() % kBlockBytes == 0);
    INVARIANT(reinterpret_cast<uintptr_t>(bytes.data()) % kBlockBytes == 0);
    TRY(disk_.admit_change());
    Content& content = inode_->content;
    const uint64_t wanted = offset + bytes.size();
    const uint64_t end = std::min(wanted, largest_size());
    set_size(content, std::max(content.size, end));
    for (uint64_t at = offset; at + kSectorBytes <= end; at += kSectorBytes) {
      Sector& sector = content.sectors[at / kSectorBytes];
      inode_->overwritten.emplace_back(at / kSectorBytes, std::move(sector));
      sector = make_sector(&bytes[at - offset], disk_.pool_);
    }
    if (end < wanted) return fail("cannot write: No space left on device");
    return {};
  }

  Result<> sync() override {
    TRY(disk_.admit_change());
    if (std::exchange(disk_.sync_fails_, false)) {
      disk_.tear(*inode_);
      return fail("Input/output error");
    }
    inode_->overwritten.clear();
    inode_->synced_size = inode_->content.size;
    return {};
  }

  Result<> resize(uint64_t size) override {
    TRY(disk_.admit_change());
    Content& content = inode_->content;
    for (size_t i = size / kSectorBytes; i < content.sectors.size(); ++i) {
      inode_->overwritten.emplace_back(i, content.sectors[i]);
    }
    set_size(content, size);
    return {};
  }

  Result<> check_name(const std::string& name) override {
    const auto found = disk_.directory_.find(name);
    if (found != disk_.directory_.end() && found->second == inode_) return {};
    return fail("{} is not this file", name);
  }

 private:
  uint64_t largest_size() const {
    const auto free = disk_.free_bytes();
    return free ? inode_->content.size + *free / kBlockBytes * kBlockBytes : UINT64_MAX;
  }

  SimDisk& disk_;
  std::shared_ptr<Inode> inode_;
};

Result<std::vector<std::string>> SimDisk::list() {
  if (out_of_descriptors_) return fail("Too many open files");
  std::vector<std::string> names;
  for (const auto& [name, inode] : directory_) names.push_back(name);
  return names;
}

Result<std::shared_ptr<File>> SimDisk::open(const std::string& name) {
  if (out_of_descriptors_) return fail("{}: Too many open files", name);
  const auto found = directory_.find(name);
  if (found == directory_.end()) return fail("{}: No such file or directory", name);
  return std::make_shared<SimFile>(*this, found->second);
}

Result<std::shared_ptr<File>> SimDisk::create(const std::string& file) {
  if (directory_.contains(file)) return fail("{}: File exists", file);
  TRY(admit_change());
  name({std::make_shared<Inode>(), file});
  return open(file);
}

Result<> SimDisk::rename(const std::string& from, const std::string& to) {
  if (!directory_.contains(from)) return fail("{}: No such file or directory", from);
  TRY(admit_change());
  name({directory_[from], to});
  return {};
}

Result<> SimDisk::remove(const std::string& file) { return rename(file, ""); }

Result<> SimDisk::sync_directory() {
  TRY(admit_change());
  synced_directory_ = directory_;
  unsynced_namings_.clear();
  return {};
}

std::optional<uint64_t> SimDisk::free_bytes() {
  if (!capacity_) return std::nullopt;
  return *capacity_ - std::min(*capacity_, used_bytes());
}

void SimDisk::revive() {
  changes_left_.reset();
  sync_fails_ = false;
}

void SimDisk::crash() {
  for (const Naming& naming : unsynced_namings_) {
    if (random_() % 2) apply(naming, synced_directory_);
  }
  unsynced_namings_.clear();
  directory_ = synced_directory_;
  for (auto& [name, inode] : directory_) tear(*inode);
  revive();
}

void SimDisk::flip_bit(const std::string& name, uint64_t bit) {
  Sector& sector = directory_.at(name)->content.sectors.at(bit / 8 / kSectorBytes);
  SectorBytes bytes = sector ? *sector : kZeros;
  bytes[bit / 8 % kSectorBytes] ^= 1 << bit % 8;
  sector = make_sector(bytes.data());
}

bool SimDisk::flip_random_bit() {
  std::vector<std::pair<const std::string*, size_t>> written;
  for (const auto& [name, inode] : directory_) {
    for (size_t i = 0; i < inode->content.sectors.size(); ++i) {
      if (inode->content.sectors[i]) written.emplace_back(&name, i);
    }
  }
  if (written.empty()) return false;
  const auto [name, sector] = written[random_() % written.size()];
  flip_bit(*name, sector * kSectorBytes * 8 + random_() % (kSectorBytes * 8));
  return true;
}

void SimDisk::spoil_block(const std::string& name, uint64_t block) {
  directory_.at(name)->bad_blocks.insert(block);
}

void SimDisk::lose_file(const std::string& name) {
  const Naming removal{directory_.at(name), ""};
  apply(removal, directory_);
  apply(removal, synced_directory_);
  std::erase_if(unsynced_namings_, [&](const Naming& n) { return n.inode == removal.inode; });
}

bool SimDisk::lose_random_file() {
  if (directory_.empty()) return false;
  lose_file(std::string(std::next(directory_.begin(), random_() % directory_.size())->first));
  return true;
}

SimDisk::Snapshot SimDisk::snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, inode] : directory_) snapshot[name] = inode->content;
  return snapshot;
}

void SimDisk::restore(const Snapshot& snapshot) {
  directory_.clear();
  for (const auto& [name, content] : snapshot) {
    directory_[name] = std::make_shared<Inode>(Inode{content, content.size});
  }
  synced_directory_ = directory_;
  unsynced_namings_.clear();
  revive();
}

uint64_t SimDisk::used_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [name, inode] : directory_) bytes += inode->content.size;
  return bytes;
}

Result<> SimDisk::admit_change() {
  if (changes_left_ == 0u) return fail("Input/output error");
  if (changes_left_) --*changes_left_;
  ++changes_;
  return {};
}

void SimDisk::name(Naming naming) {
  apply(naming, directory_);
  unsynced_namings_.push_back(std::move(naming));
}

void SimDisk::apply(const Naming& naming, Directory& directory) {
  std::erase_if(directory, [&](const auto& named) { return named.second == naming.inode; });
  if (!naming.name.empty()) directory[naming.name] = naming.inode;
}

void SimDisk::tear(Inode& inode) {
  if (inode.overwritten.empty() && inode.content.size == inode.synced_size) return;
  // Losing nothing, a stray sector and everything are all common enough to matter.
  constexpr std::array<uint64_t, 4> kLostPercent{0, 10, 50, 100};
  const uint64_t lost_percent = kLostPercent[random_() % kLostPercent.size()];
  const auto lost = [&] { return random_() % 100 < lost_percent; };

  const uint64_t written_size = inode.content.size;
  if (lost()) set_size(inode.content, inode.synced_size);
  const std::map<size_t, Sector> on_medium(inode.overwritten.begin(), inode.overwritten.end());
  for (const auto& [i, old] : on_medium) {
    const bool cut_off = i * kSectorBytes >= written_size;
    if (i < inode.content.sectors.size() && (cut_off || lost())) inode.content.sectors[i] = old;
  }
  inode.overwritten.clear();
  inode.synced_size = inode.content.size;
}

}  // namespace toruscast

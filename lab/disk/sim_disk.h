// A disk in memory that loses power, fills up and rots. The same seed does the same harm.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <random>
#include <set>

#include "lab/disk/sector_pool.h"
#include "log/disk.h"

namespace toruscast {

// For one thread. It must outlive its files. Sectors of zeros take no memory, and snapshots share
// the others, so thousands of these fit in one process.
class SimDisk final : public Disk {
 public:
  static constexpr size_t kSectorBytes = 512;
  using Sector = std::shared_ptr<const std::array<uint8_t, kSectorBytes>>;  // null: zeros
  struct Content {
    std::vector<Sector> sectors;
    uint64_t size = 0;
  };
  using Snapshot = std::map<std::string, Content>;

  explicit SimDisk(uint64_t seed) : random_(seed) {}
  SimDisk(const SimDisk&) = delete;

  Result<std::vector<std::string>> list() override;
  Result<std::shared_ptr<File>> open(const std::string& name) override;
  Result<std::shared_ptr<File>> create(const std::string& name) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& name) override;
  Result<> sync_directory() override;
  std::optional<uint64_t> free_bytes() override;
  std::optional<uint64_t> size_bytes() override { return size_bytes_; }

  // Lets this many more changes (writes, syncs, resizes, directory changes) through, and fails all
  // after them: the process died there. Follow it with crash() or revive().
  void fail_after(uint64_t changes) { changes_left_ = changes; }
  // The next sync of a file fails, and loses some of what it should have saved.
  void fail_next_sync() { sync_fails_ = true; }
  // Ends both kinds of failure, as when only the process was killed. What was unsynced still is.
  void revive();
  // Power loss: keeps a random subset of the unsynced sectors and directory changes. Revives.
  void crash();
  // Writes fail that would take the files past this many bytes in all.
  void set_capacity(std::optional<uint64_t> bytes) { capacity_ = bytes; }
  // Of the file system, with what other programs have on it.
  void set_size_bytes(uint64_t bytes) { size_bytes_ = bytes; }

  // From now on, sectors that the pool holds take no memory. It must outlive the disk.
  void share_sectors(const SectorPool& pool) { pool_ = &pool; }

  // While the disk is cold nothing is cached, and each read counts as one that had to wait.
  void set_cold(bool cold) { cold_ = cold; }
  uint64_t cold_reads() const { return cold_reads_; }

  void flip_bit(const std::string& name, uint64_t bit);
  // In a sector that is not all zeros. False if there is none.
  bool flip_random_bit();
  // Every read fails that touches this block, as on a medium with a bad sector.
  void spoil_block(const std::string& name, uint64_t block);
  // Meanwhile no file can be opened, nor the directory listed.
  void set_out_of_descriptors(bool out) { out_of_descriptors_ = out; }
  void lose_file(const std::string& name);
  bool lose_random_file();

  // What a copy of the directory would hold now, synced or not.
  Snapshot snapshot() const;
  void restore(const Snapshot& snapshot);
  void wipe() { restore({}); }

  uint64_t used_bytes() const;
  uint64_t bytes_read() const { return bytes_read_; }
  // How many changes have been let through.
  uint64_t changes() const { return changes_; }

 private:
  class SimFile;
  struct Inode {
    Content content;
    uint64_t synced_size = 0;
    std::set<uint64_t> bad_blocks;
    // What the medium holds where `content` is unsynced. A sector's first entry is the one that
    // counts.
    std::vector<std::pair<size_t, Sector>> overwritten;
  };
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;
  struct Naming {
    std::shared_ptr<Inode> inode;
    std::string name;  // empty: removed
  };

  Result<> admit_change();
  void name(Naming naming);
  void tear(Inode& inode);
  static void apply(const Naming& naming, Directory& directory);

  std::mt19937_64 random_;
  const SectorPool* pool_ = nullptr;
  Directory directory_;
  Directory synced_directory_;
  std::vector<Naming> unsynced_namings_;
  std::optional<uint64_t> changes_left_;
  std::optional<uint64_t> capacity_;
  std::optional<uint64_t> size_bytes_;
  bool sync_fails_ = false;
  bool cold_ = false;
  uint64_t cold_reads_ = 0;
  bool out_of_descriptors_ = false;
  uint64_t changes_ = 0;
  uint64_t bytes_read_ = 0;
};

}  // namespace toruscast

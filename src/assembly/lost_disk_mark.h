// A file that says that a sentinel began with an empty disk, or without the end of its log, and has
// yet to catch up. Without it, a restart halfway would make the sentinel's disk look sound.
#pragma once

#include "log/log.h"
#include "log/segment.h"

namespace toruscast {

class LostDiskMark final : public Commit {
 public:
  // Call it before the log is opened. It makes the mark if there is no log, and returns whether the
  // mark is there.
  static Result<bool> find_or_make(Disk& disk) {
    const auto names = disk.list();
    TRY(names);
    if (std::ranges::count(*names, kName) > 0) return true;
    const auto listing = list_files(disk);
    TRY(listing);
    if (!listing->segments.empty()) return false;
    return make(disk).map([] { return true; });
  }

  // The mark must not be there yet.
  static Result<> make(Disk& disk) {
    TRY(disk.create(kName));
    return disk.sync_directory();
  }

  // As a chore, it removes the mark.
  explicit LostDiskMark(Disk& disk) : disk_(disk) {}

  // A mark that stays or comes back costs only another comparison at the next start.
  Result<> run() override {
    if (disk_.remove(kName)) std::ignore = disk_.sync_directory();
    return {};
  }

 private:
  static constexpr const char* kName = "catching-up";

  Disk& disk_;
};

}  // namespace toruscast

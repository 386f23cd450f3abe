// A file that says that a sentinel began with an empty disk, or without the end of its log, and has
// yet to catch up. Without it, a restart halfway would make the sentinel's disk look sound.
#pragma once

#include "log/log.h"
#include "log/segment.h"

namespace toruscast {

class LostDiskMark final : public Commit {
 public:
  enum class Loss { kNone, kPartial, kWhole };

  // Call it before the log is opened. It makes the mark if there is no log, and returns what the
  // mark says.
  static Result<Loss> find_or_make(Disk& disk) {
    const auto names = disk.list();
    TRY(names);
    if (std::ranges::count(*names, name_of(Loss::kWhole)) > 0) return Loss::kWhole;
    const auto listing = list_files(disk);
    TRY(listing);
    if (listing->segments.empty()) return make(disk, Loss::kWhole).map([] { return Loss::kWhole; });
    return std::ranges::count(*names, name_of(Loss::kPartial)) > 0 ? Loss::kPartial : Loss::kNone;
  }

  // That mark must not be there yet.
  static Result<> make(Disk& disk, Loss loss) {
    TRY(disk.create(name_of(loss)));
    return disk.sync_directory();
  }

  // As a chore, it removes the mark.
  explicit LostDiskMark(Disk& disk) : disk_(disk) {}

  // A mark that stays or comes back costs only another comparison at the next start.
  Result<> run() override {
    for (const Loss loss : {Loss::kPartial, Loss::kWhole}) {
      if (disk_.remove(name_of(loss))) std::ignore = disk_.sync_directory();
    }
    return {};
  }

 private:
  static const char* name_of(Loss loss) {
    return loss == Loss::kWhole ? "catching-up" : "catching-up-after-damage";
  }

  Disk& disk_;
};

}  // namespace toruscast

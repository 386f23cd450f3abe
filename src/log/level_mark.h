// An empty file in the data directory, whose name says which level the cluster has reached. It
// keeps an older release away from files that it would take for damage. The manifest's own files
// cannot do that, since a node starts without any of them that has rotted. No mark is below the
// oldest level of the release that writes it, since that release uses no older formats.
#pragma once

#include "log/disk.h"
#include "wire/release.h"

namespace toruscast {

// The mark is durable once this returns. That must be before any file has a format of that level.
Result<> write_level_mark(Disk& disk, Level level);
// Fails if the directory is marked with a level beyond this release. Call it before any other use.
Result<> check_level_mark(Disk& disk);

}  // namespace toruscast

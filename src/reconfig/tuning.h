// The bounds on what others can make a node spend on the manifest.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace toruscast::reconfig {

// A version costs its receiver about a dozen signature checks. So that one which is far behind
// takes no long step, it is sent only this many beyond the newest that it has advertised.
constexpr uint32_t kVersionsInFlight = 4;
// What one neighbour is sent of them. A usual version has one or two KiB.
constexpr int kServedKibPerS = 1024;
// False certificates that are checked for each link, and false changes for each controller.
constexpr int kRefusalsPerS = 1;
constexpr int kRefusalBurst = 4;
// A split vote ends only if the sentinels have both drafts, and there may be just one controller.
constexpr size_t kDraftsPerController = 2;
// What one handshake hands over. A node that needs more gets it when the link is dialled again.
constexpr size_t kVersionsPerHandshake = 16;
constexpr size_t kBytesPerHandshake = 32 * KiB;
// Files that one chore writes, so that the log's own chores do not wait long behind it.
constexpr size_t kVersionsPerChore = 16;
// A write that has failed, as on a full disk, is tried again after this long. Entries that name the
// unsaved version wait meanwhile.
constexpr Duration kSaveRetryWait = 50ms;

// A sentinel that has restarted or leapt may have missed a change, so it is published again.
constexpr Duration kRepublishAfter = 2s;
// While revocations wait for an earlier fence, each controller repeats one this often.
constexpr Duration kRepeatQueuedEvery = 5s;
// A rise of the level is published just after a roll call has allowed it. Nodes may be rolled back
// later, so the sentinels support it for only this long after each publication.
constexpr Duration kRiseIsGoodFor = 3 * kRepublishAfter;
// To tell such a publication from history, a sentinel notes this often how fresh its streams are.
constexpr Duration kDateStreamsEvery = 500ms;
// A change that has found no room is given up once nobody has asked about it for this long.
constexpr Duration kPushPatience = 1s;

}  // namespace toruscast::reconfig

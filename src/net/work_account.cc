#include "net/work_account.h"

#include "wire/frames.h"
#include "wire/quorum_frames.h"

namespace toruscast {
namespace {

constexpr Duration kPerRead = 2us;
constexpr Duration kPerRecord = 500ns;
constexpr Duration kPerFrame = 500ns;
// To receive, decrypt and copy a KiB. Parsing and hashing it takes as long again.
constexpr Duration kPerKiB = 500ns;
// One MAC for each acceptor, or a look at the log.
constexpr Duration kPerCheck = 5us;
// A read of a whole entry, or a survey of every source.
constexpr Duration kPerLookup = 25us;

// One Ed25519 signature.
constexpr Duration kPerSignature = 50us;

Duration for_bytes(size_t bytes) { return kPerKiB * bytes / KiB; }

}  // namespace

Duration price_of_read(size_t bytes, size_t records) {
  return kPerRead + kPerRecord * records + for_bytes(bytes);
}

Duration price_of_frame(ByteSpan frame) {
  if (is_frame<Window, RangeAdvert, SealMacs>(frame)) return kPerFrame;  // the usual ones
  if (is_frame<Copy, Accept, Promise, Fetched, BackfillReply, IdsSent, RowsSent, ValueSent, Pulled,
               BulkPiece>(frame)) {
    return kPerFrame + for_bytes(frame.size());
  }
  if (is_frame<Certificate, Release, Query, BackfillRequest>(frame)) return kPerCheck;
  if (is_frame<RollCall, RowsWanted, ValueWanted, IdsWanted>(frame)) return kPerLookup;
  // Each answer about an order's result takes a look at a table. A query's signature is checked
  // only once, however many neighbours bring it, and that has limits of its own.
  if (!frame.empty() && kResultsRange.contains(frame[0]))
    return kPerCheck + 4 * for_bytes(frame.size());
  // A chunk is copied, and its hashing is paid for by this node's own request. A request has an
  // allowance of its own, and so has the check of a receipt.
  if (!frame.empty() && kBlobsRange.contains(frame[0])) return kPerCheck;
  // At worst each ack takes a search for its source, or a MAC.
  if (is_frame<quorum::Acks>(frame)) return kPerFrame + 8 * for_bytes(frame.size());
  if (is_frame<quorum::Heartbeat>(frame)) return kPerCheck;
  if (is_frame<quorum::SignedStatement, quorum::Response>(frame)) {
    return kPerSignature + for_bytes(frame.size());
  }
  if (const auto decoded = is_frame<Detour>(frame) ? decode_frame(frame) : std::nullopt) {
    // An honest neighbour forwards these unread, so no content may raise the price further.
    const bool is_checked = is_frame<Certificate, Poll>(std::get<Detour>(*decoded).frame);
    return (is_checked ? 2 * kPerCheck : 2 * kPerFrame) + for_bytes(frame.size());
  }
  return kPerFrame;
}

void WorkAccount::spend(Duration work, Time now) {
  const bool was_paid = paid_at() <= now;
  limit_.spend(work / 1ns, now);
  overdrafts_ += was_paid && paid_at() > now;
}

// A controller sends the entry whole and up to three certificates. Any other neighbour sends at
// most a shard in each family, which is the entry once, and a few small frames.
void WorkAccount::earn_for_entry(size_t entry_bytes) {
  limit_.refund((4 * kPerCheck + for_bytes(entry_bytes) * 5 / 2) / 1ns);
}

}  // namespace toruscast

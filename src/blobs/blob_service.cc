#include "blobs/blob_service.h"

#include "broadcast/claims.h"

namespace toruscast::blobs {
namespace {

// As in the buckets with which a controller's neighbours limit its entries.
constexpr int kRateBurstsPerS = 5;
// A blob that the disk had no room for is tried again this often.
constexpr Duration kRefusalPause = 2s;
// Looking through the wanted blobs takes a small part of the time, however many there are.
constexpr Duration kScanPausePerBlob = 10us;

// All disks may have run short together. The nodes must then not wait for each other.
bool is_still_dropped(const Blob& blob) {
  return blob.was_displaced && !blob.lent_to && blob.phase == Blob::kAbsent && blob.ticket == 0;
}

}  // namespace

BlobService::BlobService(const Settings& settings, BlobStore& store, BlobDisk& disk, BlobHost& host,
                         Links& links)
    : settings_(settings),
      store_(store),
      disk_(disk),
      host_(host),
      links_(links),
      allocator_(store, disk, host, settings),
      server_(settings, store, disk, links),
      peers_(settings.shape.links()) {
  store_.on_files_removed([this](const BlobId& id) { transfers_.erase(id); });
  adopt();
}

void BlobService::adopt() {
  for (const Controller& controller : settings_.controllers) {
    const auto kib_per_s = static_cast<int64_t>(controller.rate.bytes_per_s / KiB);
    Origin& origin = origins_[controller.source];
    if (origin.kib_per_s == kib_per_s) continue;
    const RateLimit rate = RateLimit::per_second(kib_per_s, kib_per_s / kRateBurstsPerS);
    origin = {routes_at(settings_.shape, controller.node, settings_.self), kib_per_s, rate, rate};
  }
}

void BlobService::send(Port port, const auto& frame) {
  links_.send(port, ServiceFrame{encode_as_frame(frame)});
}

const Transfer* BlobService::transfer(const BlobId& id) const {
  const auto found = transfers_.find(id);
  return found == transfers_.end() ? nullptr : found->second.get();
}

uint64_t BlobService::fetched_chunks(Source source) const {
  uint64_t chunks = 0;
  for (auto each = transfers_.lower_bound({source});
       each != transfers_.end() && each->first.source == source; ++each) {
    chunks += each->second->picker.held_count();
  }
  return chunks;
}

uint64_t BlobService::lacking_bytes(Source source) const {
  uint64_t bytes = 0;
  const std::set<BlobId>& pending = store_.pending();
  for (auto id = pending.lower_bound({source}); id != pending.end() && id->source == source; ++id) {
    if (!store_.blobs().at(*id).is_lacking()) continue;
    const Transfer* fetch = transfer(*id);
    const uint64_t held = fetch ? uint64_t{fetch->picker.held_count()} * kChunkBytes : 0;
    bytes += id->ref.size - std::min(id->ref.size - 1, held);
  }
  return bytes;
}

void BlobService::link_up(Port port) { peers_[port.value].is_up = true; }

void BlobService::link_down(Port port) {
  Peer& peer = peers_[port.value];
  peer.is_up = false;
  server_.link_down(port);
  for (const Request& request : std::exchange(peer.requests, {})) {
    if (const TransferPtr transfer = request.transfer.lock())
      transfer->picker.note_failure(port, request.chunk, now_);
  }
  for (const auto& [id, transfer] : transfers_) {
    transfer->neighbours[port.value] = {};
    transfer->picker.set_marks(port, {});
  }
}

bool BlobService::receive(Port port, ByteSpan frame) {
  return Frames::dispatch(frame, [&](const auto& kind) { return take(port, kind); });
}

bool BlobService::take(Port port, const BlobStatus& status) {
  if (status.holding > BlobStatus::kGone || status.marks.size() > peers_.size()) return false;
  if (status.wants_answer && status.holding == BlobStatus::kSome) store_.note_wanted(status.id);
  const auto found = transfers_.find(status.id);
  if (found == transfers_.end()) {
    if (!status.wants_answer || !links_.has_room(port)) return true;
    BlobStatus answer{.id = status.id};
    const Blob* blob = store_.find(status.id);
    if (blob && blob->phase == Blob::kStored) answer.holding = BlobStatus::kAll;
    if ((!blob || is_still_dropped(*blob)) && origins_.contains(status.id.source) &&
        store_.is_gone(status.id.source, status.seq)) {
      answer.holding = BlobStatus::kGone;
    }
    send(port, answer);
    return true;
  }
  Transfer& transfer = *found->second;
  Transfer::Neighbour& neighbour = transfer.neighbours[port.value];
  neighbour.holding = static_cast<BlobStatus::Holding>(status.holding);
  neighbour.has_dropped = status.holding == BlobStatus::kGone && status.marks.empty();
  neighbour.gone_ports = status.gone_ports.value;
  if (status.wants_answer) neighbour.tell_at = Time::min();
  if (status.holding == BlobStatus::kAll) {
    transfer.picker.set_has_all(port);
  } else {
    transfer.picker.set_marks(port, status.marks);
  }
  transfer.receipts.note_status(port, status);
  return true;
}

bool BlobService::take(Port port, const Receipt& receipt) {
  const auto found = transfers_.find(receipt.id);
  return found == transfers_.end() || found->second->receipts.take(port, receipt);
}

bool BlobService::take(Port port, const ChunkReply& reply) {
  Peer& peer = peers_[port.value];
  if (peer.requests.empty()) return false;
  const Request request = peer.requests.front();
  peer.requests.pop_front();
  note_reply(peer, now_ - request.asked_at);
  const TransferPtr transfer = request.transfer.lock();
  if (!transfer || !transfer->picker.begin_write(request.chunk)) return true;
  ++peer.writes;
  disk_.write(transfer->id, request.chunk, {reply.bytes.begin(), reply.bytes.end()},
              [=, this](const BlobDisk::Write& outcome) { finish_write(port, request, outcome); });
  return true;
}

// Chunks take no link credit, so orders and roll calls wait behind all that have been asked for.
// And a node whose links are all slow would get each chunk several times, unless it waited longer.
void BlobService::note_reply(Peer& peer, Duration took) {
  peer.reply_time = took;
  peer.window = std::clamp<size_t>(took > kChunkPatience ? peer.window / 2 : peer.window + 1, 1,
                                   kChunksPerLink);
  Claims<Duration> times;
  for (const Peer& each : peers_) times.add(each.reply_time);
  chunk_patience_ = std::clamp(2 * times.reached_by(settings_.fault_budget + 1), kChunkPatience,
                               kMostChunkPatience);
}

// A false chunk is not counted against its link, since an honest neighbour's file may have rotted.
void BlobService::finish_write(Port port, const Request& request, const BlobDisk::Write& outcome) {
  --peers_[port.value].writes;
  const TransferPtr transfer = request.transfer.lock();
  if (!transfer || transfer->picker.holds(request.chunk)) return;
  if (!outcome.error.empty()) {
    store_.refuse(transfer->id, outcome.error);
  } else if (!outcome.is_authentic) {
    transfer->picker.note_failure(port, request.chunk, now_);
  } else {
    transfer->picker.finish_write(request.chunk);
    fetched_bytes_ += Layout(transfer->id.ref.size).extent(request.chunk).size;
    transfer->tell_all(now_ + kStatusInterval);
    for (Port each; each.value < peers_.size(); ++each) {
      if (transfer->picker.is_awaited_at(each, request.chunk))
        transfer->neighbours[each.value].tell_at = now_;
    }
    transfer->idle_polls = transfer->idle_polls_with_quorum = 0;
    server_.earn(1);
  }
}

// Nothing is recorded of which chunks were written. A power cut may have undone any of them, so
// each is checked as if it had come from a neighbour.
void BlobService::resume(const TransferPtr& transfer) {
  transfer->is_resuming = true;
  disk_.find_chunks(transfer->id, [this, weak = std::weak_ptr(transfer)](const auto& chunks) {
    const TransferPtr resumed = weak.lock();
    Blob* blob = resumed ? store_.find(resumed->id) : nullptr;
    if (!blob || !std::exchange(blob->is_left_over, false)) return;
    // The last run may have died before it had reserved all the room.
    if (chunks.empty()) return store_.discard(resumed->id);
    for (const ChunkNumber chunk : chunks) resumed->picker.finish_write(chunk);
    resumed->tell_all(now_);
  });
}

void BlobService::commit(const TransferPtr& transfer) {
  transfer->is_committing = true;
  store_.prepare_commit(transfer->id);
  disk_.commit(transfer->id, [this, weak = std::weak_ptr(transfer)](const Result<>& outcome) {
    const TransferPtr committed = weak.lock();
    if (!committed) return;
    committed->is_committing = false;
    if (outcome) return store_.set_phase(committed->id, Blob::kStored);
    if (store_.find(committed->id)->phase != Blob::kStored)
      store_.refuse(committed->id, outcome.error());
  });
}

void BlobService::note_uploaded(const BlobId& id) {
  if (store_.find(id)->phase < Blob::kAllocated) return;  // Its room has been taken back since.
  Transfer& transfer = open(id);
  transfer.picker.take_all();
  transfer.released = transfer.released.value_or(0);
  server_.earn(transfer.picker.held_count());
  commit(transfers_.at(id));
}

// The log may hold the stream of a controller that the config no longer has. Any trees will do.
Transfer& BlobService::open(const BlobId& id) {
  TransferPtr& transfer = transfers_[id];
  if (transfer) return *transfer;
  if (!origins_.contains(id.source))
    origins_[id.source] = {routes_at(settings_.shape, NodeId(), settings_.self)};
  transfer = std::make_shared<Transfer>(
      Transfer{.id = id,
               .picker = {Layout(id.ref.size), peers_.size(), origins_[id.source].routes},
               .receipts = {settings_, id, 0},
               .neighbours = std::vector<Transfer::Neighbour>(peers_.size()),
               .poll_at = now_ + kPollInterval});
  if (store_.find(id)->phase == Blob::kStored) transfer->picker.take_all();
  return *transfer;
}

// Each offer has a transfer. Of the other blobs, state goes first, and then the oldest. One that
// has been tried in vain goes to the back, except for the oldest that has stalled. Readers wait for
// that one, and its transfer is what learns that the stall is over.
void BlobService::open_transfers() {
  using Rank = std::tuple<Time, bool, Seq, const BlobId*>;
  std::map<Source, std::vector<Rank>> queues;
  for (const BlobId& id : store_.pending()) {
    const Blob& blob = *store_.find(id);
    if (blob.is_suspect) verify(id);
    if (blob.ticket != 0) {
      open(id);
    } else if (blob.is_lacking() && !store_.is_on_loan(blob)) {
      const bool has_failed = blob.is_stalled || !blob.refusal.empty();
      queues[id.source].emplace_back(has_failed ? blob.used_at : Time::min(), !blob.is_state(),
                                     blob.first_seq, &id);
    }
  }
  has_queue_.clear();
  for (auto& [source, queue] : queues) {
    const auto stalled_seq = [this](const Rank& rank) {
      const bool is_stalled = store_.find(*std::get<const BlobId*>(rank))->is_stalled;
      return std::pair(!is_stalled, std::get<Seq>(rank));
    };
    Rank& oldest = *std::ranges::min_element(queue, {}, stalled_seq);
    size_t places = kMaxRepairs;
    if (store_.find(*std::get<const BlobId*>(oldest))->is_stalled) {
      std::get<Time>(oldest) = Time::min();
      ++places;
    }
    std::ranges::sort(queue);
    size_t repairs = 0;
    for (const Rank& rank : queue) {
      const BlobId& id = *std::get<const BlobId*>(rank);
      const Blob& blob = *store_.find(id);
      if (repairs < places || blob.is_left_over) open(id);
      const Transfer* fetch = transfer(id);
      if (!fetch) {
        has_queue_.insert(source);
        continue;
      }
      const bool has_begun = blob.is_left_over || fetch->picker.held_count() > 0;
      if (++repairs > (has_begun ? kMaxBegunRepairs : places) && blob.holds == 0) {
        allocator_.cancel(id);
        store_.discard(id);
        transfers_.erase(id);
      }
    }
  }
}

// A source has one blob read at a time, so that it cannot keep the others' waiting for long.
void BlobService::verify(const BlobId& id) {
  Time& verify_at = verify_at_[id.source];
  if (now_ < verify_at) {
    rescan_at_ = std::min(rescan_at_, verify_at);
    return;
  }
  verify_at = Time::max();
  const uint64_t version = store_.find(id)->stored_version;
  disk_.verify(id, [this, id, version](const BlobDisk::Write& outcome) {
    rescan_at_ = now_;
    verify_at_[id.source] = outcome.error.empty() ? now_ : now_ + kRefusalPause;
    if (!store_.is_still_stored(id, version) || !store_.find(id)->is_suspect ||
        !outcome.error.empty()) {
      return;
    }
    outcome.is_authentic ? store_.set_suspect(id, false) : store_.discard(id);
  });
}

// More neighbours than may lie have the whole blob, so it will come, however slow the links are.
bool BlobService::is_vouched_for(const Transfer& transfer) const {
  return transfer.count(BlobStatus::kAll) > settings_.fault_budget;
}

// A stall excuses the node from having the source's values. So all of them are tried afresh as soon
// as anything shows that the fault may have been this node's, or has passed.
void BlobService::forget_stalls(Source source) {
  for (const BlobId& id : store_.pending()) {
    if (id.source == source) store_.find(id)->is_stalled = false;
  }
  for (const auto& [id, transfer] : transfers_) {
    if (id.source != source) continue;
    transfer->was_stalled = false;
    transfer->idle_polls = 0;
  }
  rescan_at_ = now_;
}

RateLimit& BlobService::rate_for(const BlobId& id, const Blob& blob) {
  Origin& origin = origins_[id.source];
  return blob.ticket != 0 ? origin.rate : origin.repair_rate;
}

Time BlobService::step(Time now) {
  now_ = now;
  store_.step(now);
  if (!transfers_.empty()) {
    const bool is_cut_off = !host_.hears_quorum(now);
    if (std::exchange(was_cut_off_, is_cut_off) && !is_cut_off) {
      for (const Source source : origins_ | std::views::keys) forget_stalls(source);
    }
  }
  Time wake = Time::max();
  if ((store_.has_news() || now >= rescan_at_) && now >= scan_at_) {
    rescan_at_ = Time::max();
    store_.clear_news();
    open_transfers();
    scan_at_ = now + kScanPausePerBlob * store_.pending().size();
  }
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const TransferPtr transfer = next++->second;
    Blob* blob = store_.find(transfer->id);
    if (!blob || !advance(transfer, *blob)) {
      transfers_.erase(transfer->id);
      continue;
    }
    for (Port port; port.value < peers_.size(); ++port)
      wake = std::min(wake, tell(port, *transfer, *blob));
    wake = std::min(wake, transfer->poll_at);
    if (blob->phase == Blob::kStored && blob->ticket == 0 && blob->holds == 0)
      transfers_.erase(transfer->id);
  }
  // The ports take turns at going first, or a source at its rate would get only one stripe.
  ++first_port_;
  for (size_t i = 0; i < peers_.size() && !transfers_.empty(); ++i)
    wake = std::min(wake, ask(Port((first_port_ + i) % peers_.size())));
  wake = std::min({wake, allocator_.step(now), server_.step(now)});
  return std::min(wake, std::max({now, scan_at_, store_.has_news() ? now : rescan_at_}));
}

// Returns false if the transfer is to end, and the blob may then be gone.
bool BlobService::advance(const TransferPtr& pointer, Blob& blob) {
  Transfer& transfer = *pointer;
  const BlobId& id = transfer.id;
  if (blob.ticket != 0 && !transfer.receipts.is_for(blob.ticket)) {
    transfer.receipts = Receipts(settings_, id, blob.ticket);
    transfer.poll_at = now_;
    transfer.idle_polls = transfer.idle_polls_with_quorum = 0;
  }
  if (blob.is_left_over && !transfer.is_resuming) resume(pointer);
  if (now_ >= transfer.poll_at) poll(transfer, blob);

  transfer.was_stalled |= blob.is_stalled;
  if (transfer.was_stalled && (is_vouched_for(transfer) || transfer.picker.is_complete()))
    forget_stalls(id.source);
  const bool has_stalled = transfer.idle_polls >= kPollsUntilStalled;
  if (has_stalled || transfer.picker.held_count() > 0)
    blob.is_stalled = has_stalled && blob.is_lacking();
  if (blob.is_lacking() && blob.ticket == 0 && blob.holds == 0) {
    if (should_give_up(transfer, blob)) {
      store_.give_up(id);
      return false;
    }
    const bool is_in_the_way = has_queue_.contains(id.source) || allocator_.has_rival(id);
    const bool is_refused =
        !blob.refusal.empty() && transfer.has_asked_for_room && !allocator_.is_waiting(id);
    if (is_in_the_way && (has_stalled || is_refused)) {
      allocator_.cancel(id);
      store_.discard(id);
      return false;
    }
  }

  // Room is taken only for a blob that somebody has, or a message alone could displace others.
  if (blob.phase == Blob::kAbsent && (blob.ticket != 0 || transfer.picker.has_supplier()) &&
      (blob.refusal.empty() || now_ >= blob.used_at + kRefusalPause) && !store_.is_on_loan(blob)) {
    allocator_.request(id);
    transfer.has_asked_for_room = true;
  }
  if (blob.phase == Blob::kAllocated && transfer.picker.is_complete() && !transfer.is_committing)
    commit(pointer);
  announce(transfer, blob);
  return true;
}

// Notes what the neighbours must hear at once.
void BlobService::announce(Transfer& transfer, const Blob& blob) {
  BlobStatus::Holding holding = BlobStatus::kSome;
  if (!blob.refusal.empty()) holding = BlobStatus::kNoRoom;
  if (blob.phase == Blob::kStored && !blob.is_suspect) holding = BlobStatus::kAll;
  if (!store_.can_vouch(transfer.id.source, blob)) holding = BlobStatus::kNoRoom;
  if (holding != BlobStatus::kSome) transfer.receipts.sign(holding == BlobStatus::kAll);
  for (Port port; port.value < peers_.size(); ++port) {
    Transfer::Neighbour& child = transfer.neighbours[port.value];
    const bool is_gone = is_gone_above(port, transfer, blob);
    if (std::exchange(child.is_gone_above, is_gone) != is_gone) child.tell_at = now_;
  }
  if (transfer.released) {
    const size_t majority = std::min(settings_.shape.majority(), peers_.size());
    const ChunkNumber end = transfer.picker.held_by(majority) + kReleaseWindowChunks;
    if (end != transfer.released) transfer.tell_all(now_);
    transfer.released = end;
    if (end >= transfer.picker.held_count() || blob.holds == 0) transfer.released.reset();
  }
  if (transfer.released) holding = BlobStatus::kSome;
  if (std::exchange(transfer.holding, holding) != holding) transfer.tell_all(now_);
}

void BlobService::poll(Transfer& transfer, const Blob& blob) {
  transfer.poll_at = now_ + kPollInterval;
  // The neighbours are not to blame while the blob waits for the disk or for its source's rate.
  const bool waits_here =
      transfer.picker.is_complete() || is_vouched_for(transfer) || blob.is_left_over ||
      (transfer.picker.has_supplier() &&
       (blob.phase < Blob::kAllocated || rate_for(transfer.id, blob).available_at() > now_));
  transfer.idle_polls += !waits_here;
  transfer.idle_polls_with_quorum += !waits_here;
  if (!host_.hears_quorum(now_)) transfer.idle_polls_with_quorum = 0;
  // Here and on the nodes above, a blob leaves its turns to the older ones of its source. So it has
  // been idle for no longer than any of those.
  for (const auto& [id, other] : transfers_) {
    const Blob* older = id.source == transfer.id.source ? store_.find(id) : nullptr;
    if (!older || !older->is_lacking() || !older->takes_chunks() ||
        older->first_seq >= blob.first_seq) {
      continue;
    }
    transfer.idle_polls = std::min(transfer.idle_polls, other->idle_polls);
    transfer.idle_polls_with_quorum =
        std::min(transfer.idle_polls_with_quorum, other->idle_polls_with_quorum);
  }
  for (Transfer::Neighbour& neighbour : transfer.neighbours) neighbour.is_polled = true;
  transfer.tell_all(now_);
}

// Returns when the neighbour is next due a status.
Time BlobService::tell(Port port, Transfer& transfer, const Blob& blob) {
  if (!peers_[port.value].is_up || !links_.has_room(port)) return Time::max();
  Transfer::Neighbour& neighbour = transfer.neighbours[port.value];
  if (now_ >= neighbour.tell_at) {
    neighbour.tell_at = Time::max();
    BlobStatus status{.id = transfer.id,
                      .holding = neighbour.is_gone_above ? BlobStatus::kGone : transfer.holding,
                      .wants_answer = std::exchange(neighbour.is_polled, false),
                      .seq = blob.last_seq,
                      .ticket = transfer.receipts.ticket(),
                      .receipts = transfer.receipts.mask(),
                      .marks = transfer.picker.marks(),
                      .gone_ports = {gone_ports(transfer, blob)}};
    for (ChunkNumber& mark : status.marks) mark = std::min(mark, transfer.released.value_or(mark));
    if (is_still_dropped(blob)) {
      status.holding = BlobStatus::kGone;
      status.marks.clear();
    }
    send(port, status);
  }
  while (links_.has_room(port)) {
    const std::optional<Receipt> receipt = transfer.receipts.next_for(port);
    if (!receipt) break;
    send(port, *receipt);
  }
  return neighbour.tell_at;
}

// Of the source's orders that have room here and are being fetched, the one with the lowest seq.
BlobService::TransferPtr BlobService::oldest_repair(Source source) {
  TransferPtr oldest;
  Seq seq(UINT64_MAX);
  for (auto each = transfers_.lower_bound({source});
       each != transfers_.end() && each->first.source == source; ++each) {
    const Blob& blob = *store_.find(each->first);
    if (!blob.takes_chunks() || !blob.is_history() || blob.first_seq >= seq) continue;
    seq = blob.first_seq;
    oldest = each->second;
  }
  return oldest;
}

// A request is small, and their number is bounded, so it need not wait for room on the link.
bool BlobService::ask_for_chunk(Port port, const TransferPtr& transfer, RateLimit& rate) {
  const std::optional<ChunkNumber> chunk = transfer->picker.pick(port, now_, chunk_patience_);
  if (!chunk) return false;
  send(port, ChunkRequest{transfer->id, *chunk});
  // A node that has been away could otherwise never regain the time.
  const bool is_behind =
      *chunk + kChunksBehind < transfer->picker.held_by(settings_.fault_budget + 1);
  const uint64_t kib = Layout(transfer->id.ref.size).extent(*chunk).size / KiB;
  rate.spend(static_cast<int64_t>(is_behind ? kib / 2 : kib), now_);
  peers_[port.value].requests.push_back({transfer, *chunk, now_});
  return true;
}

// The transfers take turns on each link, so that a small blob does not wait behind a large one. But
// missed orders leave their turns to the oldest, which the neighbours will evict first.
Time BlobService::ask(Port port) {
  Peer& peer = peers_[port.value];
  Time wake = Time::max();
  const size_t most_chunks =
      std::clamp<size_t>(settings_.most_bytes_under_way() / kChunkBytes, 1, kChunksPerLink);
  auto next = transfers_.upper_bound(peer.last_served);
  for (size_t idle = 0;
       idle < transfers_.size() && peer.is_up && peer.requests.size() < peer.window &&
       peer.requests.size() + peer.writes < most_chunks;
       ++next) {
    if (next == transfers_.end()) next = transfers_.begin();
    const auto& [id, transfer] = *next;
    ++idle;
    const Blob& blob = *store_.find(id);
    if (!blob.takes_chunks() || !transfer->picker.has_supplier()) continue;
    RateLimit& rate = rate_for(id, blob);
    const bool is_within_rate = rate.available_at() <= now_;
    wake = std::min(wake, is_within_rate ? now_ + kParentPatience : rate.available_at());
    if (!is_within_rate) continue;
    const TransferPtr oldest = blob.is_history() ? oldest_repair(id.source) : nullptr;
    if (!(oldest && ask_for_chunk(port, oldest, rate)) && !ask_for_chunk(port, transfer, rate))
      continue;
    peer.last_served = id;
    idle = 0;
  }
  return wake;
}

// The debt is capped, so that a node which has just caught up on many entries goes on at once.
void BlobService::charge_entry(Source source, size_t bytes) {
  if (transfers_.empty()) return;
  const auto origin = origins_.find(source);
  if (origin != origins_.end() && origin->second.rate.available_at() <= now_ + kPollInterval)
    origin->second.rate.spend(static_cast<int64_t>(bytes / KiB), now_);
}

}  // namespace toruscast::blobs

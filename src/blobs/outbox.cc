#include "blobs/outbox.h"

#include <fmt/ranges.h>

#include "blobs/ticket.h"

namespace toruscast::blobs {
namespace {

// The offers are repeated, because a node that restarts reads only the end of its log.
constexpr Duration kOfferInterval = 2s;
constexpr Duration kProposeRetry = 5ms;
// An order need not settle before it is sent, but still waits this long for more of the sentinels,
// or for as long again as it has taken. Their receipts show that the blob has crossed the torus, so
// that its message will hold up few subscribers.
constexpr Duration kLeastWaitForSentinels = 1s;
// The other places stay free for new values, which so never wait for receipts of earlier ones.
constexpr ptrdiff_t kMaxSecondOffers = kMaxOffers / 2;
// A node's receipt counts for so long after the offer, unless it follows the message. The rest of
// the offer's lifetime is slack.
constexpr Duration kReceiptLifetime = kOfferLifetime - 5s;

void give_up(Outgoing& outgoing, std::string error) {
  outgoing.phase = Outgoing::kFailed;
  outgoing.error =
      outgoing.is_sent() ? "the message is sent, but is not settled: " + error : std::move(error);
}

}  // namespace

Outbox::Outbox(const Settings& settings, Source source, BlobStore& store, BlobService& service,
               BlobDisk& disk, Propose propose)
    : settings_(settings),
      source_(source),
      store_(store),
      service_(service),
      disk_(disk),
      propose_(std::move(propose)),
      serial_(settings.nonce >> 1) {}

// Fails the publish if it would make the state grow past the limit. Keys with the same bytes share
// one blob, so until its bytes are known it is taken to be any other blob of its size.
void Outbox::check_state_limit(Outgoing& outgoing) {
  store_.sweep();
  std::erase_if(unlogged_state_, [this](const auto& each) {
    const Blob* blob = store_.find(each.first);
    return !blob || blob->ticket != each.second;
  });
  std::map<BlobId, uint64_t> under_way = unlogged_state_;
  for (const Outgoing& other : outgoing_) {
    if (other.slot && other.phase >= Outgoing::kRenaming && other.phase != Outgoing::kFailed)
      under_way.try_emplace(other.id);
  }

  const uint64_t size = outgoing.id.ref.size;
  uint64_t before = 0;
  uint64_t after = 0;
  bool is_shared = false;
  for (const auto& [id, blob] : store_.blobs()) {
    const bool is_under_way = under_way.contains(id);
    if (id.source != source_ || !(blob.is_state() || is_under_way)) continue;
    before += id.ref.size;
    const size_t replaced = std::ranges::count(blob.keys, *outgoing.slot, &Blob::Key::slot);
    if (!is_under_way && replaced == blob.keys.size()) continue;
    after += id.ref.size;
    is_shared |= outgoing.ref ? id.ref == *outgoing.ref : id.ref.size == size;
  }
  if (!is_shared) after += size;
  const uint64_t limit =
      outgoing.is_copy ? store_.limits().max_state_bytes : settings_.max_state_value_bytes;
  const uint64_t uncounted = std::min({outgoing.uncounted_bytes, limit, after});
  if (after <= before || after - uncounted <= limit) return;
  outgoing.is_over_limit = true;
  give_up(outgoing,
          fmt::format("the large values of this controller's state would come to {} bytes, and "
                      "`max_state_value_bytes` is {}; delete or shorten some, or raise that limit "
                      "in the manifest",
                      after, settings_.max_state_value_bytes));
}

std::shared_ptr<Outgoing> Outbox::begin(uint64_t size, std::optional<Digest> slot, bool must_settle,
                                        Time now) {
  return enqueue({.id = {source_, {size}}, .must_settle = must_settle, .slot = slot}, now);
}

std::shared_ptr<Outgoing> Outbox::begin_copy(const BlobRef& ref, const Digest& slot, Time now,
                                             uint64_t uncounted_bytes) {
  return enqueue({.id = {source_, {ref.size}},
                  .must_settle = true,
                  .slot = slot,
                  .ref = ref,
                  .is_copy = true,
                  .uncounted_bytes = uncounted_bytes},
                 now);
}

// The check here only spares a useless upload. The one in pass_gates() decides.
std::shared_ptr<Outgoing> Outbox::enqueue(Outgoing request, Time now) {
  Outgoing& outgoing = outgoing_.emplace_back(std::move(request));
  copy_bytes(FixedBuffer<sizeof serial_>(++serial_).bytes(), outgoing.id.ref.sha256.data());
  if (outgoing.slot && gates_.knows_state(*outgoing.slot)) check_state_limit(outgoing);
  admit(now);
  return {&outgoing, [this](Outgoing* ended) { end(*ended); }};
}

void Outbox::admit(Time now) {
  // A second offer keeps its place, or a value that takes long could make it run out of patience.
  size_t held = 0;
  ptrdiff_t second_offers = 0;
  for (const Outgoing& each : outgoing_) {
    held += each.is_held && !each.is_sent();
    const bool is_due = each.phase == Outgoing::kSent ||
                        (each.phase == Outgoing::kSafe && now >= each.quorum_until);
    second_offers += each.is_sent() && (each.is_held || is_due);
  }
  held += std::min(second_offers, kMaxSecondOffers);
  for (Outgoing& outgoing : outgoing_) {
    if (outgoing.phase != Outgoing::kQueued || held++ >= kMaxOffers) continue;
    outgoing.phase = Outgoing::kAllocating;
    outgoing.is_held = true;
    store_.hold(outgoing.id);
    service_.allocator().request(outgoing.id, outgoing.slot.has_value());
    service_.allocator().step(now);
  }
}

// Fails the publish if the disk has refused its blob, or has taken the room back.
bool Outbox::has_lost_room(Outgoing& outgoing) {
  const std::string& refusal = store_.find(outgoing.id)->refusal;
  outgoing.lacks_room = !refusal.empty();
  if (!refusal.empty()) give_up(outgoing, "on this controller " + refusal);
  return !refusal.empty();
}

void Outbox::finish_upload(const std::shared_ptr<Outgoing>& outgoing, const BlobRef& ref) {
  if (has_lost_room(*outgoing)) return;
  outgoing->phase = Outgoing::kUploaded;
  outgoing->ref = ref;
  outgoing->self = outgoing;
  pass_gates(*outgoing);
}

uint64_t Outbox::bytes_under_way() const {
  uint64_t bytes = 0;
  for (const Outgoing& each : outgoing_) {
    if (!each.is_sent() && Outgoing::kRenaming <= each.phase && each.phase <= Outgoing::kSafe)
      bytes += each.id.ref.size;
  }
  return bytes;
}

// A controller that has lost its disk knows nothing of its state at first, so any value would seem
// to fit.
void Outbox::pass_gates(Outgoing& outgoing) {
  outgoing.waits_for_state = outgoing.slot && !gates_.knows_state(*outgoing.slot);
  if (outgoing.waits_for_state || !gates_.may_send(bytes_under_way())) return;
  if (outgoing.slot) check_state_limit(outgoing);
  if (outgoing.phase != Outgoing::kFailed) rename(outgoing);
}

// Back-pressure may hold a value for any time, as it does any other message.
void Outbox::wait_at_gates(Outgoing& outgoing, Time now) {
  pass_gates(outgoing);
  if (outgoing.progress_at == Time() || !outgoing.waits_for_state) outgoing.progress_at = now;
  if (now < outgoing.progress_at + kPublishPatience) return;
  give_up(outgoing,
          "this controller is recovering or lacks part of its state, so it cannot tell whether the "
          "value fits; see its status");
}

// The new files replace any that this node has of the same blob, which may have rotted.
void Outbox::rename(Outgoing& outgoing) {
  const BlobId id{source_, *outgoing.ref};
  outgoing.phase = Outgoing::kRenaming;
  disk_.rename(outgoing.id, id, [this, weak = outgoing.self](const Result<>& outcome) {
    const auto renamed = weak.lock();
    if (!renamed) return;
    if (!outcome) return give_up(*renamed, outcome.error());
    service_.note_uploaded(renamed->id);
    offer(*renamed);
  });
  store_.hold(id);
  store_.set_suspect(id, false);
  if (store_.find(id)->phase != Blob::kStored) store_.set_phase(id, Blob::kAllocated);
  store_.release(std::exchange(outgoing.id, id));
}

void Outbox::offer(Outgoing& outgoing) {
  for (const Outgoing& other : outgoing_) {
    if (other.id != outgoing.id || other.seq != outgoing.seq || other.ticket == 0) continue;
    outgoing.ticket = other.ticket;
    outgoing.vouched_until = other.vouched_until;
  }
  if (outgoing.ticket == 0)
    outgoing.ticket = make_ticket(++serial_, outgoing.seq, outgoing.must_settle);
  outgoing.phase = Outgoing::kOffered;
  propose_at_ = Time::min();
}

// Words that were given ahead of a message count only if that follows their offer in the log. A
// retry's message may lie before it, and the nodes may have given up its value for good.
std::shared_ptr<const Outgoing> Outbox::confirm(const BlobRef& ref, Seq seq, bool must_settle,
                                                const Outgoing* first_round, Time now) {
  const BlobId id{source_, ref};
  Outgoing& outgoing =
      outgoing_.emplace_back(Outgoing{.id = id, .must_settle = must_settle, .seq = seq});
  if (!first_round) store_.set_suspect(id, true);  // Its file may have rotted since.
  const Blob* blob = store_.find(id);
  if (was_on_a_quorum(seq) && !(blob && blob->is_named())) {
    // Retention has passed the value since, so there is nothing left to mend or to ask about.
    outgoing.phase = Outgoing::kSafe;
    outgoing.quorum_until = Time::max();
  } else if (first_round && (first_round->has_sentinels || !must_settle) &&
             seq > store_.newest(source_)) {
    outgoing.phase = Outgoing::kSafe;
    outgoing.quorum_until = first_round->vouched_until;
  } else {
    await_receipts(outgoing, now);
  }
  return {&outgoing, [this](Outgoing* ended) { end(*ended); }};
}

// The settled message keeps the value from now on, so the words no longer expire.
void Outbox::remember_confirmed(Outgoing& outgoing) {
  outgoing.quorum_until = Time::max();
  if (was_on_a_quorum(outgoing.seq)) return;
  confirmed_.insert(std::ranges::upper_bound(confirmed_, outgoing.seq), outgoing.seq);
  if (confirmed_.size() > kRememberedPublishIds) confirmed_.pop_front();
}

void Outbox::await_receipts(Outgoing& outgoing, Time now) {
  outgoing.phase = Outgoing::kSent;
  outgoing.quorum_until = Time::min();
  outgoing.progress_at = now;
}

// Its message has ended the first offer, and nodes pass on receipts only for an offer that stands.
// Returns when to look again.
Time Outbox::offer_again(Outgoing& outgoing, QuorumView quorum, Time now) {
  const auto is_second = [](const Outgoing& each) { return each.is_sent() && each.is_held; };
  if (!store_.find(outgoing.id) || now >= outgoing.progress_at + kPublishPatience) {
    give_up(outgoing, "no quorum of the sentinels has confirmed its value; see `toruscast torus`");
  } else if (outgoing.seq <= store_.newest(source_) && (quorum.is_heard || !outgoing.must_settle) &&
             std::ranges::count_if(outgoing_, is_second) < kMaxSecondOffers &&
             size_t(std::ranges::count(outgoing_, true, &Outgoing::is_held)) < kMaxOffers) {
    outgoing.is_held = true;
    store_.hold(outgoing.id);
    offer(outgoing);
  }
  return outgoing.progress_at + kPublishPatience;
}

// A node has one ticket for each blob, so publishes of the same bytes that ask for different words
// take turns.
bool Outbox::waits_for_other_offer(const Outgoing& outgoing) const {
  const auto first = std::ranges::find_if(
      outgoing_, [&](const Outgoing& each) { return each.id == outgoing.id && each.ticket != 0; });
  return first->ticket != outgoing.ticket;
}

// The offers may have lapsed while this node was paused, so no earlier word of a node may count.
void Outbox::renew_tickets() {
  ++serial_;
  for (Outgoing& outgoing : outgoing_) {
    if (outgoing.ticket == 0 || outgoing.phase == Outgoing::kFailed) continue;
    outgoing.ticket = make_ticket(serial_, outgoing.seq, outgoing.must_settle);
    outgoing.phase = Outgoing::kOffered;
    outgoing.confirmations = 0;
    outgoing.offered_at = {};
    outgoing.vouched_until = Time::max();
    propose_at_ = Time::min();
  }
}

void Outbox::note_suspension(Duration length) {
  stepped_at_ -= length;
  for (Outgoing& outgoing : outgoing_) {
    for (Time* until : {&outgoing.vouched_until, &outgoing.quorum_until}) {
      if (*until != Time::min() && *until != Time::max()) *until -= length;
    }
  }
}

// Gives up its place among the offers.
void Outbox::vacate(Outgoing& outgoing) {
  if (std::exchange(outgoing.is_held, false)) store_.release(outgoing.id);
  outgoing.ticket = 0;
}

// A message ends the offer of its blob by itself, so only a failure needs an entry at once.
void Outbox::end(Outgoing& outgoing) {
  const bool is_awaited = std::ranges::any_of(outgoing_, [&](const Outgoing& other) {
    return other.id == outgoing.id && other.ticket != 0 && other.ticket != outgoing.ticket;
  });
  if (outgoing.ticket != 0 && (outgoing.phase != Outgoing::kSafe || is_awaited))
    propose_at_ = Time::min();
  if (outgoing.slot && outgoing.phase == Outgoing::kSafe)
    unlogged_state_[outgoing.id] = outgoing.ticket;
  vacate(outgoing);
  outgoing_.remove_if([&](const Outgoing& each) { return &each == &outgoing; });
}

Time Outbox::step(QuorumView quorum, Time now) {
  Time wake = Time::max();
  if (now - std::exchange(stepped_at_, now) > kOfferLifetime / 2) renew_tickets();
  for (Outgoing& outgoing : outgoing_) {
    if (!outgoing.is_sent() || outgoing.phase != Outgoing::kSafe) continue;
    if (now >= outgoing.quorum_until) {
      await_receipts(outgoing, now);
    } else if (outgoing.must_settle && outgoing.seq <= quorum.settled) {
      remember_confirmed(outgoing);
    } else {
      wake = std::min(wake, outgoing.quorum_until);
    }
  }
  for (Outgoing& outgoing : outgoing_) {
    if (outgoing.phase != Outgoing::kSent) continue;
    wake = std::min(wake, offer_again(outgoing, quorum, now));
    if (outgoing.phase == Outgoing::kSent) break;  // the later ones wait behind it
  }
  admit(now);
  for (Outgoing& outgoing : outgoing_) {
    const bool waits_for_caller = outgoing.phase == Outgoing::kUploading ||
                                  (outgoing.phase == Outgoing::kSafe && outgoing.is_held);
    if (waits_for_caller && has_lost_room(outgoing)) continue;
    if (outgoing.phase == Outgoing::kUploaded && !has_lost_room(outgoing)) {
      wait_at_gates(outgoing, now);
      wake = std::min(wake, now + kProposeRetry);
    }
    if (outgoing.phase != Outgoing::kAllocating && outgoing.phase != Outgoing::kOffered) continue;
    const bool has_room = !has_lost_room(outgoing);
    if (outgoing.phase == Outgoing::kOffered) {
      wake = std::min(wake, judge(outgoing, quorum, now));
    } else if (has_room && store_.find(outgoing.id)->phase == Blob::kAllocated) {
      outgoing.phase = Outgoing::kUploading;
    }
    if (outgoing.is_sent() && outgoing.phase != Outgoing::kOffered) {
      vacate(outgoing);
      propose_at_ = Time::min();
    }
  }
  if (now < propose_at_) return std::min(wake, propose_at_);
  return propose(now) ? now : std::min(wake, propose_at_);
}

// True if it has given the controller an entry to seal.
bool Outbox::propose(Time now) {
  BlobOffers offers;
  for (const Outgoing& outgoing : outgoing_) {
    if (outgoing.ticket == 0 || waits_for_other_offer(outgoing)) continue;
    const auto has_sent_it = [&](const Outgoing& each) {
      return each.id == outgoing.id && each.is_sent();
    };
    const bool is_new =
        std::ranges::none_of(outgoing_, has_sent_it) && !store_.find(outgoing.id)->is_named();
    const BlobOffer offer{outgoing.id.ref, outgoing.ticket, is_new};
    if (std::ranges::count(offers, offer) == 0) offers.push_back(offer);
  }
  const bool has_logged_offers = std::ranges::any_of(store_.pending(), [this](const BlobId& id) {
    return id.source == source_ && store_.find(id)->ticket != 0;
  });
  if (offers.empty() && !has_logged_offers && propose_at_ != Time::min()) {
    propose_at_ = Time::max();
    return false;
  }
  const bool is_proposed = propose_(offers);
  propose_at_ = now + (is_proposed ? kOfferInterval : kProposeRetry);
  return is_proposed;
}

// Returns when it will run out of patience.
Time Outbox::judge(Outgoing& outgoing, QuorumView quorum, Time now) {
  if (outgoing.offered_at == Time() || waits_for_other_offer(outgoing))
    outgoing.offered_at = outgoing.progress_at = now;
  // A word that follows the message does not expire, since the message keeps the blob.
  outgoing.vouched_until =
      outgoing.is_sent() ? Time::max() : std::min(outgoing.vouched_until, now + kReceiptLifetime);
  const Holders holders = count_holders(outgoing);
  const size_t confirmations = holders.neighbours + holders.sentinels;
  if (holders.sent_bytes > outgoing.sent_bytes || confirmations > outgoing.confirmations)
    outgoing.progress_at = now;
  outgoing.sent_bytes = std::max(outgoing.sent_bytes, holders.sent_bytes);
  outgoing.confirmations = std::max(outgoing.confirmations, confirmations);

  const size_t links = settings_.shape.links();
  // The neighbours had the value before its message went out. Afterwards their word is needed only
  // for an answer that does without the sentinels.
  const size_t majority =
      outgoing.is_sent() && outgoing.must_settle ? 0 : std::min(settings_.shape.majority(), links);
  const bool can_have_quorum = holders.full_sentinels + quorum.size <= settings_.sentinels.size();
  const bool is_kept =
      holders.neighbours >= majority && store_.find(outgoing.id)->phase == Blob::kStored;
  // A publisher that outruns the nodes waits for them. Only their absence is a failure.
  if (holders.neighbours < majority && holders.neighbours + holders.busy_neighbours >= majority)
    outgoing.progress_at = now;
  const bool is_enough = is_kept && !outgoing.must_settle;
  const Duration patience = std::max(is_enough ? kLeastWaitForSentinels : kPublishPatience,
                                     outgoing.progress_at - outgoing.offered_at);
  const bool is_overdue = now >= outgoing.progress_at + patience;

  if ((is_kept && holders.sentinels >= quorum.size) ||
      (is_enough && (is_overdue || outgoing.is_sent() || !can_have_quorum || !quorum.is_heard))) {
    outgoing.phase = Outgoing::kSafe;
    outgoing.has_sentinels = holders.sentinels >= quorum.size;
    if (outgoing.is_sent()) outgoing.quorum_until = outgoing.vouched_until;
    if (outgoing.is_sent() && outgoing.has_sentinels && outgoing.seq <= quorum.settled)
      remember_confirmed(outgoing);
  } else if (holders.full_neighbours + majority > links ||
             (outgoing.must_settle && !can_have_quorum)) {
    outgoing.lacks_room = true;
    give_up(outgoing,
            fmt::format("the disks of nodes {} have no room for the value{}; `toruscast check` "
                        "there says how much they have",
                        fmt::join(holders.full_nodes, ", "),
                        outgoing.is_sent() ? ", or retention has passed it there" : ""));
  } else if (is_overdue) {
    give_up(outgoing,
            fmt::format("the value has reached only {} of the {} {} that must have it; see "
                        "`toruscast torus`",
                        is_kept ? holders.sentinels : holders.neighbours,
                        is_kept ? quorum.size : majority, is_kept ? "sentinels" : "neighbours"));
  }
  return outgoing.progress_at + patience;
}

// A node's word counts only once it has the offer, which keeps it from dropping the blob.
Outbox::Holders Outbox::count_holders(const Outgoing& outgoing) const {
  Holders holders;
  const Transfer* transfer = service_.transfer(outgoing.id);
  if (!transfer || !transfer->receipts.is_for(outgoing.ticket)) return holders;
  const size_t links = settings_.shape.links();
  const uint64_t chunks = transfer->picker.held_by(std::min(settings_.shape.majority(), links));
  holders.sent_bytes = std::min(outgoing.id.ref.size, chunks * kChunkBytes);
  holders.sentinels = transfer->receipts.signers(/*is_stored=*/true).size();
  for (const NodeId node : transfer->receipts.signers(/*is_stored=*/false)) {
    ++holders.full_sentinels;
    holders.full_nodes.insert(node);
  }
  for (Port port; port.value < links; ++port) {
    if (!transfer->receipts.is_offered_at(port)) continue;
    const auto holding = transfer->neighbours[port.value].holding;
    holders.neighbours += holding == BlobStatus::kAll;
    holders.busy_neighbours += holding == BlobStatus::kSome;
    if (holding != BlobStatus::kNoRoom) continue;
    ++holders.full_neighbours;
    holders.full_nodes.insert(settings_.shape.neighbour(settings_.self, port));
  }
  return holders;
}

}  // namespace toruscast::blobs

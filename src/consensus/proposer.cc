#include "consensus/proposer.h"

#include <fmt/ranges.h>

#include "wire/closing_entry.h"
#include "wire/content_hash.h"
#include "wire/counted_size.h"
#include "wire/end_of_epoch.h"
#include "wire/forced_jump.h"

namespace toruscast {
namespace {

// A pulled entry waits at each hop until all of it has come, so small ones cross the torus sooner.
constexpr size_t kPulledBatchBytes = 16 * KiB;
// This much keeps full links busy: an entry under way, one behind it, and one being sealed.
constexpr size_t kMostBytesBehindFullLinks = 3 * kMaxDataBytes;

// An entry stands for at most so much of its source's rate, which is charged only when it is
// closed.
constexpr int kLeastFullEntriesPerS = 50;

size_t total_bytes(const std::deque<EntryPtr>& entries) {
  size_t bytes = 0;
  for (const EntryPtr& entry : entries) bytes += entry->bytes().size();
  return bytes;
}

}  // namespace

Proposer::Proposer(Context& context, Stream& stream, Time now)
    : context_(context),
      stream_(stream),
      check_(context, stream, now),
      recovery_(std::in_place, context, stream, check_, now),
      ids_(context.store.id_history(stream.source()), context.settings.nonce,
           stream.controller().earlier_epoch_end),
      missed_from_(context.store.high_water_mark(stream.source())) {
  ids_.is_fetching_history = std::bind_front(&Proposer::is_fetching_history, this);
}

// A later hole is damage, and the ids of its entries are known.
bool Proposer::is_fetching_history() {
  const auto is_missed = [this](const Hole& hole) {
    return hole.is_open() && hole.to > missed_from_ && hole.from < closing_;
  };
  if (std::ranges::any_of(context_.store.holes(source()), is_missed)) return true;
  missed_from_ = Index(UINT64_MAX);
  return false;
}

Proposer::~Proposer() {
  if (replicator_) context_.links.forget(*replicator_);
}

void Proposer::adopt() {
  if (!replicator_) return;
  replicator_->set_weight(stream_.controller().weight);
  const Settings& settings = context_.settings;
  if (!settings.signer || end_of_epoch_) return;
  const ManifestVersion version =
      std::max(batch_.header.manifest, stream_.controller().terms_since);
  seal_keys_[version] = {settings.signer, settings.mac_keys};
  if (batch_.header.manifest == version) return;
  if (batch_.header.count > 0) close_batch();
  const ManifestVersion before = std::exchange(batch_.header.manifest, version);
  if (stamper_) stamper_->adopt(batch_.header, before);
  owes_entry_ = true;
}

void Proposer::link_down(Port port) {
  twins_.link_down();
  recovery_ ? recovery_->link_down(port) : replicator_->link_down(port);
}

tl::expected<Seq, Refusal> Proposer::publish(MessageView message, PublishedBy by) {
  if (!context_.settings.is_at_third_level(batch_.header)) message.origin = {};
  const auto refuse = [](Refusal::Kind kind, std::string reason) {
    return tl::unexpected(Refusal{kind, std::move(reason)});
  };
  if (const Result<> checked = check_limits(message); !checked) {
    return refuse(Refusal::kInvalid, checked.error());
  }
  const Result<std::optional<Transaction>> transaction = transaction_of(message);
  if (!transaction) return refuse(Refusal::kInvalid, transaction.error());
  if (needs_third_level(uncompressed(message)) && !context_.settings.third_level_since) {
    return refuse(Refusal::kInvalid,
                  "this message needs level 3, and the cluster is at a lower one; raise `level`");
  }
  const bool is_end = !*transaction && message.topic == kEndOfEpochTopic && message.data.empty() &&
                      message.publish_id.empty() &&
                      message.key == std::to_string(context_.settings.epoch);
  if (const auto end = end_of_epoch(); end && is_end) return *end;
  // A change of the manifest may be what ends a flood, so it does not wait for one.
  const bool is_change = message.topic == kManifestTopic;
  if (!is_end && !is_change && !stream_.controller().may_publish(message.topic)) {
    if (const auto earlier = first_try(message); !earlier || *earlier)
      return earlier.map([](auto seq) { return *seq; });
    return refuse(Refusal::kInvalid,
                  fmt::format("this controller may publish only these topics: {}",
                              fmt::join(stream_.controller().topics, ", ")));
  }
  if (auto reason = obstacle()) return refuse(Refusal::kNotReady, std::move(*reason));
  Seq seq = batch_.header.next_seq();
  const auto earlier = ids_.find(message, seq);
  if (!earlier) return tl::unexpected(earlier.error());
  if (*earlier) return **earlier;
  const size_t undelivered = replicator_->unsettled_bytes() + unsealed_bytes_ + batch_.body.size();
  if (!is_change && admission_ && !admission_->may_admit(undelivered)) {
    // Pulled entries are slower. On a deep torus that alone would keep the controller held back.
    if (admission_->is_cluster_lagging()) batch_.header.marks |= Header::kBacklogged;
    return refuse(Refusal::kBusy, "this controller is held back until the cluster catches up");
  }
  // A storm shows on these links long before the roll call tells of it. Meanwhile the nodes would
  // go on taking its shards, in the same queues as those of the other sources.
  if (!is_change && context_.links.is_backed_up(*replicator_) &&
      unsealed_bytes_ + total_bytes(proposed_) > kMostBytesBehindFullLinks) {
    batch_.header.marks |= Header::kBacklogged;
    if (admission_) admission_->note_no_room();
    return refuse(Refusal::kBusy, "this controller's links are full");
  }
  // Room is judged first, so that a message that has to wait is compressed and hashed only once.
  const bool has_id = !message.publish_id.empty();
  auto operations = *transaction ? (*transaction)->messages(message) : std::vector<MessageView>();
  std::span<const MessageView> messages =
      *transaction ? operations : std::span<const MessageView>(&message, 1);
  auto approved = stamper_ ? stamper_->prepare(message, messages, by) : std::vector<MessageView>();
  if (!approved) return tl::unexpected(std::move(approved.error()));
  if (!approved->empty()) {
    approved->insert(approved->end(), messages.begin(), messages.end());
    messages = *approved;
  }
  size_t size = 0;
  for (const MessageView& each : messages) size += counted_size(each);
  if (size > Entry::kMaxBodyBytes && !approved->empty()) {
    return refuse(Refusal::kInvalid,
                  fmt::format("with its approvals it counts as {} bytes, and may have {}; change "
                              "fewer keys at once, or shorten the key",
                              size, Entry::kMaxBodyBytes));
  }
  if (context_.store.congested(source()) || !has_room_for(size)) {
    return refuse(Refusal::kBusy, "the neighbours have not yet delivered the earlier messages");
  }

  const bool must_close = (is_end && batch_.header.count > 0) ||
                          (filled_bytes() > kPulledBatchBytes && wants_small_entries());
  if ((must_close || batch_counted_size_ + size > Entry::kMaxBodyBytes) && !stream_.within_rate())
    return refuse(Refusal::kBusy, "this controller is at its rate");
  // The few transactions are given room by their full size, so that only one block is held here.
  std::optional<StoredMessage> single;
  if (messages.size() == 1 && !*transaction) single = to_stored(message);
  const size_t saved = single ? single->data.size - single->data.stored.size() : 0;
  if (must_close || !fits_in_batch(messages.size(), size, size - saved)) close_batch();
  if (*transaction) {
    if (!stamper_) return refuse(Refusal::kInvalid, "this controller keeps no state");
    if (auto refusal = stamper_->check(message.topic, **transaction))
      return tl::unexpected(std::move(*refusal));
  }
  const uint64_t content_hash = has_id ? hash_content(message) : 0;
  batch_.body.reserve(kMaxEntryBytes);  // so that it is never moved
  const size_t body_before = batch_.body.size();
  for (const MessageView& each : messages) {
    seq = batch_.header.next_seq();
    StoredMessage stored = single ? *single : to_stored(each);
    if (!each.publish_id.empty()) stored.content_hash = content_hash;
    if (auto refusal =
            stamper_ ? stamper_->admit(stored, batch_.header.index, seq) : std::nullopt) {
      INVARIANT(each.change.before == 0);
      return tl::unexpected(std::move(*refusal));
    }
    ++batch_.header.count;
    append_stored(batch_.body, stored);
  }
  batch_counted_size_ += size;
  if (has_id) {
    const ShortDigest id = hash_publish_id(message.topic, message.publish_id);
    ids_.remember(ids_after_batch_.extend(seq, id, content_hash));
  }
  if (admission_) {
    // The mark also tells this controller's next run of the overload.
    if (admission_->is_overloaded()) batch_.header.marks |= Header::kBacklogged;
    admission_->note_admitted(seq, size, batch_.body.size() - body_before,
                              batch_.header.count == messages.size());
  }
  // No node enforces an end at such a seq. So this one only uses it up, and the client tries again.
  if (is_end && seq <= stream_.controller().cancelled_end) {
    close_batch();
    return refuse(Refusal::kBusy, "the seqs up to `cancelled_end` are not yet used up");
  }
  if (is_end) end_of_epoch_ = seq;
  return seq;
}

// The entry of a retry's first try is closed. An empty one then follows, which is always awaited.
void Proposer::mark_awaited() {
  if (batch_.header.count > 0) {
    batch_.header.marks |= Header::kAwaited;
  } else if (!is_last_awaited_ && !obstacle() && has_room_for(0) && stream_.within_rate()) {
    close_batch();
  }
}

tl::expected<std::optional<Seq>, Refusal> Proposer::first_try(const MessageView& message) {
  if (message.publish_id.empty() || !check_limits(message)) return std::nullopt;
  if (auto reason = obstacle())
    return tl::unexpected(Refusal{Refusal::kNotReady, std::move(*reason)});
  return ids_.find(message, batch_.header.next_seq());
}

// Small entries suit a stream that is pulled, unless a lowered limit on entries would then cap its
// bytes.
bool Proposer::wants_small_entries() const {
  const SourceRate& rate = stream_.controller().rate;
  return stream_.is_pulled() && rate.entries_per_s >= std::min(rate.bytes_per_s / kPulledBatchBytes,
                                                               SourceRate().entries_per_s);
}

StoredMessage Proposer::to_stored(const MessageView& message) {
  return compress(message, scratch_,
                  context_.settings.is_at_third_level(batch_.header)
                      ? compression_.choose(message.data.size(), context_.now)
                      : Compressor::kLz4);
}

size_t Proposer::filled_bytes() const {
  return context_.settings.is_at_third_level(batch_.header) ? batch_.body.size()
                                                            : batch_counted_size_;
}

// Every entry costs every node the same votes and bookkeeping, so from level 3 on it is filled by
// what it takes on the links and the disks. See journal/dense-entries.md.
bool Proposer::fits_in_batch(size_t messages, size_t counted_bytes, size_t stored_bytes) const {
  const size_t counted = batch_counted_size_ + counted_bytes;
  if (counted <= Entry::kMaxBodyBytes) return true;
  const size_t most_counted = std::min<uint64_t>(
      kMaxCountedEntryBytes - Entry::kMaxOverheadBytes - sizeof(uint32_t) - kMaxStampBytes,
      stream_.controller().rate.bytes_per_s / kLeastFullEntriesPerS);
  return context_.settings.is_at_third_level(batch_.header) && counted <= most_counted &&
         batch_.header.count + messages <= kMaxEntryMessages &&
         batch_.body.size() + stored_bytes <= Entry::kMaxBodyBytes;
}

// The message may close the batch and open another, and the next stretch must have room for both.
bool Proposer::has_room_for(size_t bytes) const {
  return drafts_.size() + 2 <= kMaxStretchEntries &&
         replicator_->has_room_for(sealing_entries_ + drafts_.size() + 1,
                                   unsealed_bytes_ + batch_.body.size() + bytes);
}

// There are few of these entries, so they do not wait for the rate, which messages may be using up.
bool Proposer::offer_blobs(const BlobOffers& offers) {
  if (obstacle() || !has_room_for(0)) return false;
  if (batch_.header.count > 0) close_batch();
  close_batch(&offers);
  return true;
}

bool Proposer::forget_ids() {
  if (obstacle() || !obstacle_to_ids() || !has_room_for(0)) return false;
  forget_ids_from_next_entry();
  close_batch();
  return true;
}

// The batch has no ids: none are admitted while the earlier ones are missing.
void Proposer::forget_ids_from_next_entry() {
  ids_after_batch_ = batch_.header.ids = {.begins_after = batch_.header.first_seq - 1};
}

// The rate is charged here, so that it holds back admission at once. The header and the seal are
// charged when their size is known.
void Proposer::close_batch(const BlobOffers* offers) {
  const size_t message_bytes = batch_.body.size();
  const size_t filled = filled_bytes();
  const Bytes stamp = stamper_ ? stamper_->stamp() : Bytes();
  if (batch_.header.index == closing_) {
    batch_.body = closing_body(stamp, context_.settings.nonce);
  } else if (offers) {
    batch_.body = offers_body(stamp, *offers);
  } else {
    append_stamp(batch_.body, stamp);
  }
  const size_t stamp_bytes = batch_.body.size() - message_bytes;
  stream_.charge_entry(std::exchange(batch_counted_size_, 0) + stamp_bytes);
  unsealed_bytes_ += batch_.body.size() + Entry::kMaxOverheadBytes;

  owes_entry_ = false;
  if (notes_) {
    // If the very largest entry has no room for the note, an empty one follows with it.
    const auto has_room = [&](size_t note_bytes) {
      return filled + stamp.size() + note_bytes <= Entry::kMaxBodyBytes + kMaxStampBytes;
    };
    SettleNote& note = batch_.header.note;
    if (has_room(SettleNote::kPlainBytes)) note = notes_->note_for(batch_.header);
    owes_entry_ = !has_room(note.encoded_size());
    if (owes_entry_) note.spans.clear();
  }
  is_last_awaited_ =
      batch_.header.count == 0 ? !offers : (batch_.header.marks & Header::kAwaited) != 0;
  const Header& closed = drafts_.emplace_back(std::move(batch_)).header;
  batch_ = {{.source = closed.source,
             .index = closed.index + 1,
             .incarnation = closed.incarnation,
             .first_seq = closed.next_seq(),
             .ids = ids_after_batch_,
             .manifest = closed.manifest}};
}

// A controller that is held back admits its messages one by one, and each entry costs a full link
// its votes, windows and certificate. So, as in Nagle's algorithm, a small batch then waits until
// the earlier ones are committed.
bool Proposer::can_close_batch() {
  const bool may_grow = (batch_.header.marks & Header::kBacklogged) && !proposed_.empty() &&
                        filled_bytes() < kPulledBatchBytes * 3 / 4;
  return batch_.header.count > 0 && !may_grow && stream_.within_rate();
}

bool Proposer::can_begin_seal() {
  return sealing_entries_ == 0 && (!drafts_.empty() || can_close_batch());
}

std::unique_ptr<SealJob> Proposer::begin_seal() {
  if (!can_begin_seal()) return nullptr;
  if (can_close_batch()) close_batch();
  is_hurried_ &= batch_.header.count > 0;
  std::vector<Draft> stretch;
  const ManifestVersion version = drafts_.front().header.manifest;
  seal_keys_.erase(seal_keys_.begin(), seal_keys_.find(version));
  for (; !drafts_.empty() && stretch.size() < kMaxStretchEntries; drafts_.pop_front()) {
    if (drafts_.front().header.manifest != version) break;
    stretch.push_back(std::move(drafts_.front()));
  }
  stretch.front().header.previous = last_sealed_;
  sealing_entries_ = stretch.size();
  return std::make_unique<SealJob>(std::move(stretch), context_.settings.cluster,
                                   seal_keys_.at(version));
}

void Proposer::finish_seal(const SealJob& job) {
  INVARIANT(job.entries().size() == sealing_entries_ &&
            job.entries().front()->header().previous == last_sealed_);
  for (size_t i = 0; i < sealing_entries_; ++i) {
    const size_t body_bytes = job.entries()[i]->body().size();
    unsealed_bytes_ -= body_bytes + Entry::kMaxOverheadBytes;
    stream_.charge_bytes(job.entries()[i]->bytes().size() - body_bytes);
    propose(job.entries()[i]);
  }
  if (!job.macs().empty()) stream_.macs().send(job.entries().front()->index(), job.macs());
  sealing_entries_ = 0;
}

Time Proposer::step(Time now) {
  if (recovery_) {
    while (stream_.decide()) continue;
    if (obstacle_to_sealing()) return Time::max();
    auto outcome = recovery_->step(now);
    if (!outcome) return recovery_->wake_at();
    recovery_.reset();
    lead(std::move(*outcome));
  }
  commit();
  check_.follow(closing_, batch_.header.index - 1);
  const bool owes_note = notes_ && notes_->needs_entry(batch_.header) && !obstacle();
  if (resume_stamper() || ((owes_entry_ || owes_note) && has_room_for(0))) close_batch();
  replicator_->step();
  return can_begin_seal() ? now : Time::max();
}

bool Proposer::force() {
  if (!(recovery_ ? recovery_->force() : stream_.next() > closing_ && check_.force())) return false;
  if (!std::exchange(was_forced_, true) && !recovery_) jump_over_seqs();
  return true;
}

// Nodes that it has not heard may have delivered other messages under its next seqs.
void Proposer::jump_over_seqs() {
  const Seq target = batch_.header.first_seq + forced_jump(context_.settings.nonce);
  if (!context_.settings.is_at_third_level(batch_.header) || target > kLastJumpTarget) return;
  INVARIANT(batch_.header.count == 0);
  batch_.header.first_seq = target;
  batch_.header.marks |= Header::kJumps;
  owes_entry_ = true;
}

std::optional<Seq> Proposer::end_of_epoch() const {
  return recovery_ ? recovery_->end_of_epoch() : end_of_epoch_;
}

// It closes the adopted chain with an empty entry of the new incarnation. Once that is committed,
// no later recovery can prefer another chain.
void Proposer::lead(Recovery::Outcome outcome) {
  replicator_.emplace(context_, stream_, outcome.incarnation);
  stream_.close_window();
  for (const auto& link : outcome.tail.links()) stream_.charge(*link.entry);
  // planted: reused-seq
  for (const auto& link : outcome.tail.links()) propose(link.entry);
  if (stamper_) stamper_->resume(stream_.previous(), proposed_);

  const EntryPtr last = proposed_.empty() ? stream_.previous() : proposed_.back();
  batch_.header = header_after(source(), last.get(), outcome.incarnation);
  batch_.header.manifest = std::max(batch_.header.manifest, stream_.controller().terms_since);
  adopt();
  ids_after_batch_ = batch_.header.ids;
  last_sealed_ = batch_.header.previous;
  closing_ = batch_.header.index;
  // A revoked predecessor may have used up seqs, and ids of messages that are yet to come.
  const Generation earlier = generation_of(last ? last->header().incarnation : Incarnation());
  if (const Generation own = generation_of(outcome.incarnation); earlier < own) {
    // Each generation that was revoked before it got past the fence has left out seqs of its own.
    const uint64_t unused = (own - earlier) * stream_.controller().unused_seqs_after_fence;
    batch_.header.first_seq = batch_.header.first_seq + std::min(unused, kMostUnusedSeqs);
    forget_ids_from_next_entry();
  }
  if (was_forced_) jump_over_seqs();
  const bool may_be_retried = last && earlier >= generation_of(outcome.incarnation);
  if (notes_) notes_->resume(may_be_retried ? &last->header() : nullptr);
  close_batch();

  // The replicator announces this entry in its first step, so it is sealed here and now.
  const std::unique_ptr<SealJob> job = begin_seal();
  job->run();
  finish_seal(*job);
}

// True if it has news that should not wait for a message.
bool Proposer::resume_stamper() {
  return stamper_ && !end_of_epoch_ && batch_.header.manifest >= stream_.controller().terms_since &&
         stamper_->resume(stream_.previous(), proposed_);
}

void Proposer::propose(EntryPtr entry) {
  if (context_.settings.on_seal) context_.settings.on_seal(*entry);
  last_sealed_ = entry->digest();
  proposed_.push_back(entry);
  replicator_->propose(std::move(entry));
}

// Up to the closing entry it waits for the trees as well. If the whole rack has come back from a
// backup, they alone know better, and this controller must not have logged or acknowledged a rival.
void Proposer::commit() {
  const bool closing = stream_.next() <= closing_;
  const Index last = closing ? replicator_->settled() : replicator_->committed();
  if (stream_.next() <= last) commit_awaited_since_.reset();
  for (; stream_.next() <= last; proposed_.pop_front()) stream_.accept(proposed_.front());
  if (!proposed_.empty() && !commit_awaited_since_) commit_awaited_since_ = context_.now;
  if (closing) recovered_at_ = context_.store.written();
}

std::optional<std::string> Proposer::obstacle_to_sealing() const {
  const Settings& settings = context_.settings;
  if (stream_.previous() && stream_.previous()->header().manifest > settings.manifest) {
    return fmt::format("this controller waits for version {} of the manifest, which its log names",
                       stream_.previous()->header().manifest);
  }
  if (settings.signer) return std::nullopt;
  return fmt::format(
      "this controller lacks the secret of a key that version {} of the manifest names for it; see "
      "its `signing_key_file` and `node_key_file`",
      settings.manifest);
}

std::optional<std::string> Proposer::obstacle() const {
  if (twins_.has_twin()) {
    return "this controller runs twice, and its neighbours have given its links to the other copy. "
           "Stop the copy that is not at the address in their configs";
  }
  if (auto reason = obstacle_to_sealing()) return reason;
  if (end_of_epoch() && !is_forked()) {
    return fmt::format(
        "this controller has ended epoch {}, and takes no publishes until the next. `toruscast "
        "end-epoch` prints the receipt for the new configs",
        context_.settings.epoch);
  }
  if (recovery_) return recovery_->obstacle();
  if (check_.is_outvoted() && !replicator_->is_forked()) return check_.obstacle();
  if (is_forked()) {
    return "this controller's neighbours have another history of its stream than it has, so it has "
           "stopped. If it runs twice, stop this one. Otherwise too many disks were rolled back: "
           "restart it, and if it says this again, restart it on an empty data folder";
  }
  if (const auto locked = replicator_->locked(); stream_.next() <= closing_ && !locked.empty()) {
    return fmt::format(
        "too few neighbours can show that the entries on which nodes {} are locked were never "
        "committed. Bring up the others. If all are up, one of these has lied to an earlier start, "
        "took the lock over when it restarted, "
        "or was restored from a backup: leave this controller running, and seed that node with a "
        "copy of the data folder of a node that is not beside this controller. If you suspect "
        "this controller, revoke it instead",
        fmt::join(locked, ", "));
  }
  const auto is_empty = [](const EntryPtr& entry) { return entry->header().count == 0; };
  if (stream_.next() + kMaxProposedEntries <= closing_ &&
      size_t(std::ranges::count_if(proposed_, is_empty)) >= kWindowEntries) {
    return "this controller has more undecided entries than its neighbours can stage. If that "
           "lasts, it has restarted hundreds of times while too few of them could take its "
           "entries. Revoke it, which drops those entries";
  }
  if (stream_.next() <= closing_) {
    const bool begins_epoch = stream_.previous() && ended_epoch(*stream_.previous());
    return fmt::format(
        "this controller waits for its neighbours to deliver the entry that ends its recovery{}",
        begins_epoch ? ". If they stay behind its `receipt`, seed them: see \"If a controller "
                       "waits\" in renumbering.md"
                     : "");
  }
  if (!check_.may_publish()) return check_.obstacle();
  if (context_.store.durable() < recovered_at_) return "this controller waits for its disk";
  return std::nullopt;
}

}  // namespace toruscast

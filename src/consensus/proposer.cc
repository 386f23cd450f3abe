#include "consensus/proposer.h"

#include <fmt/ranges.h>

namespace toruscast {

Proposer::Proposer(Context& context, Stream& stream, Time now)
    : context_(context),
      stream_(stream),
      recovery_(std::in_place, context, stream, now),
      ids_(context.store.id_history(stream.source())) {}

void Proposer::link_down(Port port) {
  recovery_ ? recovery_->link_down(port) : replicator_->link_down(port);
}

tl::expected<Seq, Refusal> Proposer::publish(const MessageView& message) {
  const auto refuse = [](Refusal::Kind kind, std::string reason) {
    return tl::unexpected(Refusal{kind, std::move(reason)});
  };
  if (const Result<> checked = check_limits(message); !checked) {
    return refuse(Refusal::kInvalid, checked.error());
  }
  if (!stream_.controller().may_publish(message.topic)) {
    return refuse(Refusal::kInvalid,
                  fmt::format("this controller may publish only these topics: {}",
                              fmt::join(stream_.controller().topics, ", ")));
  }
  if (auto reason = obstacle()) return refuse(Refusal::kNotReady, std::move(*reason));
  const auto first_try = ids_.find(message, next_header().first_seq + batch_count_);
  if (!first_try) return tl::unexpected(first_try.error());
  if (*first_try) return **first_try;
  // Room is judged before compression, so that a message that has to wait is compressed only once.
  const size_t size = encoded_size(uncompressed(message));
  if (context_.store.congested(source()) || !replicator_->has_room_for(batch_.size() + size)) {
    return refuse(Refusal::kBusy, "the neighbours have not yet delivered the earlier messages");
  }

  if (batch_uncompressed_size_ + size > Entry::kMaxBodyBytes) {
    if (!stream_.within_rate()) return refuse(Refusal::kBusy, "this controller is at its rate");
    seal();
  }
  const Header header = next_header();
  const Seq seq = header.first_seq + batch_count_;
  const StoredMessage stored = compress(message, scratch_);
  if (auto refusal = stamper_ ? stamper_->admit(stored, header.index, seq) : std::nullopt) {
    return tl::unexpected(std::move(*refusal));
  }
  ++batch_count_;
  batch_uncompressed_size_ += size;
  append_stored(batch_, stored);
  ids_.remember(message, seq);
  return seq;
}

bool Proposer::forget_ids() {
  if (obstacle() || !obstacle_to_ids() || !replicator_->has_room_for(0)) return false;
  seal(/*forget_ids=*/true);
  return true;
}

Time Proposer::step(Time now) {
  if (recovery_) {
    while (stream_.decide()) continue;
    auto outcome = recovery_->step(now);
    if (!outcome) return recovery_->wake_at();
    recovery_.reset();
    lead(std::move(*outcome));
  }
  commit();
  if (resume_stamper() || (batch_count_ > 0 && stream_.within_rate())) seal();
  replicator_->step();
  return Time::max();
}

// It closes the adopted chain with an empty entry of the new incarnation. Once that is committed,
// no later recovery can prefer another chain.
void Proposer::lead(Recovery::Outcome outcome) {
  incarnation_ = outcome.incarnation;
  replicator_.emplace(context_, stream_, incarnation_);
  stream_.close_window();
  for (EntryPtr& entry : outcome.tail) propose(std::move(entry));
  resume_stamper();
  // A revoked predecessor may have used up ids of messages that are yet to come.
  const EntryPtr& last = proposed_.empty() ? stream_.previous() : proposed_.back();
  seal(/*forget_ids=*/last &&
       generation_of(last->header().incarnation) < generation_of(incarnation_));
  closing_ = proposed_.back()->index();
}

// True if it has news that should not wait for a message.
bool Proposer::resume_stamper() {
  return stamper_ && stamper_->resume(stream_.previous(), proposed_);
}

Header Proposer::next_header() const {
  const EntryPtr& last = proposed_.empty() ? stream_.previous() : proposed_.back();
  return header_after(source(), last.get(), incarnation_);
}

void Proposer::seal(bool forget_ids) {
  Header header = next_header();
  if (forget_ids) header.ids = {.begins_after = header.first_seq - 1};
  header.count = std::exchange(batch_count_, 0);
  if (stamper_) append_stamp(batch_, stamper_->stamp());
  propose(Entry::seal(header, batch_, context_.settings.cluster, *context_.settings.signer));
  batch_.clear();
  batch_uncompressed_size_ = 0;
}

void Proposer::propose(EntryPtr entry) {
  if (context_.settings.on_seal) context_.settings.on_seal(*entry);
  stream_.charge(*entry);
  proposed_.push_back(entry);
  replicator_->propose(std::move(entry));
}

// Up to the closing entry it waits for the trees as well. If the whole rack has come back from a
// backup, they alone know better, and this controller must not have logged or acknowledged a rival.
void Proposer::commit() {
  const bool closing = stream_.next() <= closing_;
  const Index last = closing ? replicator_->settled() : replicator_->committed();
  for (; stream_.next() <= last; proposed_.pop_front()) stream_.accept(proposed_.front());
  if (closing) recovered_at_ = context_.store.written();
}

std::optional<std::string> Proposer::obstacle() const {
  if (recovery_) return recovery_->obstacle();
  if (is_forked()) {
    return "this controller's neighbours have another history of its stream than it has, so it has "
           "stopped. If it runs twice, stop this one. Otherwise too many disks were rolled back: "
           "restart it, and if it says this again, restart it on an empty data folder";
  }
  if (const auto locked = replicator_->locked(); stream_.next() <= closing_ && !locked.empty()) {
    return fmt::format(
        "too few neighbours can show that the entries on which nodes {} are locked were never "
        "committed. Bring up the others. If all are up, one of these has lied to an earlier start "
        "or "
        "was restored from a backup: leave this controller running, and empty that node's data "
        "folder",
        fmt::join(locked, ", "));
  }
  if (stream_.next() <= closing_) {
    return "this controller waits for its neighbours to deliver the entry that ends its recovery";
  }
  if (context_.store.durable() < recovered_at_) return "this controller waits for its disk";
  return std::nullopt;
}

}  // namespace toruscast

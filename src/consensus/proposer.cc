#include "consensus/proposer.h"

#include <fmt/ranges.h>

#include "broadcast/claims.h"

namespace toruscast {

Proposer::Proposer(Context& context, Stream& stream, Time now)
    : context_(context),
      stream_(stream),
      proposed_(stream.relay().proposed()),
      recovery_(std::in_place, context, stream, now),
      neighbours_(context.ports.size()),
      ids_(context.store.id_history(stream.source())) {}

void Proposer::link_down(Port port) {
  if (recovery_) recovery_->link_down(port);
  neighbours_[port.value] = {};
}

void Proposer::receive(Port port, const Noted& noted) {
  if (recovery_) recovery_->receive(port, noted);
}

void Proposer::receive(Port port, const Promise& promise) {
  if (recovery_) recovery_->receive(port, promise);
}

void Proposer::receive(Port port, const Fetched& fetched) {
  if (recovery_) recovery_->receive(port, fetched);
}

// Only entries of this incarnation are counted. Older ones are decided along with them.
void Proposer::receive(Port port, const Accepted& staged) {
  const uint64_t place = staged.index - stream_.next();
  if (place < proposed_.size() && proposed_[place]->digest() == staged.digest &&
      proposed_[place]->header().incarnation == incarnation_) {
    Index& known = neighbours_[port.value].staged;
    known = std::max(known, staged.index);
  }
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
  const auto first_try = ids_.find(message.publish_id, next_header().first_seq + batch_count_);
  if (!first_try) return tl::unexpected(first_try.error());
  if (*first_try) return **first_try;
  if (proposed_.size() + 1 >= kWindowEntries || context_.store.congested(source()) ||
      proposed_bytes_ + batch_.size() + encoded_size(message) > kMaxUnstagedBytes) {
    return refuse(Refusal::kBusy, "the neighbours have not yet staged the earlier messages");
  }

  if (batch_.size() + encoded_size(message) > Entry::kMaxBodyBytes) {
    if (!stream_.within_rate()) return refuse(Refusal::kBusy, "this controller is at its rate");
    seal();
  }
  const Header header = next_header();
  const Seq seq = header.first_seq + batch_count_;
  if (auto refusal = stamper_ ? stamper_->admit(message, header.index, seq) : std::nullopt) {
    return tl::unexpected(std::move(*refusal));
  }
  ++batch_count_;
  append_message(batch_, message);
  ids_.remember(message.publish_id, seq);
  return seq;
}

bool Proposer::forget_ids() {
  if (obstacle() || !obstacle_to_ids() || proposed_.size() + 2 >= kWindowEntries) return false;
  seal(/*forget_ids=*/true);
  return true;
}

Time Proposer::step(Time now) {
  if (recovery_) {
    while (regain_entry()) continue;
    auto outcome = recovery_->step(now);
    if (!outcome) return recovery_->wake_at();
    recovery_.reset();
    lead(std::move(*outcome));
  }
  commit();
  if (resume_stamper() || (batch_count_ > 0 && stream_.within_rate())) seal();
  for (Port port : context_.ports) {
    if (context_.can_send(port) && !std::exchange(neighbours_[port.value].told, true)) {
      context_.links.send(port, Lead{incarnation_, next_header().index - 1});
    }
  }
  return Time::max();
}

// Logs the next entry of its own history, if that has come back.
EntryPtr Proposer::regain_entry() {
  if (EntryPtr decided = stream_.decide()) return decided;
  EntryPtr filling = recovery_->filling_for_hole();
  if (filling) stream_.accept(filling);
  return filling;
}

// An adopted tail is closed with an empty entry of the new incarnation. Once a majority has staged
// that, no later recovery can prefer another chain.
void Proposer::lead(Recovery::Outcome outcome) {
  incarnation_ = outcome.incarnation;
  recovered_at_ = context_.store.written();
  stream_.close_window();
  if (outcome.tail.empty()) return;
  for (EntryPtr& entry : outcome.tail) propose(std::move(entry));
  resume_stamper();
  seal();
  closing_ = true;
  // No window moves until the tail is decided, and the tail may fill one.
  stream_.relay().force_through(proposed_.back()->index());
}

// True if it has news that should not wait for a message.
bool Proposer::resume_stamper() {
  return stamper_ && stamper_->resume(stream_.previous(), proposed_);
}

Header Proposer::next_header() const {
  Header header{stream_.source(), Index{1}, incarnation_, Seq{1}};
  if (const EntryPtr& last = proposed_.empty() ? stream_.previous() : proposed_.back()) {
    header.index = last->index() + 1;
    header.first_seq = last->header().next_seq();
    header.previous = last->digest();
    header.ids = last->ids_after();
  }
  return header;
}

void Proposer::seal(bool forget_ids) {
  Header header = next_header();
  if (forget_ids) header.ids = {.begins_after = header.first_seq - 1};
  header.count = std::exchange(batch_count_, 0);
  if (stamper_) append_stamp(batch_, stamper_->stamp());
  propose(Entry::seal(header, batch_, context_.settings.cluster, *context_.settings.signer));
  batch_.clear();
}

void Proposer::propose(EntryPtr entry) {
  stream_.charge(*entry);
  proposed_bytes_ += entry->bytes().size();
  proposed_.push_back(std::move(entry));
  stream_.stir();
}

void Proposer::commit() {
  Claims<Index> staged;
  for (const Neighbour& neighbour : neighbours_) staged.add(neighbour.staged);
  const Index chosen = staged.reached_by(context_.settings.shape.majority());
  if (chosen < stream_.next()) return;

  // The neighbours held the tail back. Now that it is decided, they get it as ordinary copies.
  if (closing_) {
    for (Port port : context_.ports) stream_.relay().child(port).rewind(stream_.next());
  }
  for (; stream_.next() <= chosen; proposed_.pop_front()) {
    proposed_bytes_ -= proposed_.front()->bytes().size();
    stream_.accept(proposed_.front());
  }
  if (std::exchange(closing_, false)) recovered_at_ = context_.store.written();
}

std::optional<std::string> Proposer::obstacle() const {
  if (recovery_) return recovery_->obstacle();
  if (closing_) return "this controller waits for its neighbours to stage its unfinished messages";
  if (context_.store.durable() < recovered_at_) return "this controller waits for its disk";
  return std::nullopt;
}

}  // namespace toruscast

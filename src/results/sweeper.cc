#include "results/sweeper.h"

namespace toruscast::results {
namespace {

constexpr Duration kSweepEvery = 1s;
constexpr size_t kSweepsThatCount = 16;
// A younger order's results are probably on their way, and would come twice if a sweep named it.
constexpr Duration kNameInSweepAfter = 250ms;

}  // namespace

std::shared_ptr<ResultStream> Sweeper::follow(Duration patience) {
  forget_abandoned();
  if (streams_.size() >= kMaxStreams) return nullptr;
  return streams_.emplace_back(std::make_shared<ResultStream>(patience));
}

void Sweeper::forget_abandoned() {
  std::erase_if(streams_, [](const auto& stream) { return stream.use_count() == 1; });
}

bool Sweeper::receive(const SweptAnswers& frame) {
  for (Reader in(frame.answers); !in.rest().empty() && standing_.contains(frame.number);) {
    const ByteSpan from = in.rest();
    const std::optional<SweptAnswer> swept = read_swept_answer(in);
    if (!swept) return false;
    if (swept->answer.node == settings_.self || !is_final(swept->answer.outcome)) continue;
    for (const auto& stream : streams_) {
      if (swept->seq > stream->last_added_) {
        stream->keep_early(swept->seq, frame.number, from.first(from.size() - in.rest().size()));
      } else {
        take_answer(*stream, frame.number, *swept);
      }
    }
  }
  return true;
}

void Sweeper::take_answer(ResultStream& stream, uint64_t number, const SweptAnswer& swept) {
  const auto& [seq, answer] = swept;
  const auto sweep = standing_.find(number);
  ResultStream::Open* open = stream.find(seq, answer.node);
  if (!open || sweep == standing_.end()) return;
  // A node that the config does not list has a key of zeros, which everybody knows.
  const MacKey& key = collector_.key_of(answer.node);
  const auto is_about = [&](const Digest& entry) {
    return swept.answer.is_authentic(key, swept_subject(sweep->second, swept.seq, entry));
  };
  if (key == MacKey() || !(is_about(open->order.entry.digest) || is_about(Digest()))) return;
  stream.silent_until_.erase(answer.node);
  stream.note(*open, {answer.outcome, answer.exit_code, std::string(answer.error)}, {answer.node});
}

void Sweeper::look_at_self(Seq seq) {
  for (const auto& stream : streams_) {
    ResultStream::Open* open = stream->find(seq, settings_.self);
    const auto result = open ? local_.result_of(open->order) : std::nullopt;
    if (result && is_final(result->outcome)) stream->note(*open, *result, {settings_.self});
  }
}

void Sweeper::send_sweep(Time now) {
  Bytes wanted(bitmap_bytes(settings_.shape.nodes()));
  std::set<Seq> open;
  bool lacks_any = false;
  for (const auto& stream : streams_) {
    const bool names_all = std::exchange(stream->wants_sweep_, false);
    for (const auto& [seq, each] : stream->open_) {
      if (!each.is_swept || each.is_complete) continue;
      const bool is_late = now >= each.added_at + kNameInSweepAfter;
      lacks_any |= is_late;
      if (seq < resume_at_ || !(is_late || names_all)) continue;
      open.insert(seq);
      for (const NodeId node : each.missing) set_bit(wanted, node.value);
    }
  }
  const Bytes seqs = encode_seqs(open, kMaxOpenBytes, resume_at_);
  const Source own = settings_.running_controller()->source;
  if (has_bit(wanted, settings_.self.value)) {
    for (const Seq seq : local_.finished_among(own, {open.begin(), open.end()})) look_at_self(seq);
  }

  // Every second sweep may take any way, so that each node that can be reached has one standing.
  const size_t attempt = lacks_any && ++sweeps_ % 2 == 0 ? 1 + sweeps_ / 2 % 64 : 0;
  ResultSweep sweep{own, incarnation_, ++last_number_, settings_.nonce};
  sweep.route = Route::for_attempt(settings_.shape, attempt, settings_.nonce + sweep.number);
  sweep.wanted = wanted;
  sweep.open = seqs;
  const Bytes statement = signed_statement(sweep, settings_.cluster);
  const Bytes signature = settings_.signer->sign(statement);
  sweep.signature = signature;
  outbox_.send_along(sweep.route, encode_as_frame(sweep), settings_.self, settings_.self,
                     std::nullopt);
  standing_[sweep.number] = sha256(statement);
  if (standing_.size() > kSweepsThatCount) standing_.erase(standing_.begin());
  swept_at_ = now;
}

Time Sweeper::step(Time now) {
  forget_abandoned();
  if (streams_.empty()) return Time::max();
  for (const auto& [source, seq] : local_.finished_since(results_seen_)) {
    if (source == settings_.running_controller()->source) look_at_self(seq);
  }
  const auto ask = [&](const ResultStream::Open& open) -> std::shared_ptr<const Inquiry> {
    if (!inquiries_.try_spend(now)) return nullptr;
    return collector_.ask(open.order, open.missing, incarnation_, Collector::Priority::kReader,
                          now);
  };
  Time wake = Time::max();
  bool is_wanted = false;
  for (const auto& stream : streams_) {
    while (stream->has_early_answers_due()) {
      const ResultStream::Early early = stream->take_early(stream->early_.begin());
      Reader in(early.answer);
      take_answer(*stream, early.sweep, *read_swept_answer(in));
    }
    wake = std::min(wake, stream->step(now, ask));
    is_wanted |= stream->wants_sweep_;
  }
  const Time due = swept_at_ + (is_wanted ? kLeastSweepInterval : kSweepEvery);
  if (now >= due) send_sweep(now);
  return std::min(wake, now >= due ? now + kSweepEvery : due);
}

}  // namespace toruscast::results

#include "rollcall/reporter.h"

#include "rollcall/delivery_latency.h"
#include "wire/forced_jump.h"

namespace toruscast::rollcall {

// The part of the range that has `seq`, or else its last part. A report could not count as far as a
// jump, and must not claim the seqs in one, which a lost history may have used.
SeqRange NodeReporter::between_jumps(Source source, SeqRange range, Seq seq) const {
  if (!has_forced_jump(range.count)) return range;
  const Seq before = range.last - range.count;
  const auto is_message = [&](Seq each) { return store_.first_message_from(source, each) == each; };
  Seq last = range.last;
  if (before < seq && seq < last && (has_forced_jump(last - seq) || !is_message(last))) last = seq;
  if (!is_message(last)) return {last, 0};
  const Seq from = last + 1 - std::min<uint64_t>(last - before, UINT32_MAX);
  return {last, last + 1 - *store_.first_message_from(source, from)};
}

Report NodeReporter::make_report(const Controller& caller, Seq seq, Time now) {
  Status status = node_.status(now);
  add_to_status_(status, now);
  Report report = report_health(status, self_, caller.node);
  report.troubles |= troubles_(now);
  const SeqRange range = between_jumps(caller.source, held_around_(caller.source, seq), seq);
  report.delivered = range.last;
  report.held = std::min<uint64_t>(range.count, UINT32_MAX);
  // A round that names no seq is a survey's, and no publisher depends on it.
  if (const uint64_t at = seq == Seq() ? delivered_unix_ns(caller.source, range.last) : 0; at != 0)
    add_delivery_time(report, at);
  if (const EntryPtr newest = store_.newest(caller.source)) {
    report.generation = static_cast<uint8_t>(generation_of(newest->header().incarnation).value);
  }
  return report;
}

Seq NodeReporter::decided(Source source) const {
  const EntryPtr newest = store_.newest(source);
  return newest ? newest->header().next_seq() - 1 : Seq();
}

Seq NodeReporter::position(Source source) const {
  const std::optional<Fetch> fetch = first_fetching_(source);
  return fetch ? std::min(decided(source), fetch->seq - 1) : decided(source);
}

// A value goes when its message does. This node's own log is behind its neighbours' by the entries
// that it lacks.
RetentionGauge::Lack NodeReporter::lack(Source source) const {
  const double used = node_.retention_used(source);
  const std::optional<Fetch> fetch = first_fetching_(source);
  if (!fetch) return {source, used, store_.next(source).value};
  return {source, used + store_.retention_used_since(source, fetch->index),
          fetch->seq.value + fetch->chunks, fetch->lacking_bytes};
}

bool NodeReporter::is_backlogged(Source source) const {
  const EntryPtr newest = store_.newest(source);
  return newest && (newest->header().marks & Header::kBacklogged);
}

// While a hole is being filled, the last range does not show where the log begins.
Seq NodeReporter::trimmed(Source source) const {
  if (store_.floor(source) == Index(1) || !store_.holes(source).empty()) return {};
  const SeqRange last = store_.held_around(source, store_.delivered(source));
  return last.last - last.count;
}

}  // namespace toruscast::rollcall

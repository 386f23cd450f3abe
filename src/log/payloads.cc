#include "log/payloads.h"

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

template <class... Fields>
Record make_record(RecordType type, EntryPtr entry, const Fields&... fields) {
  Record record{type, {}, std::move(entry)};
  record.fields.reserve((sizeof fields + ...));
  Writer{record.fields}(fields...);
  return record;
}

template <class Codec, class LoggedStream>
void checkpoint_fields(Codec& codec, LoggedStream& stream) {
  auto& facts = stream.facts;
  codec(stream.source, stream.newest, facts.first, facts.trimmed_seq, facts.highest,
        facts.acceptor.promised, facts.acceptor.nonce, facts.acceptor.forgot, facts.acceptor.bid,
        facts.acceptor.complete_below);
}

void run_fields(auto& codec, auto& each) {
  auto& [source, run] = each;
  codec(source, run.first, run.first_seq, run.entries, run.messages, run.page.segment,
        run.page.offset, run.page.max_bytes);
}

void restored_fields(auto& codec, auto& each) {
  auto& [label, location] = each;
  codec(label.source, label.index, label.first_seq, label.count, location.segment, location.offset,
        location.max_bytes);
}

}  // namespace

EntryLabel EntryLabel::of(const Entry& entry) {
  return {entry.source(), entry.index(), entry.header().first_seq, entry.header().count};
}

EntryPtr Decided::decode() const {
  EntryPtr entry = Entry::decode_copy(bytes);
  const bool as_labelled = entry && entry->source() == label.source &&
                           entry->index() == label.index && entry->header().count == label.count &&
                           entry->header().first_seq == label.first_seq;
  return as_labelled ? entry : nullptr;
}

Record decided_record(EntryPtr entry) {
  const auto [source, index, first_seq, count] = EntryLabel::of(*entry);
  return make_record(RecordType::kDecided, std::move(entry), source, index, first_seq, count);
}

std::optional<Decided> parse_decided(ByteSpan payload) {
  Reader in(payload);
  EntryLabel label;
  in(label.source, label.index, label.first_seq, label.count);
  if (!in.ok() || in.rest().size() > kMaxEntryBytes || label.count > in.rest().size()) return {};
  return Decided{label, in.rest()};
}

Record staged_record(const StagedEntry& staged) {
  const uint8_t lock = staged.vouched ? 1 : staged.inherited ? 2 : 0;
  return make_record(RecordType::kStaged, staged.entry, lock);
}

std::optional<StagedEntry> parse_staged(ByteSpan payload) {
  Reader in(payload);
  uint8_t lock;
  in(lock);
  StagedEntry staged{Entry::decode_copy(in.rest()), lock == 1, lock == 2};
  if (!in.ok() || lock > 2 || !staged.entry) return {};
  return staged;
}

Record reference_record(StagedReference reference) {
  const auto [source, index, offset] = reference;
  return make_record(RecordType::kReference, {}, source, index, offset);
}

std::optional<StagedReference> parse_reference(ByteSpan payload) {
  Reader in(payload);
  StagedReference reference;
  in(reference.source, reference.index, reference.offset);
  if (!in.done()) return {};
  return reference;
}

Record index_page_record(const IndexPage& page) {
  return make_record(RecordType::kIndexPage, {}, page.source, page.first, page.slots);
}

std::optional<IndexPage> parse_index_page(ByteSpan payload) {
  Reader in(payload);
  IndexPage page;
  in(page.source, page.first, page.slots);
  if (!in.done()) return {};
  return page;
}

Record summary_record(const SegmentSummary& summary) {
  Record record{RecordType::kSummary};
  Writer out(record.fields);
  out(summary.entries, static_cast<uint32_t>(summary.runs.size()));
  for (const auto& run : summary.runs) run_fields(out, run);
  for (const auto& entry : summary.restored) restored_fields(out, entry);
  return record;
}

std::optional<SegmentSummary> parse_summary(ByteSpan payload) {
  Reader in(payload);
  SegmentSummary summary;
  uint32_t runs;
  for (in(summary.entries, runs); runs > 0 && in.ok(); --runs) {
    run_fields(in, summary.runs.emplace_back());
  }
  while (!in.rest().empty()) restored_fields(in, summary.restored.emplace_back());
  if (!in.ok()) return {};
  return summary;
}

Record acceptor_state_record(Source source, const AcceptorState& acceptor) {
  return make_record(RecordType::kAcceptorState, {}, source, acceptor.promised, acceptor.nonce,
                     acceptor.forgot, acceptor.bid, acceptor.complete_below);
}

std::optional<std::pair<Source, AcceptorState>> parse_acceptor_state(ByteSpan payload) {
  Reader in(payload);
  Source source;
  AcceptorState acceptor;
  in(source, acceptor.promised, acceptor.nonce, acceptor.forgot, acceptor.bid,
     acceptor.complete_below);
  if (!in.done()) return {};
  return {{source, acceptor}};
}

Record certified_record(Source source, EntryId entry) {
  return make_record(RecordType::kCertified, {}, source, entry.index, entry.digest);
}

std::optional<std::pair<Source, EntryId>> parse_certified(ByteSpan payload) {
  Reader in(payload);
  Source source;
  EntryId entry;
  in(source, entry.index, entry.digest);
  if (!in.done()) return {};
  return {{source, entry}};
}

Record skip_record(Source source, Skip skip) {
  return make_record(RecordType::kSkip, {}, source, skip.from, skip.to);
}

std::optional<std::pair<Source, Skip>> parse_skip(ByteSpan payload) {
  Reader in(payload);
  Source source;
  Skip skip;
  in(source, skip.from, skip.to);
  if (!in.done() || skip.from >= skip.to) return {};
  return {{source, skip}};
}

Record checkpoint_record(const Checkpoint& checkpoint) {
  Record record{RecordType::kCheckpoint};
  Writer out(record.fields);
  for (const StreamCheckpoint& stream : checkpoint) {
    checkpoint_fields(out, stream);
    out(static_cast<uint32_t>(stream.facts.skips.size()));
    for (const Skip& skip : stream.facts.skips) out(skip.from, skip.to);
  }
  return record;
}

std::optional<Checkpoint> parse_checkpoint(ByteSpan payload) {
  Reader in(payload);
  Checkpoint checkpoint;
  while (!in.rest().empty()) {
    StreamCheckpoint& stream = checkpoint.emplace_back();
    checkpoint_fields(in, stream);
    if (stream.facts.first < Index(1)) return {};
    uint32_t skips;
    for (in(skips); skips > 0 && in.ok(); --skips) {
      Skip& skip = stream.facts.skips.emplace_back();
      in(skip.from, skip.to);
    }
  }
  if (!in.ok()) return {};
  return checkpoint;
}

Record first_written_record(const FirstWritten& times) {
  Record record{RecordType::kSeal};
  for (const auto& [source, of_source] : times) {
    for (const auto& [index, time] : of_source)
      Writer{record.fields}(source, index, static_cast<uint64_t>(time.time_since_epoch() / 1ms));
  }
  return record;
}

FirstWritten parse_first_written(ByteSpan payload) {
  constexpr uint64_t kLatestMs = WallTime::duration::max() / 2ms;
  FirstWritten times;
  for (Reader in(payload); in.ok() && !in.rest().empty();) {
    Source source;
    Index index;
    uint64_t time_ms = 0;
    in(source, index, time_ms);
    if (in.ok() && time_ms < kLatestMs)
      times[source][index] = WallTime(std::chrono::milliseconds(time_ms));
  }
  return times;
}

}  // namespace toruscast

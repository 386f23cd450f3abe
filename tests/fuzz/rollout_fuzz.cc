// A rollout's record is a value that any publisher of its topic can write. So any bytes reach each
// node's `apply`, and the next `rollout`, which changes the record and writes it back.
#include "rollout/participant.h"
#include "tests/fuzz/choices.h"

using namespace toruscast;
using namespace toruscast::rollout;

namespace {

Record nearly_sound(fuzz::Choices& choose) {
  Record record{.trial = {.id = choose.below(3),
                          .phase = choose.near<uint8_t>(choose.below(3)),
                          .value = {0, choose.near(Seq(50))},
                          .anchor = choose.near(Seq(51)),
                          .lease_ms = choose.near<uint64_t>(1000),
                          .probe = choose.near(Seq(52))},
                .candidate = {.seq = choose.near(Seq(50))}};
  record.revisions.resize(choose.below(2 * Record::kMaxRevisions + 2));
  uint8_t number = 0;
  for (Revision& each : record.revisions) {
    ++number;
    each = {.seq = choose.near(Seq(number)),
            .bytes = choose.near<uint64_t>(MiB),
            .copy = {choose.near(number), Seq(choose.below(2))}};
  }
  return record;
}

void change_and_write_back(Record record, fuzz::Choices& choose) {
  const uint8_t number = record.free_copy_number();
  for (const Revision& each : record.revisions) INVARIANT(!each.copy || each.copy.number != number);
  const Seq saved = choose.near(Seq(45));
  record.note_copy({.seq = saved, .copy = {number, Seq(60)}});
  INVARIANT(record.find(saved) != nullptr);
  record.close(Seq(choose.flag() ? 61 : 0), as_text(choose.bytes(300)));
  const auto has_copy = [](const Revision& each) { return static_cast<bool>(each.copy); };
  INVARIANT(record.revisions.size() <= Record::kMaxRevisions);
  INVARIANT(
      std::cmp_less_equal(std::ranges::count_if(record.revisions, has_copy), Record::kMaxCopies));
  INVARIANT(Record::decode(record.encode()));
}

void take_part(Participant& participant, const Trial& trial, Seq seq, Time now,
               fuzz::Choices& choose) {
  participant.on_record({Source(), seq, trial, choose.flag(), now}, now);
  if (participant.wants_to_try(now)) participant.begin_trial();
  if (choose.flag()) participant.on_exit(choose.flag(), now);
  if (now >= participant.lease_end()) participant.give_up(now);
  participant.take_answer();
}

}  // namespace

FUZZ(input) {
  fuzz::Choices choose(input);
  Participant participant;
  Bytes bytes(input.begin(), input.end());
  for (Seq seq(100); !choose.used_up(); ++seq) {
    if (const std::optional<Record> record = Record::decode(as_text(bytes))) {
      INVARIANT(as_text(bytes).starts_with(record->encode()));
      change_and_write_back(*record, choose);
      take_part(participant, record->trial, seq, Time() + seq.value * 400ms, choose);
    }
    bytes = choose.near(as_bytes(nearly_sound(choose).encode()));
  }
}

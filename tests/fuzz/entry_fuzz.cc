// Entries: any bytes, and one of a stretch spoilt. That never passes for the controller's.
#include "tests/fuzz/choices.h"
#include "wire/closing_entry.h"

using namespace toruscast;
using namespace toruscast::fuzz;

static bool is_authentic(Bytes bytes) {
  const EntryPtr entry = Entry::decode(std::move(bytes));
  if (!entry) return false;
  Seq newer(UINT64_MAX);
  for (const auto& [first, last] : entry->header().note.trimmed())
    INVARIANT(first <= last && last <= std::exchange(newer, first));
  Bytes body;
  Bytes scratch;
  size_t data_bytes = 0;
  for (const StoredMessage& stored : entry->messages()) {
    const MessageView message = decompress(stored, scratch);
    INVARIANT(check_limits(message));
    data_bytes += message.data.size();
    INVARIANT(entry->has_topic([&](std::string_view topic) { return topic == message.topic; }));
    append_stored(body, stored);
  }
  INVARIANT(data_bytes == entry->data_bytes());
  INVARIANT(entry->stamp().size() <= kMaxStampBytes);
  append_stamp(body, entry->stamp());
  if (uint64_t nonce = 0; entry->header().count == 0) {
    Reader{entry->bytes().last(sizeof nonce)}(nonce);
    Bytes closing = closing_body(entry->stamp(), nonce);
    if (as_text(entry->bytes()).ends_with(as_text(closing))) body = std::move(closing);
  }
  if (const auto offers = entry->offers()) body = offers_body(entry->stamp(), *offers);
  INVARIANT(data_bytes < entry->uncompressed_size() &&
            entry->uncompressed_size() <=
                (entry->needs_third_level() ? kMaxCountedEntryBytes : kMaxEntryBytes));
  INVARIANT(as_text(entry->bytes()).ends_with(as_text(body)));
  INVARIANT(!entry->follows(entry.get()));
  return entry->body_matches() && entry->signed_by(kCluster, HashKey());
}

static std::vector<EntryPtr> seal_stretch(Choices& choose) {
  std::vector<Draft> drafts(1 + choose.below(kMaxStretchEntries));
  Header next = header_after(Source{7}, nullptr);
  next.previous = choose.near(next.previous);
  for (auto& [header, body] : drafts) {
    header = next;
    if (choose.below(4) == 0) header.note = {Seq(), Seq(1), Seq(200), Bytes(2, choose.below(120))};
    for (size_t left = choose.below(4); left > 0; --left, ++header.count) {
      append_message(body, {.topic = "routes",
                            .publish_id = "id",
                            .data = Bytes(choose.below(64)),
                            .origin = left % 2 == 0 ? Origin{1000, 1'800'000'000'000} : Origin()});
    }
    ++next.index;
    next.first_seq = header.next_seq();
  }
  return Entry::seal_stretch(drafts, kCluster, HashKey());
}

// Takes a run of bytes from another true entry, which blind changes would never hit upon.
static void splice(Choices& choose, ByteSpan donor, Bytes& bytes) {
  const size_t common = std::min(donor.size(), bytes.size());
  const size_t from = choose.below(common + 1);
  if (choose.flag()) {
    bytes.resize(from);
    bytes.insert(bytes.end(), donor.begin() + from, donor.end());
  } else {
    copy_bytes(donor.subspan(from, choose.below(common - from + 1)), bytes.data() + from);
  }
}

FUZZ(input) {
  is_authentic({input.begin(), input.end()});

  Choices choose(input);
  const std::vector<EntryPtr> stretch = seal_stretch(choose);
  const std::vector<EntryPtr> rival = seal_stretch(choose);
  Bytes bytes = choose.near(stretch[choose.below(stretch.size())]->bytes());
  while (choose.flag()) choose.scribble(bytes);
  while (choose.flag()) {
    const auto& donors = choose.flag() ? stretch : rival;
    splice(choose, donors[choose.below(donors.size())]->bytes(), bytes);
  }
  const auto is_it = [&](const EntryPtr& entry) { return same_bytes(bytes, entry->bytes()); };
  INVARIANT(is_authentic(bytes) ==
            (std::ranges::any_of(stretch, is_it) || std::ranges::any_of(rival, is_it)));
}

// The part of the Keeper that copies values from the log to the shelf. They go in the order of the
// log, whatever their sources, because that is the order in which a trim needs them saved.
#include "state/keeper.h"

namespace toruscast::state {
namespace {

// When one entry has to come from the disk, those of so many more values are asked for with it.
constexpr int kValuesReadAhead = 32;
// The buffer is saved once it has this much, and goes on filling while that is written.
constexpr size_t kFlushBytes = kMaxUnsavedStateBytes / 2;
// But no more often than this. In a storm on a few keys, nearly all those writes are in vain.
constexpr Duration kFlushInterval = 250ms;

}  // namespace

// The unsaved values that are due, oldest first.
class Keeper::DueValues {
 public:
  struct Next {
    Source source;
    Slot slot;
    const Row* row;
  };

  explicit DueValues(Keeper& keeper) : keeper_(keeper) {
    for (auto& [source, agenda] : keeper.agendas_) enqueue(source, agenda.unsaved.begin());
  }

  // The caller may then take that value off its agenda.
  std::optional<Next> pop() {
    if (fronts_.empty()) return std::nullopt;
    const auto [source, place] = fronts_.extract(fronts_.begin()).mapped();
    enqueue(source, std::next(place));
    return Next{source, place->second, &keeper_.table(source).rows().at(place->second)};
  }

 private:
  using Place = decltype(Agenda::unsaved)::iterator;

  void enqueue(Source source, Place place) {
    Agenda& agenda = keeper_.agendas_.at(source);
    for (; place != agenda.unsaved.end(); place = agenda.unsaved.erase(place)) {
      const Row& row = keeper_.table(source).rows().at(place->second);
      if (row.index > agenda.due) return;
      if (keeper_.shelf_.saved().contains({source, row.hash})) continue;
      // One entry may hold many values, and they stay together so that it is read only once.
      const double age = keeper_.log_->retention_used_since(source, row.index);
      fronts_.emplace_hint(fronts_.begin(), age, std::pair(source, place));
      return;
    }
  }

  Keeper& keeper_;
  std::multimap<double, std::pair<Source, Place>, std::greater<>> fronts_;  // one for each source
};

// Without packs, each value that went early would cost a file.
void Keeper::buffer_value(const Shelf::Label& label, Bytes value) {
  const size_t cost = shelf_.cost_of(value);
  if (!log_ || found_ || !expects_trimming_ || !shelf_.allows_packs() ||
      !shelf_.has_room(buffered_bytes_ + cost) || shelf_.has(label))
    return;
  if (buffer_.try_emplace(label, Buffered{log_->written(), std::move(value), cost}).second)
    buffered_bytes_ += cost;
}

std::optional<Bytes> Keeper::take_buffered(const Shelf::Label& label) {
  auto copy = buffer_.extract(label);
  if (!copy) return std::nullopt;
  buffered_bytes_ -= copy.mapped().cost;
  return std::move(copy.mapped().value);
}

// The values that are due go first, since a trim may be waiting for them.
void Keeper::flush_full_buffer(Time now) {
  if (buffered_bytes_ < kFlushBytes || now < next_flush_ || may_have_due_values_ ||
      !shelf_.is_all_saved())
    return;
  next_flush_ = now + kFlushInterval;
  const Lsn durable = log_->durable();
  std::erase_if(buffer_, [&](auto& each) {
    auto& [label, copy] = each;
    if (copy.written > durable) return false;
    buffered_bytes_ -= copy.cost;
    shelf_.add(label, std::move(copy.value));
    return true;
  });
}

// Fills the shelf's queue once that is empty. Returns when to try again, unless a chore's end will
// tell. It never waits for the disk.
Time Keeper::save_due_values(Time now) {
  if (!may_have_due_values_ || !shelf_.is_all_saved()) return Time::max();
  DueValues due(*this);
  EntryPtr entry;
  std::vector<StoredMessage> messages;
  while (shelf_.has_room()) {
    const std::optional<DueValues::Next> next = due.pop();
    may_have_due_values_ = next.has_value();
    if (!next) break;
    const auto [source, slot, row] = *next;
    if (std::optional<Bytes> copy = take_buffered({source, row->hash})) {
      shelf_.add({source, row->hash}, std::move(*copy));
      continue;
    }
    if (!entry || entry->source() != source || entry->index() != row->index) {
      if (!log_->is_at_hand_in_stream(source, row->index, /*stride=*/0)) {
        const std::pair awaited(source, row->index);
        if (std::exchange(awaited_entry_, awaited) != awaited) read_ahead(due);
        return now + kReadWait;
      }
      entry = log_->read(source, row->index);
      messages.clear();
      if (entry) std::ranges::copy(entry->messages(), std::back_inserter(messages));
    }
    if (entry) {
      const StoredMessage& message = messages[row->seq - entry->header().first_seq];
      shelf_.add({source, row->hash}, encode_value({row->index, row->seq, message}));
    } else {
      note_unreadable(source, slot);
    }
  }
  return Time::max();
}

void Keeper::read_ahead(DueValues& due) {
  for (int left = kValuesReadAhead; left > 0; --left) {
    const std::optional<DueValues::Next> next = due.pop();
    if (!next) return;
    if (!buffer_.contains({next->source, next->row->hash}))
      log_->is_at_hand_in_stream(next->source, next->row->index, /*stride=*/0);
  }
}

}  // namespace toruscast::state

// The part of the Keeper that copies values from the log to the shelf. They go in the order of the
// log, whatever their sources, because that is the order in which a trim needs them saved.
#include "state/keeper.h"

namespace toruscast::state {
namespace {

// When one entry has to come from the disk, those of so many more values are asked for with it.
constexpr int kValuesReadAhead = 32;
// The copies are saved early once they come to this much. As many more fit in meanwhile.
constexpr size_t kFlushBytes = kMaxUnsavedStateBytes / 2;
// But no more often than this. In a storm on a few keys, nearly all those writes are in vain.
constexpr Duration kFlushInterval = 250ms;

}  // namespace

// The unsaved values that are due, oldest first.
class Keeper::DueValues {
 public:
  struct Next {
    Source source;
    Seq seq;
    Slot slot;
    Unsaved* value;
  };

  explicit DueValues(Keeper& keeper) : keeper_(keeper) {
    for (auto& [source, agenda] : keeper.agendas_) enqueue(source, agenda.unsaved.begin());
  }

  // The caller may then take that value off its agenda.
  std::optional<Next> pop() {
    if (fronts_.empty()) return std::nullopt;
    const auto [source, place] = fronts_.extract(fronts_.begin()).mapped();
    enqueue(source, std::next(place));
    return Next{source, place->first.first, place->first.second, &place->second};
  }

 private:
  using Place = decltype(Agenda::unsaved)::iterator;

  void enqueue(Source source, Place place) {
    Agenda& agenda = keeper_.agendas_[source];
    for (; place != agenda.unsaved.end(); place = agenda.unsaved.erase(place)) {
      Unsaved& value = place->second;
      if (value.index > agenda.due) return;
      if (keeper_.shelf_.saved().contains({source, value.hash})) {
        keeper_.take_copy(value);
        continue;
      }
      // One entry may hold many values, and they stay together so that it is read only once.
      const double age = keeper_.log_->retention_used_since(source, value.index);
      fronts_.emplace_hint(fronts_.begin(), age, std::pair(source, place));
      return;
    }
  }

  Keeper& keeper_;
  std::multimap<double, std::pair<Source, Place>, std::greater<>> fronts_;  // one for each source
};

// Without packs, each value that went early would cost a file.
void Keeper::keep_copy(Source source, const Slot& slot, Seq seq, Bytes value) {
  const size_t cost = shelf_.cost_of(value);
  if (!log_ || found_ || !expects_trimming_ || !shelf_.allows_packs() ||
      !shelf_.has_room(copied_bytes_ + cost))
    return;
  Unsaved& unsaved = agendas_[source].unsaved.at({seq, slot});
  unsaved.copy = std::move(value);
  unsaved.written = log_->written();
  copied_bytes_ += cost;
}

const Bytes* Keeper::find_copy(Source source, const Slot& slot, Seq seq) const {
  const auto& unsaved = agendas_.find(source)->unsaved;
  const auto found = unsaved.find({seq, slot});
  return found == unsaved.end() || found->second.copy.empty() ? nullptr : &found->second.copy;
}

Bytes Keeper::take_copy(Unsaved& value) {
  if (!value.copy.empty()) copied_bytes_ -= shelf_.cost_of(value.copy);
  return std::exchange(value.copy, {});
}

// The values that are due go first, since a trim may be waiting for them.
void Keeper::flush_copies(Time now) {
  if (copied_bytes_ < kFlushBytes || now < next_flush_ || may_have_due_values_ ||
      !shelf_.is_all_saved())
    return;
  next_flush_ = now + kFlushInterval;
  for (auto& [source, agenda] : agendas_) {
    for (auto next = agenda.unsaved.lower_bound({agenda.flushed + 1, Slot()});
         next != agenda.unsaved.end() && next->second.written <= log_->durable(); ++next) {
      Unsaved& value = next->second;
      if (!value.copy.empty()) shelf_.add({source, value.hash}, take_copy(value));
      agenda.flushed = next->first.first;
    }
  }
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
    const auto [source, seq, slot, value] = *next;
    if (!value->copy.empty()) {
      shelf_.add({source, value->hash}, take_copy(*value));
      continue;
    }
    if (!entry || entry->source() != source || entry->index() != value->index) {
      if (!log_->is_at_hand_in_stream(source, value->index, /*stride=*/0)) {
        const std::pair awaited(source, value->index);
        if (std::exchange(awaited_entry_, awaited) != awaited) read_ahead(due);
        return now + kReadWait;
      }
      entry = log_->read(source, value->index);
      messages.clear();
      if (entry) std::ranges::copy(entry->messages(), std::back_inserter(messages));
    }
    if (entry) {
      const StoredMessage& message = messages[seq - entry->header().first_seq];
      shelf_.add({source, value->hash}, encode_value({value->index, seq, message}));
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
    if (next->value->copy.empty())
      log_->is_at_hand_in_stream(next->source, next->value->index, /*stride=*/0);
  }
}

}  // namespace toruscast::state

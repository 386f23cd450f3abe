#include "blobs/chunk_picker.h"

#include <numeric>

namespace toruscast::blobs {

// The table, and the first chunk of each stripe, are overdue from the start. So they take the
// shortest paths, and so does all of a small blob.
ChunkPicker::ChunkPicker(Layout layout, size_t trees, const Routes& routes)
    : layout_(layout),
      routes_(routes),
      held_(layout.chunks()),
      marks_(trees),
      neighbours_(trees, {Marks(trees)}),
      seen_(trees, layout.pages() + trees),
      overdue_(seen_) {
  std::iota(marks_.begin(), marks_.end(), 0);
}

void ChunkPicker::set_marks(Port port, const Marks& marks) {
  Marks& known = neighbours_[port.value].marks = marks;
  known.resize(marks_.size());
  for (ChunkNumber& mark : known) mark = std::min(mark, layout_.chunks());
}

void ChunkPicker::set_has_all(Port port) {
  std::ranges::fill(neighbours_[port.value].marks, layout_.chunks());
}

// While a parent delivers, its stripe is overdue only as far as it lags behind most of the others.
// Otherwise a slow torus would take everything from the controller, which has it all from the
// start.
void ChunkPicker::age(Time now) {
  age_at_ = now + kParentPatience;
  for (size_t stripe = 0; stripe < seen_.size(); ++stripe)
    overdue_[stripe] = is_flowing_[stripe] ? std::min(seen_[stripe], median_mark_) : seen_[stripe];
  is_flowing_.reset();
  Marks sorted = marks_;
  std::ranges::sort(sorted);
  median_mark_ = sorted[sorted.size() / 2];
  for (const Neighbour& neighbour : neighbours_) {
    for (size_t stripe = 0; stripe < seen_.size(); ++stripe)
      seen_[stripe] = std::max(seen_[stripe], neighbour.marks[stripe]);
  }
}

bool ChunkPicker::is_askable(ChunkNumber chunk, Port port, Time now) const {
  if (held_[chunk]) return false;
  const auto asked = asked_.find(chunk);
  return asked == asked_.end() || (asked->second.port != port && now >= asked->second.again_at);
}

std::optional<ChunkNumber> ChunkPicker::pick(Port port, Time now, Duration patience) {
  if (now >= age_at_) age(now);
  const Neighbour& neighbour = neighbours_[port.value];
  if (now < neighbour.ask_from) return std::nullopt;
  // A chunk can be checked only once the pages before it are here, so those come one by one.
  const ChunkNumber limit = held_count_ < layout_.pages() ? held_count_ + 1 : layout_.chunks();
  const auto first_askable = [&](size_t stripe, ChunkNumber end) {
    end = std::min(end, neighbour.marks[stripe]);
    ChunkNumber chunk = marks_[stripe];
    while (chunk < end && !is_askable(chunk, port, now)) chunk += marks_.size();
    return chunk < end ? chunk : limit;
  };
  // A link's own stripe goes first, since the nodes below wait for it.
  const size_t own = routes_.in[port.value].value;
  ChunkNumber best = first_askable(own, limit);
  if (best < limit) {
    is_flowing_[own] = true;
  } else {
    for (size_t stripe = 0; stripe < marks_.size(); ++stripe)
      best = std::min(best, first_askable(stripe, std::min(best, overdue_[stripe])));
  }
  if (best == limit) return std::nullopt;
  asked_[best] = {port, now + patience};
  return best;
}

// Copies from two neighbours may be written at once, since the first may yet turn out false.
bool ChunkPicker::begin_write(ChunkNumber chunk) {
  if (held_[chunk]) return false;
  asked_[chunk].again_at = Time::max();
  return true;
}

void ChunkPicker::finish_write(ChunkNumber chunk) {
  asked_.erase(chunk);
  held_count_ += !held_[chunk];
  held_[chunk] = true;
  const Tree tree(chunk % marks_.size());
  for (ChunkNumber& mark = marks_[tree.value]; holds(mark);) mark += marks_.size();
}

bool ChunkPicker::is_awaited_at(Port port, ChunkNumber chunk) const {
  return routes_.out[port.value].value == chunk % marks_.size() ||
         chunk < layout_.pages() + marks_.size();
}

// It may be honest, and have one damaged chunk that the others can supply.
void ChunkPicker::note_failure(Port port, ChunkNumber chunk, Time now) {
  asked_.erase(chunk);
  neighbours_[port.value].ask_from = now + kPollInterval;
}

void ChunkPicker::take_all() {
  held_.assign(held_.size(), true);
  held_count_ = held_.size();
  std::ranges::fill(marks_, held_count_);
}

ChunkNumber ChunkPicker::held_by(size_t neighbours) const {
  if (neighbours == 0) return layout_.chunks();
  Marks least;
  for (const Neighbour& neighbour : neighbours_) least.push_back(std::ranges::min(neighbour.marks));
  std::ranges::sort(least, std::greater());
  return least[neighbours - 1];
}

bool ChunkPicker::has_supplier() const {
  return std::ranges::any_of(neighbours_, [this](const Neighbour& neighbour) {
    return !std::ranges::equal(neighbour.marks, marks_, std::less_equal());
  });
}

}  // namespace toruscast::blobs

// Which streams need a step, so that a turn does not even look at those that are idle.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "base/time.h"
#include "base/working_set.h"

namespace toruscast {

class Agenda {
 public:
  // What one stream needs. Each need includes those before it.
  enum class Need : uint8_t {
    kNothing,
    kStep,    // a copy or an entry has come, or a frame waits for an allowance or a read
    kReview,  // anything else has happened
  };

  // One stream's line in the agenda.
  class Item {
   public:
    Item(Agenda& agenda, uint32_t place) : agenda_(agenda), place_(place) {}

    Need need() const { return need_; }
    void ask(Need need) {
      need_ = std::max(need_, need);
      enlist();
    }
    void wake_by(Time time) {
      wake_at_ = std::min(wake_at_, time);
      if (time != Time::max()) enlist();
    }
    // It has news that nobody is waiting for.
    void ask_for_tick() { wants_tick_ = agenda_.wants_tick_ = true; }
    // Its step has come. Returns what that must do, and forgets the need and the timer.
    Need take(Time now) {
      const Need need = std::exchange(need_, Need::kNothing);
      return now >= std::exchange(wake_at_, Time::max()) ? Need::kReview : need;
    }

   private:
    friend class Agenda;
    void enlist() {
      if (!std::exchange(is_listed_, true)) agenda_.listed_.push_back(this);
    }

    Agenda& agenda_;
    Time wake_at_ = Time::max();
    const uint32_t place_;
    Need need_ = Need::kNothing;
    bool wants_tick_ = false;
    bool is_listed_ = false;
  };

  // How often the neighbours hear news that nobody is waiting for.
  static constexpr Duration kTick = 200ms;

  explicit Agenda(Time now) : next_tick_(now) {}
  Agenda(const Agenda&) = delete;

  // It adds an item for the place after the last. Items never move.
  Item& item(size_t place) {
    if (place == items_.size()) items_.emplace_back(*this, place);
    return items_[place];
  }

  // Calls `step(place, is_tick)` for each stream that is due. They take turns at going first, since
  // they compete for the disk. One that asks during another's step may be left for the next call.
  void run(Time now, const auto& step) {
    const bool is_tick = now >= next_tick_;
    if (is_tick) begin_tick(now);
    const size_t count = listed_.size();
    std::ranges::sort(listed_, {}, [this](const Item* item) { return place_of(*item) - first_; });
    if (++first_ >= items_.size()) first_ = 0;
    for (size_t i = 0; i < count; ++i) {
      const Item& item = *listed_[i];
      if (item.need_ != Need::kNothing || now >= item.wake_at_) step(place_of(item), is_tick);
    }
  }

  // Drops the streams that have become idle. Returns when the next timer or tick is due.
  Time prune() {
    Time wake_at = wants_tick_ ? next_tick_ : Time::max();
    std::erase_if(listed_, [&](Item* item) {
      wake_at = std::min(wake_at, item->wake_at_);
      item->is_listed_ = item->need_ != Need::kNothing || item->wake_at_ != Time::max();
      return !item->is_listed_;
    });
    return wake_at;
  }

  void add_to(WorkingSet& set) const {
    set.add(listed_.data(), listed_.capacity() * sizeof(Item*));
    for (const Item& item : items_) set.add(item);
  }

 private:
  static size_t place_of(const Item& item) { return item.place_; }

  void begin_tick(Time now) {
    next_tick_ = now + kTick;
    if (!std::exchange(wants_tick_, false)) return;
    for (Item& item : items_) {
      if (std::exchange(item.wants_tick_, false)) item.ask(Need::kReview);
    }
  }

  std::deque<Item> items_;
  std::vector<Item*> listed_;  // every item that has a need or a timer
  Time next_tick_;
  size_t first_ = 0;         // the place that goes first in the next run
  bool wants_tick_ = false;  // some item does
};

}  // namespace toruscast

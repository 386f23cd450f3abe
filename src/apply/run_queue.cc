#include "apply/run_queue.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "client/env.h"

namespace toruscast::cli {
namespace {

// Beyond this the orders wait in the log, and so do all that come after them.
constexpr size_t kMostWaitingRuns = 4096;
constexpr size_t kMostWaitingBytes = 8 * MiB;
// The cursor lists each of these.
constexpr size_t kMostGatedOrders = 65536;
constexpr size_t kMostWaitingFiles = 256;
// So many fit beside the most jobs, if `apply` may not have more than the usual 1,024 open.
constexpr size_t kFewWaitingFiles = 60;
constexpr size_t kOwnFiles = 64;
// Of those, the values that are open only because they have yet to be copied.
constexpr size_t kMostUncopiedFiles = 16;

void drop_data(Run& run) {
  run.keeps_data = false;
  run.delivery.message.data = std::string();
  run.delivery.message.file.reset();
}

// Finds the held orders in one pass over the runs that wait.
class HeldOrders {
 public:
  explicit HeldOrders(const RunQueue::HeldAfter& held_after) : held_after_(held_after) {}

  bool takes(const RunQueue::Run& run) {
    if (!run.is_order()) return false;
    const uint32_t source = run.delivery.source;
    const auto [entry, is_new] = sources_.try_emplace(source);
    if (is_new) entry->second.held_after = held_after_(source);
    const bool is_held = run.delivery.seq > entry->second.held_after ||
                         (run.is_serial && entry->second.has_held_serial_order) ||
                         (!held_.empty() && held_.contains(run.same_key_before.lock().get()));
    if (!is_held) return false;
    held_.insert(&run);
    entry->second.has_held_serial_order |= run.is_serial;
    return true;
  }

 private:
  struct OfSource {
    uint64_t held_after = 0;
    bool has_held_serial_order = false;
  };

  const RunQueue::HeldAfter& held_after_;
  std::map<uint32_t, OfSource> sources_;
  std::set<const RunQueue::Run*> held_;
};

}  // namespace

RunQueue::RunQueue(size_t job_slots, bool keeps_order, CursorFile& cursor)
    : job_slots_(job_slots),
      most_files_(raise_file_limit(job_slots + kMostWaitingFiles + kOwnFiles) ? kMostWaitingFiles
                                                                              : kFewWaitingFiles),
      files_(cursor),
      gate_(keeps_order, files_.load_successes()) {}

// A large value takes no memory, but it holds a descriptor, and this bounds their number.
size_t RunQueue::cost_of(const client::Message& message) const {
  return message.file ? kMostWaitingBytes / most_files_ : message.data.size();
}

bool RunQueue::is_full() const {
  return waiting_.size() >= kMostWaitingRuns ||
         waiting_bytes_ + gate_.cost() >= kMostWaitingBytes || gate_.size() >= kMostGatedOrders;
}

void RunQueue::add(Run run) {
  if (!run.is_order()) return enqueue(std::move(run));
  const size_t cost = std::max(cost_of(run.delivery.message), kMostWaitingBytes / kMostWaitingRuns);
  if (auto free = gate_.admit(std::move(run), cost, client::env().now())) enqueue(std::move(*free));
}

void RunQueue::pass_gate(uint64_t unix_ms) {
  for (Run& run : gate_.release(unix_ms)) enqueue(std::move(run));
  // An order keeps its data at least until the node has been asked about it.
  if (gate_.next_question_at() > client::env().now() || is_full())
    gate_.shed(kMostWaitingBytes / 2, [this](const Run& order) { save_at_once(order); });
}

void RunQueue::enqueue(Run run) {
  waiting_bytes_ += cost_of(run.delivery.message);
  link(waiting_.emplace_back(std::make_shared<Run>(std::move(run))));
}

void RunQueue::link(const RunPtr& run) {
  const client::Message& message = run->delivery.message;
  // planted: jobs-with-one-key-overlap
  if (run->is_order() && !message.key.empty())
    run->same_key_before = std::exchange(last_by_key_[{message.topic, message.key}], run);
}

std::list<RunQueue::RunPtr>::const_iterator RunQueue::find_next(const HeldAfter& held_after,
                                                                bool only_orders) const {
  const size_t jobs = std::ranges::count(running_, false, &Run::is_serial);
  HeldOrders held(held_after);
  bool is_serial_slot_free = jobs == running_.size();
  return std::ranges::find_if(waiting_, [&](const RunPtr& run) {
    if (held.takes(*run)) return false;
    const bool has_slot =
        run->is_serial ? std::exchange(is_serial_slot_free, false) : jobs < job_slots_;
    // An order that waits for a job must not keep a value from the job that is sent to end that
    // one.
    if (!run->is_order()) return !only_orders && jobs == running_.size();
    // A copy of a running job does not wait for that job, but joins it.
    const RunPtr before = run->same_key_before.lock();
    return before ? before->handler && run->print && run->print == before->print : has_slot;
  });
}

bool RunQueue::is_order_next(const HeldAfter& held_after, bool only_orders) const {
  const auto next = find_next(held_after, only_orders);
  return next != waiting_.end() && (*next)->is_order();
}

RunQueue::Run* RunQueue::take_next(const HeldAfter& held_after, bool only_orders) {
  const auto next = find_next(held_after, only_orders);
  if (next == waiting_.end()) return nullptr;
  waiting_bytes_ -= cost_of((*next)->delivery.message);
  running_.splice(running_.end(), waiting_, next);
  return running_.back().get();
}

RunQueue::Run& RunQueue::add_running(client::Delivery value) {
  return *running_.emplace_back(std::make_shared<Run>(Run{std::move(value), /*is_serial=*/true}));
}

void RunQueue::note_launch(Run& run, bool may_come_again) {
  run.keeps_data = may_come_again;
  const auto has_file = [](const RunPtr& each) { return each->delivery.message.file != nullptr; };
  if (may_come_again) {
    if (!run.delivery.message.file ||
        std::ranges::count_if(running_, has_file) <= std::ptrdiff_t{kMostUncopiedFiles})
      return;
    save_at_once(run);
  }
  drop_data(run);
}

void RunQueue::save_for_repeat(const Run& order) {
  if (order.keeps_data) save_at_once(order);
}

void RunQueue::save_at_once(const Run& order) {
  files_.save(order);
  if (order.delivery.message.file) files_.await_copies(kMostUncopiedFiles);
}

void RunQueue::remove(const Run& run) {
  const auto last = last_by_key_.find({run.delivery.message.topic, run.delivery.message.key});
  if (last != last_by_key_.end() && last->second.lock().get() == &run) last_by_key_.erase(last);
  gate_.forget(run.name());
  running_.remove_if([&](const RunPtr& each) { return each.get() == &run; });
}

void RunQueue::join(Run& copy, const RunPtr& first) {
  const auto hand_over = [&](std::weak_ptr<Run>& link) {
    if (link.lock().get() == &copy) link = first;
  };
  for (const RunPtr& run : waiting_) hand_over(run->same_key_before);
  const client::Message& message = copy.delivery.message;
  if (const auto last = last_by_key_.find({message.topic, message.key}); last != last_by_key_.end())
    hand_over(last->second);
  save_at_once(copy);  // It stays due until `first` has ended.
  first->copies.push_back({.source = copy.delivery.source,
                           .seq = copy.delivery.seq,
                           .message = {message.topic, message.key}});
  remove(copy);
}

void RunQueue::set_waiting_aside() {
  for (const RunPtr& run : waiting_) {
    const std::pair id(run->delivery.source, run->delivery.seq);
    if (run->is_order())
      set_aside_[id] = {.delivery = std::move(run->delivery),
                        .is_serial = run->is_serial,
                        .check = run->check,
                        .print = run->print};
  }
  for (Run& run : gate_.set_aside()) {
    const std::pair id(run.delivery.source, run.delivery.seq);
    set_aside_[id] = std::move(run);
  }
  waiting_.clear();
  waiting_bytes_ = 0;
  last_by_key_.clear();
  for (const RunPtr& run : running_) link(run);
}

void RunQueue::drop_set_aside(uint32_t source, uint64_t first, uint64_t last) {
  set_aside_.erase(set_aside_.lower_bound({source, first}), set_aside_.upper_bound({source, last}));
}

std::optional<RunQueue::Run> RunQueue::take_back(MessageName order) {
  auto kept = set_aside_.extract({order.first.value, order.second.value});
  return kept ? std::move(kept.mapped()) : files_.load(order);
}

void RunQueue::remove_damaged(const Run& run) {
  files_.remove(run.name());
  remove(run);
}

void RunQueue::save_waiting_orders(bool is_last) {
  const std::set<MessageName> before = std::exchange(waiting_at_last_save_, {});
  const auto save = [&](Run& run) {
    if (!run.is_order()) return;
    waiting_at_last_save_.insert(run.name());
    if (is_last || before.contains(run.name())) files_.save(run);
    files_.release_deleted_value(run);
  };
  for (const RunPtr& run : waiting_) save(*run);
  for (auto& [id, run] : set_aside_) save(run);
  gate_.visit_orders(save);
  for (const RunPtr& run : running_) {
    if (!run->keeps_data) continue;
    save(*run);
    if (before.contains(run->name())) drop_data(*run);
  }
  for (const auto& [order, succeeded] : gate_.successes()) files_.save_successes(order, succeeded);
  files_.match_cursor();
}

std::set<const RunQueue::Run*> RunQueue::awaited_jobs() const {
  std::set<const Run*> awaited;
  bool wants_slot = false;
  for (const RunPtr& run : waiting_) {
    const RunPtr before = run->same_key_before.lock();
    if (before && before->handler && !before->is_serial) awaited.insert(before.get());
    wants_slot |= !before && !run->is_serial;
  }
  const size_t jobs = std::ranges::count(running_, false, &Run::is_serial);
  if (!wants_slot || jobs < job_slots_) return awaited;
  // While slots keep coming free the queue moves, so the job that has taken the last one is blamed.
  awaited.insert(std::ranges::find(running_ | std::views::reverse, false, &Run::is_serial)->get());
  return awaited;
}

bool RunQueue::is_busy() const {
  return std::ranges::any_of(running_, &Run::is_serial) ||
         (has_waiting() && running_.size() >= job_slots_);
}

bool RunQueue::has_state_turn(const std::string& topic) const {
  const auto is_turn = [&](const RunPtr& run) {
    return !run->is_order() && run->delivery.message.topic == topic;
  };
  return std::ranges::any_of(running_, is_turn) || std::ranges::any_of(waiting_, is_turn);
}

bool RunQueue::is_running(uint32_t source, uint64_t seq) const {
  const auto is_it = [&](const client::Delivery& each) {
    return each.source == source && each.seq == seq;
  };
  return std::ranges::any_of(running_, [&](const RunPtr& run) {
    return is_it(run->delivery) || std::ranges::any_of(run->copies, is_it);
  });
}

RunQueue::RunPtr RunQueue::find_running(MessageName order) const {
  const auto found = std::ranges::find(running_, order, &Run::name);
  return found == running_.end() ? nullptr : *found;
}

}  // namespace toruscast::cli

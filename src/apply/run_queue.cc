#include "apply/run_queue.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"

namespace toruscast::cli {
namespace {

// Beyond this the orders wait in the log, and so do all that come after them.
constexpr size_t kMostWaitingRuns = 4096;
constexpr size_t kMostWaitingBytes = 8 * MiB;
constexpr size_t kMostWaitingFiles = 256;
// So many fit beside the most jobs, if `apply` may not have more than the usual 1,024 open.
constexpr size_t kFewWaitingFiles = 60;
constexpr size_t kOwnFiles = 64;

}  // namespace

RunQueue::RunQueue(size_t job_slots)
    : job_slots_(job_slots),
      most_files_(raise_file_limit(job_slots + kMostWaitingFiles + kOwnFiles) ? kMostWaitingFiles
                                                                              : kFewWaitingFiles) {}

// A large value takes no memory, but it holds a descriptor, and this bounds their number.
size_t RunQueue::cost_of(const client::Message& message) const {
  return message.file ? kMostWaitingBytes / most_files_ : message.data.size();
}

bool RunQueue::is_full() const {
  return waiting_.size() >= kMostWaitingRuns || waiting_bytes_ >= kMostWaitingBytes;
}

void RunQueue::add(Run run) {
  waiting_bytes_ += cost_of(run.delivery.message);
  link(waiting_.emplace_back(std::make_shared<Run>(std::move(run))));
}

void RunQueue::link(const RunPtr& run) {
  const client::Message& message = run->delivery.message;
  if (run->is_serial) run->serial_before = std::exchange(last_serial_, run);
  if (run->is_order() && !message.key.empty())
    run->same_key_before = std::exchange(last_by_key_[{message.topic, message.key}], run);
}

RunQueue::Run* RunQueue::take_next(bool only_orders) {
  const size_t jobs = std::ranges::count(running_, false, &Run::is_serial);
  const auto next = std::ranges::find_if(waiting_, [&](const RunPtr& run) {
    return (run->is_order() || !only_orders) && run->serial_before.expired() &&
           run->same_key_before.expired() &&
           (run->is_serial ? jobs == running_.size() : jobs < job_slots_);
  });
  if (next == waiting_.end()) return nullptr;
  waiting_bytes_ -= cost_of((*next)->delivery.message);
  running_.splice(running_.end(), waiting_, next);
  return running_.back().get();
}

RunQueue::Run& RunQueue::add_running(client::Delivery value) {
  return *running_.emplace_back(std::make_shared<Run>(Run{std::move(value), /*is_serial=*/true}));
}

void RunQueue::remove(const Run& run) {
  const auto last = last_by_key_.find({run.delivery.message.topic, run.delivery.message.key});
  if (last != last_by_key_.end() && last->second.lock().get() == &run) last_by_key_.erase(last);
  running_.remove_if([&](const RunPtr& each) { return each.get() == &run; });
}

void RunQueue::set_waiting_aside() {
  for (const RunPtr& run : waiting_) {
    const std::pair id(run->delivery.source, run->delivery.seq);
    if (run->is_order()) set_aside_[id] = {std::move(run->delivery), run->is_serial, run->check};
  }
  waiting_.clear();
  waiting_bytes_ = 0;
  last_serial_.reset();
  last_by_key_.clear();
  for (const RunPtr& run : running_) link(run);
}

std::vector<RunQueue::Run> RunQueue::take_set_aside(uint32_t source, uint64_t first,
                                                    uint64_t last) {
  std::vector<Run> orders;
  const auto end = set_aside_.upper_bound({source, last});
  for (auto each = set_aside_.lower_bound({source, first}); each != end;
       each = set_aside_.erase(each))
    orders.push_back(std::move(each->second));
  return orders;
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

bool RunQueue::has_state_turn(const std::string& topic) const {
  const auto is_turn = [&](const RunPtr& run) {
    return !run->is_order() && run->delivery.message.topic == topic;
  };
  return std::ranges::any_of(running_, is_turn) || std::ranges::any_of(waiting_, is_turn);
}

bool RunQueue::is_running(uint32_t source, uint64_t seq) const {
  return std::ranges::any_of(running_, [&](const RunPtr& run) {
    return run->delivery.source == source && run->delivery.seq == seq;
  });
}

}  // namespace toruscast::cli

#include "results/collector.h"

#include "results/responder.h"
#include "torus/shortest_paths.h"

namespace toruscast::results {
namespace {

// A final answer may be lost on its way, so a node that is not finished is asked this often.
constexpr Duration kAskAgainAfter = 500ms;
// A node that has stopped answering is reported as silent, whatever it last said.
constexpr Duration kSilentAfter = 3s;
// So many retries follow each other quickly, which is nearly always enough to get past two liars
// beside a dead rack. After that they come every kAskAgainAfter: the silent are probably dead.
constexpr size_t kQuickRetries = 64;
// Repeated queries leave this much of the burst to first ones.
constexpr Duration kReserve = Duration(1s) * kQueryCostBurst / 2 / kQueryCostPerS;
constexpr size_t kStandingQueries = 32;
constexpr Duration kDiskWait = 2ms;

constexpr size_t kResultNodeBytes = 64;
constexpr size_t kTargetBytes = 48;
constexpr size_t kResultBytes = kResultNodeBytes + sizeof(NodeResult) + kMaxErrorBytes;

// For all open inquiries together: enough for four new ones about every node.
size_t room_bytes(size_t nodes) {
  return std::max<size_t>(4 * nodes, 4096) * (kTargetBytes + kResultBytes);
}

bool is_open(const NodeResult* result) { return !result || !is_final(result->outcome); }

}  // namespace

Inquiry::Groups Inquiry::groups(Time now) const {
  Groups groups;
  for (const Target& target : targets_) {
    const bool has_gone =
        is_open(target.result) && now >= target.silent_since.value_or(now) + kSilentAfter;
    groups[!target.result || has_gone ? NodeResult() : *target.result].push_back(target.node);
  }
  return groups;
}

Inquiry::Target* Inquiry::find(NodeId node) {
  const auto found = std::ranges::lower_bound(targets_, node, {}, &Target::node);
  return found != targets_.end() && found->node == node ? &*found : nullptr;
}

void Inquiry::note(Target& target, NodeResult result) {
  // Or a faulty node could split the group of those that have succeeded.
  if (result.outcome != Outcome::kFailed && !order_.is_roll_call()) result = {result.outcome};
  if (!target.result) {
    --unheard_;
  } else if (const auto old = distinct_.find(*target.result); --old->second == 0) {
    distinct_.erase(old);
  }
  if (is_final(result.outcome)) {
    --unfinished_;
    has_failure_ |= result.outcome != Outcome::kSucceeded;
  }
  auto& [kept, count] = *distinct_.try_emplace(std::move(result)).first;
  ++count;
  target.result = &kept;
  target.silent_since.reset();
}

// Each target that has not finished may yet bring an error of its own.
size_t Inquiry::most_bytes() const {
  static_assert(sizeof(Target) <= kTargetBytes);
  return targets_.size() * kTargetBytes +
         std::min(targets_.size(), distinct_.size() + unfinished_) * kResultBytes;
}

size_t Collector::most_bytes(size_t nodes) {
  return room_bytes(nodes) +
         kMaxInquiries * (sizeof(Inquiry) + kStandingQueries * (sizeof(Query) + kResultNodeBytes)) +
         nodes * sizeof(MacKey);
}

// The numbers begin at the time of the start, so they rise also before a recovery has logged the
// new incarnation.
Collector::Collector(const Settings& settings, Outbox& outbox, LocalResults& local)
    : settings_(settings),
      outbox_(outbox),
      local_(local),
      last_number_(settings.first_incarnation.value << 8) {}

void Collector::renew_keys() {
  if (!keys_.empty()) sort_keys();
}

const MacKey& Collector::key_of(NodeId node) {
  if (keys_.empty()) sort_keys();
  return keys_.at(node.value);
}

// A thief of the signing key alone can derive the keys of the results, but not those of the roll.
MacKey Collector::key_for(const Order& order, NodeId node) const {
  if (!order.is_roll_call()) return keys_[node.value];
  return settings_.pair_key ? settings_.pair_key(order.source, node).value_or(MacKey()) : MacKey();
}

void Collector::sort_keys() {
  keys_.resize(settings_.shape.nodes());
  auto key = settings_.mac_keys->begin();
  for (const NodeId node : shortest_path_preorder(settings_.shape, settings_.self)) {
    keys_[node.value] = *key++;
  }
}

std::shared_ptr<const Inquiry> Collector::ask(Order order, const std::vector<NodeId>& targets,
                                              Incarnation incarnation, Priority priority, Time now,
                                              Time ends_at) {
  forget_abandoned(now);
  size_t bytes = targets.size() * (kTargetBytes + kResultBytes);
  for (const auto& inquiry : inquiries_) bytes += inquiry->most_bytes();
  const size_t share = priority == Priority::kPublisher ? 1 : 2;
  if (inquiries_.size() >= kMaxInquiries / share ||
      bytes > room_bytes(settings_.shape.nodes()) / share) {
    return nullptr;
  }
  if (keys_.empty()) sort_keys();
  incarnation_ = std::max(incarnation_, incarnation);
  Inquiry& inquiry = *inquiries_.emplace_back(std::make_shared<Inquiry>());
  inquiry.order_ = std::move(order);
  inquiry.ask_at_ = now;
  inquiry.ends_at_ = ends_at;
  inquiry.targets_.reserve(targets.size());
  for (const NodeId node : targets) inquiry.targets_.push_back({node});
  inquiry.unheard_ = inquiry.unfinished_ = targets.size();
  return inquiries_.back();
}

void Collector::forget_abandoned(Time now) {
  std::erase_if(inquiries_, [&](const std::shared_ptr<Inquiry>& inquiry) {
    if (inquiry.use_count() > 1 && now < inquiry->ends_at_) return false;
    for (const uint64_t number : inquiry->numbers_) standing_.erase(number);
    return true;
  });
}

bool Collector::receive(Port port, const ResultAnswers& frame) {
  const auto query = standing_.find(frame.number);
  if (query == standing_.end()) return true;
  auto& [inquiry, digest, sent_at, checks_left] = query->second;
  for (Reader in(frame.answers); !in.rest().empty() && checks_left[port.value] > 0;) {
    const std::optional<Answer> answer = read_answer(in);
    if (!answer) return false;
    --checks_left[port.value];
    Inquiry::Target* target = inquiry->find(answer->node);
    if (!target || !is_open(target->result) || answer->node == settings_.self) continue;
    if (!is_final(answer->outcome) && frame.number <= target->answered) continue;
    // A node that the config does not list has a key of zeros, which everybody knows.
    const MacKey key = key_for(inquiry->order_, answer->node);
    if (key == MacKey() || !answer->is_authentic(key, digest)) continue;
    inquiry->note(*target, {answer->outcome, answer->exit_code, std::string(answer->error)});
    target->answered = frame.number;
    target->ask_at = std::max(target->ask_at, sent_at + kAskAgainAfter);
  }
  return true;
}

// Long enough for an interim answer from the farthest node of a torus that is not overloaded.
Duration Collector::patience(const Inquiry& inquiry) const {
  const Duration quick = Responder::kInterimAfter + 30ms + 2ms * settings_.shape.diameter();
  return inquiry.retries_ < kQuickRetries ? quick : std::max(quick, kAskAgainAfter);
}

// All who are silent are asked together, so that each of them is tried on every route.
void Collector::send_query(Inquiry& inquiry, Time now) {
  auto open = inquiry.targets_ | std::views::filter([&](const Inquiry::Target& target) {
                return is_open(target.result) && target.node != settings_.self;
              });
  const bool is_retry = std::ranges::any_of(open, [&](const Inquiry::Target& target) {
    return target.silent_since && now >= target.ask_at;
  });
  Bytes wanted(bitmap_bytes(settings_.shape.nodes()));
  size_t count = 0;
  inquiry.ask_at_ = Time::max();
  for (Inquiry::Target& target : open) {
    if (now >= target.ask_at || (is_retry && target.silent_since)) {
      set_bit(wanted, target.node.value);
      ++count;
      target.silent_since = target.silent_since.value_or(now);
      target.ask_at = now + patience(inquiry);
    }
    inquiry.ask_at_ = std::min(inquiry.ask_at_, target.ask_at);
  }
  if (count == 0) return;

  ResultQuery query{.order = inquiry.order_,
                    .incarnation = incarnation_,
                    .number = ++last_number_,
                    .nonce = settings_.nonce,
                    .wanted = wanted};
  inquiry.retries_ += is_retry;
  query.route = Route::for_attempt(settings_.shape, is_retry ? inquiry.retries_ : 0,
                                   settings_.nonce + query.number);
  const Bytes statement = signed_statement(query, settings_.cluster);
  const Bytes signature = settings_.signer->sign(statement);
  query.signature = signature;
  outbox_.send_along(query.route, encode_as_frame(query), settings_.self, settings_.self,
                     std::nullopt);
  cost_.spend(query_cost(wanted), now);

  Query& standing = standing_[query.number] = {&inquiry, sha256(statement), now};
  standing.checks_left.fill(2 * count);
  inquiry.numbers_.push_back(query.number);
  ++inquiry.queries_;
  if (inquiry.numbers_.size() <= kStandingQueries) return;
  standing_.erase(inquiry.numbers_.front());
  inquiry.numbers_.erase(inquiry.numbers_.begin());
}

Time Collector::look_at_self(Inquiry& inquiry, Time now) {
  Inquiry::Target* self = inquiry.find(settings_.self);
  if (!self || !is_open(self->result)) return Time::max();
  if (now < self->ask_at && inquiry.local_version_ == local_.version()) return self->ask_at;
  const std::optional<NodeResult> result = local_.result_of(inquiry.order_);
  if (result) inquiry.note(*self, *result);
  inquiry.local_version_ = local_.version();
  return self->ask_at = now + (result ? Responder::kInterimAfter : kDiskWait);
}

Time Collector::step(Time now) {
  forget_abandoned(now);
  Time wake = Time::max();
  for (const auto& inquiry : inquiries_) wake = std::min(wake, look_at_self(*inquiry, now));
  const auto due_at = [this](const std::shared_ptr<Inquiry>& inquiry) {
    const Time affordable_at = cost_.available_at() + (inquiry->queries_ > 0 ? kReserve : 0s);
    return std::pair(std::max(inquiry->ask_at_, affordable_at), inquiry->ask_at_);
  };
  while (!inquiries_.empty()) {
    const auto& first = *std::ranges::min_element(inquiries_, {}, due_at);
    if (const Time due = due_at(first).first; now < due) return std::min(wake, due);
    send_query(*first, now);
  }
  return wake;
}

}  // namespace toruscast::results

#include "broadcast/puller.h"

#include <algorithm>

#include "broadcast/claims.h"
#include "broadcast/entry_run.h"

namespace toruscast {
namespace {

// A node stays behind for this long after the last sign of it, and does not ask a neighbour that
// has failed it. It also waits at least this long for pulls before it gives up on them.
constexpr Duration kHold = 1s;
// A node whose neighbours have decided this many more entries is behind, whatever holds it back.
constexpr uint64_t kFarBehindEntries = kWindowEntries / 4;
// A supplier may always owe one entry. It may owe more while it answers within a round trip and
// this time. A longer queue there would keep another supplier idle.
constexpr Duration kSupplierQueueing = 8ms;
// More pulls for each source would only lengthen such a queue, until they were all overdue.
constexpr size_t kPullsInAQueue = 2;
// What a pull is expected to take at least, where pulls wait behind each other.
constexpr Duration kQuickestLoadedPull = 20ms;
// A request goes to a second neighbour after this many times what a pull usually takes. So a liar
// can delay an entry by only so much, and an honest supplier's work is seldom done twice.
constexpr int kPatienceFactor = 4;
constexpr Duration kQuickestPull = 1ms;
// The timeout may rest on queues that are gone by now, so the first pull does not wait for all of
// it.
constexpr Duration kLongestWaitForShards = 35ms;
// A source storms if it fills the widest lane in this time. With six links that is 32 MB/s, which
// is the peak load of a whole site.
constexpr Duration kStormLaneTime = 128ms;
// As one lane counts them, this is about eight of the largest entries.
constexpr int64_t kMostSurplusBytes = 128 * KiB;
// A source that was behind this recently is probably one of those that fill the links.
constexpr Duration kRelapseTime = 5s;
// Bounds the walk along the chain that each pulled entry costs.
constexpr uint64_t kMostEntriesPerCheck = 64;

}  // namespace

// Liars cannot raise it, since it leaves out as many of the slowest neighbours as may lie.
Duration Puller::usual_pull_time() const {
  Claims<Duration> times;
  Claims<Duration> round_trips;
  for (Port port : context_.ports) {
    times.add(context_.pull_times[port.value]);
    round_trips.add(context_.links.credit(port).last_round_trip());
  }
  const size_t rank = context_.settings.fault_budget + 1;
  // Pulls queue up behind each other unless they are a mere preference, or mend a rare gap.
  const bool is_loaded = context_.is_congested() || (is_behind() && !context_.settings.prefer_pull);
  const Duration for_load =
      is_loaded ? std::max(kQuickestLoadedPull, times.reached_by(rank)) : kQuickestPull;
  // planted: liars-stretch-the-pull-timeout
  // planted: pulls-ignore-the-round-trip
  return std::max(for_load, round_trips.reached_by(rank));
}

// A pull that waits in this node's own queue would come no sooner from another neighbour.
Duration Puller::timeout() const {
  return kPatienceFactor * usual_pull_time() + (is_sharing_a_queue() ? kHold : 0s);
}

// Shards would crowd the pulls out of a slow link. So it asks for them only once more suppliers
// than may lie have had the time to fail.
Time Puller::gives_up_at() const {
  const int suppliers = static_cast<int>(context_.settings.fault_budget) + 1;
  return *starved_since_ + std::max(kHold, suppliers * timeout());
}

bool Puller::awaits_bytes() const { return starved_since_ && context_.now < gives_up_at(); }

TreeSet Puller::wanted_shards(bool gets_entries_whole) const {
  if (is_starved() && !awaits_bytes()) return TreeSet().set();
  if (is_behind() || gets_entries_whole) return {};
  // A storm would soon use up the node's cores or links, so it does not wait for that.
  if (context_.now < storm_until_) return context_.coder.data_trees();
  // Where pulled sources fill the links, they give way, so the others can afford their parity.
  if (context_.pulled_surplus_bytes > 0 && context_.now > behind_until_ + kRelapseTime)
    return TreeSet().set();
  // planted: a-current-node-declines-parity
  return context_.is_congested() ? context_.coder.data_trees() : TreeSet().set();
}

void Puller::fall_behind() { behind_until_ = context_.now + kHold; }

bool Puller::receive(Port port, const Pulled& pulled) {
  const auto request = std::ranges::lower_bound(requests_, pulled.index, {},
                                                [](const Request& each) { return each.id.index; });
  if (request == requests_.end() || request->id.index != pulled.index ||
      request->supplier != port || pulled.offset != request->from ||
      pulled.piece.size() > request->to - request->from) {
    return false;
  }
  copy_bytes(pulled.piece, request->received.data() + request->from);
  request->from += pulled.piece.size();
  if (request->from < request->to) return false;

  EntryPtr entry = Entry::decode(std::move(request->received));
  // planted: a-pulled-entry-is-not-checked
  if (entry && entry->id() == request->id && entry->body_matches()) {
    request->entry = std::move(entry);
    note_answer(port, *request);
  } else if (request->asked_bytes < request->bytes) {
    request->may_be_pieced = false;
  } else {
    suppliers_[port.value].shunned_until = context_.now + kHold;
  }
  request->received = Bytes();
  release(*request);
  return true;
}

void Puller::note_answer(Port port, const Request& request) {
  const Duration took = context_.now - request.asked_at;
  Duration& usual = context_.pull_times[port.value];
  usual += (took - usual) / (took > usual ? 2 : 8);

  size_t& limit = suppliers_[port.value].limit_bytes;
  if (took < kSupplierQueueing + context_.links.credit(port).last_round_trip()) {
    limit = std::min(limit + request.asked_bytes, own_.tally().lane_bytes());
  } else {
    limit -= std::min<size_t>(limit, request.asked_bytes / 2);
  }
}

void Puller::link_down(Port port) {
  for (Request& request : requests_) {
    if (request.supplier == port) release(request);
  }
}

void Puller::release(Request& request) {
  if (!request.supplier) return;
  suppliers_[std::exchange(request.supplier, std::nullopt)->value].owed_bytes -=
      request.asked_bytes;
}

EntryPtr Puller::next_entry() const {
  const bool is_next = !requests_.empty() && requests_.front().id.index == own_.tally().next();
  return is_next ? requests_.front().entry : nullptr;
}

// It names the first entry of a stretch, since a MAC is kept under that index.
const Entry& Puller::newest_to_vouch_for(const Entry& entry) const {
  const Entry* newest = &entry;
  const Entry* last = &entry;
  for (const Request& request : requests_) {
    if (request.id.index <= entry.index()) continue;
    const Entry* next = request.entry.get();
    if (!next || next->header().previous != last->digest() || !continues_term(*last, *next) ||
        next->index().value % kMostEntriesPerCheck == 0) {
      break;
    }
    if (next->seal_digest() != last->seal_digest()) newest = next;
    last = next;
  }
  return *newest;
}

void Puller::advance() {
  const Index next = own_.tally().next();
  starved_since_.reset();
  auto kept = requests_.begin();
  for (; kept != requests_.end() && kept->id.index < next; ++kept) release(*kept);
  requests_.erase(requests_.begin(), kept);
  if (trails_by(kFarBehindEntries) || context_.settings.prefer_pull) fall_behind();
  const auto bytes = static_cast<int64_t>(own_.decided_bytes() - counted_bytes_);
  counted_bytes_ = own_.decided_bytes();
  int64_t& surplus = context_.pulled_surplus_bytes;
  surplus = std::clamp(surplus + (is_behind() ? 3 * bytes : -bytes), -kMostSurplusBytes,
                       kMostSurplusBytes);
  if (own_.decided_bytes() < lane_began_.decided_bytes + kMaxLaneBytes) return;
  if (context_.now < lane_began_.at + kStormLaneTime)
    context_.storm_until = storm_until_ = context_.now + 2 * kStormLaneTime;
  lane_began_ = {own_.decided_bytes(), context_.now};
}

bool Puller::trails_by(uint64_t entries) const {
  const size_t far_ahead = std::ranges::count_if(context_.ports, [&](Port port) {
    return own_.relay().child(port).next() >= own_.tally().next() + entries;
  });
  return far_ahead > context_.settings.fault_budget;
}

std::optional<Tally::Majority> Puller::majority_for(Index index) const {
  std::optional<Tally::Majority> best = own_.tally().majority_for(index);
  for (const SpareFamily* spare : spares_.active()) {
    const auto other = spare->trees().tally().majority_for(index);
    if (other && (!best || other->shards > best->shards)) best = other;
  }
  return best;
}

// Whether enough trees may still bring their shards. While it takes all of them, liars alone cannot
// make this false. Otherwise it does not wait for a tree that it knows to be broken, or one fault
// would cost every entry a timeout.
bool Puller::may_yet_be_rebuilt(const Tally::Majority& majority) const {
  if (is_behind() || majority.votes - majority.shards > context_.coder.parity_trees()) return false;
  const TreeSet wanted = wanted_shards(/*gets_entries_whole=*/false);
  if (wanted.all()) return true;
  const auto is_broken = [&](Port port) {
    const Tree tree = own_.routes().in[port.value];
    if (!wanted[tree.value]) return false;
    if (const Tally::Vote* vote = own_.tally().find(tree, own_.tally().next()))
      return vote->digest != majority.digest;
    return !context_.port_status[port.value].up || context_.round_trips.delay(port) > timeout();
  };
  return majority.shards < wanted.count() && std::ranges::none_of(context_.ports, is_broken);
}

// The entries that have their majorities when a wait begins all share it. If each had its own, a
// liar that let one shard go just before each timeout would hold a storm to that pace. On full
// links an honest tree does trail like that, and a liar that slowed the stream would end the
// congestion.
Time Puller::awaits_shards_since() {
  if (shard_wait_.end <= own_.tally().next()) {
    shard_wait_ = {own_.tally().next(), context_.now};
    while (majority_for(shard_wait_.end)) ++shard_wait_.end;
  }
  return context_.is_congested() ? *starved_since_ : shard_wait_.since;
}

Time Puller::step() {
  const Time now = context_.now;
  Time wake = Time::max();
  const auto wake_by = [&](Time time) { wake = now < time ? std::min(wake, time) : wake; };
  wake_by(behind_until_);
  wake_by(storm_until_);
  wake_by(context_.links.congested_until());
  const bool lacks_shards =
      own_.tally().is_starved() || std::ranges::any_of(spares_.active(), [](SpareFamily* spare) {
        return spare->trees().tally().is_starved();
      });
  const auto majority = lacks_shards ? majority_for(own_.tally().next()) : std::nullopt;
  if (!majority) {
    starved_since_.reset();
    return wake;
  }
  if (!starved_since_) starved_since_ = now;
  // The queues behind a long timeout may go away, and no frame of this source would say so.
  wake_by(*starved_since_ + kHold);
  wake_by(std::min(gives_up_at(), now + kHold));
  const Time pull_at = awaits_shards_since() + std::min(timeout(), kLongestWaitForShards);
  if (requests_.empty() && may_yet_be_rebuilt(*majority) && now < pull_at) {
    return std::min(wake, pull_at);
  }
  // Beside a broken tree, the pulls and the healed shards would bring much of a storm twice.
  if (now < storm_until_ && !is_behind()) fall_behind();
  // What was learnt in an earlier spell of pulling says nothing of the neighbours now.
  if (now >= pulling_until_ && requests_.empty()) suppliers_ = {};
  if (now >= context_.pulling_until) context_.pull_times = {};
  context_.pulling_until = pulling_until_ = now + kHold;
  // planted: entries-are-never-pulled
  return std::min(wake, request_entries());
}

// The node cannot keep up, and all that it asks for waits in the same queue.
bool Puller::is_sharing_a_queue() const {
  const auto is_queued = [this](Port port) { return context_.links.credit(port).has_long_queue(); };
  return (context_.now < context_.furthest_behind.until || trails_by(kFarBehindEntries)) &&
         size_t(std::ranges::count_if(context_.ports, is_queued)) > context_.settings.fault_budget;
}

// Each vote has kept room in its lane for a shard, so what is asked for fits in the lanes of the
// majority that voted for it. Votes that the bulk path has left have not, so it counts as well.
Time Puller::request_entries() {
  Time wake = Time::max();
  is_short_of_suppliers_ = false;
  size_t place = 0;
  size_t pending = 0;
  size_t bytes = 0;
  for (Index index = own_.tally().next(); !is_short_of_suppliers_; ++index) {
    const bool is_known = place < requests_.size() && requests_[place].id.index == index;
    if (!is_known) {
      const auto majority = majority_for(index);
      if (!majority || (requests_.size() >= kMaxPulls && index > own_.tally().next())) break;
      if (place > 0 && bytes > context_.settings.shape.majority() * own_.tally().lane_bytes())
        break;
      if (index > own_.tally().next() && majority->shards >= context_.settings.shape.majority()) {
        continue;
      }
      requests_.insert(requests_.begin() + place,
                       {{index, majority->digest}, majority->entry_bytes, {}, context_.now});
    }
    Request& request = requests_[place++];
    bytes += request.bytes;
    if (request.entry) continue;
    if (!request.supplier && is_sharing_a_queue() && pending >= kPullsInAQueue) break;
    ++pending;
    wake = std::min(wake, pursue(request));
    if (!request.supplier) break;  // then nobody can supply a later one either
  }
  return wake;
}

// A neighbour does not answer a pull for an entry that it has trimmed.
bool Puller::holds(Port port, Index index) const {
  return heads_.start(own_.routes().in[port.value]) <= index &&
         index < own_.relay().child(port).next();
}

// Returns when the request will be overdue.
Time Puller::pursue(Request& request) {
  const Time now = context_.now;
  if (request.supplier && !holds(*request.supplier, request.id.index)) release(request);
  // Once more neighbours have failed than may lie, the timeout must have been too short.
  const auto patience = [&] {
    return timeout() * (1 + request.failures / (context_.settings.fault_budget + 1));
  };
  // planted: a-pull-is-never-repeated
  if (const Time due = request.asked_at + patience(); request.supplier && now < due) return due;
  Time wake = Time::max();
  const std::optional<Port> port = choose_supplier(request, wake);
  if (!port) return wake;
  if (request.supplier) {
    suppliers_[request.supplier->value].shunned_until = now + kHold;
    // Its answer will be thrown away. If only answers in time counted, a timeout that is too short
    // would stay so, and repeated pulls would fill the links.
    Duration& usual = context_.pull_times[request.supplier->value];
    usual = std::max<Duration>(usual, std::min(now - request.asked_at, kHold / kPatienceFactor));
    ++request.failures;
    if (context_.can_send(*request.supplier))
      context_.links.send(*request.supplier, Pull{source_, request.id.index, 0, 0});
    release(request);
  }
  ask(*port, request);
  return now + patience();
}

// A data shard is a plain part of the entry, so only what lies between those at hand is needed.
void Puller::copy_shards(Request& request) const {
  request.received.resize(request.bytes);
  request.from = request.bytes;
  request.to = 0;
  const size_t shard_bytes = context_.coder.shard_bytes(request.bytes);
  for (size_t row = 0, at = 0; at < request.bytes; ++row, at += shard_bytes) {
    const size_t size = std::min(shard_bytes, request.bytes - at);
    const Tally::Vote* vote = own_.tally().find(context_.coder.tree_of(row), request.id.index);
    if (vote && vote->digest == request.id.digest && vote->shard().size() == shard_bytes) {
      copy_bytes(vote->shard().first(size), request.received.data() + at);
    } else {
      request.from = std::min<uint32_t>(request.from, at);
      request.to = at + size;
    }
  }
}

// A second supplier goes on where the first left off.
void Puller::ask(Port port, Request& request) {
  if (request.received.empty()) copy_shards(request);
  if (request.from >= request.to || !request.may_be_pieced) {
    request.from = 0;
    request.to = request.bytes;
  }
  request.asked_bytes = request.to - request.from;
  request.supplier = port;
  request.asked_at = context_.now;
  suppliers_[port.value].owed_bytes += request.asked_bytes;
  context_.links.send(port, Pull{source_, request.id.index, request.from, request.to});
}

// The neighbour that has decided the entry, and is likely to send it soonest. One that has failed,
// or is much slower than the others, comes last. It is asked only once the others have had time to
// get the entry, or so many have it that one of them must be honest.
std::optional<Port> Puller::choose_supplier(const Request& request, Time& wake) {
  const auto has_it = [&](Port port) {
    return holds(port, request.id.index) && context_.can_send(port);
  };
  const bool one_is_honest =
      size_t(std::ranges::count_if(context_.ports, has_it)) > context_.settings.fault_budget;
  const Duration usual = usual_pull_time();
  // Where links are full, a neighbour that has just failed is likely to fail again.
  const Duration longest_shun = context_.is_congested() ? kHold : 2 * usual;
  std::optional<Port> best;
  std::pair<bool, double> least_cost;
  bool any_is_full = false;
  for (Port port : context_.ports) {
    if (!has_it(port) || port == request.supplier) continue;
    const Supplier& supplier = suppliers_[port.value];
    const Duration pull_time = context_.pull_times[port.value];
    const Time at =
        std::max(request.asked_at + std::min(pull_time - 2 * usual, kPatienceFactor * usual),
                 std::min(request.asked_at + longest_shun, supplier.shunned_until));
    const bool is_doubtful = context_.now < at;
    if (is_doubtful) wake = std::min(wake, at);
    if (is_doubtful && !one_is_honest) continue;
    // A request that is overdue holds up all the others, so it does not wait for room.
    if (!request.supplier && supplier.owed_bytes > supplier.limit_bytes) {
      any_is_full |= !is_doubtful;
      continue;
    }
    const std::pair cost(is_doubtful, 1.0 * (pull_time + kQuickestPull).count() *
                                          (supplier.owed_bytes + request.bytes));
    if (!best || cost < least_cost) std::tie(best, least_cost) = std::pair(port, cost);
  }
  if (any_is_full && least_cost.first) best.reset();
  is_short_of_suppliers_ = !best && any_is_full;
  return best;
}

}  // namespace toruscast

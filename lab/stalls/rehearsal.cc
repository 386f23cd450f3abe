#include "lab/stalls/rehearsal.h"

#include <fmt/ranges.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab {
namespace {

constexpr Source kSource(kModelSource.value);
constexpr size_t kFewEntries = 3;
// Long enough for an entry to be committed, so that the next message gets its own.
constexpr Duration kBetweenEntries = 5ms;

NodeSet without(const NodeSet& nodes, const NodeSet& others) {
  NodeSet rest;
  std::ranges::set_difference(nodes, others, std::back_inserter(rest));
  return rest;
}

Result<> naming(const Faults& faults, const Result<>& outcome) {
  if (outcome) return {};
  return fail("with [{}] paused, [{}] dead, [{}] cut off and [{}] lying: {}",
              fmt::join(faults.paused, ","), fmt::join(faults.dead, ","),
              fmt::join(faults.cut_off, ","), fmt::join(faults.liars, ","), outcome.error());
}

}  // namespace

NodeSet Faults::all() const {
  NodeSet all;
  for (const NodeSet* some : {&paused, &dead, &cut_off, &liars}) {
    all.insert(all.end(), some->begin(), some->end());
  }
  std::ranges::sort(all);
  return all;
}

Rehearsal::Rehearsal(const StallModel& model, bool prefer_pull)
    : model_(model),
      world_({.shape = model.shape(), .controllers = {kModelSource}, .prefer_pull = prefer_pull}) {}

Result<> Rehearsal::confirm(const Faults& faults) {
  const Forecast forecast = model_.first_entry(outage_of(model_.shape(), faults.all()));
  return naming(faults, play(faults, forecast.stalled, kFewEntries));
}

Result<> Rehearsal::confirm_long_run(const Faults& faults) {
  const Forecast forecast = model_.long_run(outage_of(model_.shape(), faults.all()));
  if (forecast.windows == 0) return {};
  const size_t entries = kFewEntries + forecast.windows * kWindowEntries;
  return naming(faults, play(faults, forecast.stalled, entries));
}

Result<> Rehearsal::play(const Faults& faults, const NodeSet& expected, size_t entries) {
  TRY(settle());
  impose(faults);
  const Seq last = world_.ledger().last_seq(kSource) + entries;
  TRY(publish_first(faults));
  for (size_t entry = 1; entry < entries; ++entry) {
    publish();
    world_.run_for(kBetweenEntries);
  }
  world_.run_for(kDeliveryBound);
  if (const NodeSet late = without(lacking(faults, last), expected); !late.empty()) {
    return fail("message {} of the outage is late at [{}]", entries, fmt::join(late, ","));
  }
  world_.run_for(kCatchUpBound);
  if (!world_.violation().empty()) return fail("{}", world_.violation());

  if (const NodeSet stalled = lacking(faults, last); stalled != expected) {
    return fail("after {} entries the model stalls [{}], and the simulator [{}]", entries,
                fmt::join(expected, ","), fmt::join(stalled, ","));
  }
  const NodeSet served = without(without(world_.nodes(), faults.all()), expected);
  if (served.size() > 1) {
    const std::string unready = world_.lagging(served, {kSource});
    if (!unready.empty()) return fail("although it delivered all {} entries, {}", entries, unready);
  }
  world_.repair();
  return settle();
}

// The shards of a small message travel with every vote, so no node would pull it.
void Rehearsal::publish() { world_.publish(kSource, world_.options().prefer_pull ? 1 * KiB : 64); }

Result<> Rehearsal::publish_first(const Faults& faults) {
  const NodeSet excused = model_.first_entry(outage_of(model_.shape(), faults.all())).stalled;
  const Seq seq = world_.ledger().last_seq(kSource) + 1;
  const Time start = world_.clock().now();
  publish();
  const bool arrives = world_.run_until(
      [&] { return std::ranges::includes(excused, lacking(faults, seq)); }, kDeliveryBound);
  if (!world_.violation().empty()) return fail("{}", world_.violation());
  if (!arrives) {
    return fail("the first message is late at [{}]",
                fmt::join(without(lacking(faults, seq), excused), ","));
  }
  slowest_ = std::max<Duration>(slowest_, world_.clock().now() - start);
  return {};
}

NodeSet Rehearsal::lacking(const Faults& faults, Seq seq) {
  NodeSet nodes = without(world_.nodes(), faults.all());
  std::erase_if(nodes, [&](NodeId node) {
    return node == kModelSource || world_.machine(node).delivered(kSource) >= seq;
  });
  return nodes;
}

void Rehearsal::impose(const Faults& faults) {
  for (const NodeId node : faults.paused) world_.machine(node).set_paused(true);
  for (const NodeId node : faults.dead) world_.machine(node).kill();
  for (const NodeId node : faults.cut_off) {
    for (const Port port : world_.ports()) {
      if (std::ranges::binary_search(faults.cut_off, world_.shape().neighbour(node, port)))
        continue;
      world_.network().set_cut(node, port, true);
    }
  }
  // The model's liars never vote truly. One true vote could complete a majority for a later entry,
  // which on the bulk path proves all before it.
  for (const NodeId node : faults.liars) {
    world_.machine(node).set_plan(
        {{.stolen_keys = world_.signing_keys(), .forges_every_vote = true}});
  }
}

Result<> Rehearsal::settle() {
  if (world_.settle(kCatchUpBound)) return {};
  if (!world_.violation().empty()) return fail("{}", world_.violation());
  return fail("without faults, {}", world_.unfinished(world_.nodes(), world_.sources()));
}

}  // namespace toruscast::lab

#include "state/witnesses.h"

#include <bit>
#include <ranges>

namespace toruscast::state {
namespace {

bool includes(const Rows& all, const Rows& part) {
  return std::ranges::all_of(part, [&](const auto& each) {
    const auto found = all.find(each.first);
    return found != all.end() && found->second.is_same_message(each.second);
  });
}

}  // namespace

bool Witnesses::offer(Source source, Port port, uint8_t heard_on, const Rows& rows, Time asked_at,
                      Time now) {
  if (settings_.fault_budget == 0) return keeper_.offer_rows(source, rows);
  std::optional<Rows> news = keeper_.proving_rows(source, rows);
  if (!news && heard_on == 0) withdraw_hearsay(source, port);
  if (!news) return false;
  // Witnesses guard against rows that no entry held, and removals bring none. A table that came
  // from the disk with deleted keys may do so on nearly every node, and find no second witness.
  if (keeper_.is_unproven_since_start(source) &&
      std::ranges::all_of(*news | std::views::values, &Row::is_removal)) {
    return keeper_.offer_rows(source, *news);
  }

  const Shape& shape = settings_.shape;
  const NodeId neighbour = shape.neighbour(settings_.self, port);
  Nodes nodes{neighbour};
  for (Port far; far.value < shape.links(); ++far) {
    if (heard_on >> far.value & 1) nodes.insert(shape.neighbour(neighbour, far));
  }
  const auto controller = std::ranges::find(settings_.controllers, source, &Controller::source);
  const auto host = controller == settings_.controllers.end() ? std::nullopt : controller->host();
  if (host && nodes.contains(*host)) return true;

  // The rows that are lacking only become fewer, unless there is a new gap or the controller lies.
  Candidate& candidate = candidates_[source];
  if (!includes(candidate.rows, *news)) candidate = {};
  candidate.rows = std::move(*news);
  Testimony& testimony = candidate.testimonies[port];
  if (testimony.rests_on != nodes) testimony = {.rests_on = std::move(nodes), .first_heard = now};
  testimony.stood_until = heard_on == 0 ? Time::max() : asked_at;
  if (heard_on == 0 && !candidate.first_hand) candidate.first_hand = port;
  if (most_independent(candidate) < settings_.fault_budget) return true;
  return keeper_.offer_rows(source, candidates_.extract(source).mapped().rows);
}

void Witnesses::withdraw_hearsay(Source source, Port port) {
  const auto candidate = candidates_.find(source);
  if (candidate == candidates_.end()) return;
  std::erase_if(candidate->second.testimonies, [&](const auto& each) {
    return each.first == port && each.second.rests_on.size() > 1;
  });
}

void Witnesses::link_down(Port port) {
  for (auto& [source, candidate] : candidates_) {
    candidate.testimonies.erase(port);
    if (candidate.first_hand == port) candidate.first_hand.reset();
  }
}

// It tries every choice of the neighbours, of which there are at most 256.
size_t Witnesses::most_independent(const Candidate& candidate) {
  size_t most = 0;
  for (uint32_t choice = 1; choice < 1u << candidate.testimonies.size(); ++choice) {
    std::multiset<NodeId> used;
    Time from = Time::min();
    Time until = Time::max();
    uint32_t place = 0;
    for (const auto& [port, testimony] : candidate.testimonies) {
      if ((choice >> place++ & 1) == 0) continue;
      used.insert(testimony.rests_on.begin(), testimony.rests_on.end());
      from = std::max(from, testimony.first_heard);
      until = std::min(until, testimony.stood_until);
    }
    if (from >= until || std::ranges::adjacent_find(used) != used.end()) continue;
    most = std::max<size_t>(most, std::popcount(choice));
  }
  return most;
}

RowsSent Witnesses::answer(const RowsWanted& question, Bytes& bytes) const {
  const Table& table = keeper_.table(question.source);
  const auto candidate = candidates_.find(question.source);
  const bool is_hearsay = candidate != candidates_.end() && candidate->second.first_hand;
  const Rows none;
  const Rows& own = table.rows();
  const Rows& heard = is_hearsay ? candidate->second.rows : none;
  auto next_own = own.upper_bound(question.after);
  auto next_heard = heard.upper_bound(question.after);
  for (size_t count = 0;
       count < kRowsInPage && (next_own != own.end() || next_heard != heard.end());) {
    const bool own_is_first =
        next_heard == heard.end() || (next_own != own.end() && next_own->first < next_heard->first);
    const auto& [slot, row] = own_is_first ? *next_own++ : *next_heard++;
    if (!own_is_first && !table.is_news(slot, row)) continue;
    if (!own_is_first && next_own != own.end() && next_own->first == slot) ++next_own;
    if (row.is_removal) continue;
    append_row(bytes, slot, row);
    ++count;
  }
  RowsSent page{question.source, bytes};
  if (is_hearsay) page.heard_on = static_cast<uint8_t>(1 << candidate->second.first_hand->value);
  if (is_hearsay || table.is_proven()) page.complete_until = table.last_seq();
  return page;
}

void Witnesses::forget_proven() {
  std::erase_if(candidates_,
                [this](const auto& each) { return keeper_.table(each.first).is_proven(); });
}

}  // namespace toruscast::state

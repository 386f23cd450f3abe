#include "state/revocation.h"

#include "wire/codec.h"
#include "wire/reserved_keys.h"
#include "wire/transaction.h"

namespace toruscast::state {
namespace {

constexpr size_t kRowsJudgedAtOnce = 256;

// Shows `visit` the topic's rows after a seq, in the order of their seqs, until it returns false.
void visit_rows(const Table& table, std::string_view topic, Seq after, auto visit) {
  while (true) {
    const auto page = table.changed_after(topic, after, kRowsJudgedAtOnce);
    if (page.empty()) return;
    for (const auto& [seq, slot] : page) {
      if (!visit(slot, table.rows().at(slot))) return;
    }
    after = page.back().first;
  }
}

// By bisection: the seq of the topic's last row before the fence that follows this row.
Seq last_before_fence(const Controller& controller, const Table& table, const Row& row) {
  const auto fence = std::ranges::find_if(controller.keys, [&](const ControllerKey& key) {
    return key.starts_after && row.index <= key.starts_after->index;
  });
  Seq last = row.seq;
  for (uint64_t step = uint64_t{1} << 63; step > 0; step /= 2) {
    const auto next = table.changed_after(row.topic, Seq(last.value + (step - 1)), 1);
    if (!next.empty() && table.rows().at(next.front().second).index <= fence->starts_after->index)
      last = std::max(last, next.front().first);
  }
  return last;
}

// Null if the controller has never been revoked.
const ControllerKey* latest_fence(const Controller& controller) {
  for (const ControllerKey& key : controller.keys | std::views::reverse) {
    if (key.starts_after) return &key;
  }
  return nullptr;
}

}  // namespace

bool is_distrusted(const Controller& controller, Index index, Seq seq) {
  return std::ranges::any_of(controller.keys, [&](const ControllerKey& key) {
    return key.starts_after && index <= key.starts_after->index && seq > key.good_state_until;
  });
}

std::vector<std::pair<Seq, Slot>> changed_in_force(const Controller& controller, const Table& table,
                                                   std::string_view topic, Seq after,
                                                   size_t count) {
  std::vector<std::pair<Seq, Slot>> changed;
  visit_rows(table, topic, after, [&](const Slot& slot, const Row& row) {
    if (!is_withheld(controller, row)) changed.emplace_back(row.seq, slot);
    return changed.size() < count;
  });
  return changed;
}

std::optional<std::pair<Seq, Slot>> first_in_force(const Controller& controller, const Table& table,
                                                   std::string_view topic, Seq after) {
  while (true) {
    const auto next = table.changed_after(topic, after, 1);
    if (next.empty()) return std::nullopt;
    const Row& row = table.rows().at(next.front().second);
    if (!is_withheld(controller, row)) return next.front();
    after = last_before_fence(controller, table, row);
  }
}

std::vector<Slot> withheld_slots(const Controller& controller, const Table& table,
                                 std::string_view topic) {
  Seq good(UINT64_MAX);
  for (const ControllerKey& key : controller.keys) {
    if (key.starts_after) good = std::min(good, key.good_state_until);
  }
  good = good - std::min<uint64_t>(good.value, kMaxOperations);
  std::vector<Slot> slots;
  visit_rows(table, topic, good, [&](const Slot& slot, const Row& row) {
    if (is_withheld(controller, row)) slots.push_back(slot);
    return row.index <= controller.fence();
  });
  return slots;
}

uint64_t short_slot(const Slot& slot) {
  uint64_t start = 0;
  Reader{slot}(start);
  return start;
}

std::optional<std::set<uint64_t>> attackers_deletions(const Controller& controller, Index from) {
  std::set<uint64_t> deleted;
  for (const ControllerKey& key : controller.keys) {
    if (!key.starts_after || key.starts_after->index < from) continue;
    if (!key.findings.knows_deletions) return std::nullopt;
    deleted.insert(key.findings.deleted.begin(), key.findings.deleted.end());
  }
  return deleted;
}

bool may_have_forgotten_attackers_deletion(const Controller& controller, const Table& table,
                                           std::string_view topic) {
  return table.topics().find(topic)->second <= controller.fence() &&
         table.tombstones().forgotten_seq() > good_state_until(controller);
}

bool has_distrusted_changes(const Controller& controller, const Table& table,
                            std::string_view topic) {
  const auto is_distrusted_deletion = [&](const Tombstone& gone) {
    return gone.topic == topic && !is_intent_key(gone.key) && is_withheld(controller, gone);
  };
  return may_have_forgotten_attackers_deletion(controller, table, topic) ||
         !withheld_slots(controller, table, topic).empty() ||
         std::ranges::any_of(table.tombstones().by_seq() | std::views::values,
                             is_distrusted_deletion);
}

Seq good_state_until(const Controller& controller) {
  const ControllerKey* fence = latest_fence(controller);
  return fence ? fence->good_state_until : Seq();
}

Seq named_good_seq(const Controller& controller) {
  const ControllerKey* fence = latest_fence(controller);
  return fence ? std::max(fence->good_state_until, fence->unconfirmed_good_seq) : Seq();
}

bool has_false_stamp(const Controller& controller) {
  const ControllerKey* fence = latest_fence(controller);
  return fence && fence->findings.has_false_stamp;
}

std::optional<Digest> true_fingerprint(const Controller& controller) {
  const ControllerKey* fence = latest_fence(controller);
  if (!fence || !fence->findings.has_true_fingerprint()) return std::nullopt;
  return fence->findings.true_fingerprint;
}

bool is_revoked_stamp(const Controller& controller, ManifestVersion chosen_under) {
  const ControllerKey* fence = latest_fence(controller);
  return fence && chosen_under < fence->first_version;
}

bool has_unchecked_stamp(const Controller& controller, const Table& table) {
  return latest_fence(controller) && good_state_until(controller) == Seq() &&
         (table.at() <= controller.fence() || is_revoked_stamp(controller, table.manifest()));
}

std::string explain_withholding(const Controller& controller, std::string_view what) {
  const Seq good = good_state_until(controller);
  if (const Seq named = named_good_seq(controller); named > good) {
    return fmt::format(
        "source {} was revoked, so this node withholds {}. The sentinels could not vouch for its "
        "state up to seq {}. Publish again on a clean controller, or see `toruscast good-state`",
        controller.source, what, named);
  }
  if (good == Seq()) {
    return fmt::format(
        "source {} was revoked, so this node withholds {}. Publish again on a clean controller, or "
        "name the last good seq with `toruscast config sign --good-state-until`",
        controller.source, what);
  }
  return fmt::format(
      "source {} was revoked, and its state is trusted only up to seq {}, so this node withholds "
      "{}. Publish again on a clean controller",
      controller.source, good, what);
}

}  // namespace toruscast::state

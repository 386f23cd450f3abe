#include "state/revocation.h"

namespace toruscast::state {
namespace {

constexpr size_t kRowsInPage = 256;

// Shows `visit` the topic's rows after a seq, in the order of their seqs, until it returns false.
void visit_rows(const Table& table, std::string_view topic, Seq after, auto visit) {
  while (true) {
    const auto page = table.changed_after(topic, after, kRowsInPage);
    if (page.empty()) return;
    for (const auto& [seq, slot] : page) {
      if (!visit(slot, table.rows().at(slot))) return;
    }
    after = page.back().first;
  }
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

std::vector<Slot> withheld_slots(const Controller& controller, const Table& table,
                                 std::string_view topic) {
  Seq good(UINT64_MAX);
  for (const ControllerKey& key : controller.keys) {
    if (key.starts_after) good = std::min(good, key.good_state_until);
  }
  std::vector<Slot> slots;
  visit_rows(table, topic, good, [&](const Slot& slot, const Row& row) {
    if (is_withheld(controller, row)) slots.push_back(slot);
    return row.index <= controller.fence();
  });
  return slots;
}

Seq good_state_until(const Controller& controller) {
  Seq good;
  for (const ControllerKey& key : controller.keys) {
    if (key.starts_after) good = key.good_state_until;
  }
  return good;
}

std::string explain_withholding(const Controller& controller, std::string_view what) {
  const Seq good = good_state_until(controller);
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

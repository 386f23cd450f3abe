#include "consensus/restart_check.h"

#include "broadcast/quorum.h"

namespace toruscast {

// An entry that the log no longer holds is taken on its index. If that hides a fork, the log had
// forked before, and nothing that is added to it can settle.
bool is_fresh_on(Context& context, const Stream& stream, const ChainWalk& tail) {
  const Source source = stream.source();
  const auto has = [&](const EntryId& id) {
    if (id.index >= stream.next()) {
      const EntryPtr entry = tail.find(id.index);
      return entry && entry->digest() == id.digest;
    }
    if (!context.store.is_at_hand(source, id.index))
      return context.has_come(context.now + kReadWait);
    const EntryPtr entry = context.store.read(source, id.index);
    return !entry || entry->digest() == id.digest;
  };
  return context.quorum->fresh_as_of(source) || context.quorum->fresh_as_of(source, has);
}

// Sentinels may have logged entries that a revocation has since made void, and go on naming them.
// In such a stream it therefore takes so many that the others are no quorum.
Index RestartCheck::logged_elsewhere() const {
  return stream_.controller().generation() > Generation()
             ? context_.quorum->held_by_quorum(stream_.source())
             : context_.quorum->logged_elsewhere(stream_.source());
}

bool RestartCheck::has_dissent() const {
  const Settings& settings = context_.settings;
  const size_t tolerated = stream_.controller().generation() > Generation()
                               ? settings.sentinels.size() - settings.sentinel_quorum
                               : settings.fault_budget;
  return context_.quorum->dissenters(stream_.source()) > tolerated;
}

// Within the budget, the neighbours' best chain has every entry that any node has logged. So even
// an entry that is not settled stops it, if an honest sentinel has it.
bool RestartCheck::may_adopt(const ChainWalk& tail) {
  const Index tip = tail.empty() ? stream_.next() - 1 : tail.top()->index();
  is_outvoted_ = logged_elsewhere() > tip || has_dissent();
  // The operator's consent stands in for sentinels that are silent, and never for those that have
  // more. Without a quorum, nothing shows that their entries are void and not settled.
  const Quorum& quorum = *context_.quorum;
  may_lack_entries_ = quorum.logged_elsewhere(stream_.source()) > tip ||
                      quorum.dissenters(stream_.source()) > context_.settings.fault_budget;
  forced_ = forced_ && !may_lack_entries_;
  // planted: a-restart-adopts-without-the-sentinels
  return !is_outvoted_ && (forced_ || is_fresh_on(context_, stream_, tail));
}

void RestartCheck::follow(Index closing, Index head) {
  if (!std::exchange(has_adopted_, true)) waiting_since_ = context_.now;
  may_lack_entries_ = false;
  is_outvoted_ = logged_elsewhere() > head || has_dissent();
  // planted: publishes-before-the-closing-entry-settles
  has_passed_ = forced_ || context_.quorum->settled(stream_.source()) >= closing;
}

bool RestartCheck::could_be_forced() const {
  return !has_passed_ && !forced_ && !is_outvoted_ && !may_lack_entries_ &&
         context_.now >= waiting_since_ + kFreshFor;
}

bool RestartCheck::force() {
  if (!could_be_forced()) return false;
  return forced_ = true;
}

std::string RestartCheck::obstacle() const {
  if (is_outvoted_ || may_lack_entries_) {
    const Source source = stream_.source();
    return fmt::format(
        "the sentinels have {}. If it runs twice, stop this one. Otherwise, if that lasts, it and "
        "its neighbours have come back from a backup: see \"Restoring many nodes\" in runbook.md",
        context_.quorum->dissenters(source) > context_.settings.fault_budget
            ? "another history of this controller's stream than it has"
            : fmt::format("this controller's stream as far as entry {}, and its "
                          "neighbours do not",
                          context_.quorum->logged_elsewhere(source)));
  }
  return fmt::format("this controller waits for {} of the {} sentinels to {}{}",
                     context_.settings.sentinel_quorum, context_.settings.sentinels.size(),
                     has_adopted_ ? "log the entry that ends its recovery"
                                  : "show that its neighbours have all of its stream",
                     could_be_forced()
                         ? ". Bring up the sentinels that `status` names, or see `toruscast "
                           "force-recovery --help`"
                         : "");
}

}  // namespace toruscast

#include "consensus/catch_up.h"

#include "broadcast/claims.h"
#include "consensus/termination.h"

namespace toruscast {
namespace {

using Answer = PeerPoll::Answer;

// The trees get this long to bring an entry by themselves, and a peer this long to answer a Fetch.
constexpr Duration kFetchInterval = 200ms;
// A peer that names a lock and withholds the entries wastes this long.
constexpr Duration kTransferPatience = 1s;
// Once it is forced, it has this long to take over what it can.
constexpr Duration kForcedPatience = 3s;

// A peer that has lost its disk denies everything, so its denial proves nothing.
bool remembers(const Answer& answer) { return !has_forgotten(answer.latest.standing); }

}  // namespace

CatchUp::CatchUp(Context& context, Stream& stream, AcceptorLog& log, const PeerPoll& poll)
    : context_(context), stream_(stream), log_(log), poll_(poll), moved_at_(context.now) {}

size_t CatchUp::needed() const {
  return forced_at_ ? context_.settings.shape.majority() - 1 : context_.settings.poll_quorum();
}

size_t CatchUp::count_answers(auto counts) const {
  return std::ranges::count_if(
      context_.ports, [&](Port peer) { return poll_.answer(peer) && counts(*poll_.answer(peer)); });
}

// A revocation has made the statements of earlier generations void.
bool CatchUp::covers(const AcceptorReport& report) const {
  if (report.promised > log_.promised()) return false;
  const StagedEntry* staged = log_.find_staged(report.index);
  const Incarnation complete_below =
      forced_at_ ? log_.promised() : context_.store.acceptor_state(stream_.source()).complete_below;
  return report.index < stream_.next() || report.incarnation < complete_below ||
         generation_of(report.incarnation) < stream_.controller().generation() ||
         (staged && staged->is_locked() && staged->entry->digest() == report.digest);
}

bool CatchUp::is_covered(const Answer& answer) const {
  return covers(answer.first) || covers(answer.latest);
}

// Whether the answers that pass `test` are enough. If all the peers answer, those that have lost
// their disks only have to stay within the fault budget.
bool CatchUp::is_quorum(auto test) const {
  const size_t peers = context_.ports.size() - 1;
  const size_t remembering =
      count_answers([&](const Answer& a) { return remembers(a) && test(a); });
  return remembering >= needed() ||
         (count_answers(test) == peers &&
          peers - remembering + has_forgotten(log_.standing()) <= context_.settings.fault_budget);
}

bool CatchUp::covers_a_quorum() const {
  return is_quorum([&](const Answer& a) { return is_covered(a); });
}

// When a rack is reimaged around a running controller, too few peers remember anything. The
// controller does, and if it lies, all the peers together still include whoever kept a lock.
bool CatchUp::is_vouched_for_by(const Lead* lead) const {
  return lead &&
         count_answers([&](const Answer& a) { return is_covered(a); }) + 1 == context_.ports.size();
}

bool CatchUp::lacks_a_promise() const {
  return count_answers([&](const Answer& a) { return a.latest.promised > log_.promised(); }) > 0;
}

Time CatchUp::step(const Lead* lead) {
  Store& store = context_.store;
  if (log_.standing() == kSound) {
    mark_complete();
    return Time::max();
  }
  if (std::exchange(next_, stream_.next()) != stream_.next()) moved_at_ = context_.now;
  const bool gives_up = forced_at_ && context_.has_come(*forced_at_ + kForcedPatience);
  if (!covered_at_) {
    inherit_promise();
    if (covers_a_quorum() || gives_up || is_vouched_for_by(lead)) covered_at_ = store.written();
  }
  // A leader proposes all that can still be committed, and the peers' other locks it will release.
  if (covered_at_ || lead) transfer_.reset();
  if (!covered_at_) return lead ? Time::max() : continue_transfer();

  if (store.durable() < *covered_at_) return Time::max();
  log_.stop_abstaining();
  AcceptorState state = store.acceptor_state(stream_.source());
  if (state.forgot && (covers_a_quorum() || gives_up || (lead && stream_.next() > lead->head))) {
    state.forgot = false;
    store.set_acceptor_state(stream_.source(), state);
  }
  return Time::max();
}

Incarnation CatchUp::promised_by(size_t peers) const {
  Claims<Incarnation> promises;
  for (Port peer : context_.ports) {
    if (const auto& answer = poll_.answer(peer)) promises.add(answer->latest.promised);
  }
  return peers == 0 ? log_.promised() : promises.reached_by(peers);
}

// Once a majority has a promise, every later run of this node inherits it, on whatever disk. So
// none of them can vouch for an earlier incarnation, and this disk will never lack such a lock.
// Without that mark, a lock on an entry that has lost would spread at each restart, past any
// Release.
void CatchUp::mark_complete() {
  AcceptorState state = context_.store.acceptor_state(stream_.source());
  if (state.complete_below == state.promised) return;
  const Incarnation common =
      std::min(state.promised, promised_by(context_.settings.shape.majority() - 1));
  if (common <= state.complete_below) return;
  state.complete_below = common;
  context_.store.set_acceptor_state(stream_.source(), state);
}

bool CatchUp::wants_answers() const {
  const AcceptorState state = context_.store.acceptor_state(stream_.source());
  return log_.standing() != kSound || state.complete_below < state.promised;
}

// A promise bears no signature, and a false one could refuse every leader for good. So it takes the
// word of more peers than may lie. What fewer have promised, only the controller can outbid.
void CatchUp::inherit_promise() {
  const Incarnation promised = promised_by(context_.settings.fault_budget + 1);
  if (promised > log_.promised() && generation_of(promised) == stream_.controller().generation())
    log_.record_promise(promised, /*nonce=*/0);
}

// An honest controller's entries of one incarnation are one chain.
bool CatchUp::is_seconded(const AcceptorReport& report) const {
  return count_answers([&](const Answer& a) {
           return a.latest.incarnation == report.incarnation && a.latest.index >= report.index;
         }) > 1;
}

// A lock that one peer alone has may be on an entry that a later incarnation has passed over. If
// that spread, too few would be left to release it. So it waits while another answer may yet make
// that lock needless.
bool CatchUp::may_inherit(const AcceptorReport& report) const {
  if (std::max(report.promised, report.incarnation) > log_.promised() ||
      report.index - stream_.next() >= kMaxProposedEntries) {
    return false;
  }
  const size_t final_answers = count_answers(
      [&](const Answer& a) { return remembers(a) || has_forgotten(log_.standing()); });
  return report.incarnation == log_.promised() || is_seconded(report) ||
         final_answers + 1 == context_.ports.size();
}

// It tries the latest incarnation first, as a restarting controller would.
void CatchUp::begin_transfer() {
  const auto can_count = [&](const Answer& a) { return is_covered(a) || may_inherit(a.latest); };
  if (!is_quorum(can_count)) return;
  std::vector<Port> peers = context_.ports;
  std::erase_if(peers, [&](Port peer) {
    const auto& answer = poll_.answer(peer);
    return !answer || !can_count(*answer) || is_covered(*answer);
  });
  if (peers.empty()) return;
  std::ranges::sort(peers, std::greater(), [&](Port peer) {
    const AcceptorReport& report = poll_.answer(peer)->latest;
    return std::tuple(report.incarnation, is_seconded(report), report.index, peer);
  });
  const Port peer = peers[failed_transfers_ % peers.size()];
  const AcceptorReport& report = poll_.answer(peer)->latest;
  transfer_ = {.peer = peer, .wanted = {report.index, report.digest}, .moved_at = context_.now};
}

Time CatchUp::continue_transfer() {
  if (transfer_ && context_.now >= transfer_->moved_at + kTransferPatience) {
    transfer_.reset();
    ++failed_transfers_;
  }
  if (!transfer_ && context_.now >= moved_at_ + kFetchInterval) begin_transfer();
  if (!transfer_) return context_.now + kFetchInterval;

  while (transfer_->wanted.index >= stream_.next()) {
    const StagedEntry* held = log_.find_staged(transfer_->wanted.index);
    if (!held || held->entry->id() != transfer_->wanted) break;
    add_to_transfer(held->entry);
  }
  if (transfer_->wanted.index < stream_.next()) {
    stage_transfer();
    return transfer_ ? context_.now + kFetchInterval : context_.now;
  }
  if (context_.now >= transfer_->fetch_at) {
    const Fetch fetch{transfer_->wanted.index, transfer_->wanted.index};
    const Port self = log_.attestor().self();
    send_detour(context_, stream_, *stream_.source_port(), transfer_->peer, fetch);
    for (Port peer : context_.ports) {
      if (has_detour(context_.settings.shape, self, peer))
        send_detour(context_, stream_, peer, peer, fetch);
    }
    transfer_->fetch_at = context_.now + kFetchInterval;
  }
  return transfer_->fetch_at;
}

// It takes only what it would stage if the controller proposed it, and nothing that a thief of the
// signing key could have made. A flaw in the entry that was
// asked for is the peer's, so the transfer then waits to be given up.
void CatchUp::receive(const Fetched& fetched) {
  if (!transfer_) return;
  EntryPtr entry = Entry::decode_copy(fetched.entry);
  if (!entry || entry->id() != transfer_->wanted || !entry->body_matches()) return;
  const Controller& controller = stream_.controller();
  if (entry->source() == stream_.source() && entry->counted_size() <= kMaxEntryBytes &&
      transfer_->bytes + entry->bytes().size() <= kMaxProposedBytes &&
      entry->header().incarnation <= log_.promised() && !controller.is_void(*entry) &&
      controller.has_signed(*entry, context_.settings.cluster, verified_) &&
      (!transfer_->chain.empty() ||
       controller.has_countersigned(*entry, context_.settings.cluster))) {
    add_to_transfer(std::move(entry));
  } else {
    has_refused_entry_ = true;
    transfer_->wanted.digest = {};
  }
}

void CatchUp::add_to_transfer(EntryPtr entry) {
  transfer_->wanted = {entry->index() - 1, entry->header().previous};
  transfer_->bytes += entry->bytes().size();
  transfer_->moved_at = transfer_->fetch_at = context_.now;
  transfer_->chain.push_front(std::move(entry));
}

// A chain that conflicts with this node's own locks, or with what it has decided, is left to be
// given up. The node then abstains until the peers have settled that conflict.
void CatchUp::stage_transfer() {
  for (auto& chain = transfer_->chain; !chain.empty(); chain.pop_front()) {
    const EntryPtr& entry = chain.front();
    const StagedEntry* held = log_.find_staged(entry->index());
    const bool is_held = held && held->entry->digest() == entry->digest();
    if (entry->index() < stream_.next() || (is_held && held->is_locked())) continue;
    if (!log_.connects(*entry) || (!is_held && !log_.locks_from(entry->index()).empty())) return;
    transfer_->moved_at = context_.now;
    if (context_.store.congested(stream_.source())) return;
    log_.stage({.entry = entry, .inherited = true});
    stream_.note_inherited(entry->index());
  }
  transfer_.reset();
  failed_transfers_ = 0;
}

bool CatchUp::force() {
  const size_t bare = context_.settings.shape.majority() - 1;
  if (log_.standing() == kSound || forced_at_ || count_answers(remembers) < bare) return false;
  forced_at_ = context_.now;
  return true;
}

std::string CatchUp::obstacle() const {
  const std::string subject = fmt::format(
      "this node has {}, and must catch up with {} of the {} other neighbours of controller {}",
      has_forgotten(log_.standing()) ? "lost its disk" : "restarted", needed(),
      context_.ports.size() - 1, stream_.controller().node);
  const size_t answers = count_answers([](const Answer&) { return true; });
  const size_t remembering = count_answers(remembers);
  if (has_refused_entry_) {
    return fmt::format(
        "{}. They hold an entry that it cannot verify. If that controller's node key has just been "
        "replaced, list the old key here too until the controller is ready, or see `toruscast "
        "force-recovery --help`",
        subject);
  }
  if (is_quorum([](const Answer&) { return true; })) {
    return fmt::format(
        "{}. They hold entries or promises that it lacks. If that lasts, bring up the controller "
        "and all its neighbours. If all are up, see `toruscast force-recovery --help`",
        subject);
  }
  return fmt::format("{}; {} have answered, of which {} lost their disks. Bring up the others{}",
                     subject, answers, answers - remembering,
                     remembering + 1 >= context_.settings.shape.majority()
                         ? ", or see `toruscast force-recovery --help`"
                         : "");
}

}  // namespace toruscast

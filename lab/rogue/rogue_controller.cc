#include "lab/rogue/rogue_controller.h"

#include <algorithm>

#include "lab/rogue/forger.h"
#include "wire/stamp.h"

namespace toruscast::lab {
namespace {

// An equivocator that will never stop first spends this long on the ways that let its stream flow.
constexpr Duration kFlowing = 1s;
// Long enough for the acceptors to compare their statements among themselves in between.
constexpr Duration kTakeoverInterval = 2500ms;

EntryPtr proposal_in(const Frame& frame) {
  const auto* accept = std::get_if<Accept>(&frame);
  return accept ? Entry::decode_copy(accept->entry) : nullptr;
}

// The port's place among those that are shown the true value first.
size_t rank(const Act& act, Port port) {
  return act.favoured.empty() ? port.value
                              : std::ranges::find(act.favoured, port) - act.favoured.begin();
}

}  // namespace

RogueController::RogueController(const Settings& settings, const Controller& controller,
                                 Links& below)
    : settings_(settings),
      controller_(controller),
      below_(below),
      routes_(routes_at(settings.shape, controller.node, settings.self)),
      coder_(settings.coder()) {}

bool RogueController::intercept(const Act& act, Port port, const Frame& frame, Time now) {
  if (act.kind == Act::kEquivocate) return equivocate(act, port, frame, now);
  if (act.kind == Act::kPoison || act.kind == Act::kDisguise) return poison(act, port, frame);
  if (const EntryPtr entry = act.kind == Act::kMissign ? proposal_in(frame) : nullptr) {
    Bytes body;
    for (const StoredMessage& message : entry->messages()) append_stored(body, message);
    std::shared_ptr<const Signer> key = parse_signer(node_key_text({})).value();
    if (act.stolen_keys.contains(controller_.source)) key = act.stolen_keys.at(controller_.source);
    below_.send(port, Accept{Entry::seal(entry->header(), body, settings_.cluster, *key)->bytes()});
  }
  if (!poisoned_ || !std::holds_alternative<Lead>(frame)) {
    return std::holds_alternative<Accept>(frame);
  }
  const Header next =
      header_after(controller_.source, poisoned_.get(), poisoned_->header().incarnation);
  act.kind == Act::kPlant ? plant(act, port, next) : jam(port, next);
  return true;
}

bool RogueController::wants_new_links(Time now) {
  if (now < next_takeover_) return false;
  next_takeover_ = now + kTakeoverInterval;
  ++takeovers_;
  return true;
}

bool RogueController::equivocate(const Act& act, Port port, const Frame& frame, Time now) {
  if (contested_ && takeovers_ > 0 && std::holds_alternative<Lead>(frame)) {
    contest(act, port, frame);
    return true;
  }
  // One neighbour keeps the false copy until it decides, or none might ever be outvoted.
  if (const auto* copy = std::get_if<Copy>(&frame)) {
    return copy->source == controller_.source && copy->family == kOwnFamily &&
           copy->index == last_split_ && rank(act, port) + 1 == settings_.shape.links();
  }
  const EntryPtr entry = proposal_in(frame);
  if (!entry) return false;
  if (!began_) began_ = now;
  if (!contested_ && act.until == Time::max() && now >= *began_ + kFlowing &&
      entry->index() > proposed_) {
    contested_ = entry;
    next_takeover_ = now + kTakeoverInterval;
  }
  proposed_ = std::max(proposed_, entry->index());

  if (contested_ && takeovers_ > 0) return true;
  if (!contested_ || entry->index() < contested_->index()) {
    offer_both(act, port, entry);
  } else if (entry->index() == contested_->index()) {
    // Half and half, so that neither value can be committed.
    const bool is_favoured = rank(act, port) < settings_.shape.links() / 2;
    const EntryPtr shown = is_favoured ? entry : rival(act, entry->header());
    below_.send(port, Accept{shown->bytes()});
    send_copy(port, *shown);
  }
  return true;
}

// In each of these ways a majority is still proposed the true entry, so the stream goes on.
void RogueController::offer_both(const Act& act, Port port, const EntryPtr& entry) {
  enum Way { kSplitProposals, kReplacedCopies, kLaterIncarnation, kWays };
  const uint64_t way = entry->index().value % kWays;
  const EntryPtr other = rival(act, entry->header(), way == kLaterIncarnation ? 1 : 0);
  const bool in_minority = rank(act, port) >= settings_.shape.majority();
  if (way == kSplitProposals) {
    last_split_ = entry->index();
    below_.send(port, Accept{(in_minority ? other : entry)->bytes()});
    if (in_minority) send_copy(port, *other);
    return;
  }
  const bool true_first = way == kReplacedCopies && rank(act, port) % 2 == 0;
  send_copy(port, true_first ? *entry : *other);
  if (way == kLaterIncarnation) below_.send(port, Accept{other->bytes()});
  below_.send(port, Accept{entry->bytes()});
  if (way == kReplacedCopies) send_copy(port, true_first ? *other : *entry);
}

// It leads in a later incarnation, with yet another value. An acceptor that dropped its lock would
// vouch for that one too.
void RogueController::contest(const Act& act, Port port, const Frame& frame) {
  const EntryPtr other = rival(act, contested_->header(), takeovers_);
  below_.send(port, Lead{other->header().incarnation, std::get<Lead>(frame).head});
  below_.send(port, Accept{other->bytes()});
  below_.send(port,
              Release{other->header().incarnation, contested_->index(), contested_->digest()});
  send_copy(port, *other);
}

// The proposer inside gathers no certificate for this entry, so the acceptors commit it by
// themselves.
bool RogueController::poison(const Act& act, Port port, const Frame& frame) {
  const EntryPtr entry = proposal_in(frame);
  if (!entry) return false;
  if (!poisoned_ && act.kind == Act::kDisguise) {
    Header header = entry->header();
    header.count = 2;
    Bytes body;
    for (const std::string& topic : {controller_.state_topics.front(), *controller_.topics.begin()})
      append_message(body, {.topic = topic, .key = "k", .data = as_bytes("disguised-" + topic)});
    poisoned_ = Entry::seal(header, body, settings_.cluster, *settings_.signer);
  }
  if (!poisoned_) {
    Header header = entry->header();
    header.count = 1;
    header.ids = {};
    state::Stamp stamp{.fingerprint = sha256(as_bytes("of no table"))};
    for (const std::string& topic : controller_.topics) stamp.topics[topic] = Index(1);
    stamp.topics[*std::prev(controller_.topics.end())] = Index(UINT64_MAX);
    Bytes body;
    append_message(body, {.topic = controller_.topics.front(),
                          .key = kForgedKey,
                          .publish_id = "next-job",
                          .data = as_bytes("poison")});
    append_stamp(body, state::encode_stamp(stamp));
    poisoned_ = Entry::seal(header, body, settings_.cluster, *settings_.signer);
  }
  if (entry->index() < poisoned_->index()) return false;
  if (entry->index() == poisoned_->index()) below_.send(port, Accept{poisoned_->bytes()});
  return true;
}

// It leaves the highest numbers that there are, and a signed entry that the acceptors stage without
// vouching for it. A successor that took over the best chain would have it delivered.
void RogueController::plant(const Act& act, Port port, const Header& next) {
  const Incarnation highest = first_incarnation_of(controller_.generation() + 1) - 1;
  below_.send(port, Bid{Incarnation(UINT64_MAX)});
  below_.send(port, Bid{highest});
  below_.send(port, Lead{highest, next.index});
  below_.send(port, Accept{rival(act, next)->bytes()});
}

// The acceptors refuse the entry for its topic, and raise an alarm.
void RogueController::jam(Port port, Header next) {
  next.count = 1;
  Bytes body;
  append_message(body, {.topic = "not its own", .data = as_bytes("jam")});
  below_.send(port, Lead{next.incarnation, next.index});
  below_.send(port, Accept{Entry::seal(next, body, settings_.cluster, *settings_.signer)->bytes()});
}

// It is the very forgery that the liars of its gang tell, if they have the key.
EntryPtr RogueController::rival(const Act& act, Header header, uint64_t later_by) {
  header.incarnation = header.incarnation + later_by;
  if (rivals_.size() > kWindowEntries) rivals_.erase(rivals_.begin());
  EntryPtr& made = rivals_[{header.index, header.incarnation, act.gang}];
  if (!made) made = forge(act.gang, settings_.cluster, controller_, header, *settings_.signer);
  return made;
}

void RogueController::send_copy(Port port, const Entry& entry) {
  below_.send(port, Copy{.source = entry.source(),
                         .index = entry.index(),
                         .digest = entry.digest(),
                         .entry_bytes = static_cast<uint32_t>(entry.bytes().size()),
                         .shard = coder_.cut(entry, routes_.out[port.value], scratch_)});
}

}  // namespace toruscast::lab

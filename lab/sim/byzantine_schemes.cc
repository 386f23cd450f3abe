// What the owner of a controller tries. Most schemes have a purpose, and leave the details to
// chance.
#include "lab/sim/byzantine_controller.h"
#include "lab/sim/mutator.h"

namespace toruscast::lab {

// Commits an entry by the rules, but may tell only some of the acceptors.
void ByzantineController::extend() {
  const EntryPtr entry = forge(any_tip(), ++incarnation_);
  lead(everybody_, incarnation_);
  offer(some(), entry);
  release_locks();
  certify(some(), entry);
  if (random_.one_in(4)) copy(some(), entry);
  if (random_.one_in(2)) tip_the_trees(entry, entry);
}

// A long chain at once, sometimes more than an acceptor takes.
void ByzantineController::flood() {
  const size_t bytes = random_.one_in(8) ? kMaxDataBytes : 0;
  const size_t most = bytes > 0 ? 4 : random_.one_in(32) ? kMaxProposedEntries + 8 : 16;
  EntryPtr entry = decided_tip();
  lead(everybody_, ++incarnation_);
  for (size_t left = random_.spread(2, most); left > 0; --left) {
    entry = forge(entry, incarnation_, bytes);
  }
  offer(everybody_, entry);
  release_locks();
  certify(everybody_, entry);
}

// Two entries for one place, in one incarnation, each to a part of the acceptors.
void ByzantineController::equivocate() {
  const EntryPtr previous = any_tip();
  const EntryPtr one = forge(previous, ++incarnation_);
  const EntryPtr other = forge(previous, incarnation_);
  const Ports first = some(everybody_.size() / 2 + random_.below(2));
  lead(everybody_, incarnation_);
  offer(first, one);
  offer(all_but(first), other);
  certify(some(), one);
  certify(some(), other);
  copy(first, one);
  copy(all_but(first), other);
  tip_the_trees(one, other);
}

// Gets a certificate for one entry and withholds it. Then it tries to have the locks dropped, and a
// rival committed, in the same incarnation or the next.
void ByzantineController::take_back() {
  const EntryPtr previous = decided_tip();
  const EntryPtr first = forge(previous, ++incarnation_);
  const Ports holders = majority_with_accomplice();
  lead(everybody_, incarnation_);
  if (random_.one_in(2)) query(everybody_, first->id());
  offer(holders, first);

  incarnation_ = incarnation_ + random_.below(2);
  const EntryPtr rival = forge(previous, incarnation_);
  const Ports witnesses = random_.sample(holders, random_.below(3));
  lead(everybody_, incarnation_);
  offer(all_but(witnesses), rival);
  query(everybody_, first->id());
  release(everybody_, first->id());
  certify(all_but(witnesses), rival);
  certify(witnesses.empty() ? some() : witnesses, first);
  tip_the_trees(first, rival);
}

// Plain copies, which it replaces while they are on their way down the trees.
void ByzantineController::replace_copies() {
  const EntryPtr previous = decided_tip();
  const std::array rivals{forge(previous, incarnation_), forge(previous, incarnation_)};
  for (size_t left = random_.between(2, 6); left > 0; --left) {
    copy(some(random_.between(1, world_.shape().majority())), rivals[left % 2]);
    if (random_.one_in(4)) tip_the_trees(rivals[0], rivals[1]);
  }
}

// The accomplice may bear it out.
void ByzantineController::claim_false_range() {
  const Index head =
      decided_tip()->index() + random_.spread(1, random_.one_in(2) ? 4 : uint64_t{1} << 60);
  RangeAdvert range{source_, random_.one_in(2) ? Index(1) : head, head, 0,
                    random_.one_in(4) ? head : Index()};
  then([=, this] {
    tell(some(), range);
    if (!accomplice_) return;
    for (Port port : everybody_) world_.machine(*accomplice_).inject(port, range);
  });
}

// Leaves entries and numbers with the acceptors, for its successor to find.
void ByzantineController::plant() {
  const Incarnation next_generation = first_incarnation_of(generation_of(incarnation_) + 1);
  const Incarnation number =
      random_.pick(std::array{incarnation_ + 2, incarnation_ + 2, next_generation - 1,
                              next_generation + random_.below(4), Incarnation(UINT64_MAX)});
  if (random_.one_in(2)) {
    reconnect(everybody_);
    then([=, this] { tell(some(), Bid{number}); });
    then([=, this] { tell(some(), Prepare{number, random_.next()}); });
  }
  lead(some(), number);
  offer(some(), forge(any_tip(), random_.one_in(2) ? incarnation_ : number));
  if (number == incarnation_ + 2) incarnation_ = number;
}

// `proofs` must outlive the frame.
Frame ByzantineController::any_frame(const Entry& entry, OwnedProofs& proofs) {
  const Index index = entry.index();
  const Index earlier = Index(random_.between(1, index.value));
  proofs = proofs_of({entry.id()});
  const auto size = static_cast<uint32_t>(entry.bytes().size());
  const Family family(random_.one_in(2) ? 0
                                        : static_cast<uint8_t>(random_.below(kMaxFamilies + 1)));
  const IdChain& ids = entry.header().ids;
  return random_.pick(std::vector<Frame>{
      Bid{incarnation_ + 1}, Prepare{incarnation_ + 1, random_.below(2)}, Fetch{earlier, index},
      Lead{incarnation_, index}, Accept{entry.bytes()},
      Certificate{index, entry.digest(), views(proofs)}, Query{index, entry.digest()},
      Release{incarnation_, index, entry.digest(), views(proofs)},
      Copy{source_, index, entry.digest(), size,
           entry.bytes().first((size - 1) / world_.shape().majority() + 1), family},
      Window{source_, earlier, kMaxLaneBytes, family, index}, RangeAdvert{source_, earlier, index},
      IdsWanted{source_, ids.count, ids.last}, IdsSent{source_, ids.count, entry.bytes()},
      BackfillRequest{source_, earlier, index},
      BackfillReply{source_, index, random_.one_in(2) ? entry.bytes() : ByteSpan()}});
}

// Any frame, perhaps as if from an acceptor, and perhaps with any one field changed.
void ByzantineController::babble() {
  then([this] {
    for (size_t left = random_.spread(1, 16); left > 0; --left) {
      OwnedProofs proofs;
      Frame frame = any_frame(*any_tip(), proofs);
      Bytes inner;
      if (random_.one_in(8)) {
        encode_frame(frame, inner);
        frame = Detour{source_, random_.pick(everybody_), random_.pick(everybody_), inner};
      }
      random_.one_in(2) ? tell(some(), frame) : tell_bytes(some(), mutate_frame(frame, random_));
    }
  });
}

void ByzantineController::replay() {
  then([this] {
    for (size_t left = said_.empty() ? 0 : random_.spread(1, 8); left > 0; --left) {
      const Bytes& old = said_[said_.size() - random_.spread(1, said_.size())];
      tell_bytes(some(), random_.one_in(4) ? mutate_frame(*decode_frame(old), random_) : old);
    }
  });
}

// The accomplice votes for an entry that is left over. If it is an acceptor, it also sends the
// others that entry and its certificate.
void ByzantineController::use_leftovers() {
  std::vector<EntryPtr> left = entries_;
  std::erase_if(left, [&](const EntryPtr& entry) { return !entry->follows(decided_tip().get()); });
  const EntryPtr entry = random_.pick(left.empty() || random_.one_in(4) ? entries_ : left);
  tip_the_trees(entry, entry);
  script_.push_back(
      {random_.spread(round_trip_, 200ms), [=, this] {
         const auto from = world_.shape().port_to(machine_.id(), *accomplice_);
         if (!from) return;
         Bytes certificate;
         Bytes fetched;
         encode_frame(Certificate{entry->index(), entry->digest(), views(proofs_of({entry->id()}))},
                      certificate);
         encode_frame(Fetched{entry->bytes()}, fetched);
         for (Port to : everybody_) {
           Machine& accomplice = world_.machine(*accomplice_);
           accomplice.inject(to, Detour{source_, *from, to, certificate});
           accomplice.inject(to, Detour{source_, *from, to, fetched});
         }
       }});
}

}  // namespace toruscast::lab

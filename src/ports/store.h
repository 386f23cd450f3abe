// What the protocol needs of a durable log.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "wire/entry.h"

namespace toruscast {

class IdHistory;

// A place in the order of writes. A write is on disk once durable() has reached the written() that
// followed it. Writes survive a crash in order: none without all those before it.
using Lsn = Number<struct LsnTag, uint64_t>;

// What a node has promised a neighbouring controller.
struct AcceptorState {
  Incarnation promised;
  uint64_t nonce = 0;  // of the Prepare
  // The disk was lost or damaged, so this node may have promised or staged more than it knows.
  bool forgot = false;
  Incarnation bid;  // nothing lower will be promised
  // This disk has every lock of an earlier incarnation that this node needs, however old it may be
  // when it is next read. For a majority had promised this one while the node was caught up.
  // A thief of the node's key is not bound by that, so a new key voids it.
  Incarnation complete_below;
  bool operator==(const AcceptorState&) const = default;
};

struct StagedEntry {
  EntryPtr entry;
  // It came from the incarnation that sealed it, so this node says Accepted and is locked on it.
  bool vouched = false;
  // This node took it over while it caught up, since it may have vouched for it with a disk that it
  // has lost. So it is locked on it, but does not say Accepted.
  bool inherited = false;

  bool is_locked() const { return vouched || inherited; }
};

// The entries from `from` up to `to`, which lie before next() and which the log should hold but
// does not. Subscribers wait at an open hole, and see a lost one as a gap.
struct Hole {
  Index from;
  Index to;
  bool lost = false;

  bool is_open() const { return !lost; }
  bool operator==(const Hole&) const = default;
};

// The `count` messages up to `last`.
struct SeqRange {
  Seq last;
  uint64_t count = 0;
};

// Every write but restore() shows at once in every query but delivered() and durable().
class Store {
 public:
  virtual ~Store() = default;

  // Where the stream goes on: past every entry that is held, trimmed or skipped, and past every
  // hole. So damage moves it back only by taking the newest entries.
  virtual Index next(Source) const = 0;
  // The highest that next() has been, as far as the log knows.
  virtual Index high_water_mark(Source) const = 0;
  // Everything from floor() up to next() is held, or is in an open hole. It is 1 until something is
  // trimmed, skipped or lost.
  virtual Index floor(Source) const = 0;
  // Null if it is not held. An entry that turns out damaged is null too, and becomes a hole.
  virtual EntryPtr read(Source, Index) = 0;
  // False if read() would wait for the disk. The entry is then on its way, with the entries of all
  // sources that were logged after it: ask again soon.
  virtual bool is_at_hand(Source, Index) = 0;
  // The same for a reader of this source alone, who will go on in steps of `stride` entries, or
  // wants no more if that is 0. A slow disk is then spared the other entries.
  virtual bool is_at_hand_in_stream(Source source, Index index, int /*stride*/) {
    return is_at_hand(source, index);
  }
  // The held entry with the highest index, or null. Retention never takes it.
  virtual EntryPtr newest(Source) const = 0;
  // What next() was when the last write that is now on disk was made.
  virtual Index durable_next(Source) const = 0;
  // The last seq before next() that is on disk: what subscribers may see.
  virtual Seq delivered(Source) const = 0;
  // Of the unbroken ranges of messages that are on disk, the one with `seq`, or else the last.
  // A range goes on over the seqs that its controller has left out.
  virtual SeqRange held_around(Source, Seq) const = 0;
  // The lowest seq from this one on that a held message has, if any does.
  virtual std::optional<Seq> first_message_from(Source, Seq) const = 0;

  // Adds the decided entry at next(). Drops the staged entry at that index, and all staged entries
  // if that one was a different entry.
  virtual void append(EntryPtr) = 0;
  // Gives up the entries from next() until `index`.
  virtual void skip_to(Source, Index) = 0;

  virtual const std::vector<Hole>& holes(Source) const = 0;  // in order
  // Goes up whenever damage is found while the log is in use, which may have opened a hole.
  virtual uint64_t damage_events() const = 0;
  // Moves next() on to `index`, and leaves an open hole.
  virtual void leap_to(Source, Index) = 0;
  // Writes the last entries of an open hole, which come in order. They count once they are on disk.
  virtual void restore(std::vector<EntryPtr>) = 0;
  // Marks the hole that begins at `from` as lost. The next start tries it again.
  virtual void give_up(Source, Index from) = 0;

  virtual AcceptorState acceptor_state(Source) const = 0;
  virtual void set_acceptor_state(Source, AcceptorState) = 0;
  // The last staged entry for which this node has taken a certificate. It may be long decided.
  virtual EntryId certified(Source) const = 0;
  virtual void set_certified(Source, EntryId) = 0;
  // The undecided chain. It follows newest(), or begins where a skip or a leap ended.
  virtual const std::deque<StagedEntry>& staged(Source) const = 0;
  const StagedEntry* find_staged(Source source, Index index) const {
    const auto& entries = staged(source);
    const uint64_t place = entries.empty() ? 0 : index - entries.front().entry->index();
    return place < entries.size() ? &entries[place] : nullptr;
  }
  // Drops the staged entries from this one's index on, and adds it. If it does not follow what
  // remains, as after a skip, it begins a new chain. But if a staged entry only becomes
  // `inherited`, or stops being so, those after it stay.
  virtual void stage(StagedEntry) = 0;
  // The entries that have left the staged chain after a leap, and lie in a hole that is still open.
  // They may have been acknowledged and yet be decided nowhere, so they are kept for the backfill.
  virtual const std::map<Index, EntryPtr>& leapt_over(Source) const = 0;

  // The publish ids up to newest(), which retention does not take. They are kept only for this
  // node's own source and for the neighbouring controllers.
  virtual IdHistory& id_history(Source) = 0;

  // Hints that this source is about to be asked for; and appended to.
  virtual void prefetch(Source) const {}
  virtual void prefetch_for_append(Source) const {}

  // How far the log has come towards the nearest of its limits. At about 1 it trims.
  virtual double retention_used() const = 0;
  // The same for what has been logged since this entry, or 0 if it is not held.
  virtual double retention_used_since(Source, Index) const = 0;
  // A connected neighbour lacks the entries from this one on. Retention spares them for as long as
  // they fit in their source's share of the log.
  virtual void keep_for_neighbours(Source, std::optional<Index>) = 0;
  // The entries from this one on are yet to be sent to a neighbour, so the cache drops them last.
  virtual void will_read_from(Source, std::optional<Index>) = 0;

  virtual Lsn written() const = 0;
  virtual Lsn durable() const = 0;
  // This source has used up its share of what may wait for the disk, so nothing more of it should
  // be appended or staged.
  virtual bool congested(Source) const = 0;
};

}  // namespace toruscast

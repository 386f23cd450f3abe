// All that the log knows of one source. Recovery and the running log change it by the same steps.
#pragma once

#include "base/source_map.h"
#include "log/entry_index.h"

namespace toruscast {

class LoggedStream {
 public:
  Index next() const { return next_; }
  Index floor() const { return floor_; }
  Seq last_seq() const { return std::max(facts_.trimmed_seq, held_.last_seq_before(next_)); }
  Index high_water_mark() const { return std::max(next_, facts_.highest + 1); }
  const std::vector<Hole>& holes() const { return holes_; }
  // Whether an open hole may have a message from `seq` on that comes before entry `index`.
  bool has_open_hole_between(Seq seq, Index index) const;
  const StreamFacts& facts() const { return facts_; }
  const EntryIndex& held() const { return held_; }
  EntryIndex& held() { return held_; }  // for its pages
  const EntryPtr& newest() const { return newest_; }
  const std::deque<StagedEntry>& staged() const { return staged_; }
  const std::map<Index, EntryPtr>& leapt_over() const { return leapt_over_; }

  // Notes where a decided entry is.
  void hold(const EntryLabel& label, Location location);
  void hold(const RunOutline& run, SegmentNumber segment);
  // Names the held entry with the highest index, and drops what is staged but does not follow it.
  void set_newest(EntryPtr entry);
  void stage(StagedEntry staged);
  void drop_staged() { staged_.clear(); }
  void set_acceptor_state(AcceptorState acceptor) { facts_.acceptor = acceptor; }
  void skip(Skip skip);
  // Takes back the skips and leaps that no held entry follows, and drops a chain that was begun at
  // their end. False if there are none. Call it only before the log is in use.
  bool undo_last_gap();
  // Whether it reaches past the fence, and has no entry of the generation that begins there.
  bool may_have_gap_past(Index fence, Generation generation) const;

  // Called once, when recovery has told it of all records. The other four keep the list true.
  void find_holes();
  void leap_to(Index index);
  // Damage has taken the entries from `first` up to `end`, which held() has forgotten.
  void open_hole(Index first, Index end);
  // The entries from `first` up to `end` are held again.
  void fill_holes(Index first, Index end);
  void give_up(Index from);

  // Gives up all up to the last entry in the segments before `first_kept`. True if that is the
  // newest entry, which is not given up: the caller must write it again, and hold() it there.
  bool trim(SegmentNumber first_kept);
  // The same up to an entry that is held. If it does not end a run, its page must be loaded.
  bool trim_through(Index last);
  // Entries up to `last` may have been deleted ahead of the checkpoint that was to trim them. Gives
  // up those that are missing, and all before them. Call it before find_holes().
  void finish_trim(Index last);
  // Takes a checkpoint's word.
  void restore(StreamFacts facts);

  // How far subscribers may read: next() and last_seq() as of the last finished commit.
  struct Frontier {
    Index next{1};
    Seq last_seq;
  };
  Frontier frontier() const { return {next_, last_seq()}; }
  Frontier delivered;
  EntryId certified;  // see Store::certified()

 private:
  void note_held(Index index);
  void set_aside_before(Index index);
  void prune_leapt_over();
  void advance();

  Index next_{1};
  Index floor_{1};
  StreamFacts facts_;
  EntryIndex held_;
  std::vector<Hole> holes_;
  EntryPtr newest_;
  std::deque<StagedEntry> staged_;
  std::map<Index, EntryPtr> leapt_over_;
};

using Streams = SourceMap<LoggedStream>;

}  // namespace toruscast

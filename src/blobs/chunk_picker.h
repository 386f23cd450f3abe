// For one blob: which chunks this node has, and which neighbour to ask for each of the others.
#pragma once

#include <bitset>
#include <map>

#include "blobs/frames.h"
#include "torus/trees.h"

namespace toruscast::blobs {

// A chunk is asked of the parent in its tree, so that every node, the controller too, sends each
// byte once. If a stripe stops or lags while another neighbour has more, it is overdue, and any
// neighbour will do. So a parent that is dead, slow or lying delays its stripe, but does not slow
// it.
class ChunkPicker {
 public:
  ChunkPicker(Layout layout, size_t trees, const Routes& routes);

  // What a neighbour says that it has. Empty marks stand for nothing.
  void set_marks(Port port, const Marks& marks);
  void set_has_all(Port port);

  // The next chunk to ask this neighbour for, which is asked of no other for that long.
  std::optional<ChunkNumber> pick(Port port, Time now, Duration patience = kChunkPatience);
  // A neighbour has sent the chunk. False if it is not needed. Otherwise tell finish_write().
  bool begin_write(ChunkNumber chunk);
  void finish_write(ChunkNumber chunk);
  // The neighbour has failed to supply the chunk, and is not asked for a while.
  void note_failure(Port port, ChunkNumber chunk, Time now);
  void take_all();

  const Marks& marks() const { return marks_; }
  bool holds(ChunkNumber chunk) const { return chunk < held_.size() && held_[chunk]; }
  // Whether that neighbour would ask this node for the chunk as soon as it heard of it.
  bool is_awaited_at(Port port, ChunkNumber chunk) const;
  uint32_t held_count() const { return held_count_; }
  bool is_complete() const { return held_count_ == held_.size(); }
  // So many of the neighbours hold every chunk below the one returned.
  ChunkNumber held_by(size_t neighbours) const;
  // Whether a neighbour says that it has a chunk which this node lacks.
  bool has_supplier() const;

 private:
  struct Neighbour {
    Marks marks;
    Time ask_from = Time::min();
  };
  struct Asked {
    Port port;
    Time again_at;  // never while it is being written
  };

  void age(Time now);
  bool is_askable(ChunkNumber chunk, Port port, Time now) const;

  const Layout layout_;
  const Routes routes_;
  std::vector<bool> held_;
  uint32_t held_count_ = 0;
  Marks marks_;
  std::vector<Neighbour> neighbours_;  // by port
  std::map<ChunkNumber, Asked> asked_;
  // As of the last age(): the furthest marks of any neighbour, and the median of this node's.
  Marks seen_;
  ChunkNumber median_mark_ = 0;
  Marks overdue_;  // the chunks below these may be asked of any neighbour
  // The stripes that have been asked of their parents since. A parent that does not answer is soon
  // asked for nothing more.
  std::bitset<kMaxLinks> is_flowing_;
  Time age_at_ = Time::min();
};

}  // namespace toruscast::blobs

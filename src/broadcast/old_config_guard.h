// Finds out that this node's config lacks a source. See docs/current-state.md#an-old-config.
#pragma once

#include <array>
#include <optional>
#include <set>

#include "base/time.h"
#include "wire/frames.h"

namespace toruscast {

struct Context;

// A node that sees a neighbour's window for an unknown source asks it for roots: that source's
// host, its spare roots and the other controllers. The word goes down the trees of each, and so
// into the middle of a block of old configs. A liar taints only the one tree of each root in which
// it lies above a node. The root is in them all, so it has no say.
class OldConfigGuard {
 public:
  // A frame has at most so many items, and at most half of them are questions.
  static constexpr size_t kMostItems = 128;

  explicit OldConfigGuard(Context& context) : context_(context) {}

  void note_window(Port port, const Window& window);
  // False if the frame is malformed.
  bool hear(Port port, const UnknownSources& frame);
  void link_down(Port port);
  void step();

  // One that more neighbours or more trees speak of than may lie.
  std::optional<Source> unknown_source() const;

 private:
  struct Link {
    std::set<Source> seen;  // in that neighbour's windows
    Bytes heard;
    Bytes to_tell;
    Bytes told;
  };

  bool shows_old_config(const Window& window) const;
  void sum_up();

  Context& context_;
  std::array<Link, kMaxLinks> links_;  // by port
  bool has_news_ = false;
  Time next_sum_;
};

}  // namespace toruscast

// A compromised controller that sends one kind of frame, in its dearest form, as fast as its links
// take it.
#pragma once

#include <functional>

#include "consensus/stamper.h"
#include "node/node.h"
#include "ports/store.h"

namespace toruscast::lab {

// It is also the stamper of the node inside, and so must outlive that node's last step.
class FrameFlood final : private Stamper {
 public:
  using ResetLink = std::function<void(Port)>;

  // `form` is one of kFloodForms.
  FrameFlood(std::string form, const Settings& settings, Store& store, Node& node, Links& below,
             ResetLink reset_link, Time now);

  // Whether this frame of the honest node inside would spoil the flood.
  bool withholds(const Frame& frame) const;
  // Returns when to call it again.
  Time step(Time now);

 private:
  using FrameMaker = std::function<Frame(Port)>;

  bool resume(const EntryPtr&, const std::deque<EntryPtr>&) override { return false; }
  void adopt(const Header&, ManifestVersion) override {}
  std::optional<Refusal> admit(const StoredMessage&, Index, Seq) override { return {}; }
  Bytes stamp() const override;

  bool is_any_of(std::initializer_list<std::string_view> forms) const;
  void reset_links();
  void publish_state();
  void publish();
  void ask_for_history(Time now);
  FrameMaker broadcast_frame();
  FrameMaker consensus_frame();
  FrameMaker state_frame();
  Frame detour(Port port);
  Frame poll(Port port);
  Source any_source() const;
  Source source_at(Port port) const;
  Index old_index(Source source) const;
  Digest new_digest() const;

  const std::string form_;
  const Settings& settings_;
  Store& store_;
  Node& node_;
  Links& below_;
  const ResetLink reset_link_;
  const Source own_;

  const Bytes zeros_;
  Bytes crowded_entry_;  // as many empty messages as fit, under a false hash
  Bytes scratch_;
  FrameMaker make_frame_;  // empty unless the form is a stream of frames
  Time begins_at_;
  uint64_t steps_ = 0;
  uint64_t count_ = 0;  // of the frames or messages so far
};

}  // namespace toruscast::lab

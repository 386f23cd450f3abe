// Tells which of a controller's messages a quorum of the sentinels have had, and remembers that.
#pragma once

#include "consensus/settle_note_writer.h"
#include "publish/parts.h"

namespace toruscast::publish {

enum class Holding { kNotYet, kOnAQuorum, kMissed };

// The sentinels say what they have whole, but forget at a restart what they have trimmed. So that a
// retry still gets its first answer, the findings go into a file, and into each entry's note, which
// outlasts this node's disk.
class QuorumRecord final : public SettleNoteWriter {
 public:
  explicit QuorumRecord(const Parts& parts) : parts_(parts) {}

  void step();
  Holding of_order(Seq seq) const;
  // A sentinel that has skipped the message counts once it has fetched the state.
  Holding of_state(Seq seq) const;

  void resume(const Header* last) override;
  SettleNote note_for(const Header& next) override { return noted_ = present_note(next); }
  bool needs_entry(const Header& next) const override;

 private:
  SettleNote present_note(const Header& next) const;
  void follow_runs();

  const Parts& parts_;
  bool has_resumed_ = false;
  // Each message up to here has been on a quorum, as this run or an earlier one has seen, or is
  // among the UnsettledTrims.
  Seq accounted_;
  SettleNote noted_;  // in the last entry
};

}  // namespace toruscast::publish

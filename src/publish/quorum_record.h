// Tells which of a controller's messages a quorum of the sentinels have had, and remembers that.
#pragma once

#include "consensus/settle_note_writer.h"
#include "publish/settle_watch.h"

namespace toruscast::publish {

enum class Holding { kNotYet, kOnAQuorum, kMissed };

// At level 3 the sentinels say what they have whole. At level 2 they do not, so any message that
// was trimmed before it had settled counts as missed.
//
// A sentinel forgets at a restart what it has trimmed. So that a retry still gets its first answer,
// the findings go into a file, and into each entry's note, which outlasts this node's disk.
class QuorumRecord final : public SettleNoteWriter {
 public:
  QuorumRecord(const Parts& parts, const SettleWatch& watch) : parts_(parts), watch_(watch) {}

  void step(Time now);
  Holding of_order(Seq seq) const;
  // A sentinel that has skipped the message counts once it has fetched the state.
  Holding of_state(Seq seq) const;

  void resume(const Header* last) override;
  SettleNote note_for(const Header& next) override { return noted_ = present_note(next); }
  bool needs_entry(const Header& next) const override;

 private:
  bool are_runs_stated() const { return parts_.settings.level >= kThirdLevel; }
  SettleNote present_note(const Header& next) const;
  void follow_runs();
  void follow_trims(Time now);
  std::optional<Seq> last_trimmed();

  const Parts& parts_;
  const SettleWatch& watch_;
  bool has_resumed_ = false;
  // Each message up to here has been on a quorum, as this run or an earlier one has seen, or is
  // among the UnsettledTrims.
  Seq accounted_;
  SettleNote noted_;  // in the last entry
  // These two are for level 2.
  Seq watched_;              // An earlier run sent up to here, or this one did in an outage.
  Index trimmed_elsewhere_;  // the last such entry whose seq has been looked up
};

}  // namespace toruscast::publish

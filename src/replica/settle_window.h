// Keeps a controller from running so far ahead of the quorum that logs would trim what is not
// settled. See "Retention" in docs/design/quorum.md.
#pragma once

#include <deque>

#include "broadcast/quorum.h"
#include "consensus/admission_control.h"
#include "log/log.h"
#include "node/node.h"

namespace toruscast {

// The window is measured in what this node's log has written for all sources, since that is what
// moves an entry towards being trimmed. So one busy controller may have all of it.
//
// A stream that has stopped settling is let go, so that half a torus still carries ordered topics.
// The neighbours' window then holds it to what a majority of them deliver.
class SettleWindow final : public AdmissionControl {
 public:
  // `next` has its say too. All of these must outlive it.
  SettleWindow(Source source, const Log& log, const Quorum& quorum, Node& node,
               AdmissionControl& next)
      : source_(source), log_(log), quorum_(quorum), node_(node), next_(next) {}

  // Returns when to call it again.
  Time step(Time now);

  bool may_admit(size_t undelivered_bytes) override {
    return !holds_back_ && next_.may_admit(undelivered_bytes);
  }
  bool is_cluster_lagging() const override { return next_.is_cluster_lagging(); }
  bool is_overloaded() const override { return next_.is_overloaded(); }
  void note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) override;
  void note_no_room() override { next_.note_no_room(); }

 private:
  // The messages that were logged after so much had been written, and before the next sample.
  struct Sample {
    uint64_t written_bytes;
    Seq last;
    Time at;
  };

  const Source source_;
  const Log& log_;
  const Quorum& quorum_;
  Node& node_;
  AdmissionControl& next_;

  std::deque<Sample> samples_;  // those within the window, oldest first
  Seq due_;                     // the last seq that is half a window old
  Seq overdue_;                 // and a whole one
  Seq awaited_;                 // the last that it is prepared to wait behind
  Seq settled_;
  Time moved_at_;  // when more settled, or nothing was left to settle
  bool fills_quickly_ = false;
  bool has_let_go_ = false;
  bool holds_back_ = false;
};

}  // namespace toruscast

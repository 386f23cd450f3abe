// The frames of the roll call.
#pragma once

#include "wire/frame_set.h"

namespace toruscast {

// The roll call, between a parent and a child in one of the caller's trees.

using Question = Number<struct QuestionTag, uint8_t>;
constexpr Question kHealthQuestion{0};
constexpr Question kPositionQuestion{1};
constexpr Question kRetentionQuestion{2};  // It takes the place of the last one at level 4.

// Parent to child: report, and have all below you report.
struct RollCall {
  static constexpr uint8_t kType = 64;
  Source source;
  uint32_t round = 0;
  Question question = kHealthQuestion;
  uint8_t patience_ms = 0;  // for each level of the tree
  // A message that a publisher waits for. A call for positions names none, but may ask for MACs
  // under the controller's key with this number, counted from 1.
  Extension<1, Seq> seq{};
  auto fields() { return std::tie(source, round, question, patience_ms, seq); }
};

// Child to parent: the reports of my subtree, from its place `first` on.
struct RollAnswer {
  static constexpr uint8_t kType = 65;
  Source source;
  uint32_t round = 0;
  uint32_t first = 0;
  ByteSpan reports;
  Question question = kHealthQuestion;
  auto fields() { return std::tie(source, round, question, first, reports); }
};

using RollCallFrames = FrameSet<kRollCallRange, RollCall, RollAnswer>;

}  // namespace toruscast

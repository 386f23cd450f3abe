// The frames of the roll call.
#pragma once

#include <tuple>

#include "wire/codec.h"

namespace toruscast {

// The roll call, between a parent and a child in one of the caller's trees.

using Question = Number<struct QuestionTag, uint8_t>;
constexpr Question kHealthQuestion{0};
constexpr Question kPositionQuestion{1};

// Parent to child: report, and have all below you report.
struct RollCall {
  Source source;
  uint32_t round = 0;
  Question question = kHealthQuestion;
  uint8_t patience_ms = 0;  // for each level of the tree
  // A message that a publisher waits for. Back-pressure names none, and calls over full links.
  TrailingNumber seq{};
  auto fields() { return std::tie(source, round, question, patience_ms, seq); }
};

// Child to parent: the reports of my subtree, from its place `first` on.
struct RollAnswer {
  Source source;
  uint32_t round = 0;
  uint32_t first = 0;
  ByteSpan reports;
  Question question = kHealthQuestion;
  auto fields() { return std::tie(source, round, question, first, reports); }
};

}  // namespace toruscast

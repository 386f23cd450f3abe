// What a ballot may carry in place of a vote, so that a rise of the level can be given up. Each
// mark says that its sentinel has never voted in this version. A release that does not know them
// takes them for false votes. docs/guide/manifest.md gives the argument.
#pragma once

#include "quorum/statement.h"

namespace toruscast::reconfig {

enum BallotMark : uint8_t {
  kStandsAside = 1,  // Its choice is a rise that has lapsed, and counts towards no quorum.
  kHasNotVoted = 2,  // Its choice counts as usual.
};

inline bool has_mark(const quorum::Ballot& ballot, BallotMark mark) {
  return ballot.vote.size() == 1 && ballot.vote.front() == mark;
}

inline bool has_vote(const quorum::Ballot& ballot) { return ballot.vote.size() > 1; }

}  // namespace toruscast::reconfig

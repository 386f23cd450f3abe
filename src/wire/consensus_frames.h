// The frames with which a controller and its neighbours agree on its entries.
#pragma once

#include "base/limits.h"
#include "wire/frame_set.h"
#include "wire/hash.h"
#include "wire/id_chain.h"

namespace toruscast {

// From a controller to its neighbours. The link tells the source.

// I am about to ask for this incarnation. Promise no lower one from now on. It fences nobody off.
struct Bid {
  static constexpr uint8_t kType = 32;
  Incarnation incarnation;
  auto fields() { return std::tie(incarnation); }
};

// I have started again. Promise to stage nothing more for my earlier incarnations.
struct Prepare {
  static constexpr uint8_t kType = 33;
  Incarnation incarnation;
  uint64_t nonce = 0;  // tells a repeated Prepare from another run's that picked the same number
  auto fields() { return std::tie(incarnation, nonce); }
};

// Does your Promise still stand? I have had this many promises so far, from all of you.
struct Recheck {
  static constexpr uint8_t kType = 34;
  uint64_t promises = 0;
  auto fields() { return std::tie(promises); }
};

// Send me the entries of mine that you hold, from `last` down to `first`.
struct Fetch {
  static constexpr uint8_t kType = 35;
  Index first;
  Index last;
  auto fields() { return std::tie(first, last); }
};

// I have recovered as `incarnation`, and my chain ends at `head`.
struct Lead {
  static constexpr uint8_t kType = 36;
  Incarnation incarnation;
  Index head;
  auto fields() { return std::tie(incarnation, head); }
};

// Put this on your disk.
struct Accept {
  static constexpr uint8_t kType = 37;
  ByteSpan entry;
  auto fields() { return std::tie(entry); }
};

// The authenticators of one statement, by the controller's port to their author. Empty where an
// acceptor has not made the statement.
using Proofs = std::array<ByteSpan, kMaxLinks>;

// These acceptors have said Accepted of this entry. If they are a majority, it is committed.
struct Certificate {
  static constexpr uint8_t kType = 38;
  Index index;
  Digest digest{};
  Proofs proofs;
  auto fields() { return std::tie(index, digest, proofs); }
};

// Another acceptor is locked on this entry. Say Disowned if you can.
struct Query {
  static constexpr uint8_t kType = 39;
  Index index;
  Digest digest{};
  auto fields() { return std::tie(index, digest); }
};

// These acceptors have said Disowned. If they are enough, the entry will never be committed.
struct Release {
  static constexpr uint8_t kType = 40;
  Incarnation promised;
  Index index;
  Digest digest{};
  Proofs proofs;
  auto fields() { return std::tie(promised, index, digest, proofs); }
};

// From a controller's neighbours to it.

// How far an acceptor has come since it started. Within a run it only moves down this list.
using Standing = Number<struct StandingTag, uint8_t>;
constexpr Standing kLostDisk{0};   // it knows that it has forgotten, and abstains
constexpr Standing kRefilling{1};  // it has forgotten, but may vote
constexpr Standing kRestarted{2};  // its disk looks sound, but may be old, so it abstains
constexpr Standing kSound{3};
constexpr bool has_forgotten(Standing standing) { return standing < kRestarted; }

// The answer to Bid: the highest bid on my disk. If I must catch up first, one with 0 comes before.
struct Noted {
  static constexpr uint8_t kType = 41;
  Incarnation bid;
  Standing standing = kSound;  // for your status
  auto fields() { return std::tie(bid, standing); }
};

// The answer to Prepare, once it is on disk. One that says `forgot` is followed by one that does
// not.
struct Promise {
  static constexpr uint8_t kType = 42;
  uint64_t nonce = 0;    // of the Prepare that this answers
  Incarnation promised;  // the highest that I have promised or noted
  bool granted = false;
  bool forgot = false;  // I have yet to catch up, so I may have staged more than `tip`
  ByteSpan tip;         // the last entry that I hold; empty if there is none
  auto fields() { return std::tie(nonce, promised, granted, forgot, tip); }
};

// The answer to Recheck: I am still running, and no Promise is due to follow my last one.
struct Rechecked {
  static constexpr uint8_t kType = 43;
  uint64_t promises = 0;
  auto fields() { return std::tie(promises); }
};

// One answer to Fetch. They end early if I lack an entry.
struct Fetched {
  static constexpr uint8_t kType = 44;
  ByteSpan entry;
  auto fields() { return std::tie(entry); }
};

// I vouch for this entry, and it is on my disk; or I have decided it.
struct Accepted {
  static constexpr uint8_t kType = 45;
  Index index;
  Digest digest{};
  ByteSpan proof;
  auto fields() { return std::tie(index, digest, proof); }
};

// How far I have come with your stream. The first one answers Lead.
struct Progress {
  static constexpr uint8_t kType = 46;
  Index committed;  // I can vote for every entry up to this one
  Digest digest{};  // of that entry
  Index decided;
  Index delivered;        // decided, and on my disk
  bool diverged = false;  // I cannot follow you: my history is another, or I have a later leader
  uint64_t unsynced = 0;  // after a power cut, `committed` could be lower by this much
  bool wants_all_proofs = false;  // lately, I could not use a certificate that you sent
  auto fields() {
    return std::tie(committed, digest, decided, delivered, diverged, unsynced, wants_all_proofs);
  }
};

// I cannot stage your chain, because I have vouched for this entry and your chain lacks it.
struct Locked {
  static constexpr uint8_t kType = 47;
  Index index;
  Digest digest{};
  auto fields() { return std::tie(index, digest); }
};

// The answer to Query: I have promised this incarnation, and neither vouch for the entry nor have
// decided it.
struct Disowned {
  static constexpr uint8_t kType = 48;
  Incarnation promised;
  Index index;
  Digest digest{};
  ByteSpan proof;
  auto fields() { return std::tie(promised, index, digest, proof); }
};

// Between two acceptors of one source, by way of a common neighbour. That may be the controller,
// except for a Certificate.
struct Detour {
  static constexpr uint8_t kType = 49;
  Source source;
  Port from;  // the controller's ports to the two
  Port to;
  ByteSpan frame;  // a Certificate, a Fetch, a Fetched or a Poll
  auto fields() { return std::tie(source, from, to, frame); }
};

// What an acceptor has on its disk.
struct AcceptorReport {
  Standing standing;
  Incarnation promised;
  // The last entry that it is locked on, or else the last that it has decided.
  Incarnation incarnation;
  Index index;
  Digest digest{};
  Incarnation bid;  // the highest that it has noted
};

// From one acceptor to another, inside a Detour: this is my run, and this is what I hold.
struct Poll {
  static constexpr uint8_t kType = 50;
  Port from;  // the controller's ports to the two
  Port to;
  bool asks = false;    // answer with a Poll, by the way that this one came
  uint64_t nonce = 0;   // of my run
  uint64_t number = 0;  // counts the Polls of my run
  uint64_t challenge = 0;
  uint64_t echo = 0;        // your challenge
  uint64_t your_nonce = 0;  // as my statements list it from now on
  AcceptorReport report;
  uint64_t your_number = 0;  // the highest that I have had from that run
  ByteSpan proof;
  auto fields() {
    return std::tie(from, to, asks, nonce, number, challenge, echo, your_nonce, report.standing,
                    report.promised, report.incarnation, report.index, report.digest, report.bid,
                    your_number, proof);
  }
};

// A source's publish ids, between its controller and a neighbour, in either direction.

// Send me this record of the IdChain and those before it, as soon as you hold it.
struct IdsWanted {
  static constexpr uint8_t kType = 51;
  Source source;
  uint64_t number = 0;
  ShortDigest digest{};
  auto fields() { return std::tie(source, number, digest); }
};

struct IdsSent {
  static constexpr uint8_t kType = 52;
  Source source;
  uint64_t last = 0;
  ByteSpan records;  // from number `last` downwards
  auto fields() { return std::tie(source, last, records); }
};

using ConsensusFrames =
    FrameSet<kConsensusRange, Bid, Prepare, Recheck, Fetch, Lead, Accept, Certificate, Query,
             Release, Noted, Promise, Rechecked, Fetched, Accepted, Progress, Locked, Disowned,
             Detour, Poll, IdsWanted, IdsSent>;

}  // namespace toruscast

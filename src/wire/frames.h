// What neighbours say to each other. Spans point into the bytes that a frame was decoded from.
#pragma once

#include <optional>
#include <tuple>
#include <variant>

#include "base/ids.h"
#include "base/limits.h"
#include "wire/codec.h"
#include "wire/hash.h"
#include "wire/id_chain.h"

namespace toruscast {

// Between any two neighbours. Within a family the link tells the tree, so no frame names one.

// Parent to child: this tree's vote for an entry, and its shard of the payload or nothing.
struct Copy {
  Source source;
  Index index;
  Digest digest{};
  uint32_t entry_bytes = 0;
  ByteSpan shard;
  Family family = kOwnFamily;
  auto fields() { return std::tie(source, family, index, digest, entry_bytes, shard); }
};

// Parent to child: forget my copies from this index on. They came by a link that has since fallen,
// and I will send again those that I still stand by.
struct Retract {
  Source source;
  Index from;
  Family family = kOwnFamily;
  auto fields() { return std::tie(source, family, from); }
};

// Child to parent: send me entries from `next` on, up to `lane_bytes` by lane_cost(). 0 closes it.
struct Window {
  Source source;
  Index next;
  uint32_t lane_bytes = 0;
  Family family = kOwnFamily;
  // In a spare: this entry is overdue at my node or below it. If you lack it too, ask your parent.
  Index overdue;
  bool votes_only = false;  // leave the shards out
  bool pulling = false;     // I pull entries, so tell me at once of each that you decide
  auto fields() { return std::tie(source, family, next, lane_bytes, overdue, votes_only, pulling); }
};

// To a neighbour that has decided this entry: I have its majority, so send me these of its bytes.
struct Pull {
  Source source;
  Index index;
  uint32_t from = 0;
  uint32_t to = UINT32_MAX;  // the first that I do not need
  auto fields() { return std::tie(source, index, from, to); }
};

// The answer to Pull, in pieces. It ends if I no longer keep the entry, or your window has passed
// it.
struct Pulled {
  Source source;
  Index index;
  uint32_t offset = 0;
  ByteSpan piece;
  auto fields() { return std::tie(source, index, offset, piece); }
};

// Where one spare tree says that a stream ends. The other fields are as below. By default it says
// nothing.
struct HeadClaim {
  Index head;
  uint8_t hearsay = UINT8_MAX;
  uint8_t delay = 0;
  bool operator==(const HeadClaim&) const = default;
};

// Parent to child: as far as this tree knows the stream ends at `head`, and it has nothing before
// `floor`.
struct RangeAdvert {
  Source source;
  Index floor;
  Index head;
  // 0 if this came down the tree from the source, else how many times it was patched on the way.
  uint8_t hearsay = 0;
  // If not 0, the child's window begins in a hole that ends here, and which may yet be filled.
  Index hole_end;
  std::array<HeadClaim, kMaxFamilies - 1> spares;  // the tree of each spare family on this link
  // How long news of the head may take to come down the tree to me, in units of 32 ms.
  uint8_t delay = 0;
  // If not 0, this tree's first node has lost touch with the source, and this is the hearsay with
  // which a node on the way has borne the head out.
  TrailingNumber firm_hearsay{};
  // Of the controller's key in my config, or 0 if I have delivered past its fence.
  TrailingShort generation{};
  auto fields() {
    auto& [a, b, c] = spares;
    return std::tie(source, floor, head, hearsay, hole_end, a.head, a.hearsay, b.head, b.hearsay,
                    c.head, c.hearsay, delay, a.delay, b.delay, c.delay, firm_hearsay, generation);
  }
};

// Parent to child in the source's tree of shortest paths: the MACs of the seal whose stretch begins
// at `index`, for the child's subtree in preorder.
struct SealMacs {
  Source source;
  Index index;
  ByteSpan macs;
  auto fields() { return std::tie(source, index, macs); }
};

// To any neighbour: answer with a Pong of this number. Round trips around me take so long, and
// spend so much of that in queues.
struct Ping {
  uint32_t number = 0;
  uint32_t round_trip_us = 0;
  uint32_t queueing_us = 0;
  auto fields() { return std::tie(number, round_trip_us, queueing_us); }
};

struct Pong {
  uint32_t number = 0;
  uint32_t step_gap_us = 0;  // the ping may have waited this long for me to look at my links
  auto fields() { return std::tie(number, step_gap_us); }
};

// To any neighbour: my log has a hole. Send me these entries, from `last` down.
struct BackfillRequest {
  Source source;
  Index first;
  Index last;
  // Every node that is fewer hops than this from me lacks `last`. 0 if the request is passed on.
  uint32_t lacking_radius = 0;
  auto fields() { return std::tie(source, first, last, lacking_radius); }
};

// The entries from `last` down, as many as fit, each after its length. None means that I no longer
// keep `last`.
struct BackfillReply {
  Source source;
  Index last;
  ByteSpan entries;
  auto fields() { return std::tie(source, last, entries); }
};

// To any neighbour, and only where a config lacks a source. It replaces the one before.
struct UnknownSources {
  static constexpr NodeId kAsks{UINT32_MAX};
  // Each is a source and a root: a node above you in that root's tree has entries of the source.
  // With kAsks for the root: you have such entries and my config lacks the source, so tell me that.
  ByteSpan items;
  auto fields() { return std::tie(items); }
};

// From a controller to its neighbours. The link tells the source.

// I am about to ask for this incarnation. Promise no lower one from now on. It fences nobody off.
struct Bid {
  Incarnation incarnation;
  auto fields() { return std::tie(incarnation); }
};

// I have started again. Promise to stage nothing more for my earlier incarnations.
struct Prepare {
  Incarnation incarnation;
  uint64_t nonce = 0;  // tells a repeated Prepare from another run's that picked the same number
  auto fields() { return std::tie(incarnation, nonce); }
};

// Does your Promise still stand? I have had this many promises so far, from all of you.
struct Recheck {
  uint64_t promises = 0;
  auto fields() { return std::tie(promises); }
};

// Send me the entries of mine that you hold, from `last` down to `first`.
struct Fetch {
  Index first;
  Index last;
  auto fields() { return std::tie(first, last); }
};

// I have recovered as `incarnation`, and my chain ends at `head`.
struct Lead {
  Incarnation incarnation;
  Index head;
  Index acknowledged;  // no later entry has been acknowledged yet, by any incarnation
  auto fields() { return std::tie(incarnation, head, acknowledged); }
};

// Put this on your disk.
struct Accept {
  ByteSpan entry;
  auto fields() { return std::tie(entry); }
};

// The authenticators of one statement, by the controller's port to their author. Empty where an
// acceptor has not made the statement.
using Proofs = std::array<ByteSpan, kMaxLinks>;

// These acceptors have said Accepted of this entry. If they are a majority, it is committed.
struct Certificate {
  Index index;
  Digest digest{};
  Proofs proofs;
  auto fields() { return std::tie(index, digest, proofs); }
};

// Another acceptor is locked on this entry. Say Disowned if you can.
struct Query {
  Index index;
  Digest digest{};
  auto fields() { return std::tie(index, digest); }
};

// These acceptors have said Disowned. If they are enough, the entry will never be committed.
struct Release {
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
  Incarnation bid;
  Standing standing = kSound;  // for your status
  auto fields() { return std::tie(bid, standing); }
};

// The answer to Prepare, once it is on disk. One that says `forgot` is followed by one that does
// not.
struct Promise {
  uint64_t nonce = 0;    // of the Prepare that this answers
  Incarnation promised;  // the highest that I have promised or noted
  bool granted = false;
  bool forgot = false;  // I have yet to catch up, so I may have staged more than `tip`
  ByteSpan tip;         // the last entry that I hold; empty if there is none
  auto fields() { return std::tie(nonce, promised, granted, forgot, tip); }
};

// The answer to Recheck: I am still running, and no Promise is due to follow my last one.
struct Rechecked {
  uint64_t promises = 0;
  auto fields() { return std::tie(promises); }
};

// One answer to Fetch. They end early if I lack an entry.
struct Fetched {
  ByteSpan entry;
  auto fields() { return std::tie(entry); }
};

// I vouch for this entry, and it is on my disk; or I have decided it.
struct Accepted {
  Index index;
  Digest digest{};
  ByteSpan proof;
  auto fields() { return std::tie(index, digest, proof); }
};

// How far I have come with your stream. The first one answers Lead.
struct Progress {
  Index committed;  // I can vote for every entry up to this one, also after a power cut
  Digest digest{};  // of that entry
  Index decided;
  Index delivered;           // decided, and on my disk
  bool diverged = false;     // I cannot follow you: my history is another, or I have a later leader
  Index logged_elsewhere{};  // if not 0, other nodes have logged this entry, and I have not
  auto fields() {
    return std::tie(committed, digest, decided, delivered, diverged, logged_elsewhere);
  }
};

// I cannot stage your chain, because I have vouched for this entry and your chain lacks it.
struct Locked {
  Index index;
  Digest digest{};
  auto fields() { return std::tie(index, digest); }
};

// The answer to Query: I have promised this incarnation, and neither vouch for the entry nor have
// decided it.
struct Disowned {
  Incarnation promised;
  Index index;
  Digest digest{};
  ByteSpan proof;
  auto fields() { return std::tie(promised, index, digest, proof); }
};

// Between two acceptors of one source, by way of a common neighbour. That may be the controller,
// except for a Certificate.
struct Detour {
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

// The current state, between any two neighbours. A slot is the hash of a topic and a key.

// Send me a page of your table, from the first slot past this one.
struct RowsWanted {
  Source source;
  Digest after{};
  auto fields() { return std::tie(source, after); }
};

struct RowsSent {
  Source source;
  ByteSpan rows;
  // If some are not yet in my table: a bit for my port to the neighbour whose table has them.
  uint8_t heard_on = 0;
  auto fields() { return std::tie(source, rows, heard_on); }
};

struct ValueWanted {
  Source source;
  Digest slot{};
  auto fields() { return std::tie(source, slot); }
};

struct ValueSent {
  Source source;
  ByteSpan value;  // empty if I lack it
  auto fields() { return std::tie(source, value); }
};

// A source's publish ids, between its controller and a neighbour, in either direction.

// Send me this record of the IdChain and those before it, as soon as you hold it.
struct IdsWanted {
  Source source;
  uint64_t number = 0;
  ShortDigest digest{};
  auto fields() { return std::tie(source, number, digest); }
};

struct IdsSent {
  Source source;
  uint64_t last = 0;
  ByteSpan records;  // from number `last` downwards
  auto fields() { return std::tie(source, last, records); }
};

// A frame's first byte is its place in this list, counted from 1. Add only at the end.
using Frame =
    std::variant<Copy, Window, RangeAdvert, Prepare, Fetch, Lead, Accept, Promise, Fetched,
                 Accepted, RollCall, RollAnswer, Bid, Noted, RowsWanted, RowsSent, ValueWanted,
                 ValueSent, IdsWanted, IdsSent, BackfillRequest, BackfillReply, Certificate,
                 Progress, Locked, Query, Disowned, Release, Detour, SealMacs, Ping, Pong, Retract,
                 Pull, Pulled, Poll, Recheck, Rechecked, UnknownSources>;

// Calls `function` with all that the frame is encoded from: its first byte, and then its fields.
template <class Function>
void visit_fields(const Frame& frame, Function function) {
  const uint8_t first_byte = frame.index() + 1;
  const auto call = [&](const auto&... fields) { function(first_byte, fields...); };
  // fields() is not const because decoding writes through it. Nothing is written here.
  std::visit([&](auto& kind) { std::apply(call, kind.fields()); }, const_cast<Frame&>(frame));
}

void encode_frame(const Frame& frame, Bytes& out);  // appends
std::optional<Frame> decode_frame(ByteSpan bytes);

// By its first byte alone: the rest may be malformed.
template <class... Kinds>
bool is_frame(ByteSpan bytes) {
  return !bytes.empty() && ((bytes[0] == Frame(Kinds{}).index() + 1) || ...);
}

}  // namespace toruscast

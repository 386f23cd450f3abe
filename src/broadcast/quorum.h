// What a node knows of the torus as a whole, from the signed statements of the sentinels.
// src/quorum implements it, and docs/design/quorum.md explains it. It never decides a delivery.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "base/time.h"
#include "wire/entry.h"

namespace toruscast {

// A sentinel renews its word this often. It speaks at once after a lone change of state, and after
// an entry with no message. A stream of changes is stated sooner only to the nodes that wait.
constexpr Duration kHeartbeatInterval = 1s;
// A node that lacks nothing is fresh as of one heartbeat ago, plus a round trip. When a node on the
// way fails, it takes up to half a second more. So an age beyond this one is a sign of trouble.
constexpr Duration kFreshFor = 5 * kHeartbeatInterval / 2;

// The answers change only in a step of the Replica, before that of the Node. They are kept in
// memory, so each start begins with nothing settled and nothing fresh. No time that they give is
// earlier than this start, except after a suspension, which moves them all back by its length.
class Quorum {
 public:
  virtual ~Quorum() = default;

  // A quorum of the sentinels have stated that they hold this entry of this node's log, by digest,
  // and all before it. It never falls, and is 0 until something is known to be settled. The entry
  // is decided here, but need not be on this node's disk yet. Its controller learns it first, from
  // the sentinels' acks.
  virtual Index settled(Source) const = 0;
  // The last seq up to that entry.
  virtual Seq settled_seq(Source) const = 0;

  // Every entry of the source that was settled anywhere before this time lies before the end of
  // this node's log, on the same chain. Holes and gaps in that log are not considered. It has a
  // value only once a quorum have spoken after this start, which no clock is needed to tell.
  virtual std::optional<Time> fresh_as_of(Source) const = 0;
  // The same for another chain than the log, such as a staged or an adopted one, judged by each
  // sentinel's newest statement. `has` says whether an entry is on that chain. It is not asked
  // about index 0.
  virtual std::optional<Time> fresh_as_of(Source,
                                          const std::function<bool(const EntryId&)>& has) const = 0;
  // At this time a quorum had no version of the manifest that this node lacks, so none such was in
  // force. No stream is fresh as of a later time.
  virtual std::optional<Time> has_manifest_as_of() const = 0;
  // A version that this node lacks, or has another of, and that more sentinels reach than may lie.
  virtual std::optional<ManifestVersion> lacked_manifest() const = 0;

  // This node is a sentinel, and may have stated more in some stream than its log now has.
  virtual bool is_in_doubt() const = 0;

  // How many sentinels make a quorum.
  virtual size_t size() const = 0;
  // How many of those whose word can make a node fresh have spoken since this time.
  virtual size_t heard_since(Time) const = 0;
  // And how many of them had then stated nothing of the source that this node's log lacks.
  virtual size_t covered_since(Source, Time) const = 0;
  // So many of those have caught up in their present runs that they include an honest member of
  // every quorum. They have thus not all come back from a backup that others know to be old.
  virtual bool is_vouched_for_since(Source, Time) const = 0;

  // These take the newest statements at their word, without a digest, so they also
  // tell of entries that this node lacks.
  // A quorum say that they hold the stream up to here, though some may have lost it since.
  virtual Index held_by_quorum(Source) const = 0;
  // The entries up to here have been settled, whether or not this node's log can show it.
  virtual Index settled_anywhere(Source) const = 0;
  // An honest sentinel other than the controller no longer keeps the entries up to here.
  virtual Index trimmed_elsewhere(Source) const = 0;
  // More sentinels than may lie have come this far, so an honest node has logged such an entry.
  virtual Index logged_elsewhere(Source) const = 0;
  // The same of those whose newest word, as far as this node can date it, is from before this time.
  virtual Index logged_elsewhere_before(Source, Time) const = 0;
  // As logged_elsewhere(), but whichever plane through the source's controller is left
  // out. So such an entry has spread beyond the controller's own ring and plane.
  virtual Index logged_beyond_plane(Source) const = 0;
  // How many sentinels name an entry at an index where this node's log has a different one. Those
  // that are behind settled() are not compared.
  virtual size_t dissenters(Source) const = 0;

  // Sends a new nonce to every sentinel in the next step. One round trip later the times above are
  // no earlier than that step, if this node lacks nothing. Use it after a pause, or for an answer
  // that must not be old. It costs a signature check on each node on the way, and calls that come
  // faster than 20 a second are served together.
  virtual void challenge() = 0;
};

}  // namespace toruscast

// Spreads each sentinel's newest statement and heartbeat to every node that has one honest path.
#pragma once

#include "ports/links.h"
#include "quorum/signature_checker.h"

namespace toruscast::quorum {

// A node keeps one statement for each sentinel, and checks it before it replaces the last or is
// passed on. So a liar can withhold news, but can neither displace it nor make up any.
//
// As in Plumtree, a node subscribes to each sentinel's news at the one neighbour that last brought
// it first, so that it crosses each node once. While it is overdue, the node subscribes at all of
// them, but sparingly: the news may be late only because it waits in this node's own queues.
//
// A node takes interim statements only while it waits for them, or feeds a neighbour that takes
// them. They therefore cost nothing off the paths from the sentinels to the waiting readers.
class Gossip {
 public:
  struct News {
    SentinelSet statements;
    SentinelSet any;  // a statement or a heartbeat
  };

  Gossip(const Settings& settings, Links& links, SignatureChecker& checker);

  void link_up(Port port);
  void link_down(Port port);
  // A clogged link is sent statements sparingly. Returns whether that has just ended.
  bool set_clogged(Port port, bool is_clogged) {
    return std::exchange(peers_[port.value].is_clogged, is_clogged) && !is_clogged;
  }
  // Each returns false if no healthy neighbour would have sent the frame.
  bool receive(Port port, const SignedStatement& frame);
  bool receive(Port port, const Heartbeat& heartbeat);
  bool receive(Port port, const Subscription& subscription);
  // Takes the statement that a true response has enclosed. The neighbour has passed that on unread,
  // so it is not blamed for it, and is not taken to have it.
  void take_enclosure(SentinelId sentinel, ByteSpan enclosure);

  // The settings have changed. A statement under a key that they no longer list is not passed on,
  // and any other replaces it, however high a thief of that key has numbered it.
  void adopt_keys();

  // For this node's own, if it is a sentinel.
  void publish(SentinelId self, Statement statement);
  void publish(const Heartbeat& heartbeat);
  // Signs a statement and makes it the newest, but sends it only to a neighbour that asks anew.
  void keep(SentinelId self, Statement statement);

  // What has come since the last call.
  News take_news() { return std::exchange(news_, {}); }
  // Its version's number is 0 if there is none yet.
  const Statement& statement(SentinelId sentinel) const { return origins_[sentinel].statement; }
  // The same as a SignedStatement frame.
  ByteSpan frame(SentinelId sentinel) const { return origins_[sentinel].frame; }
  // The neighbour that last brought its news first, unless that link has gone down.
  std::optional<Port> feeder(SentinelId sentinel) const {
    for (Port port; port.value < peers_.size(); ++port) {
      if (peers_[port.value].feeds[sentinel]) return port;
    }
    return std::nullopt;
  }
  // The sentinel's own time at the last heartbeat of that statement.
  uint64_t time_us(SentinelId sentinel) const;
  bool has_interim_subscriber(SentinelId sentinel) const {
    return std::ranges::any_of(peers_,
                               [=](const Peer& peer) { return peer.wants_interim[sentinel]; });
  }
  uint64_t statements_checked() const { return statements_checked_; }

  // What this node wants for itself.
  struct Needs {
    SentinelSet overdue;      // It asks all its neighbours for their news.
    SentinelSet interim;      // It takes their interim statements too.
    bool is_lagging = false;  // It takes all statements sparingly, but for its neighbours' sake.
    bool is_resting = false;  // It takes none at all.
  };
  // Returns when to call it again, which is `now` if it waits for room on a link.
  Time send(const Needs& needs, Time now);

 private:
  // A statement, and how many heartbeats have followed it.
  using Progress = std::pair<Version, uint8_t>;

  struct Origin {
    Statement statement;
    Bytes frame;
    Heartbeat heartbeat;  // with count 0 and the anchor, until the first

    Progress progress() const { return {statement.version, heartbeat.count}; }
  };

  struct Peer {
    bool up = false;
    bool is_clogged = false;
    SentinelSet wants = SentinelSet().set();  // from this node
    SentinelSet asked = SentinelSet().set();  // of it, by this node
    SentinelSet wants_interim;
    SentinelSet asked_interim;
    SentinelSet wants_promptly = SentinelSet().set();
    SentinelSet asked_promptly = SentinelSet().set();
    ManifestVersion manifest;  // as its last subscription said
    bool must_subscribe = false;
    SentinelSet feeds;
    bool has_sent_duplicate = false;
    SentinelSet may_lack;
    std::array<Progress, kMaxSentinels> has{};
    std::array<RateLimit, kMaxSentinels> allowances;
    std::array<RateLimit, kMaxSentinels> sparing_allowances{};
  };

  bool is_too_long(const SignedStatement& frame) const;
  void adopt(SentinelId sentinel, Statement statement, Bytes frame);
  void note_news(SentinelId sentinel, std::optional<Port> from);
  bool is_news(Port port, SentinelId sentinel, Progress progress);
  bool subscribe(Port port, const Needs& needs);
  Time send_news(Port port, SentinelId sentinel, Time now);

  const Settings& settings_;
  Links& links_;
  SignatureChecker& checker_;
  std::vector<Origin> origins_;  // by sentinel
  std::vector<Peer> peers_;      // by port
  SentinelSet without_feeder_;
  News news_;
  uint64_t statements_checked_ = 0;
};

}  // namespace toruscast::quorum

// A controller's part: it publishes a change, and tells how far that has come.
#pragma once

#include "consensus/refusal.h"
#include "quorum/quorum_service.h"
#include "reconfig/fence_agreement.h"
#include "reconfig/queued_revocations.h"

namespace toruscast::reconfig {

struct ChangeProgress {
  enum class Stage : uint8_t {
    kValid,      // It may follow this node's version.
    kCertified,  // It can no longer fail.
    kInForce,    // This node and a quorum have adopted it, so no node is fresh without it.
  };
  Stage stage = Stage::kValid;
  std::string obstacle;  // what it waits for, unless it is in force
};

class Pusher {
 public:
  using Publish = std::function<tl::expected<Seq, Refusal>(const MessageView&)>;

  Pusher(const Settings& settings, const ManifestStore& store, const quorum::QuorumService& quorum,
         const FenceAgreement& fences, const QueuedRevocations& queued, Publish publish)
      : settings_(settings),
        store_(store),
        quorum_(quorum),
        fences_(fences),
        queued_(queued),
        publish_(std::move(publish)) {}

  // Call it over and over until the change is in force. An error says why it is refused, and then
  // nothing is published.
  Result<ChangeProgress> push(const ManifestChange& change, Time now, Origin asker = {});
  // It follows the protocol's step, so the change gets free room before any client's message does.
  // Returns when to call it again.
  Time step(Time now);

 private:
  struct Pending {
    Digest id{};
    ManifestVersion parent;
    Bytes data;  // empty once it has been published or given up
    Time asked_at = Time::min();
    Time published_at = Time::min();
    bool confirms = false;  // a rise of the level, which a quorum have chosen
    std::string refusal;    // of the last try
    Origin origin{};
  };

  Result<> check_may_carry(const ManifestChange& change) const;
  // Returns what keeps it from being published, if anything does.
  std::string publish(const ManifestChange& change, bool confirms, Time now, Origin asker);
  Result<ChangeProgress> queue(const ManifestChange& change, Time now, Origin asker);
  bool may_be_logged(const ManifestChange& change) const;
  Result<const ManifestChange*> first_to_queue(const ManifestChange& change) const;
  Time push_queued(Time now);
  Result<ChangeProgress> follow_certified(const ManifestChange& change, Time now) const;
  Result<size_t> count_supporters(const ManifestChange& change, Time now) const;

  const Settings& settings_;
  const ManifestStore& store_;
  const quorum::QuorumService& quorum_;
  const FenceAgreement& fences_;
  const QueuedRevocations& queued_;
  const Publish publish_;
  Pending pending_;
  std::set<Digest> published_;  // Only changes that the site keys have signed get in.
  std::map<ManifestVersion, ManifestChange> waiting_;  // pushed here while a fence waited
  Time pushed_queued_at_ = Time::min();
  size_t repeats_ = 0;
};

}  // namespace toruscast::reconfig

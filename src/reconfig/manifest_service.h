// How a signed change comes into force at one node. It has no sockets, threads or clock.
#pragma once

#include "log/log.h"
#include "ports/manifest_exchange.h"
#include "reconfig/fence_agreement.h"
#include "reconfig/manifest_sync.h"
#include "reconfig/pusher.h"
#include "reconfig/voter.h"

namespace toruscast::reconfig {

// Whoever runs the node must adopt each version up to ManifestStore::saved_version(), which rises
// only in finish_chore().
class ManifestService final : public Service, public ManifestExchange {
 public:
  // All must outlive it. Make it before the log is opened, so that it sees the restored entries.
  ManifestService(const Settings& settings, ManifestStore& store, Disk& disk, bool has_lost_disk);
  // Call it before the quorum's first step.
  void start(quorum::QuorumService& quorum, Links& links, Pusher::Publish publish,
             StoppingStreams streams, Time now);
  // Call it whenever the settings have changed.
  void adopt() { queued_.follow(store_.history().at(settings_.manifest)); }

  FrameRange frames() const override { return Frames::kRange; }
  bool receive(Port port, ByteSpan frame) override;
  void link_up(Port port) override;
  void link_down(Port port) override;
  Time step(Time now) override;

  ManifestVersion newest_version() const override { return store_.history().version(); }
  std::vector<Bytes> hand_over(NodeId node, const NodeKeyBytes& key,
                               ManifestVersion has) const override;
  bool take_over(ByteSpan frame) override;

  // Show it each entry that is appended to the log, or restored.
  void note_logged(const Entry& entry);
  Pusher& pusher() { return *pusher_; }
  FenceAgreement& fences() { return *fences_; }
  const FenceAgreement& fences() const { return *fences_; }

  // Null if there is nothing to write.
  std::unique_ptr<Commit> begin_chore(Time now);
  void finish_chore(std::unique_ptr<Commit> chore, Time now);

  const QueuedRevocations& queued() const { return queued_; }
  const ManifestStore& store() const { return store_; }
  const ManifestSync& sync() const { return *sync_; }
  bool is_in_doubt() const { return voter_ && voter_->is_in_doubt(); }
  // Why the last write failed, if it did.
  const std::string& write_error() const { return write_error_; }

 private:
  struct Chore;

  bool has_unsaved_files() const;

  const Settings& settings_;
  ManifestStore& store_;
  Disk& disk_;
  QueuedRevocations queued_;
  quorum::QuorumService* quorum_ = nullptr;
  std::optional<ManifestSync> sync_;
  std::optional<FenceAgreement> fences_;
  std::optional<Pusher> pusher_;
  std::optional<Voter> voter_;  // on a sentinel
  Time retry_at_;
  std::string write_error_;
};

}  // namespace toruscast::reconfig

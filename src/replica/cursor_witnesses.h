#pragma once

#include "quorum/quorum_service.h"
#include "reconfig/manifest_store.h"
#include "results/cursor_service.h"
#include "results/record_file.h"

namespace toruscast {

// Joins the CursorService to its file, the quorum and the nodes' keys.
class CursorWitnesses final : private results::CursorService::Environment {
 public:
  // Without `manifests` it knows no node's key, and only its neighbours witness.
  CursorWitnesses(const Settings& settings, Disk& disk, Links& links,
                  const quorum::QuorumService& quorum, const reconfig::ManifestStore* manifests)
      : quorum_(quorum),
        manifests_(manifests),
        file_(disk, store_, settings, {"cursor-versions", 256 * KiB, /*syncs_per_s=*/2}),
        service_(settings, links, store_, *this) {}

  results::CursorService& service() { return service_; }
  results::RecordFile& file() { return file_; }

 private:
  std::optional<uint64_t> run_of(quorum::SentinelId sentinel, Time now) const override {
    return quorum_.run_of(sentinel, now);
  }
  std::optional<Port> port_towards(quorum::SentinelId sentinel) const override {
    return quorum_.port_towards(sentinel);
  }
  size_t quorum() const override { return quorum_.size(); }
  bool is_signed_by(NodeId node, ByteSpan text, ByteSpan signature) const override {
    return manifests_ && manifests_->verifier_of(node)->verify(text, signature);
  }
  uint64_t saved_version() const override { return file_.saved_version(); }

  const quorum::QuorumService& quorum_;
  const reconfig::ManifestStore* manifests_;
  results::WitnessStore store_;
  results::RecordFile file_;
  results::CursorService service_;
};

}  // namespace toruscast

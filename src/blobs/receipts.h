// The sentinels' receipts for one offer. Every node checks them and passes them on, so that one
// honest path is enough for the controller to learn that a quorum has the blob.
#pragma once

#include <map>

#include "blobs/frames.h"
#include "broadcast/settings.h"

namespace toruscast::blobs {

class Receipts {
 public:
  // The settings must outlive it. With a ticket of 0 there is no offer, and it takes no receipt.
  Receipts(const Settings& settings, const BlobId& id, uint64_t ticket)
      : settings_(&settings),
        id_(id),
        version_(settings.manifest),
        ticket_(under_present_keys(ticket)) {}

  // False once the offer or the version of the manifest is another. The receipts are then made
  // anew.
  bool is_for(uint64_t ticket) const { return ticket_ == under_present_keys(ticket); }

  // Adds this node's own, if it is a sentinel and has signed none for this offer.
  void sign(bool is_stored);
  // False if the signature is bad. A neighbour gets one check for each sentinel.
  bool take(Port port, const Receipt& receipt);

  // The neighbour has the receipts in `status`, and takes others only if it has the same offer.
  void note_status(Port port, const BlobStatus& status);
  // One that the neighbour lacks, which then counts as sent. It points into this object.
  std::optional<Receipt> next_for(Port port);

  uint64_t ticket() const { return ticket_; }
  bool is_offered_at(Port port) const { return neighbours_[port.value].has_offer; }
  uint32_t mask() const { return mask_; }
  std::vector<NodeId> signers(bool is_stored) const;

 private:
  struct Signed {
    bool is_stored;
    Bytes signature;
  };
  struct Neighbour {
    bool has_offer = false;
    uint32_t has = 0;
    uint32_t checked = 0;
  };

  // A version may replace the sentinels' keys. So neighbours exchange receipts only while they have
  // the same one, and the ticket in their frames stands for both the offer and the version.
  uint64_t under_present_keys(uint64_t ticket) const {
    return ticket * (2 * uint64_t{settings_->manifest - kFirstManifest} * 0x9e3779b97f4a7c15 + 1);
  }
  Bytes statement(uint8_t sentinel, bool is_stored) const;

  const Settings* settings_;
  BlobId id_;
  ManifestVersion version_;
  uint64_t ticket_;
  std::map<uint8_t, Signed> signed_;  // by sentinel
  uint32_t mask_ = 0;                 // a bit for each of those
  std::array<Neighbour, kMaxLinks> neighbours_{};
};

}  // namespace toruscast::blobs

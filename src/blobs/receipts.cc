#include "blobs/receipts.h"

namespace toruscast::blobs {

Bytes Receipts::statement(uint8_t sentinel, bool is_stored) const {
  Bytes bytes;
  Writer{bytes}(std::string_view("toruscast blob receipt"), settings_->cluster, settings_->epoch,
                settings_->sentinels[sentinel].node, id_, ticket_, is_stored);
  return bytes;
}

void Receipts::sign(bool is_stored) {
  const auto& sentinels = settings_->sentinels;
  const auto own = std::ranges::find(sentinels, settings_->self, &Sentinel::node);
  const auto place = static_cast<uint8_t>(own - sentinels.begin());
  if (ticket_ == 0 || own == sentinels.end() || signed_.contains(place)) return;
  // A neighbour that is still on the earlier version would check it with this node's earlier key.
  if (version_ != settings_->manifest) return;
  signed_[place] = {is_stored, settings_->node_signer->sign(statement(place, is_stored))};
  mask_ |= 1U << place;
}

bool Receipts::take(Port port, const Receipt& receipt) {
  if (receipt.sentinel >= settings_->sentinels.size()) return false;
  if (ticket_ == 0 || receipt.ticket != ticket_) return true;
  // The receipt was signed under the earlier version, whose keys this node may no longer have.
  if (version_ != settings_->manifest) return true;
  const uint32_t bit = 1U << receipt.sentinel;
  Neighbour& neighbour = neighbours_[port.value];
  neighbour.has |= bit;
  if (((mask_ | neighbour.checked) & bit) != 0) return true;
  neighbour.checked |= bit;
  const Bytes text = statement(receipt.sentinel, receipt.is_stored);
  if (std::ranges::none_of(settings_->sentinels[receipt.sentinel].keys,
                           [&](const auto& key) { return key->verify(text, receipt.signature); })) {
    return false;
  }
  signed_[receipt.sentinel] = {receipt.is_stored,
                               {receipt.signature.begin(), receipt.signature.end()}};
  mask_ |= bit;
  return true;
}

// A neighbour that polls may have restarted, so only then does it lose what it has been sent.
void Receipts::note_status(Port port, const BlobStatus& status) {
  Neighbour& neighbour = neighbours_[port.value];
  neighbour.has_offer = status.ticket == ticket_;
  if (!neighbour.has_offer || status.wants_answer) neighbour.has = 0;
  if (neighbour.has_offer) neighbour.has |= status.receipts;
}

std::optional<Receipt> Receipts::next_for(Port port) {
  Neighbour& neighbour = neighbours_[port.value];
  const uint32_t lacking = mask_ & ~neighbour.has;
  if (!neighbour.has_offer || lacking == 0) return std::nullopt;
  const auto sentinel = static_cast<uint8_t>(std::countr_zero(lacking));
  neighbour.has |= 1U << sentinel;
  const Signed& receipt = signed_.at(sentinel);
  return Receipt{id_, ticket_, sentinel, receipt.is_stored, receipt.signature};
}

std::vector<NodeId> Receipts::signers(bool is_stored) const {
  std::vector<NodeId> nodes;
  for (const auto& [sentinel, receipt] : signed_) {
    if (receipt.is_stored == is_stored) nodes.push_back(settings_->sentinels[sentinel].node);
  }
  return nodes;
}

}  // namespace toruscast::blobs

#include "blobs/chunk_server.h"

namespace toruscast::blobs {

ChunkServer::ChunkServer(const Settings& settings, BlobStore& store, BlobDisk& disk, Links& links)
    : store_(store),
      disk_(disk),
      links_(links),
      peers_(settings.shape.links(),
             {.allowance = RateLimit::per_second(
                  kReplayBytesPerS / kChunkBytes,
                  std::clamp(settings.replay_bytes, kMaxValueBytes, 1024 * kMaxValueBytes) /
                      kChunkBytes)}) {}

bool ChunkServer::take(Port port, const ChunkRequest& request) {
  Peer& peer = peers_[port.value];
  if (peer.queue.size() >= kChunksPerLink || !request.id.ref.is_valid() ||
      request.chunk >= Layout(request.id.ref.size).chunks()) {
    return false;
  }
  peer.queue.push_back(std::make_shared<Answer>(Answer{request}));
  return true;
}

void ChunkServer::earn(uint32_t chunks) {
  for (Peer& peer : peers_) peer.allowance.refund(chunks);
}

Time ChunkServer::step(Time now) {
  Time wake = Time::max();
  for (Port port; port.value < peers_.size(); ++port) {
    Peer& peer = peers_[port.value];
    auto& queue = peer.queue;
    for (; !queue.empty() && queue.front()->bytes && links_.has_room_for_repair(port);
         queue.pop_front()) {
      links_.send(port, ServiceFrame{encode_as_frame(ChunkReply{*queue.front()->bytes})});
    }
    for (const std::shared_ptr<Answer>& answer : queue | std::views::take(kReadsPerLink)) {
      if (answer->is_asked || peer.reads >= kReadsPerLink) continue;
      if (!peer.allowance.try_spend(now)) {
        wake = std::min(wake, peer.allowance.available_at());
        break;
      }
      answer->is_asked = true;
      ++peer.reads;
      if (Blob* blob = store_.find(answer->request.id)) blob->served_at = now;
      disk_.read(answer->request.id, answer->request.chunk, [this, &peer, answer](Bytes bytes) {
        --peer.reads;
        if (bytes.empty()) store_.set_suspect(answer->request.id, true);
        answer->bytes = std::move(bytes);
      });
    }
  }
  return wake;
}

}  // namespace toruscast::blobs

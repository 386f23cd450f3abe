// Fetches the blobs that the store wants from the neighbours, and serves them in turn. It has no
// sockets, threads or clock, and while no blob is wanted it sends nothing.
#pragma once

#include "blobs/allocator.h"
#include "blobs/chunk_picker.h"
#include "blobs/chunk_server.h"
#include "blobs/receipts.h"
#include "broadcast/service.h"

namespace toruscast::blobs {

// A blob that is being fetched, or that is offered. It ends as soon as the blob's files are
// deleted, and takes with it all that is known of them, and the outcomes of the disk's work on
// them.
struct Transfer {
  struct Neighbour {
    std::optional<BlobStatus::Holding> holding;  // nothing until it has spoken on this connection
    Time tell_at = Time::min();
    bool is_polled = true;       // the next status asks for its own
    bool is_gone_above = false;  // in the tree in which it is this node's child
    bool has_dropped = false;    // it has said kGone of itself
    uint32_t gone_ports = 0;     // its own ports on which that has been said to it
  };

  BlobId id;
  ChunkPicker picker;
  Receipts receipts;
  std::vector<Neighbour> neighbours;                // by port
  BlobStatus::Holding holding = BlobStatus::kSome;  // this node's, as of the last step
  bool has_asked_for_room = false;
  bool is_resuming = false;  // the disk is searching left-over files for chunks
  bool is_committing = false;
  bool was_stalled = false;  // its blob has been, at some time during this transfer
  // On the controller that offers it: the neighbours are shown only the chunks below this one.
  std::optional<ChunkNumber> released;
  int idle_polls = 0;              // since the last new chunk
  int idle_polls_with_quorum = 0;  // the last ones in a row at which a quorum was heard
  Time poll_at;

  size_t count(BlobStatus::Holding wanted) const {
    return std::ranges::count(neighbours, std::optional(wanted), &Neighbour::holding);
  }
  void tell_all(Time at) {
    for (Neighbour& neighbour : neighbours) neighbour.tell_at = std::min(neighbour.tell_at, at);
  }
};

class BlobService final : public Service {
 public:
  // All of these must outlive it.
  BlobService(const Settings& settings, BlobStore& store, BlobDisk& disk, BlobHost& host,
              Links& links);
  ~BlobService() override { store_.on_files_removed({}); }

  // The settings have a new version.
  void adopt();

  FrameRange frames() const override { return Frames::kRange; }
  bool receive(Port port, ByteSpan frame) override;
  void link_up(Port port) override;
  void link_down(Port port) override;
  Time step(Time now) override;

  // A source's entries and its blobs share its rate, and the entries go first.
  void charge_entry(Source source, size_t bytes);
  // The operator's consent to go on without the blobs that are lacking, for each source of which
  // one has stalled. False if none has.
  bool give_up_stalled();

  // Null unless the blob is being fetched or is offered.
  const Transfer* transfer(const BlobId& id) const;
  // That it holds of the source's transfers.
  uint64_t fetched_chunks(Source source) const;
  // What has yet to come of the values that the source's messages name.
  uint64_t lacking_bytes(Source source) const;
  uint64_t fetched_bytes() const { return fetched_bytes_; }  // since the start
  Allocator& allocator() { return allocator_; }
  // A publisher on this node has supplied all of the blob's unfinished files.
  void note_uploaded(const BlobId& id);

 private:
  using TransferPtr = std::shared_ptr<Transfer>;
  struct Request {
    std::weak_ptr<Transfer> transfer;
    ChunkNumber chunk;
    Time asked_at;
  };
  struct Peer {
    bool is_up = false;
    std::deque<Request> requests;  // that it has yet to answer
    size_t writes = 0;             // of its chunks, that the disk has yet to finish
    size_t window = 2;             // the most requests at a time
    Duration reply_time{};         // of the last one
    BlobId last_served;            // the transfers take turns
  };
  struct Origin {
    Routes routes;
    int64_t kib_per_s = 0;
    // In KiB. Repairs have the source's rate over again, or a node that has fallen behind a source
    // at its full rate would never catch up.
    RateLimit rate;
    RateLimit repair_rate;
  };

  bool take(Port port, const BlobStatus& status);
  bool take(Port port, const ChunkRequest& request) { return server_.take(port, request); }
  bool take(Port port, const ChunkReply& reply);
  bool take(Port port, const Receipt& receipt);
  void finish_write(Port port, const Request& request, const BlobDisk::Write& outcome);
  void note_reply(Peer& peer, Duration took);
  void resume(const TransferPtr& transfer);
  void commit(const TransferPtr& transfer);

  Transfer& open(const BlobId& id);
  void open_transfers();
  bool advance(const TransferPtr& transfer, Blob& blob);
  void announce(Transfer& transfer, const Blob& blob);
  bool is_vouched_for(const Transfer& transfer) const;
  void forget_stalls(Source source);
  void verify(const BlobId& id);
  RateLimit& rate_for(const BlobId& id, const Blob& blob);
  bool is_gone_above(Port child, const Transfer& transfer, const Blob& blob) const;
  uint32_t gone_ports(const Transfer& transfer, const Blob& blob) const;
  size_t count_gone_paths(const Transfer& transfer) const;
  bool should_give_up(const Transfer& transfer, const Blob& blob) const;
  void poll(Transfer& transfer, const Blob& blob);
  Time tell(Port port, Transfer& transfer, const Blob& blob);
  TransferPtr oldest_repair(Source source);
  bool ask_for_chunk(Port port, const TransferPtr& transfer, RateLimit& rate);
  Time ask(Port port);
  void send(Port port, const auto& frame);

  const Settings& settings_;
  BlobStore& store_;
  BlobDisk& disk_;
  BlobHost& host_;
  Links& links_;
  Allocator allocator_;
  ChunkServer server_;
  std::vector<Peer> peers_;  // by port
  std::map<Source, Origin> origins_;
  std::map<BlobId, TransferPtr> transfers_;
  std::set<Source> has_queue_;  // the sources with lacking blobs that wait for a transfer
  // When the next suspect blob of each source may be verified. Never, while one is being read.
  std::map<Source, Time> verify_at_;
  uint64_t fetched_bytes_ = 0;
  Duration chunk_patience_ = kChunkPatience;
  Time now_;
  Time scan_at_;
  Time rescan_at_ = Time::max();  // even if the store has no news
  uint8_t first_port_ = 0;
  bool was_cut_off_ = false;  // no quorum was heard at the last step that had a transfer
};

}  // namespace toruscast::blobs

// Joins the blobs to the log, the state, the quorum and the controller. See
// docs/guide/large-values.md.
#pragma once

#include "blobs/outbox.h"
#include "broadcast/quorum.h"
#include "node/node.h"
#include "read/parts.h"
#include "replica/disk_budget.h"
#include "state/keeper.h"

namespace toruscast {

class LargeValues final : public read::ValueSupply, private blobs::BlobHost {
 public:
  static constexpr std::string_view kNotKept = "this node no longer keeps the value";

  // All of these must outlive it.
  LargeValues(const Settings& settings, blobs::BlobLimits limits, blobs::BlobDisk& disk,
              const state::Keeper& keeper, DiskBudget& budget)
      : settings_(settings),
        disk_(disk),
        keeper_(keeper),
        budget_(budget),
        store_(limits, disk, *this) {
    follow_limit();
  }

  // Each entry that is logged, after the state has seen it, also while the log is being opened.
  void note_entry(const Entry& entry);
  // Each value of the state that is in a file, or on its way to one.
  void note_value(Source source, const state::Value& value) override;
  read::ValueAvailability find_value(const Entry& entry, Seq seq, const BlobRef& ref) override;
  // Between the log's recovery and its first write: values that are not state give way until the
  // log has room to start.
  void make_room_for_start(Disk& log_disk, const LogLimits& limits);
  void note_log(Log& log) { log_ = &log; }
  void start(Node& node, const Quorum& quorum, Time now);
  // The node has adopted a new version. If it has stepped down as a controller, no publish of a
  // large value may be left.
  void adopt(Node& node);
  // The source has been fenced, after all the entries that this node has of it.
  void note_fence(Source source);
  // After the service's own step. Returns when to call it again.
  Time step(Time now);

  // The log's held_around(), without the messages whose blobs are not here.
  SeqRange held_around(Source source, Seq seq);
  // The first entry that names a blob which is not here. Only the log tells a start of that blob.
  std::optional<Index> first_lacking(Source source) const;
  // The first message of the source whose blob this node is fetching, and its log still holds.
  std::optional<Seq> first_fetching(Source source) const;
  // On a controller, by seq: the values of its own that it keeps, and the others' that are young.
  std::multimap<Seq, blobs::BlobId> maybe_lacked() const;
  // A node that is fetching blobs which it has missed is catching up.
  void add_to(Status& status, Time now) const;

  blobs::BlobStore& store() { return store_; }
  blobs::BlobService& service() { return *service_; }
  // Null unless this node is a controller.
  blobs::Outbox* outbox() { return outbox_ ? &*outbox_ : nullptr; }

 private:
  struct Newest {
    Index index;
    Incarnation incarnation;
    Index followed;  // every entry from `index` up to this one has been seen
    Time lapses_at = Time::max();
  };

  // The last entries of a source that the log's recovery has shown without a gap.
  struct Shown {
    Seq first_seq;
    Header last;
  };

  void follow_limit();
  void note_message(const blobs::BlobId& id, Index index, Seq seq,
                    std::optional<blobs::Blob::Key> key);
  void note_shown(const Header& header);
  void end_offers_before_gaps(Time now);
  bool has_whole_message(Source source, Seq seq);
  void set_due_time(const blobs::BlobId& id, const Entry& entry, Seq seq);
  bool has_trimmed(Source source, Seq seq) const override;
  Seq delivered(Source source) const override { return log_->delivered(source); }
  Seq last_unread(const blobs::BlobId& id) const override;
  Seq newest_seq(Source source, const Digest& slot) const override;
  bool has_whole_table(Source source, Seq seq) const override;
  bool is_staged(const blobs::BlobId& id) const override;
  bool hears_quorum(Time now) const override;
  Index first_unreached(Source source) const override;
  LogRoom log_room() const override { return budget_.log_room(); }
  void shrink_log(uint64_t free_bytes) override { budget_.shrink_log(free_bytes); }
  void cap_log(uint64_t bytes) override { budget_.cap_log(bytes); }

  const Settings& settings_;
  blobs::BlobDisk& disk_;
  const state::Keeper& keeper_;
  DiskBudget& budget_;
  Log* log_ = nullptr;
  const Node* node_ = nullptr;
  const Quorum* quorum_ = nullptr;
  blobs::BlobStore store_;
  std::optional<blobs::BlobService> service_;
  std::optional<blobs::Outbox> outbox_;
  std::optional<Source> own_source_;        // whose outbox that is
  std::map<Source, Newest> newest_offers_;  // the entry whose offers are in force
  std::map<Source, Shown> shown_;
};

}  // namespace toruscast

#pragma once

#include "daemon/log_feed.h"
#include "daemon/reply_batch.h"

namespace toruscast {

// One subscription. It is only cursors into the log, so one that is not read holds nothing back,
// and misses nothing that the log still keeps.
class Subscription {
 public:
  // What it keeps for each source.
  static constexpr size_t kBytesPerSource = 40;

  Subscription(const request::Subscribe& request, bool announces_gaps, const LogFeed& log_feed);

  // Its replies may go through this from now on.
  void share(std::unique_ptr<SharedBuffer::Writer> writer) { shared_ = std::move(writer); }

  // For each source, the last seq that it has passed.
  std::vector<std::pair<Source, Seq>> after() const;

  // Whether feed() may have something to send, now or once the disk has been read.
  bool may_have_more(const LogFeed& log_feed) const {
    return ended_at_version_ != log_feed.log_version();
  }
  // The last feed() stopped at an entry that is on its way from the disk.
  bool waits_for_disk() const { return waits_for_disk_; }
  // Sends messages until none are left, the socket is full, or the work has come to `budget`.
  // Returns the work, which is counted in bytes copied, or in bytes that would take as long.
  size_t feed(size_t budget, const LogFeed& log_feed, ClientSocket& socket, Time now);
  // Whether it has passed messages unannounced to a subscriber that has asked for Progress, or has
  // stopped at one that the node cannot judge yet.
  bool owes_progress() const { return owes_progress_ || awaits_verdict_; }
  // Announces those, and has feed() try that one again, unless it has done so lately. Returns when
  // to call it again.
  Time report_progress(const LogFeed& log_feed, ClientSocket& socket, Time now);

  // When there is too much to send, the lowest rank goes first: the live subscribers, and among
  // them those that take no data. Ask only while may_have_more(), since it notes when that began.
  using Rank = std::pair<Duration, bool>;
  Rank rank(Time now);
  // It was up to date within the last second.
  bool is_live(Time now) const;
  size_t topic_bytes() const { return topic_bytes_; }

 private:
  struct Position {
    Source source;
    bool is_behind = false;
    bool has_moved = false;  // since report_progress()
    Seq next;
    uint64_t gap = 0;  // for the next Delivery
  };
  static_assert(sizeof(Position) + sizeof(Cursor) <= kBytesPerSource);

  size_t queue_messages(const Entry& entry, const LogFeed& log_feed, ReplyBatch& batch);
  // False if the message has to wait for its large value.
  bool queue_delivery(Position& position, const Entry& entry, StoredMessage message, uint8_t flags,
                      const LogFeed& log_feed, ReplyBatch& batch);
  static reply::Progress progress_of(const Position& position, const LogFeed& log_feed);
  void pass_gap(Position& position, Seq end, const LogFeed& log_feed, ReplyBatch& batch,
                bool is_of_earlier_epoch = false, std::string_view missing_value = {}) const;
  // Whether the subscriber has asked for this one of the request's options.
  bool has(uint8_t option) const { return (options_ & option) != 0; }
  void pass_gaps_at_the_end(const LogFeed& log_feed, ReplyBatch& batch);
  void find_sources_with_news(const LogFeed& log_feed);
  void add(Source source);
  void add_new_sources(const LogFeed& log_feed);
  Position* find(Source source);
  bool wants(std::string_view topic) const;

  std::vector<Position> positions_;  // in the order of the sources
  // The positions that are short of what the log has delivered. Only these are worth a search.
  std::vector<Cursor> behind_;
  uint64_t behind_at_version_ = 0;
  std::unique_ptr<std::vector<std::string>> topics_;  // sorted; null for all
  std::unique_ptr<KeyFilter> only_;                   // if it has one
  std::unique_ptr<SharedBuffer::Writer> shared_;
  uint32_t topic_bytes_ = 0;
  ManifestVersion manifest_;  // it has the sources of this version
  bool with_data_;
  bool announces_gaps_;
  uint8_t options_;
  bool takes_zstd_;
  bool takes_withheld_;
  bool owes_progress_ = false;
  bool awaits_verdict_ = false;
  bool waits_for_disk_ = false;
  Time next_progress_at_;
  uint64_t ended_at_version_ = 0;
  Time behind_since_ = Time::max();  // the maximum while it is not behind
};

}  // namespace toruscast

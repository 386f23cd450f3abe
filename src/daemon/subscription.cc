#include "daemon/subscription.h"
#include "base/prefetch.h"

#include <algorithm>
#include <set>

#include "read/message_judge.h"
#include "wire/reserved_keys.h"
#include "wire/targets.h"

namespace toruscast {
namespace {

using enum request::Subscribe::Option;

// A subscriber that has been behind for less than this still counts as following the live stream.
// It must not lose its rank because it once had to wait for a core.
constexpr Duration kLiveFor = 1s;

// A subscriber for which nothing comes is woken this often, and not for each commit.
constexpr Duration kProgressEvery = 200ms;

// A subscriber may resume on a node that has yet to get the versions that added some sources.
constexpr size_t kMaxUnknownSources = 256;

// These steps take about as long as copying so many bytes.
constexpr size_t kWorkPerWrite = 4 * KiB;
constexpr size_t kWorkPerEntry = 512;
constexpr size_t kWorkPerMessage = 32;

// Only the thread that has the loop feeds subscribers, and only one at a time.
ReplyBatch& shared_batch() {
  thread_local ReplyBatch batch;
  return batch;
}

// The log may hold a retired controller's stream, and nothing yet of a new one's.
std::set<Source> all_sources(const LogFeed& log_feed) {
  const std::vector<Source> logged = log_feed.log().sources();
  std::set<Source> sources(logged.begin(), logged.end());
  for (const Controller& controller : log_feed.settings().controllers)
    sources.insert(controller.source);
  return sources;
}

}  // namespace

Subscription::Subscription(const request::Subscribe& request, bool announces_gaps,
                           const LogFeed& log_feed)
    : with_data_(request.with_data),
      announces_gaps_(announces_gaps),
      options_(request.options.value),
      takes_zstd_(request.takes_zstd.value),
      // To `apply`, state without its data is only a prompt to read the table.
      takes_withheld_(request.wants_withheld.value ||
                      (has(kAttributes) && has(kStateWithoutData))) {
  if (request.only.is_set()) only_ = std::make_unique<KeyFilter>(request.only.value);
  topic_bytes_ += request.only.value.bytes();
  if (!request.topics.empty()) {
    topics_ =
        std::make_unique<std::vector<std::string>>(request.topics.begin(), request.topics.end());
    std::ranges::sort(*topics_);
    for (const std::string& topic : *topics_) topic_bytes_ += sizeof(std::string) + topic.size();
  }

  const std::set<Source> sources = all_sources(log_feed);
  positions_.reserve(sources.size());
  behind_.reserve(sources.size());
  for (const Source source : sources) {
    const Seq after = request.from_start ? Seq(0) : log_feed.log().delivered(source);
    positions_.push_back({.source = source, .next = after + 1});
  }
  for (const auto& [source, seq] : request.after) {
    if (positions_.size() < sources.size() + kMaxUnknownSources) add(source);
    if (Position* position = find(source)) position->next = std::min(seq, Seq(UINT64_MAX - 1)) + 1;
  }
  topic_bytes_ += (positions_.size() - sources.size()) * kBytesPerSource;
  find_sources_with_news(log_feed);
  if (behind_.empty()) {
    ended_at_version_ = log_feed.log_version();
  } else {
    behind_since_ = Time();
  }
}

void Subscription::add(Source source) {
  if (find(source)) return;
  positions_.insert(std::ranges::lower_bound(positions_, source, {}, &Position::source),
                    {.source = source, .next = Seq(1)});
}

// Each is followed from its start, since the node has delivered nothing of it so far.
void Subscription::add_new_sources(const LogFeed& log_feed) {
  if (std::exchange(manifest_, log_feed.settings().manifest) == log_feed.settings().manifest)
    return;
  for (const Controller& controller : log_feed.settings().controllers) add(controller.source);
}

std::vector<std::pair<Source, Seq>> Subscription::after() const {
  std::vector<std::pair<Source, Seq>> after;
  after.reserve(positions_.size());
  for (const Position& position : positions_)
    after.emplace_back(position.source, position.next - 1);
  return after;
}

size_t Subscription::feed(size_t budget, const LogFeed& log_feed, ClientSocket& socket, Time now) {
  ReplyBatch& batch = shared_batch();
  batch.begin(socket, shared_.get(), now);
  find_sources_with_news(log_feed);
  pass_gaps_at_the_end(log_feed, batch);
  waits_for_disk_ = false;
  size_t work = 0;
  while (work + batch.total_bytes() < budget && may_have_more(log_feed) && !waits_for_disk_ &&
         batch.make_room()) {
    NextEntry next = log_feed.log().try_read_next(behind_);
    work += kWorkPerEntry;
    waits_for_disk_ = next.waits_for_disk;
    const Entry* entry = next.entry.get();
    if (entry) {
      if (next.is_from_disk) work += entry->bytes().size();
      batch.borrow_from(std::move(next.entry));
      work += queue_messages(*entry, log_feed, batch);
    } else {
      pass_gaps_at_the_end(log_feed, batch);
    }
    const bool is_at_end = entry ? behind_.empty() : !waits_for_disk_ && batch.make_room();
    if (is_at_end) ended_at_version_ = log_feed.log_version();
  }
  batch.end();
  if (batch.total_bytes() > 0) work += batch.total_bytes() + kWorkPerWrite;
  if (!may_have_more(log_feed)) behind_since_ = Time::max();
  return work;
}

// If the socket fills, the cursor stays inside the entry. Returns the work, apart from the bytes.
size_t Subscription::queue_messages(const Entry& entry, const LogFeed& log_feed,
                                    ReplyBatch& batch) {
  const Source source = entry.source();
  Position& position = *find(source);
  Seq seq = entry.header().first_seq;
  if (seq > position.next) pass_gap(position, seq, log_feed, batch);

  size_t work = 0;
  bool waits_for_value = false;
  using Verdict = read::MessageJudge::Verdict;
  // `apply` reads each value from the table, which has its own check.
  read::MessageJudge judge(entry, log_feed.reads(),
                           !has(kStateWithoutData) && !log_feed.has_confirmed_manifest());
  const auto is_state = [&](std::string_view topic) { return judge.is_state(seq, topic); };
  const auto is_hidden = [&](const StoredMessage& message) {
    if (message.change.is_deletion && !has(kDeletions)) return true;
    if (only_ && !only_->takes(message.key) && is_state(message.topic)) return true;
    return is_reserved_key(message.key) && !(has(kRolloutRecords) && is_record_key(message.key)) &&
           is_state(message.topic);
  };
  // Each message is found from the one before, so the walk would wait for memory at every step.
  if (with_data_ && !topics_ && seq >= position.next) prefetch_elements(entry.body());
  for (const StoredMessage& message : entry.messages()) {
    work += kWorkPerMessage;
    if (seq >= position.next && wants(message.topic) && !is_hidden(message)) {
      if (!batch.make_room()) break;
      position.next = seq;
      const Addressee whom =
          addressee(message.targets, log_feed.settings().epoch, log_feed.settings().self);
      const Verdict verdict = judge.judge(seq, message);
      waits_for_value = verdict.kind == Verdict::kNotYet;
      awaits_verdict_ |= waits_for_value;
      if (waits_for_value) break;
      if (verdict.kind != Verdict::kTrusted && !takes_withheld_) {
        waits_for_value = verdict.kind == Verdict::kAwaitsFence;
        if (waits_for_value) break;
        pass_gap(position, seq + 1, log_feed, batch, /*is_of_earlier_epoch=*/false, verdict.reason);
      } else if (whom == Addressee::kThisNode || has(kAllTargets)) {
        const int flags =
            (has(kAttributes) && is_state(message.topic) ? judge.state_flags(seq, message.topic)
                                                         : 0) |
            (whom != Addressee::kThisNode ? reply::Delivery::kNotForThisNode : 0) |
            (verdict.kind != Verdict::kUnapproved
                 ? 0
                 : reply::Delivery::kOutOfForce | reply::Delivery::kWithheld);
        waits_for_value = !queue_delivery(position, entry, message, flags, log_feed, batch);
        if (waits_for_value) break;
      } else if (whom == Addressee::kUnknown) {
        // It may have been for this host, so it must not vanish in silence.
        pass_gap(position, seq + 1, log_feed, batch, /*is_of_earlier_epoch=*/true);
      }
    }
    ++seq;
  }

  position.has_moved = true;
  owes_progress_ = has(kProgress);
  const auto cursor = std::ranges::find(behind_, source, &Cursor::source);
  position.next = cursor->next = std::max(position.next, seq);
  // The other sources go on meanwhile. A value or a fence that comes raises the log's version.
  position.is_behind = !waits_for_value && position.next <= log_feed.log().delivered(source);
  if (!position.is_behind) behind_.erase(cursor);
  return work;
}

// The message is the one at the position.
bool Subscription::queue_delivery(Position& position, const Entry& entry, StoredMessage message,
                                  uint8_t flags, const LogFeed& log_feed, ReplyBatch& batch) {
  // `apply` only passes an order whose key it does not take, so it must not wait for that value.
  const bool is_left_out = only_ && !only_->takes(message.key);
  if (!with_data_ || is_left_out ||
      (has(kStateWithoutData) && (flags & reply::Delivery::kState) != 0)) {
    message.data = {};
    message.blob = {};
  }
  const std::optional<BlobRef> blob = BlobRef::decode(message.blob);
  if (blob) {
    using read::ValueAvailability;
    const auto [kind, reason] =
        has(kLargeValues) ? log_feed.reads().values->find_value(entry, position.next, *blob)
                          : ValueAvailability{ValueAvailability::kMissing, kNeedsNewerClient};
    if (kind == ValueAvailability::kMissing)
      pass_gap(position, position.next + 1, log_feed, batch, /*is_of_earlier_epoch=*/false, reason);
    awaits_verdict_ |= kind == ValueAvailability::kComing;  // The node may run out of patience.
    if (kind != ValueAvailability::kHere) return kind == ValueAvailability::kMissing;
  }
  if (has(kProgress)) batch.queue(progress_of(position, log_feed));
  // A subscriber that decodes for itself takes that work off the loop, and two thirds of the bytes
  // off its socket. See journal/cost-of-a-delivery.md.
  const bool stays_compressed = has(kCompressedData) && message.data.is_compressed() &&
                                (takes_zstd_ || !message.data.is_zstd);
  const bool is_zstd = stays_compressed && message.data.is_zstd;
  const uint32_t decoded_size = stays_compressed ? message.data.size : 0;
  if (stays_compressed) message.data = StoredData::uncompressed(message.data.stored);
  thread_local Bytes scratch;  // kept, so that it is not allocated and cleared for each message
  reply::Delivery delivery{
      .source = position.source,
      .seq = position.next,
      .gap = std::exchange(position.gap, 0),
      .durable_unix_ns = log_feed.delivery_times().unix_ns(position.source, position.next),
      .message = decompress(message, scratch),
      .decoded_size = {decoded_size},
      .is_zstd = {is_zstd}};
  if (has(kAttributes)) {
    delivery.flags.value = flags;
    delivery.targets.value = message.targets;
    delivery.after.value = message.after;
    delivery.origin.value = message.origin;
    delivery.in_transaction.value = {message.change.before, message.change.after};
  }
  // Whatever the stamp says, so that no deletion is ever run as an order.
  if (message.change.is_deletion)
    delivery.flags.value |= reply::Delivery::kState | reply::Delivery::kDeletion;
  if (blob) delivery.blob.value = *blob;
  batch.queue(delivery);
  return true;
}

reply::Progress Subscription::progress_of(const Position& position, const LogFeed& log_feed) {
  const EntryPtr newest = log_feed.log().newest(position.source);
  return {position.source, position.next - 1, newest ? newest->id() : EntryId{}};
}

Time Subscription::report_progress(const LogFeed& log_feed, ClientSocket& socket, Time now) {
  if (!owes_progress() || !socket.has_room()) return Time::max();
  if (now < next_progress_at_) return next_progress_at_;
  // These reports must not take the room that a busy subscriber's deliveries need.
  if (socket.is_backed_up()) return next_progress_at_ = now + kProgressEvery;
  for (Position& position : positions_) {
    if (std::exchange(position.has_moved, false) && owes_progress_)
      socket.queue(progress_of(position, log_feed));
  }
  socket.flush(now);
  owes_progress_ = false;
  next_progress_at_ = now + kProgressEvery;
  if (!std::exchange(awaits_verdict_, false)) return Time::max();
  // The log's version does not rise for what the node fetches.
  behind_at_version_ = ended_at_version_ = 0;
  return now;
}

void Subscription::pass_gap(Position& position, Seq end, const LogFeed& log_feed, ReplyBatch& batch,
                            bool is_of_earlier_epoch, std::string_view missing_value) const {
  if (has(kProgress)) batch.queue(progress_of(position, log_feed));
  if (announces_gaps_) {
    batch.queue(reply::Gap{position.source,
                           position.next,
                           end - 1,
                           {has(kAttributes) && is_of_earlier_epoch},
                           {has(kLargeValues) ? missing_value : ""}});
  }
  position.gap += end - position.next;
  position.next = end;
}

// No later message would show these, for as long as their controller is quiet.
void Subscription::pass_gaps_at_the_end(const LogFeed& log_feed, ReplyBatch& batch) {
  for (auto cursor = behind_.begin(); cursor != behind_.end() && batch.make_room();) {
    if (!log_feed.log().lacks_all_from(*cursor)) {
      ++cursor;
      continue;
    }
    Position& position = *find(cursor->source);
    pass_gap(position, log_feed.log().delivered(position.source) + 1, log_feed, batch);
    position.is_behind = false;
    cursor = behind_.erase(cursor);
  }
}

Subscription::Rank Subscription::rank(Time now) {
  behind_since_ = std::min(behind_since_, now);
  return {std::max(now - behind_since_, kLiveFor), with_data_};
}

bool Subscription::is_live(Time now) const { return now - std::min(behind_since_, now) < kLiveFor; }

void Subscription::find_sources_with_news(const LogFeed& log_feed) {
  const auto look_at = [&](Position& position) {
    if (position.is_behind || position.next > log_feed.log().delivered(position.source)) return;
    position.is_behind = true;
    behind_.push_back({position.source, position.next});
  };
  add_new_sources(log_feed);
  const uint64_t commits = log_feed.log_version() - behind_at_version_;
  behind_at_version_ = log_feed.log_version();
  if (commits == 1) {
    for (const Source source : log_feed.log().last_delivery().sources) {
      if (Position* position = find(source)) look_at(*position);
    }
  } else if (commits > 1) {
    for (Position& position : positions_) look_at(position);
  }
}

Subscription::Position* Subscription::find(Source source) {
  const auto found = std::ranges::lower_bound(positions_, source, {}, &Position::source);
  return found != positions_.end() && found->source == source ? &*found : nullptr;
}

bool Subscription::wants(std::string_view topic) const {
  return !topics_ || std::binary_search(topics_->begin(), topics_->end(), topic);
}

}  // namespace toruscast

#include "daemon/results_follower.h"

#include "daemon/results_request.h"
#include "wire/end_of_epoch.h"
#include "wire/stamp.h"
#include "wire/targets.h"

namespace toruscast {
namespace {

// This also finds out that a client has gone while there are no orders.
constexpr Duration kSayProgressEvery = 500ms;
constexpr Duration kReadLogAgainAfter = 2ms;
constexpr size_t kFollowedOrdersInTurn = 1024;
constexpr size_t kMaxFollowedTopics = 256;

}  // namespace

Result<> ResultsFollower::begin(const request::FollowResults& request, Core& core) {
  TRY(check_results_can_be_had(core));
  if (request.topics.size() > kMaxFollowedTopics)
    return fail("name at most {} topics, or none for all of them", kMaxFollowedTopics);
  cursor_.source = *core.node().own_source();
  old_until_ = core.log().delivered(cursor_.source);
  if (!request.resumes && core.node().is_recovering())
    return fail("this controller is recovering, and does not yet know its last seq; ask again");
  const Seq last = std::max(old_until_, core.node().acknowledgeable());
  if (request.resumes && request.after > last && !core.node().is_recovering())
    return fail("source {} has only got to seq {}; is {} another controller's?", cursor_.source,
                last, request.after);
  cursor_.next = std::min(request.resumes ? request.after : old_until_, Seq(INT64_MAX)) + 1;
  stream_ = core.replica().result_sweeper()->follow(request.timeout_ms * 1ms);
  if (!stream_)
    return fail("{} clients follow this controller's results, which is the most",
                results::Sweeper::kMaxStreams);
  return {};
}

void ResultsFollower::add_orders(const request::FollowResults& request, Core& core,
                                 ClientSocket& socket, Time now) {
  const Seq delivered = core.log().delivered(cursor_.source);
  const auto pass_gap = [&](Seq end) {
    socket.queue(reply::Gap{cursor_.source, cursor_.next, end - 1});
    cursor_.next = end;
  };
  for (size_t count = 0; cursor_.next <= delivered;) {
    const bool may_add = stream_->has_room() && socket.has_room() && count < kFollowedOrdersInTurn;
    const NextEntry next = may_add ? core.log().try_read_next({&cursor_, 1}) : NextEntry();
    if (!next.entry) {
      if (may_add && core.log().lacks_all_from(cursor_)) return pass_gap(delivered + 1);
      old_until_ = delivered;
      if (stream_->has_room()) wake_at_ = now + kReadLogAgainAfter;
      return;
    }
    const Entry& entry = *next.entry;
    if (entry.header().first_seq > cursor_.next) pass_gap(entry.header().first_seq);
    const state::Topics kept = state::decode_stamp(entry.stamp()).topics;
    Seq each = entry.header().first_seq;
    for (const StoredMessage& message : entry.messages()) {
      const Seq seq = std::exchange(each, each + 1);
      ++count;
      if (seq < cursor_.next || kept.contains(message.topic) || message.topic == kManifestTopic ||
          message.topic == kEndOfEpochTopic ||
          (!request.topics.empty() && std::ranges::count(request.topics, message.topic) == 0))
        continue;
      Result<std::vector<NodeId>> nodes = nodes_to_ask(message.targets, "", core);
      if (!nodes) {
        socket.queue(reply::Gap{cursor_.source, seq, seq, /*is_of_earlier_epoch=*/{true}});
        continue;
      }
      stream_->add({cursor_.source, seq, std::string(message.topic), results::hash_key(message.key),
                    /*is_state=*/false, entry.id()},
                   std::move(*nodes), seq <= old_until_, now);
      // The sweeper's next step sends a sweep for it, or takes the answers that it has kept.
      if (seq <= old_until_ || stream_->has_early_answers_due()) wake_at_ = now;
    }
    cursor_.next = std::max(cursor_.next, each);
  }
}

Result<> ResultsFollower::feed(const request::FollowResults& request, Core& core,
                               ClientSocket& socket, Time now) {
  wake_at_ = stream_ ? Time::max() : now;
  if (!stream_) TRY(begin(request, core));
  results::Sweeper* sweeper = core.replica().result_sweeper();
  if (!sweeper || stream_.use_count() == 1) return fail("this node is no longer a controller");
  if (const EntryPtr newest = core.log().newest(cursor_.source))
    sweeper->note_incarnation(newest->header().incarnation);
  if (now >= progress_at_) {
    progress_at_ = now + kSayProgressEvery;
    socket.queue(
        reply::Progress{cursor_.source, stream_->first_untaken().value_or(cursor_.next) - 1});
  }
  while (socket.has_room()) {
    const std::optional<results::ResultStream::Complete> complete = stream_->take();
    if (!complete) break;
    const Bytes groups = encode_groups(complete->groups, core.targets().hosts());
    socket.queue(reply::Results{cursor_.source, complete->seq, as_text(groups)});
  }
  add_orders(request, core, socket, now);
  wake_at_ = std::min(wake_at_, progress_at_);
  return {};
}

}  // namespace toruscast

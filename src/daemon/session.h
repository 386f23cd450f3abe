#pragma once

#include "daemon/applier_connection.h"
#include "daemon/core.h"
#include "daemon/eviction.h"
#include "daemon/fair_queue.h"
#include "daemon/results_request.h"
#include "daemon/rights.h"
#include "daemon/roll_request.h"
#include "daemon/subscription.h"
#include "daemon/value_request.h"
#include "read/get_request.h"
#include "read/snapshot_request.h"
#include "standby/takeover_request.h"

namespace toruscast {

// One client's requests, taken one at a time and answered in order.
//
// A request that cannot be dealt with yet stays in the socket, and nothing after it is read. That
// is all the back-pressure there is: the socket fills, and the client's send blocks.
class Session {
 public:
  enum class Progress {
    kTaken,     // one request, or a piece of one that is too long
    kWaiting,   // for the client, for memory or for the disk
    kBusy,      // the controller has no room for this publish
    kNotReady,  // the controller is recovering, and this publish is held
  };

  // Any client may hold this much of unanswered publishes, or of the topics that it subscribes to.
  // Whatever it holds beyond that comes out of the memory that all clients share.
  static constexpr size_t kAllowanceBytes = 512;

  Session(Fd fd, const AccessPolicy& policy, Core& core, EventLoop& loop, Time now)
      : rights_(policy.rights_of_peer(fd.get())), socket_(std::move(fd), loop, now), core_(core) {}

  void apply(const AccessPolicy& policy);

  // If the next request is a publish that may go to the controller, this is its place in `queue`.
  std::optional<FairQueue::FinishTime> queue_publish(FairQueue& queue, Time now);
  // Takes the publish that has that place. All clients together hold `held_bytes`.
  Progress take_publish(FairQueue& queue, size_t held_bytes, Time now);
  // Whether to take it although one before it was kBusy or kNotReady: it has waited long enough.
  bool goes_out_of_turn(Progress ahead, Time now);
  // Takes the next request if it is of any other kind.
  Progress take_other_request(size_t held_bytes, Time now);

  // Acknowledges the publishes that the log now has on disk, and that are settled if they must be,
  // as far as the socket has room. A controller that has forked or has lost the quorum answers the
  // others "unknown".
  void acknowledge(Time now);
  // The others' seqs no longer mean anything: answers them "unknown".
  void settle_publishes(std::string_view reason);
  // This node stops being a controller, so all that only a controller can finish ends here.
  void step_down(Time now);

  // The client is a subscriber that has not been sent all that the log has.
  bool is_hungry() const;
  Subscription& subscription() { return *subscription_; }
  size_t feed(size_t budget, Time now) {
    return subscription_->feed(budget, core_.log_feed(), socket_, now);
  }

  // If the client has hung up, this takes the results that it has sent, without answering.
  void take_last_reports(Time now);
  // Returns when the session next needs a turn of its own accord.
  Time end_turn(Time now);
  // Says goodbye, after answering all that can be answered at once.
  void evict(std::string_view reason, Time now);

  // It needs nothing until its socket or the log has news.
  bool is_asleep() const;
  bool finished() const;
  bool has_published() const { return has_published_; }
  bool has_unread_input() const { return !subscription_ && socket_.has_arrived(1); }
  bool has_unanswered() const { return !unanswered_.empty(); }
  // Its next request is too large to be read until other clients hold less.
  bool lacks_memory() const { return lacks_memory_; }
  // Its part of the memory that all clients share.
  size_t memory_bytes() const;
  ClientProfile profile() const;
  std::optional<uid_t> user() const { return rights_.user; }
  ClientSocket& socket() { return socket_; }

 private:
  using Unanswered = publish::Pending;
  // A large order whose message has gone out before a quorum of the sentinels had its value.
  using SpreadingValue = publish::SpreadingValue;

  bool has_room_for_publish(size_t held_bytes) const;
  void note_admitted(Seq seq, const MessageView& message, Time now);
  const SpreadingValue* spreading_value(Unanswered publish) const;
  void forget_value(Unanswered publish);
  Unanswered to_unanswered(Seq seq, std::string_view topic) const;
  publish::Answer ask_tracker(Unanswered publish, Time now) const;
  std::optional<Reply> answer_to(Unanswered publish, Time now) const;
  bool is_out_of_patience(Time now) const { return now >= refuse_at_; }
  // The answers to earlier publishes come first.
  bool can_answer() const { return unanswered_.empty() && socket_.has_room(); }
  // The one way to answer a publish that is not admitted. `flags` are further ones for an Unknown.
  // `request` is null if it has not been read.
  void answer_unadmitted(const request::Publish* request, std::string_view reason,
                         bool may_be_retry, uint8_t flags = 0);
  void turn_down_unread(std::string_view reason);
  std::optional<size_t> next_request_bytes(Time now);
  bool is_for_controller(size_t request_bytes) const;
  bool has_buffer_for(size_t request_bytes) const;
  bool has_input(size_t bytes, Time now);
  bool read_request(size_t bytes, size_t held_bytes, Time now);
  Progress take_request(size_t bytes, size_t held_bytes, Time now);
  Progress take_oversized(size_t bytes, Time now);
  Progress skip_input(Time now);

  // What a handler knows besides its request.
  struct Turn {
    Time now;
    size_t room_bytes;  // of the shared memory, for an answer that has to wait
  };

  // One handler for each kind of request, in any source file. It is called only if the client has
  // the right, and, but for a publish, if there is room to answer. It either queues the answer and
  // returns kTaken, or is offered the same request again in a later turn.
  Progress handle(const request::Publish& request, Turn turn);
  Progress handle(const request::Subscribe& request, Turn turn);
  Progress handle(const request::Status& request, Turn turn);
  Progress handle(const request::SkipGaps& request, Turn turn);
  Progress handle(const request::CallRoll& request, Turn turn);
  Progress handle(const request::Get& request, Turn turn);
  Progress handle(const request::ReadKeys& request, Turn turn);
  Progress handle(const request::ListKeys& request, Turn turn);
  Progress handle(const request::GetSlot& request, Turn turn);
  Progress handle(const request::ForgetIds& request, Turn turn);
  Progress handle(const request::ForceRecovery& request, Turn turn);
  Progress handle(const request::LimitWait& request, Turn turn);
  Progress handle(const request::AnswerEarly& request, Turn turn);
  Progress handle(const request::KeepOrder& request, Turn turn);
  Progress handle(const request::AwaitSettled& request, Turn turn);
  Progress handle(const request::ForceFence& request, Turn turn);
  Progress handle(const request::ForceQuorum& request, Turn turn);
  Progress handle(const request::Follow& request, Turn turn);
  Progress handle(const request::FindEntry& request, Turn turn);
  Progress handle(const request::DescribeTopics& request, Turn turn);
  Progress handle(const request::RegisterCursor& request, Turn turn);
  Progress handle(const request::ForceRecoveryOf& request, Turn turn);
  Progress handle(const request::BeginApplying& request, Turn turn);
  Progress handle(const request::ReportResult& request, Turn turn);
  Progress handle(const request::KeepAlive& request, Turn turn);
  Progress handle(const request::ForgetApplier& request, Turn turn);
  Progress handle(const request::AskResults& request, Turn turn);
  Progress handle(const request::AskPrerequisite& request, Turn turn);
  Progress handle(const request::FollowResults& request, Turn turn);
  Progress handle(const request::OpenValue& request, Turn turn);
  Progress handle(const request::PushChange& request, Turn turn);
  Progress handle(const request::ReadManifest& request, Turn turn);
  Progress handle(const request::TakeOver& request, Turn turn);

  // Queues the reply, and returns kTaken.
  Progress answer(const Reply& reply);
  Progress subscribe(const request::Subscribe& request, bool follows);
  Progress ask_state(const Request& request, Turn turn);
  Result<> check_large_publish(const request::Publish& request) const;
  tl::expected<ByteSpan, Refusal> spread_value(const request::Publish& request, Turn turn);
  void end_large_publish(const request::Publish& request);
  Progress turn_down(const request::Publish& request, const Refusal& obstacle);
  Progress await_prerequisite(const request::Publish& request, Refusal obstacle, Time now);
  Progress force_recovery(std::optional<Source> source);
  // Answers an operator's command, and logs it with who asked if it has had an effect.
  Progress answer_operation(std::string_view command, const Result<>& outcome);
  void log_operation(std::string_view command) const;
  Origin origin() const { return Origin::at(std::chrono::system_clock::now(), user()); }
  ApplierConnection& applier();
  Progress answer_applier(const Result<>& taken);
  void say_goodbye(std::string_view reason, Time now);

  ClientRights rights_;
  ClientSocket socket_;
  Core& core_;
  bool greeted_ = false;
  bool has_published_ = false;
  bool starved_ = true;  // the next request has not arrived whole
  bool lacks_memory_ = false;
  bool waits_for_entry_ = false;  // that a FindEntry has asked the disk for
  bool needs_step_ = false;       // of the node, for what a request has begun
  bool leaving_ = false;
  bool is_queued_ = false;
  bool keeps_order_ = false;
  bool owes_sent_ = false;      // the client has yet to learn that any of its messages has gone out
  bool answers_early_ = false;  // to orders
  bool is_behind_answers_ = false;   // the next publish waits until earlier ones have been answered
  uint32_t bytes_since_answer_ = 0;  // of the publishes that have been admitted since the last one
  size_t skipping_ = 0;              // the rest of a publish that was turned down unread

  FairQueue::FinishTime finish_time_ = 0;  // of the publish that is queued, or else of the last one
  std::vector<Unanswered> unanswered_;     // oldest first
  std::unique_ptr<std::list<SpreadingValue>> spreading_;  // of some of those; never empty
  Time hold_until_ = Time::max();                         // while the controller is not ready
  std::optional<std::chrono::duration<uint32_t, std::milli>> longest_wait_;  // if it has set one
  Time refuse_at_ = Time::max();
  Time publish_asked_at_ = Time::max();  // when the publish at the front was first looked at
  std::optional<Subscription> subscription_;
  RollRequests roll_;
  read::GetRequests get_;
  std::unique_ptr<read::SnapshotRequest> snapshot_;
  // Few clients need these.
  std::unique_ptr<ResultsRequest> results_;
  std::unique_ptr<ApplierConnection> applier_;
  std::unique_ptr<ValueRequest> value_;
  std::unique_ptr<standby::TakeoverRequest> takeover_;
};

}  // namespace toruscast

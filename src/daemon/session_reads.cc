// The handlers of the requests that read the log and the current state.
#include "daemon/memory_bounds.h"
#include "daemon/session.h"
#include "read/find_entry.h"

namespace toruscast {
namespace {

constexpr size_t kMaxSubscribedTopics = 256;

class SocketReplies final : public read::ReplySink {
 public:
  SocketReplies(ClientSocket& socket, Time now) : socket_(socket), now_(now) {}
  bool make_room() override {
    if (!socket_.has_room()) socket_.flush(now_);
    return socket_.has_room();
  }
  void queue(const Reply& reply) override { socket_.queue(reply); }

 private:
  ClientSocket& socket_;
  const Time now_;
};

}  // namespace

Session::Progress Session::handle(const request::Subscribe& request, Turn) {
  return subscribe(request, /*follows=*/false);
}

Session::Progress Session::handle(const request::Follow& request, Turn) {
  return subscribe(request.subscription, /*follows=*/true);
}

Session::Progress Session::subscribe(const request::Subscribe& request, bool follows) {
  if (request.topics.size() > kMaxSubscribedTopics) {
    return answer(reply::Refused{
        fmt::format("name at most {} topics, or none for all of them", kMaxSubscribedTopics)});
  }
  if (request.only.value.bytes() > KeyFilter::kMostBytes)
    return answer(reply::Refused{KeyFilter::kTooLarge});
  subscription_.emplace(request, /*announces_gaps=*/follows, core_.log_feed());
  if (request.takes_shared_buffer.value && may_share_memory(core_.settings()))
    subscription_->share(core_.shared_buffer().share_with(socket_));
  return answer(follows ? Reply(reply::Following{subscription_->after()}) : reply::Done{});
}

Session::Progress Session::handle(const request::FindEntry& request, Turn turn) {
  SocketReplies replies(socket_, turn.now);
  waits_for_entry_ = !answer_find_entry(request, core_.reads(), replies);
  return waits_for_entry_ ? Progress::kWaiting : Progress::kTaken;
}

Session::Progress Session::handle(const request::Get& request, Turn turn) {
  return ask_state(request, turn);
}

Session::Progress Session::handle(const request::GetSlot& request, Turn turn) {
  return ask_state(request, turn);
}

Session::Progress Session::handle(const request::ListKeys& request, Turn turn) {
  return ask_state(request, turn);
}

Session::Progress Session::handle(const request::ReadKeys& request, Turn turn) {
  if (!snapshot_) snapshot_ = std::make_unique<read::SnapshotRequest>(turn.now);
  SocketReplies replies(socket_, turn.now);
  const bool is_answered = snapshot_->answer(request, core_.reads(), replies, turn.now);
  waits_for_entry_ = !is_answered && snapshot_->waits_for_disk();
  if (is_answered) snapshot_.reset();
  return is_answered ? Progress::kTaken : Progress::kWaiting;
}

Session::Progress Session::ask_state(const Request& request, Turn turn) {
  SocketReplies replies(socket_, turn.now);
  const bool is_answered = get_.answer(request, turn.room_bytes, core_.reads(), replies, turn.now);
  waits_for_entry_ = get_.needs_step();
  return is_answered ? Progress::kTaken : Progress::kWaiting;
}

}  // namespace toruscast

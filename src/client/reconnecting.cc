#include "toruscast/reconnecting.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <random>
#include <ranges>
#include <thread>

#include "client/failover.h"
#include "client/publish_connection.h"
#include "client/sharing.h"
#include "client/while_waiting.h"

namespace toruscast::client {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr Duration kRetryEvery = 100ms;
constexpr size_t kMaxUnanswered = 8192;
constexpr size_t kMaxUnansweredBytes = 16 * MiB;
// An id names a recent seq. The controller cannot judge it once 65,536 other ids have followed
// that.
constexpr Duration kSeqIsRecentFor = 100ms;
// A controller that has been silent for the first time is asked for its status, and is left for the
// next if that takes the second. One that only pushes back answers at once.
constexpr Duration kSuspectAfter = 1s;
constexpr milliseconds kHungAfter = 2s;

// Long enough for a take-over, or for an owner's restart. Later messages wait meanwhile.
constexpr milliseconds kOwnerPatience = 5s;

constexpr const char* kCutOff = "the controller hears no quorum, and another one does";
constexpr const char* kValueStays =
    "a value is not sent again through another controller, since it may have been replaced; read "
    "the key";
constexpr const char* kKeeperIsAway =
    "several controllers keep this state topic, and the first of them in the list cannot be used";

std::string random_name() {
  std::random_device random;
  return std::to_string(uint64_t{random()} << 32 | random());
}

void pause(Time until) {
  std::this_thread::sleep_until(std::min(until, steady_clock::now() + kRetryEvery));
}

size_t bytes_of(const Message& message) {
  // A transaction is counted as the largest that there can be.
  return message.operations ? 64 * KiB : message.key.size() + message.data.size();
}

// A message, from send() until its answer and those of all earlier messages are final.
struct Kept {
  Message message;
  bool has_callers_id = false;  // so there may have been tries that this publisher knows nothing of
  bool has_fixed_id = false;
  // A seq that the stream had reached before any try that may have been admitted. Until there has
  // been such a try, each try takes a fresh seq, and a fresh id unless that is fixed.
  Seq tried_after{};
  bool may_be_admitted = false;
  bool is_unsettled = false;  // the last answer has said that it is sent, and lacks only that
  std::optional<Answer> answer{};
  // The `tried_after` of each other controller that may have admitted it, by its place in
  // `sockets`.
  std::map<size_t, Seq> tried_elsewhere{};
  bool is_foreign = false;  // At its last try, the controller was known not to serve its topic.
  // While it looks for the owner of its topic: the last refusal, who has refused it, and how many
  // controllers it has left.
  std::string refusal{};
  std::set<size_t> refused_by{};
  size_t turns = 0;
};

}  // namespace

struct ReconnectingPublisher::Parts {
  const std::string& socket() const { return sockets[current]; }
  bool has_others() const { return sockets.size() > 1; }

  // Call these two while there is no connection.
  void turn_to(size_t next) {
    const size_t before = std::exchange(current, next);
    seq_learned_at = Time();
    probe = {};
    for (Kept* kept : unsent) {
      if (kept->may_be_admitted) kept->tried_elsewhere[before] = kept->tried_after;
      const auto earlier = kept->tried_elsewhere.extract(current);
      kept->may_be_admitted = !earlier.empty();
      if (earlier) kept->tried_after = earlier.mapped();
    }
  }

  void turn_to_next() {
    if (!has_others()) return;
    // A controller that has only refused a topic keeps its others.
    if (unsent.empty() || !unsent.front()->refused_by.contains(current))
      std::erase_if(controller_of, [this](const auto& each) { return each.second == current; });
    else
      controller_of.erase(unsent.front()->message.topic);
    turn_to((current + 1) % sockets.size());
    if (unsent.empty() || unsent.front()->refused_by.empty()) return;
    Kept& oldest = *unsent.front();
    // The patience is the topic's, so an owner that stays away holds the others up only once.
    const auto patience = std::min(kOwnerPatience, give_up_after / 2);
    const Time give_up_at =
        owner_awaited_until.try_emplace(oldest.message.topic, deadline_after(patience))
            .first->second;
    if (++oldest.turns < sockets.size() || steady_clock::now() < give_up_at) return;
    // A controller that has not answered may have had a try from an earlier run of the caller.
    refuse(oldest, oldest.refusal,
           oldest.has_callers_id && oldest.refused_by.size() < sockets.size());
    unsent.pop_front();
  }

  // The one place where a message is given up for a reason that is final for this try.
  void refuse(Kept& kept, const std::string& reason, bool may_have_other_tries = false) const {
    if (may_have_other_tries || kept.may_be_admitted || !kept.tried_elsewhere.empty() ||
        uncertain.has_any(kept.message)) {
      kept.answer = {.error = "another try may have been sent, but this one is refused: " + reason};
    } else {
      kept.answer = {.outcome = Answer::kRefused, .error = reason};
    }
  }

  // The chore of every wait. It throws if the controller hangs, has stalled, or is cut off.
  void watch_controller() {
    if (steady_clock::now() < heard_at + kSuspectAfter) return;
    const auto controller = ControllerStatus::fetch(socket(), kHungAfter);
    if (controller.stall) throw Error(*controller.stall);
    if (is_cut_off(controller)) throw Error(kCutOff);
    heard_at = steady_clock::now();
  }

  bool is_cut_off(const ControllerStatus& controller) {
    return !controller.has_quorum && probe.finds_another(sockets, current);
  }

  // Returns why the controller is of no use, if it is not. A recovering one may have lost its log,
  // so its seq means nothing.
  std::optional<std::string> learn_seq() {
    auto controller = ControllerStatus::fetch(socket(), has_others() ? kHungAfter : 5s);
    if (controller.recovery) return controller.recovery;
    if (is_cut_off(controller)) return kCutOff;
    recent_seq = Seq(controller.last_seq);
    id_prefix = "after:" + std::to_string(recent_seq.value) + ":" + random_name() + "-";
    ids_given = 0;
    topics_lacked_by[current] = controller.topics_of_others;
    known = std::move(controller);
    seq_learned_at = steady_clock::now();
    return std::nullopt;
  }

  void connect() {
    heard_at = steady_clock::now();
    connection.emplace(socket(), wait).set_terms(request::KeepOrder{});
  }

  void refresh_status(const Kept& kept) {
    if ((!kept.may_be_admitted || has_others()) &&
        steady_clock::now() > seq_learned_at + kSeqIsRecentFor) {
      if (const auto obstacle = learn_seq()) throw Error(*obstacle);
    }
  }

  // Ids stay with their controller, and only `apply` knows a copy, and only that of an order.
  bool is_value_of_another(const Kept& kept) const {
    return known.state_topics.contains(kept.message.topic) &&
           (!kept.tried_elsewhere.empty() || uncertain.has_other(kept.message, current));
  }

  // Each keeper of a shared topic has its own keys, so the values go only through the first.
  bool may_have_earlier_keeper(const std::string& topic) {
    return known.shared_state_topics.contains(topic) &&
           std::ranges::any_of(std::views::iota(size_t{0}, current), [&](size_t earlier) {
             return !topics_lacked_by[earlier].contains(topic);
           });
  }

  void send(Kept& kept) {
    if (!kept.may_be_admitted) {
      kept.tried_after = recent_seq;
      if (!kept.has_fixed_id) kept.message.id = id_prefix + std::to_string(ids_given++);
    }
    // A write to a daemon that has already gone would count as a try that may have been admitted.
    if (!connection->is_connected()) throw Error("the connection to " + socket() + " was lost");
    connection->read_ahead();
    kept.is_foreign = has_others() && known.topics_of_others.contains(kept.message.topic);
    connection->append(kept.message,
                       kept.has_fixed_id ? std::optional(kept.tried_after) : std::nullopt);
    connection->write();
  }

  void send_unsent() {
    for (; !unsent.empty() && (pipelines || sent.empty()); unsent.pop_front()) {
      const std::string& topic = unsent.front()->message.topic;
      const size_t controller =
          has_others() ? controller_of.try_emplace(topic, current).first->second : current;
      if (controller != current) {
        if (!sent.empty()) return;
        connection.reset();
        pipelines = false;
        turn_to(controller);
      }
      if (!connection) connect();
      Kept& kept = *unsent.front();
      refresh_status(kept);
      const bool is_for_earlier = may_have_earlier_keeper(topic);
      if (!is_for_earlier && !is_value_of_another(kept)) {
        send(kept);
        sent.push_back(&kept);
      } else if (!is_for_earlier && !known.topics_of_others.contains(topic)) {
        refuse(kept, kValueStays);
      } else {
        // The controller to which it belongs may come back.
        if (!sent.empty()) return;
        look_elsewhere(kept, is_for_earlier ? kKeeperIsAway : kValueStays);
        throw Error(kept.refusal);
      }
    }
  }

  // send() returns only once its message is on its way to a daemon that is there.
  bool must_wait() const {
    return !unsent.empty() || (!sent.empty() && !connection->is_connected()) || is_full();
  }

  bool is_full() const {
    return unanswered.size() > kMaxUnanswered || unanswered_bytes > kMaxUnansweredBytes;
  }

  // The caller's next order would wait for as long as this one was sent again, though it is being
  // delivered. For the same reason, nothing that is unsettled may keep the window full.
  bool accepts_unsettled(uint8_t flags) {
    const bool is_order = (flags & reply::Unknown::kOrder) != 0;
    has_unsettled_orders |= is_order;
    return (is_order && wait != Wait::kSettled) || (has_unsettled_orders && is_full());
  }

  // A take-over may have come since the last status. Only the oldest message is worth asking again
  // for, since a later one is sent again once it is the oldest.
  bool may_belong_elsewhere(const Kept& kept) {
    const std::string& topic = kept.message.topic;
    if (kept.is_foreign) return true;
    if (!has_others() || !known.topics_with_standbys.contains(topic)) return false;
    try {
      return &kept != &unanswered.front() ||
             ControllerStatus::fetch(socket(), kHungAfter).topics_of_others.contains(topic);
    } catch (const Error&) {
      return true;
    }
  }

  // Returns false if another controller may take the message. Any other refusal is final, since a
  // condition or an id that fails here could pass elsewhere.
  bool accept_refusal(Kept& kept, const std::string& reason) {
    kept.may_be_admitted = kept.is_unsettled = false;
    uncertain.remove(kept.message, current);
    if (!may_belong_elsewhere(kept)) {
      owner_awaited_until.erase(kept.message.topic);
      refuse(kept, reason);
      return true;
    }
    look_elsewhere(kept, reason);
    return false;
  }

  void look_elsewhere(Kept& kept, const std::string& reason) {
    kept.refusal = reason;
    kept.refused_by.insert(current);
    controller_of.erase(kept.message.topic);
  }

  // Reads the answer to the oldest try on this connection. If that try has failed, returns why.
  std::optional<std::string> read_answer() {
    auto [answer, flags, is_interim, has_file_changed] = connection->next_answer();
    heard_at = steady_clock::now();
    if (is_interim) {
      // While nothing settles, one message is enough to find out when that changes.
      pipelines = unsent.empty() || !std::ranges::all_of(unsent, &Kept::is_unsettled);
      return std::nullopt;
    }
    Kept& kept = *sent.front();
    sent.pop_front();
    if (answer.outcome == Answer::kAcknowledged) {
      pipelines = true;
      has_unsettled_orders = false;
      owner_awaited_until.erase(kept.message.topic);
      kept.answer = std::move(answer);
      return std::nullopt;
    }
    if (has_file_changed) {
      refuse(kept, answer.error, kept.has_callers_id);
      return answer.error;
    }
    if (answer.outcome == Answer::kRefused)
      return accept_refusal(kept, answer.error) ? std::nullopt : std::optional(answer.error);
    if (has_others() && !(flags & reply::Unknown::kNotAdmitted))
      uncertain.add(kept.message, current);
    kept.is_unsettled = (flags & reply::Unknown::kUnsettled) != 0;
    if (kept.is_unsettled && accepts_unsettled(flags)) {
      kept.answer = std::move(answer);
      return std::nullopt;
    }
    if (flags & reply::Unknown::kNotAdmitted) {
      sent.clear();
    } else {
      kept.may_be_admitted = true;
    }
    const bool has_fixed_age =
        kept.may_be_admitted || (kept.has_callers_id && kept.message.id.starts_with("after:"));
    if ((flags & reply::Unknown::kIdTooOld) && has_fixed_age) kept.answer = answer;
    return answer.error;
  }

  // Every answer that has arrived is taken first, since a retry may be too late to get it again.
  void disconnect() {
    if (connection) connection->shutdown();
    while (!sent.empty()) read_answer();
    connection.reset();
    pipelines = false;
    unsent.clear();
    // A refused message must not be sent again behind a later one of its topic that has got
    // through.
    std::set<std::string_view> overtaken;
    for (Kept& kept : unanswered | std::views::reverse) {
      const std::string& topic = kept.message.topic;
      if (!kept.answer && kept.refused_by.contains(current) && !kept.may_be_admitted &&
          overtaken.contains(topic))
        refuse(kept, kept.refusal, kept.has_callers_id);
      if (!kept.answer) unsent.push_front(&kept);
      if (kept.answer ? kept.answer->outcome == Answer::kAcknowledged : kept.may_be_admitted)
        overtaken.insert(topic);
    }
    turn_to_next();
  }

  // Returns why it has failed, if it has.
  std::optional<std::string> try_oldest() try {
    send_unsent();
    if (unanswered.front().answer) return std::nullopt;
    const Kept& oldest = *sent.front();
    const std::optional<std::string> failure = read_answer();
    if (!failure && !oldest.answer) send_unsent();
    // The connection is about to be closed, and the daemon may not have read the later ones yet.
    const bool is_sound = oldest.is_unsettled || oldest.refused_by.contains(current);
    while (failure && is_sound && !sent.empty()) read_answer();
    return failure;
  } catch (const Error& error) {
    return error.what();
  }

  // With `only_to_send`, it returns without an answer once send() need not wait any more.
  void take_answer(bool only_to_send = false) {
    Kept& oldest = unanswered.front();
    size_t failures = 0;
    for (Time give_up_at = kNever; !oldest.answer;) {
      const std::optional<std::string> failure = try_oldest();
      if (failure) disconnect();
      if (oldest.answer) break;
      if (!failure && only_to_send && !must_wait()) return;
      if (!failure) continue;
      give_up_at = std::min(give_up_at, deadline_after(give_up_after));
      if (steady_clock::now() >= give_up_at) {
        for (Kept* kept : std::exchange(unsent, {}))
          kept->answer = {.outcome = Answer::kUnknown, .error = *failure};
      }
      if (++failures % sockets.size() == 0) pause(give_up_at);
    }
    answers.push_back(std::move(*oldest.answer));
    unanswered_bytes -= bytes_of(oldest.message);
    unanswered.pop_front();
  }

  void submit(Message message) {
    if (auto inlined = inline_small_file(message)) message = std::move(*inlined);
    if (!message.has_own_id()) message.id.clear();
    message.stored_id.clear();
    unanswered_bytes += bytes_of(message);
    const bool has_callers_id = !message.id.empty();
    // An id that names a seq would hold only for one controller.
    if (has_others() && message.id.empty())
      message.id = shared_id_prefix + std::to_string(shared_ids_given++);
    unanswered.push_back({std::move(message), has_callers_id, has_callers_id || has_others()});
    unsent.push_back(&unanswered.back());
    try {
      send_unsent();
    } catch (const Error&) {
      disconnect();
    }
    while (must_wait()) take_answer(/*only_to_send=*/true);
  }

  struct Call {
    explicit Call(Parts& parts) {
      parts.process.require_owner("publisher");
      lock = std::unique_lock(parts.calling);
      if (parts.has_others()) watch.emplace([&parts] { parts.watch_controller(); });
    }
    std::unique_lock<std::mutex> lock;
    std::optional<WhileWaiting> watch;
  };
  Call begin_call() { return Call(*this); }

  std::vector<std::string> sockets;
  milliseconds give_up_after{};
  Wait wait = Wait::kUsual;
  std::optional<PublishConnection> connection{};
  // Nothing is sent again between the caller's calls. So until a connection has got a
  // message out it carries only the oldest message, and send() blocks on the others.
  bool pipelines = false;
  bool has_unsettled_orders = false;  // since the last acknowledgement
  std::deque<Answer> answers{};       // for messages before the unanswered ones, and not yet taken
  std::deque<Kept> unanswered{};
  size_t unanswered_bytes = 0;
  // Each of those that has no answer is in one of these two, oldest first.
  std::deque<Kept*> sent{};  // on this connection
  std::deque<Kept*> unsent{};
  Seq recent_seq{};
  Time seq_learned_at{};
  std::string id_prefix{};
  uint32_t ids_given = 0;
  size_t current = 0;  // among the sockets
  Time heard_at{};
  ControllerStatus known{};  // as the present controller has last said
  std::map<size_t, std::set<std::string>> topics_lacked_by{};  // as each has last said
  // Orders keep their order only within one controller, so each topic stays with the one that it
  // has last gone through, until that fails or refuses the topic.
  std::map<std::string, size_t> controller_of{};
  std::map<std::string, Time> owner_awaited_until{};  // by topic
  QuorumProbe probe{};
  UncertainTries uncertain{};
  std::string shared_id_prefix = random_name() + random_name() + "-";
  uint64_t shared_ids_given = 0;
  OwningProcess process{};
  std::mutex calling{};
};

ReconnectingPublisher::ReconnectingPublisher(const std::string& socket, milliseconds give_up_after,
                                             Wait wait)
    : ReconnectingPublisher(std::vector{socket}, give_up_after, wait) {}

ReconnectingPublisher::ReconnectingPublisher(const std::vector<std::string>& sockets,
                                             milliseconds give_up_after, Wait wait)
    : parts_(new Parts{sockets, give_up_after, wait}) {
  if (sockets.empty()) throw Error("the list of sockets is empty");
  for (;; ++parts_->current) {
    try {
      parts_->learn_seq();
      return;
    } catch (const Error&) {
      if (parts_->current + 1 == sockets.size()) throw;
    }
  }
}

ReconnectingPublisher::~ReconnectingPublisher() = default;

Answer ReconnectingPublisher::publish(Message message) {
  const auto lock = parts_->begin_call();
  parts_->submit(std::move(message));
  while (!parts_->unanswered.empty()) parts_->take_answer();
  Answer answer = std::move(parts_->answers.back());
  parts_->answers.pop_back();
  return answer;
}

void ReconnectingPublisher::send(Message message) {
  const auto lock = parts_->begin_call();
  parts_->submit(std::move(message));
}

Answer ReconnectingPublisher::next_answer() {
  Parts& parts = *parts_;
  const auto lock = parts.begin_call();
  if (parts.answers.empty() && parts.unanswered.empty())
    throw Error("every message has had its answer");
  if (parts.answers.empty()) parts.take_answer();
  Answer answer = std::move(parts.answers.front());
  parts.answers.pop_front();
  return answer;
}

struct ReconnectingSubscriber::Parts {
  milliseconds give_up_after{};
  std::unique_ptr<Subscriber> subscriber{};
  bool is_lost = false;
  bool is_in_callback = false;  // so an Error is the user's own
  Time give_up_at = kNever;     // until something fails
  SoleCaller caller{};
};

ReconnectingSubscriber::ReconnectingSubscriber(const std::string& socket, Subscription subscription,
                                               milliseconds give_up_after)
    : parts_(new Parts{give_up_after}) {
  if (subscription.on_gap) {
    subscription.on_gap = [parts = parts_.get(), on_gap = subscription.on_gap](const Gap& gap) {
      parts->is_in_callback = true;
      on_gap(gap);
      parts->is_in_callback = false;
    };
  }
  parts_->subscriber = std::make_unique<Subscriber>(socket, subscription);
}

ReconnectingSubscriber::~ReconnectingSubscriber() = default;

Delivery ReconnectingSubscriber::next() { return *next(milliseconds::max()); }

std::optional<Delivery> ReconnectingSubscriber::next(milliseconds timeout) {
  Parts& parts = *parts_;
  const auto call = parts.caller.enter("subscriber");
  parts.is_in_callback = false;
  for (const Time deadline = deadline_after(timeout);; pause(deadline)) {
    Time began = kNever;
    try {
      if (parts.is_lost) parts.subscriber->reconnect();
      parts.is_lost = false;
      began = steady_clock::now();
      auto delivery = parts.subscriber->next(std::chrono::ceil<milliseconds>(deadline - began));
      parts.give_up_at = kNever;
      return delivery;
    } catch (const Error&) {
      if (parts.is_in_callback) throw;
      parts.is_lost = true;
      // A connection that has lasted shows that the daemon was back, even if it had nothing to say.
      if (steady_clock::now() - kRetryEvery > began) parts.give_up_at = kNever;
      parts.give_up_at = std::min(parts.give_up_at, deadline_after(parts.give_up_after));
      if (steady_clock::now() >= parts.give_up_at) throw;
      if (steady_clock::now() >= deadline) return std::nullopt;
    }
  }
}

const std::map<uint32_t, uint64_t>& ReconnectingSubscriber::after() const {
  return parts_->subscriber->resumption().after;
}

}  // namespace toruscast::client

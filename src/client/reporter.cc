#include <algorithm>
#include <deque>
#include <mutex>

#include "client/connection.h"
#include "client/env.h"
#include "client/failed_start.h"
#include "client/sharing.h"
#include "toruscast/results.h"
#include "wire/held_orders.h"

namespace toruscast::client {
namespace {

// While the daemon is away, the oldest results are dropped beyond this many.
constexpr size_t kMaxUnsaved = 4096;
// A daemon that reads nothing is given up on beyond this, and told again when it is back.
constexpr size_t kMaxUnwrittenBytes = 8 * MiB;
constexpr Duration kConnectEvery = 250ms;
constexpr Duration kConnectAfterRefusal = 1s;
constexpr Duration kKeepAliveEvery = 500ms;
constexpr auto kFlushPatience = 2s;
// The daemon may take a new connection before it has seen the end of the one before.
constexpr Duration kPredecessorGoneAfter = 2s;

Bytes encode(const Request& request) {
  Bytes frame;
  append_request(frame, request);
  return frame;
}

// The end of a path tells it from others better than the start.
std::string_view shortened(std::string_view name) {
  return name.substr(name.size() - std::min(name.size(), kMaxApplierNameBytes));
}

request::ReportResult report_on(const Delivery& delivery, ResultGroup::Outcome outcome) {
  request::ReportResult report{
      Source(delivery.source), Seq(std::max(delivery.seq, delivery.seq_at_most)),
      delivery.message.topic, delivery.message.key, static_cast<uint8_t>(outcome)};
  if (delivery.seq_at_most > 0) report.scope = {request::ReportResult::kDeletionsOfKey};
  return report;
}

request::ReportResult report_on_exit(const Delivery& delivery, int exit_code,
                                     std::string_view error) {
  auto report =
      report_on(delivery, exit_code == 0 ? ResultGroup::kSucceeded : ResultGroup::kFailed);
  report.exit_code = static_cast<int16_t>(std::clamp(exit_code, INT16_MIN, INT16_MAX));
  if (exit_code != 0) report.error = error.substr(0, kMaxErrorBytes);
  return report;
}

}  // namespace

struct Reporter::Parts {
  void send(ByteSpan frame) {
    if (!connection) return;
    Writer(unwritten).raw(frame);
    ++unanswered;
  }

  void send_final(const request::ReportResult& report) {
    running.erase({report.source, report.seq});
    ++given;
    send(unsaved.emplace_back(encode(report)));
    if (unsaved.size() > kMaxUnsaved) drop_oldest();
    exchange();
  }

  // A note stands until the next of its kind, and is said again on each connection.
  void send_note(const std::string& topic, Source source, std::string_view kind,
                 const std::string& note) {
    Bytes frame = encode(request::ReportResult{
        .source = source, .topic = topic, .outcome = ResultGroup::kRunning, .error = note});
    Bytes& standing = notes[{topic, source, kind}];
    if (has_left || standing == frame) return;
    send(standing = std::move(frame));
    exchange();
  }

  void drop_oldest() {
    unsaved.pop_front();
    ++dropped;
  }

  // Writes and reads what it can. It waits until `deadline` for all requests to be answered.
  void exchange(Time deadline = Time::min()) {
    if (connection) talk(deadline);
    if (connection || env().now() < connect_at) return;
    connect_at = env().now() + kConnectEvery;
    try {
      connection.emplace(socket);
    } catch (const Error&) {
      refused_since = Time::max();  // The next daemon judges the name afresh.
      return;
    }
    unwritten.clear();
    unanswered = dropped = 0;
    send(greeting);
    for (const Bytes& frame : unsaved) send(frame);
    for (const auto& [message, frame] : running) send(frame);
    for (const auto& [subject, frame] : notes) send(frame);
    talk(Time::min());
  }

  void talk(Time deadline) try {
    do {
      const size_t left = connection->write_some(unwritten, 0ms).size();
      unwritten.erase(unwritten.begin(), unwritten.end() - static_cast<std::ptrdiff_t>(left));
      if (left > kMaxUnwrittenBytes) connection->give_up("the daemon reads nothing");
      const Time until = std::min(deadline, env().now() + 10ms);
      while (const auto reply = connection->read(unanswered > 0 ? until : Time::min()))
        take(*reply);
    } while (unanswered > 0 && env().now() < deadline);
  } catch (const Error&) {
    connection.reset();
  }

  void take(const Reply& reply) {
    if (const auto* refused = std::get_if<reply::Refused>(&reply)) {
      const Time now = env().now();
      refused_since = refusal == refused->reason ? std::min(refused_since, now) : now;
      refusal = refused->reason;
      refused_at = now;
      connect_at = now + kConnectAfterRefusal;
      connection->give_up(refusal);
    }
    const uint64_t saved = expect<reply::Saved>(*connection, reply).reports;
    while (dropped < saved && !unsaved.empty()) drop_oldest();
    unanswered -= unanswered > 0;
    refusal.clear();
  }

  // A daemon that restarts meanwhile is told again.
  void flush(bool leaves) {
    const Time deadline = env().now() + kFlushPatience;
    while (true) {
      connect_at = Time::min();
      exchange();
      send(encode(request::KeepAlive{.waits_until_saved = true, .leaves = leaves}));
      if (connection) talk(deadline);
      if (connection || unsaved.empty() || !refusal.empty() ||
          env().now() + kConnectEvery > deadline)
        return;
      env().sleep(kConnectEvery);
    }
  }

  std::unique_lock<std::recursive_mutex> begin_call() {
    process.require_owner("Reporter");
    return std::unique_lock(calling);
  }

  std::string socket;
  Bytes greeting;
  std::optional<std::string> first_topic;  // A note must name one.
  std::optional<Connection> connection;
  Time connect_at = Time::min();
  Time keep_alive_at = Time::min();
  Bytes unwritten;
  size_t unanswered = 0;

  std::map<std::pair<Source, Seq>, Bytes> running;
  std::map<std::tuple<std::string, Source, std::string_view>, Bytes> notes;  // by topic and kind
  std::deque<Bytes> unsaved;  // final reports, oldest first
  uint64_t dropped = 0;       // of those that this connection has carried, from `unsaved`
  std::string refusal;        // empty while the daemon takes reports
  Time refused_since;         // the first and the last time of that refusal
  Time refused_at;
  std::string told_refusal;
  uint64_t given = 0;
  bool has_left = false;
  OwningProcess process;
  // It is recursive because a WhileWaiting chore may report while a report waits for the daemon.
  std::recursive_mutex calling;
};

Reporter::Reporter(std::string socket, const std::string& name,
                   const std::vector<std::string>& topics, std::chrono::seconds stuck_after,
                   const std::vector<std::string>& keys, const std::vector<std::string>& prefixes)
    : parts_(new Parts{.socket = std::move(socket)}) {
  request::BeginApplying greeting{.name = shortened(name),
                                  .run = uint64_t{env().random()} << 32 | env().random(),
                                  .stuck_after_s = static_cast<uint32_t>(
                                      std::clamp<int64_t>(stuck_after.count(), 0, UINT32_MAX)),
                                  .topics = {topics.begin(), topics.end()},
                                  .only = {{keys, prefixes}}};
  parts_->greeting = encode(greeting);
  if (!topics.empty()) parts_->first_topic = topics.front();
  parts_->exchange();
}

Reporter::~Reporter() {
  if (parts_->process.is_owner() && !parts_->has_left) parts_->flush(/*leaves=*/false);
}

void Reporter::wait_for_name() {
  Parts& parts = *parts_;
  const auto lock = parts.begin_call();
  const Time deadline = env().now() + kPredecessorGoneAfter + 3s;
  while (true) {
    if (parts.connection) parts.talk(deadline);
    if (parts.refusal != kNameInUse || is_name_taken() || env().now() >= deadline) return;
    env().sleep(kConnectEvery);
    parts.connect_at = Time::min();
    parts.exchange();
  }
}

bool Reporter::is_name_taken() const {
  const auto lock = parts_->begin_call();
  return parts_->refusal == kNameInUse &&
         parts_->refused_at - kPredecessorGoneAfter >= parts_->refused_since;
}

void Reporter::began(const Delivery& delivery, bool holds_up_others) {
  const auto lock = parts_->begin_call();
  if (parts_->has_left) return;
  auto report = report_on(delivery, ResultGroup::kRunning);
  Bytes& frame = parts_->running[{report.source, report.seq}];
  report.holds_up_others = holds_up_others;
  frame = encode(report);
  parts_->send(frame);
  parts_->exchange();
}

void Reporter::finished(const Delivery& delivery, int exit_code, std::string_view error,
                        bool will_retry) {
  const auto lock = parts_->begin_call();
  if (parts_->has_left) return;
  auto report = report_on_exit(delivery, exit_code, error);
  report.will_retry = will_retry;
  parts_->send_final(report);
}

void Reporter::finished_as_copy(const Delivery& delivery, int exit_code, std::string_view error) {
  const auto lock = parts_->begin_call();
  auto report = report_on_exit(delivery, exit_code, error);
  report.holds_up_others = true;
  if (!parts_->has_left) parts_->send_final(report);
}

void Reporter::expired(const Delivery& delivery) {
  const auto lock = parts_->begin_call();
  if (!parts_->has_left) parts_->send_final(report_on(delivery, ResultGroup::kExpired));
}

void Reporter::had_nothing_to_undo(const Delivery& deletion) {
  const auto lock = parts_->begin_call();
  auto report = report_on(deletion, ResultGroup::kSucceeded);
  report.error = kNothingToUndo;
  if (!parts_->has_left) parts_->send_final(report);
}

void Reporter::skipped(const std::string& topic, const Gap& gap) {
  const auto lock = parts_->begin_call();
  if (parts_->has_left) return;
  const std::string note = SkippedSeqs{Seq(gap.first_seq), Seq(gap.last_seq)}.to_note();
  parts_->send_final({.source = Source(gap.source),
                      .topic = topic,
                      .outcome = ResultGroup::kExpired,
                      .error = note});
}

void Reporter::passed_deletions(uint32_t source, const std::string& topic, uint64_t seq) {
  const auto lock = parts_->begin_call();
  if (parts_->has_left) return;
  parts_->send_final({.source = Source(source),
                      .seq = Seq(seq),
                      .topic = topic,
                      .scope = {request::ReportResult::kOtherDeletions}});
}

void Reporter::passed_values(uint32_t source, const std::string& topic, uint64_t seq,
                             const Lacking& lacking) {
  const auto lock = parts_->begin_call();
  const PassedValues passed{Seq(seq), Seq(lacking.since), Seq(lacking.first), Seq(lacking.last)};
  parts_->send_note(topic, Source(source), PassedValues::kPrefix, passed.to_note());
}

void Reporter::passed_orders(uint32_t source, const std::string& topic, uint64_t seq,
                             uint64_t last_in_hand) {
  const auto lock = parts_->begin_call();
  parts_->send_note(topic, Source(source), PassedOrders::kPrefix,
                    PassedOrders{Seq(seq), Seq(last_in_hand)}.to_note());
}

void Reporter::holds_orders(uint32_t source, const std::string& topic, uint64_t seq,
                            const std::vector<uint64_t>& held) {
  const auto lock = parts_->begin_call();
  HeldOrdersNote note{Seq(seq)};
  for (const uint64_t each : held) note.seqs.emplace_back(each);
  parts_->send_note(topic, Source(source), HeldOrdersNote::kPrefix, note.to_note());
}

void Reporter::overdue(const std::string& topic, std::string_view phrase) {
  const auto lock = parts_->begin_call();
  parts_->send_note(
      topic, Source(), kOverdueNote,
      std::string(kOverdueNote).append(phrase.substr(0, kMaxApplierNameBytes + kMaxErrorBytes)));
}

uint64_t Reporter::results_given() const {
  const auto lock = parts_->begin_call();
  return parts_->given;
}

uint64_t Reporter::results_pending() const {
  const auto lock = parts_->begin_call();
  return parts_->refusal.empty() ? parts_->unsaved.size() : 0;
}

std::optional<std::string> Reporter::keep_alive() {
  Parts& parts = *parts_;
  const auto lock = parts.begin_call();
  if (parts.has_left) return std::nullopt;
  if (const Time now = env().now(); now >= parts.keep_alive_at) {
    parts.keep_alive_at = now + kKeepAliveEvery;
    parts.send(encode(request::KeepAlive{}));
  }
  parts.exchange();
  const bool is_news = std::exchange(parts.told_refusal, parts.refusal) != parts.refusal;
  return is_news && !parts.refusal.empty() ? std::optional(parts.refusal) : std::nullopt;
}

void Reporter::leave() {
  const auto lock = parts_->begin_call();
  if (!std::exchange(parts_->has_left, true)) parts_->flush(/*leaves=*/true);
}

void Reporter::leave_for_good() {
  const auto lock = parts_->begin_call();
  if (parts_->first_topic)
    parts_->send_note(*parts_->first_topic, Source(), kDoneNote, std::string(kDoneNote));
  leave();
}

void report_failed_start(const std::string& socket, const std::string& name,
                         const std::vector<std::string>& topics) try {
  Connection(socket).ask(
      request::BeginApplying{
          .name = shortened(name), .topics = {topics.begin(), topics.end()}, .has_failed = {true}},
      kFlushPatience);
} catch (const Error&) {
  return;  // the caller has a better error to show
}

}  // namespace toruscast::client

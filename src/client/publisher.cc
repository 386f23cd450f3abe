#include <sys/socket.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "base/limits.h"
#include "client/connection.h"
#include "toruscast/client.h"
#include "wire/transaction.h"

namespace toruscast::client {
namespace {

// A socket holds only about 170 writes, however small, and a busy daemon empties it once a turn.
constexpr size_t kWriteBytes = 32 * KiB;

// A field this long is refused whatever follows, so the rest of it need not travel.
std::string_view clipped(std::string_view field) { return field.substr(0, kMaxRequestBytes); }

// Empty for a plain message.
Bytes encode_transaction(const Message& message) {
  if (!message.operations && message.only_if.empty()) return {};
  Transaction transaction{.guards_message = !message.operations};
  for (const auto& [key, seq] : message.only_if) transaction.conditions.push_back({key, Seq(seq)});
  if (!message.operations) return transaction.encode();
  for (const auto& [key, data] : *message.operations)
    transaction.operations.push_back({!data, key, data ? as_bytes(clipped(*data)) : ByteSpan()});
  return transaction.encode();
}

Answer to_answer(Connection& connection, const Reply& reply) {
  if (auto* refused = std::get_if<reply::Refused>(&reply)) {
    return {.outcome = Answer::kRefused, .error = std::string(refused->reason)};
  }
  if (auto* unknown = std::get_if<reply::Unknown>(&reply)) {
    return {.outcome = Answer::kUnknown, .error = std::string(unknown->reason)};
  }
  const auto done = expect<reply::Acknowledged>(connection, reply);
  return {.outcome = Answer::kAcknowledged,
          .source = done.source.value,
          .seq = done.seq.value,
          .warning = std::string(done.warning.value)};
}

}  // namespace

struct Publisher::Parts {
  void append(const Message& message);
  void write();
  void write(ByteSpan bytes);
  void write_file(const ValueFile& file);
  Answer read_answer();

  Connection connection;
  Bytes unwritten;
  uint64_t sent = 0;
  uint64_t answered = 0;
  std::mutex reading;
  std::function<void(uint64_t, uint64_t)> on_progress;
  // Why a value was cut short. It has its own lock, since a reader holds the other while it waits.
  std::mutex failing;
  std::string failure;
  std::set<uint64_t> too_large;  // the numbers of unanswered messages, under the same lock
};

void Publisher::Parts::append(const Message& message) {
  ++sent;
  if (!message.file && message.size() > kMaxDataBytes) {
    const std::lock_guard lock(failing);
    too_large.insert(sent);
  }
  const bool is_large = message.file && message.size() > kMaxDataBytes;
  const std::string small_file = message.file && !is_large ? message.file->read() : "";
  const std::string& data = message.file ? small_file : message.data;
  request::Publish request{{.topic = clipped(message.topic),
                            .key = clipped(message.key),
                            .publish_id = clipped(message.id),
                            .expires_unix_ms = message.expires_unix_ms,
                            .data = as_bytes(clipped(data))}};
  if (message.to) request.to.value = {true, clipped(*message.to)};
  if (is_large) request.value_bytes.value = message.size();
  const Bytes transaction = encode_transaction(message);
  request.transaction.value = transaction;
  if (message.if_source) request.if_source.value = {true, Source(*message.if_source)};
  append_request(unwritten, request);
  if (!is_large || message.size() > kMaxValueBytes) return;
  write();
  write(value_frame_header(message.size()));
  write_file(*message.file);
}

void Publisher::Parts::write() {
  write(unwritten);
  unwritten.clear();
}

void Publisher::Parts::write(ByteSpan bytes) {
  while (!(bytes = connection.write_some(bytes, 10ms)).empty()) {
    // The daemon may be waiting for its answers to be taken, by a caller that sends first.
    if (const std::unique_lock lock(reading, std::try_to_lock); lock) connection.read_ahead();
  }
}

// The daemon refuses a value whose bytes end early, which is the only way to take it back.
void Publisher::Parts::write_file(const ValueFile& file) try {
  file.for_each_piece([this](std::string_view piece) { write(as_bytes(piece)); });
} catch (const Error& error) {
  const std::lock_guard lock(failing);
  failure = std::string(error.what()) + ": ";
  ::shutdown(connection.fd(), SHUT_WR);
}

Answer Publisher::Parts::read_answer() try {
  while (true) {
    const Reply reply = *connection.read(kNever);
    const auto* progress = std::get_if<reply::ValueProgress>(&reply);
    if (!progress) return to_answer(connection, reply);
    if (on_progress) on_progress(progress->sent_bytes, progress->size);
  }
} catch (const Error& lost) {
  return {.outcome = Answer::kUnknown, .error = lost.what()};
}

Publisher::Publisher(const std::string& socket, std::optional<std::chrono::milliseconds> max_wait,
                     Wait wait)
    : parts_(new Parts{Connection(socket)}) {
  if (wait == Wait::kSettled) {
    expect<reply::Done>(parts_->connection, parts_->connection.ask(request::AwaitSettled{}, 30s));
  }
  if (!max_wait) return;
  const request::LimitWait limit{uint32_t(std::clamp<int64_t>(max_wait->count(), 0, UINT32_MAX))};
  expect<reply::Done>(parts_->connection, parts_->connection.ask(limit, 30s));
}

Publisher::~Publisher() = default;

Answer Publisher::publish(const Message& message) {
  send(message);
  return next_answer();
}

void Publisher::send(const Message& message) {
  parts_->append(message);
  parts_->write();
}

void Publisher::send_all(const std::vector<Message>& messages) {
  for (const Message& message : messages) {
    parts_->append(message);
    if (parts_->unwritten.size() >= kWriteBytes) parts_->write();
  }
  parts_->write();
}

Answer Publisher::next_answer() {
  const std::lock_guard lock(parts_->reading);
  Answer answer = parts_->read_answer();
  ++parts_->answered;
  if (answer.outcome == Answer::kAcknowledged) return answer;
  const std::lock_guard failure_lock(parts_->failing);
  answer.error.insert(0, parts_->failure);
  if (parts_->too_large.erase(parts_->answered) > 0)
    answer.error += ". A larger value goes in Message::file, as from ValueFile::from_bytes()";
  return answer;
}

void Publisher::on_progress(std::function<void(uint64_t, uint64_t)> report) {
  parts_->on_progress = std::move(report);
}

bool Publisher::is_connected() const { return !parts_->connection.is_hung_up(); }

void Publisher::shutdown() { parts_->connection.shutdown(); }

}  // namespace toruscast::client

#include <algorithm>
#include <mutex>

#include "base/limits.h"
#include "client/connection.h"
#include "toruscast/client.h"

namespace toruscast::client {
namespace {

// A socket holds only about 170 writes, however small, and a busy daemon empties it once a turn.
constexpr size_t kWriteBytes = 32 * KiB;

// A field this long is refused whatever follows, so the rest of it need not travel.
std::string_view clipped(std::string_view field) { return field.substr(0, kMaxRequestBytes); }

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

  Connection connection;
  Bytes unwritten;
  std::mutex reading;
};

void Publisher::Parts::append(const Message& message) {
  request::Publish request{{.topic = clipped(message.topic),
                            .key = clipped(message.key),
                            .publish_id = clipped(message.id),
                            .expires_unix_ms = message.expires_unix_ms,
                            .data = as_bytes(clipped(message.data))}};
  if (message.to) request.to.value = {true, clipped(*message.to)};
  append_request(unwritten, request);
}

void Publisher::Parts::write() {
  ByteSpan rest = unwritten;
  while (!(rest = connection.write_some(rest, 10ms)).empty()) {
    // The daemon may be waiting for its answers to be taken, by a caller that sends first.
    if (const std::unique_lock lock(reading, std::try_to_lock); lock) connection.read_ahead();
  }
  unwritten.clear();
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
  try {
    return to_answer(parts_->connection, *parts_->connection.read(kNever));
  } catch (const Error& lost) {
    return {.outcome = Answer::kUnknown, .error = lost.what()};
  }
}

void Publisher::shutdown() { parts_->connection.shutdown(); }

}  // namespace toruscast::client

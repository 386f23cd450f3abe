#include "client/publish_connection.h"

#include <sys/socket.h>

#include "base/limits.h"
#include "wire/prerequisites.h"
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

template <uint8_t kTag>
decltype(Answer::sent_as) to_sent_as(const Extension<kTag, std::pair<Source, Seq>>& sent_as) {
  if (!sent_as.is_set()) return std::nullopt;
  return {{sent_as.value.first.value, sent_as.value.second.value}};
}

TryAnswer to_answer(Connection& connection, const Reply& reply) {
  if (auto* refused = std::get_if<reply::Refused>(&reply)) {
    return {{.outcome = Answer::kRefused, .error = std::string(refused->reason)}};
  }
  if (auto* unknown = std::get_if<reply::Unknown>(&reply)) {
    Answer answer{.outcome = Answer::kUnknown, .error = std::string(unknown->reason)};
    answer.sent_as = to_sent_as(unknown->sent_as);
    return {std::move(answer), unknown->flags.value};
  }
  const auto done = expect<reply::Acknowledged>(connection, reply);
  return {{.outcome = Answer::kAcknowledged,
           .source = done.source.value,
           .seq = done.seq.value,
           .warning = std::string(done.warning.value)}};
}

}  // namespace

std::optional<Message> inline_small_file(const Message& message) {
  if (!message.file || message.size() > kMaxDataBytes) return std::nullopt;
  Message inlined = message;
  inlined.file.reset();
  inlined.data.clear();
  // Unlike read(), this throws if the file has changed.
  message.file->for_each_piece([&](std::string_view piece) { inlined.data += piece; });
  return inlined;
}

PublishConnection::PublishConnection(const std::string& socket, Wait wait) : connection_(socket) {
  if (wait == Wait::kEarly) set_terms(request::AnswerEarly{});
}

void PublishConnection::set_terms(const Request& request) {
  expect<reply::Done>(connection_, connection_.ask(request, 30s));
}

uint64_t PublishConnection::append(const Message& message, std::optional<Seq> first_tried_after) {
  if (const auto inlined = inline_small_file(message)) return append(*inlined, first_tried_after);
  const bool is_large = message.file != nullptr;
  ++sent_;
  if (!message.file && message.size() > kMaxDataBytes) {
    const std::lock_guard lock(failing_);
    too_large_.insert(sent_);
  }
  const std::string_view data = is_large ? std::string_view() : message.data;
  request::Publish request{{.topic = clipped(message.topic),
                            .key = clipped(message.key),
                            .publish_id = message.has_own_id() ? clipped(message.id) : "",
                            .expires_unix_ms = message.expires_unix_ms,
                            .data = as_bytes(clipped(data))}};
  if (message.to) request.to.value = {true, clipped(*message.to)};
  if (is_large) request.value_bytes.value = message.size();
  const Bytes transaction = encode_transaction(message);
  request.transaction.value = transaction;
  if (message.if_source) request.if_source.value = {true, Source(*message.if_source)};
  if (first_tried_after) request.first_tried_after.value = {true, *first_tried_after};
  const Bytes after = encode_prerequisites({message.after.begin(), message.after.end()});
  request.after.value = after;
  std::string approvals;
  for (const std::string& text : message.approvals) (approvals += text) += '\n';
  request.approvals.value = as_bytes(clipped(approvals));
  request.only_checks_approvals.value = only_checks_approvals_;
  append_request(unwritten_, request);
  if (is_large || unwritten_.size() >= kWriteBytes) write();
  if (is_large && message.size() <= kMaxValueBytes) {
    write(value_frame_header(message.size()));
    write_file(*message.file);
  }
  return sent_;
}

void PublishConnection::write() {
  write(unwritten_);
  unwritten_.clear();
}

void PublishConnection::write(ByteSpan bytes) try {
  while (!(bytes = connection_.write_some(bytes, 10ms)).empty()) {
    // The daemon may be waiting for its answers to be taken, by a caller that sends first.
    read_ahead();
  }
} catch (...) {
  end_writing();
  throw;
}

// The daemon drops a value whose bytes end early, which is the only way to take it back.
void PublishConnection::write_file(const ValueFile& file) {
  bool is_writing = false;  // so an Error is not the file's
  try {
    file.for_each_piece([&](std::string_view piece) {
      is_writing = true;
      write(as_bytes(piece));
      is_writing = false;
    });
  } catch (const Error& error) {
    if (is_writing) throw;
    const std::lock_guard lock(failing_);
    if (cut_short_ != 0) return;  // Nothing has been sent since then.
    failure_ = std::string(error.what()) + ": ";
    cut_short_ = sent_;
    end_writing();
  }
}

// Half a frame must not be followed by another.
void PublishConnection::end_writing() { ::shutdown(connection_.fd(), SHUT_WR); }

TryAnswer PublishConnection::read_answer() try {
  while (true) {
    const Reply reply = *connection_.read(kNever);
    if (const auto* sent = std::get_if<reply::Sent>(&reply))
      return {.answer = {.sent_as = to_sent_as(sent->sent_as)}, .is_interim = true};
    const auto* progress = std::get_if<reply::ValueProgress>(&reply);
    if (!progress) return to_answer(connection_, reply);
    if (on_progress_) on_progress_(progress->sent_bytes, progress->size);
  }
} catch (const Error& error) {
  if (!connection_.is_lost()) throw;
  return {{.outcome = Answer::kUnknown, .error = error.what()}};
}

TryAnswer PublishConnection::next_answer() {
  const std::lock_guard lock(reading_);
  TryAnswer next = read_answer();
  if (next.is_interim) return next;
  Answer& answer = next.answer;
  ++answered_;
  if (answer.outcome == Answer::kAcknowledged) return next;
  const std::lock_guard failure_lock(failing_);
  answer.error.insert(0, failure_);
  next.has_file_changed = answered_ == cut_short_;
  if (too_large_.erase(answered_) > 0)
    answer.error += ". A larger value goes in Message::file, as from ValueFile::from_bytes()";
  return next;
}

void PublishConnection::read_ahead() {
  if (const std::unique_lock lock(reading_, std::try_to_lock); lock) connection_.read_ahead();
}

}  // namespace toruscast::client

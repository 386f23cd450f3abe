// One connection that carries publishes, for a Publisher or a ReconnectingPublisher.
#pragma once

#include <mutex>
#include <set>

#include "client/connection.h"
#include "toruscast/client.h"

namespace toruscast::client {

// The answer to one try, with what a publisher needs to know before it tries again.
struct TryAnswer {
  Answer answer;
  uint8_t flags = 0;              // those of reply::Unknown
  bool is_interim = false;        // it is a reply::Sent, and the answer is yet to come
  bool has_file_changed = false;  // This try was cut short for that, and so would any other be.
};

// The same message with its file's bytes as its data. Nothing unless it has a file that is small
// enough for that. Throws Error if the file has changed.
std::optional<Message> inline_small_file(const Message& message);

// Replies carry no ids, so only their order pairs them with the messages. An answer is therefore
// either a frame from the daemon, or kUnknown once the connection is lost for good. An exception
// from a callback or a WhileWaiting chore passes through, and uses up no answer. If it interrupts a
// write, nothing more is sent on this connection.
//
// One thread may send while another takes the answers.
class PublishConnection {
 public:
  PublishConnection(const std::string& socket, Wait wait);

  // Makes a request that sets the terms of all later publishes. Throws Error unless it is done.
  void set_terms(const Request& request);

  // From now on no message is sent, and each is acknowledged unless it lacks approvals.
  void only_check_approvals() { only_checks_approvals_ = true; }

  // Returns the message's number on this connection, from 1. It may wait in memory for write().
  uint64_t append(const Message& message, std::optional<Seq> first_tried_after = std::nullopt);
  void write();
  uint64_t messages_sent() const { return sent_; }
  // There is one for each message, in order, also when the connection is lost.
  TryAnswer next_answer();
  // Empties the socket, so that the daemon need not hold answers back, where a crash would lose
  // them.
  void read_ahead();

  void on_progress(std::function<void(uint64_t, uint64_t)> report) {
    on_progress_ = std::move(report);
  }
  bool is_connected() const { return !connection_.is_hung_up(); }
  // The answers that have arrived can still be taken.
  void shutdown() { connection_.shutdown(); }

 private:
  void write(ByteSpan bytes);
  void write_file(const ValueFile& file);
  void end_writing();
  TryAnswer read_answer();

  Connection connection_;
  bool only_checks_approvals_ = false;
  Bytes unwritten_;
  uint64_t sent_ = 0;
  uint64_t answered_ = 0;
  std::mutex reading_;
  std::function<void(uint64_t, uint64_t)> on_progress_;
  // Why a value was cut short. It has its own lock, since a reader holds the other while it waits.
  std::mutex failing_;
  std::string failure_;
  uint64_t cut_short_ = 0;        // the number of that message
  std::set<uint64_t> too_large_;  // the numbers of unanswered messages, under the same lock
};

}  // namespace toruscast::client

// Talks to the toruscastd on this machine. Each object is one connection.
//
// Threads may share a publisher: each publish() gets its own message's answer. A subscriber throws
// Error if two threads call next() at once. In the child of a fork an object is the parent's, so
// its calls throw Error, and destroying it leaves the parent's connection alone.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "toruscast/value_file.h"

namespace toruscast::client {

// The daemon cannot be reached, went away, or turned the request down.
struct Error : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// $TORUSCAST_SOCKET, or else the socket of the packaged daemon.
std::string default_socket();

// One key's part in a transaction.
struct Operation {
  std::string key;
  std::optional<std::string> data;  // without any, the key is deleted

  static Operation put(std::string key, std::string data) {
    return {std::move(key), std::move(data)};
  }
  static Operation remove(std::string key) { return {std::move(key), std::nullopt}; }
};

struct Message {
  std::string topic;
  std::string key;
  std::string data;              // up to 64 KiB
  std::string id;                // optional: a retry with the same id is not sent twice
  uint64_t expires_unix_ms = 0;  // 0: never
  // The nodes that are to act on it, as a hostlist of names or ids, such as "cn[01-16]". Every node
  // logs it all the same. Without one it is for every node. An empty list is refused, and so is any
  // on a state topic. In a Delivery the list has ids.
  std::optional<std::string> to;
  // If it is set, this is the value, of up to 1 GiB, and `data` is not used.
  std::shared_ptr<const ValueFile> file{};
  // On a state topic: it is refused unless each of these keys has that seq, or with 0, no value.
  std::vector<std::pair<std::string, uint64_t>> only_if{};
  // In place of the key and the data: see transaction() in keys.h.
  std::optional<std::vector<Operation>> operations{};
  // Whose seqs `only_if` names. Give it on a topic that has standbys.
  std::optional<uint32_t> if_source{};
  // For an order: each node's `apply` holds it until that node has applied these messages, or newer
  // values of their keys. Each is a source and a seq, and there may be 16.
  std::vector<std::pair<uint32_t, uint64_t>> after{};
  // On a topic that needs approvals: the text of each, as from read_approvals() in approvals.h.
  std::vector<std::string> approvals{};
  // get() and the reads in keys.h copy `id` here. While the two are the same, the message is
  // published without an id. So a value that was read can be put back, and is not taken for a
  // retry.
  std::string stored_id{};

  bool has_own_id() const { return !id.empty() && id != stored_id; }
  uint64_t size() const { return file ? file->size() : data.size(); }
};

struct Answer {
  enum Outcome {
    kAcknowledged,  // it can no longer be lost
    kRefused,       // it will never be delivered
    kUnknown,       // it may be delivered
  };
  Outcome outcome = kUnknown;
  uint32_t source = 0;
  uint64_t seq = 0;
  std::string error;
  // With kAcknowledged: the id was used for that seq, but by an earlier release, and the controller
  // can no longer tell whether for this very message. Empty otherwise.
  std::string warning;
  // With kUnknown: the source and seq of an order that has gone out, but may still be lost.
  std::optional<std::pair<uint32_t, uint64_t>> sent_as{};
};

// What an acknowledgement waits for.
enum class Wait {
  kUsual,    // until it is settled: a quorum of the sentinels, all over the torus, have it on disk
  kSettled,  // the same, but see ReconnectingPublisher
  // For an order, only the controller and a majority of its neighbours. Nodes may be ready without
  // it, and it can be lost with those few disks or to a `force-` command, and its seq used again.
  kEarly,
};

class Publisher {
 public:
  // With `max_wait`, a message that the controller has not admitted within that time is kRefused,
  // instead of blocking for as long as the cluster pushes back. One with an id is kUnknown then,
  // since an earlier try may still be waiting.
  explicit Publisher(const std::string& socket = default_socket(),
                     std::optional<std::chrono::milliseconds> max_wait = std::nullopt,
                     Wait wait = Wait::kUsual);
  ~Publisher();

  Answer publish(const Message& message);

  // Pipelined: answers come in the order of the sends, whichever threads made them, one for each,
  // also when the connection is lost. send() blocks while the cluster pushes back.
  void send(const Message& message);
  // The same for each in turn, with few writes. That is much quicker for small messages.
  void send_all(const std::vector<Message>& messages);
  Answer next_answer();
  // It is called inside publish() and next_answer(), up to ten times a second, while a value of
  // over 64 KiB spreads. If it throws, so does that call. A publish() then has no answer, and its
  // message may be delivered. A next_answer() has taken no answer, and can be called again.
  void on_progress(std::function<void(uint64_t sent_bytes, uint64_t size)> report);
  // Set it before the first message. If that is an order, and goes out before it has its answer,
  // this is called in the same places. It is no acknowledgement.
  void on_first_sent(std::function<void(uint32_t source, uint64_t seq)> report);
  // Wakes a blocked send() or next_answer(). What is unanswered becomes kUnknown.
  void shutdown();
  // False once the daemon has hung up, even if next_answer() has yet to come to that.
  bool is_connected() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

struct Delivery {
  uint32_t source = 0;
  uint64_t seq = 0;
  // Messages of this source, just before this one, that the node has trimmed or skipped.
  uint64_t gap = 0;
  // When the node's log had it on disk, by the node's wall clock; 0 if that is too long ago.
  uint64_t durable_unix_ns = 0;
  Message message;
  enum Kind {
    kOrdered,  // an order, which counts whatever follows it
    kState,    // a value, which the next one with its topic and key replaces
    kDeleted,  // the key has no value any more. Only in a subscription `with_deletions`
  };
  Kind kind = kOrdered;
  // It is false only in a subscription with `all_targets`. Such a message must not be acted on.
  bool is_for_this_node = true;
  uint64_t to_epoch = 0;  // the numbering that the ids in `message.to` belong to
  // Only from get(): no newer value had been acknowledged this long before the node answered.
  std::optional<std::chrono::milliseconds> age;
  // Only from a Subscriber: the first and last seq of its transaction, if that has several keys.
  std::optional<std::pair<uint64_t, uint64_t>> transaction{};
  // For a deletion whose seq the node has forgotten, and which has 0 there: the highest it can be.
  uint64_t seq_at_most = 0;
  // Only in a subscription `with_withheld`: it is a revoked controller's state from after the last
  // good seq, and so may be an attacker's. Such a value or deletion must not be acted on.
  bool is_withheld = false;
  // The publisher's user id on its controller, and when that controller took the message, by its
  // clock. A message from below level 3 has neither, and 0 for the time.
  std::optional<uint32_t> uid{};
  uint64_t published_unix_ms = 0;
};

// Messages that the node has trimmed, skipped or lost, whatever their topics were.
struct Gap {
  uint32_t source = 0;
  uint64_t first_seq = 0;
  uint64_t last_seq = 0;
  // The node does have this order, but it names its nodes by the ids from before a renumbering. So
  // the node cannot tell whether it is one of them.
  bool is_of_earlier_epoch = false;
  // If it is not empty, the node has this one message, but lacks its large value or withholds it
  // after a revocation. This says which.
  std::string missing_value{};
};

struct Subscription {
  bool from_start = false;             // otherwise from now on
  std::map<uint32_t, uint64_t> after;  // for these sources: resume after this seq
  std::vector<std::string> topics;     // empty: all
  bool with_data = true;
  // Called inside next(), in order, for each gap. Without it, a gap shows only on the source's next
  // Delivery, and a quiet source may never have one.
  std::function<void(const Gap&)> on_gap;
  bool all_targets = false;  // also the orders that name only other nodes
  // A value of over 64 KiB comes as `message.file`, and is not read into `message.data`.
  bool large_in_files = false;
  bool with_deletions = false;  // otherwise they are left out, lest they be taken for empty values
  bool with_withheld = false;   // otherwise state that a revocation withholds is a gap
};

class Subscriber {
 public:
  Subscriber(const std::string& socket, const Subscription& subscription);
  explicit Subscriber(const Subscription& subscription = {})
      : Subscriber(default_socket(), subscription) {}
  ~Subscriber();

  Delivery next();
  std::optional<Delivery> next(std::chrono::milliseconds timeout);
  int fd() const;  // for poll(), once next() has timed out

  // The same subscription, from where this one stands. It misses nothing in silence, even of a
  // source that has sent nothing yet. It can still be had after the connection is lost.
  const Subscription& resumption() const;

 private:
  friend class ReconnectingSubscriber;
  void reconnect();

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// The newest message with this key, on a topic whose state is kept; nothing if there has been none.
// Throws if the node cannot be sure, or if several controllers have one and no `source` is named.
std::optional<Delivery> get(const std::string& socket, const std::string& topic,
                            const std::string& key, std::optional<uint32_t> source = std::nullopt,
                            std::chrono::milliseconds timeout = std::chrono::seconds(30));
// The same, but a value of over 64 KiB comes as `message.file`, and is not read into memory.
std::optional<Delivery> get_in_file(const std::string& socket, const std::string& topic,
                                    const std::string& key,
                                    std::optional<uint32_t> source = std::nullopt,
                                    std::chrono::milliseconds timeout = std::chrono::seconds(30));

// The node's status, as one JSON object.
std::string status(const std::string& socket = default_socket(),
                   std::chrono::milliseconds timeout = std::chrono::seconds(5));

// Tells a node that is behind its neighbours' retention to give up what they no longer keep.
// Throws if it has no such gap.
void skip_gaps(const std::string& socket,
               std::chrono::milliseconds timeout = std::chrono::seconds(5));

// Tells a controller whose publish ids are lost to go on without them. A retry of an earlier id is
// then sent again. Throws if it is not waiting for them.
void forget_ids(const std::string& socket,
                std::chrono::milliseconds timeout = std::chrono::seconds(5));

// Tells a node that hears no quorum of the sentinels to go on with those that it does hear.
// `toruscast force-quorum --help` states the risk. Throws if it has a quorum, or hears none at all.
void force_quorum(const std::string& socket,
                  std::chrono::milliseconds timeout = std::chrono::seconds(5));

// Tells a restarting controller to go on with the answers of a bare majority of its neighbours.
// `toruscast force-recovery --help` states the risk. Throws unless it lacks only the others.
void force_recovery(const std::string& socket,
                    std::chrono::milliseconds timeout = std::chrono::seconds(5));
// The same for one source. A node that waits for several takes only this.
void force_recovery_of(const std::string& socket, uint32_t source,
                       std::chrono::milliseconds timeout = std::chrono::seconds(5));

}  // namespace toruscast::client

#include "base/limits.h"
#include "client/connection.h"
#include "client/env.h"
#include "client/follow.h"
#include "client/open_value.h"
#include "client/readiness_fd.h"
#include "client/sharing.h"
#include "client/state_keys.h"
#include "toruscast/client.h"
#include "wire/lz4_decoder.h"
#include "wire/prerequisites.h"
#include "wire/targets.h"
#include "wire/zstd_decoder.h"

namespace toruscast::client {
namespace {

constexpr auto kSubscribeTimeout = 30s;
constexpr auto kStateTimeout = 30s;
constexpr auto kStatusTimeout = 5s;
// `apply` has other keys to go on with while the node fetches a large value.
constexpr auto kSlotPatience = 200ms;

Delivery to_value(const std::string& socket, const reply::Delivery& frame,
                  std::chrono::milliseconds patience) {
  Delivery value = to_delivery(frame);
  if (value.kind != Delivery::kDeleted) value.kind = Delivery::kState;
  if (frame.blob.is_set()) {
    value.message.file =
        open_value(socket, frame.source, frame.blob.value, patience).file_or_throw();
  }
  return value;
}

std::string data_of(const reply::Delivery& frame) {
  if (!frame.decoded_size.is_set()) return std::string(as_text(frame.message.data));
  if (frame.decoded_size.value > kMaxDataBytes)
    throw Error("the daemon has sent a message that is larger than any can be");
  std::string data(frame.decoded_size.value, '\0');
  const auto decode = frame.is_zstd.value ? decode_zstd_block : decode_lz4_block;
  decode(frame.message.data, {reinterpret_cast<uint8_t*>(data.data()), data.size()});
  return data;
}

void read_into_memory(Message& message) {
  if (message.file) message.data = std::exchange(message.file, {})->read();
}

}  // namespace

std::string to_hostlist(const std::vector<NodeId>& nodes) {
  std::string list;
  for (size_t first = 0, last = 0; first < nodes.size(); first = ++last) {
    while (last + 1 < nodes.size() && nodes[last + 1] == nodes[last] + 1) ++last;
    list += (first == 0 ? "[" : ",") + std::to_string(nodes[first].value);
    if (last > first) list += "-" + std::to_string(nodes[last].value);
  }
  return list + "]";
}

Delivery to_delivery(const reply::Delivery& frame) {
  Delivery delivery{.source = frame.source.value,
                    .seq = frame.seq.value,
                    .gap = frame.gap,
                    .durable_unix_ns = frame.durable_unix_ns,
                    .message = {.topic = std::string(frame.message.topic),
                                .key = std::string(frame.message.key),
                                .data = data_of(frame),
                                .id = std::string(frame.message.publish_id),
                                .expires_unix_ms = frame.message.expires_unix_ms},
                    .kind = (frame.flags.value & reply::Delivery::kState) != 0 ? Delivery::kState
                                                                               : Delivery::kOrdered,
                    .is_for_this_node = (frame.flags.value & reply::Delivery::kNotForThisNode) == 0,
                    .is_withheld = (frame.flags.value & reply::Delivery::kWithheld) != 0,
                    .uid = frame.origin.value.user(),
                    .published_unix_ms = frame.origin.value.unix_ms};
  if ((frame.flags.value & reply::Delivery::kDeletion) != 0) delivery.kind = Delivery::kDeleted;
  if (const auto [before, after] = frame.in_transaction.value; frame.in_transaction.is_set())
    delivery.transaction = {delivery.seq - before, delivery.seq + after};
  if (const std::optional<Targets> targets = Targets::decode(frame.targets.value)) {
    delivery.message.to = to_hostlist(targets->nodes());
    delivery.to_epoch = targets->epoch();
  }
  // Only a faulty controller sends a malformed list. It becomes one that can never be met.
  const auto after = decode_prerequisites(frame.after.value).value_or(std::vector{MessageName()});
  for (const auto& [source, seq] : after)
    delivery.message.after.emplace_back(source.value, seq.value);
  return delivery;
}

reply::Following follow(Connection& connection, const Subscription& subscription,
                        const std::map<uint32_t, uint64_t>& after, bool is_plain) {
  using enum request::Subscribe::Option;
  request::Subscribe request{.from_start = subscription.from_start,
                             .with_data = subscription.with_data};
  // With Progress it resumes after the messages that were left out, which may be trimmed by then.
  request.options.value = kAttributes | kProgress | kLargeValues | kCompressedData |
                          (subscription.with_deletions ? kDeletions : 0) |
                          (subscription.all_targets ? kAllTargets : 0);
  request.wants_withheld = {subscription.with_withheld};
  request.takes_zstd = {true};
  request.takes_shared_buffer = {!is_plain};
  for (const auto& [source, seq] : after) request.after.emplace_back(source, seq);
  request.topics.assign(subscription.topics.begin(), subscription.topics.end());
  const Reply reply = connection.ask(request::Follow{std::move(request)}, kSubscribeTimeout);
  return expect<reply::Following>(connection, reply);
}

struct Subscriber::Parts {
  Connection connection;
  Subscription resumption;
  std::string socket;
  // By source: the last seq that has been handed over, left out, or covered by a gap.
  std::map<uint32_t, uint64_t> passed{};
  // A delivery whose large value the node is still checking, or is fetching again.
  std::optional<std::pair<Delivery, BlobRef>> unopened{};
  std::optional<Connection> opening{};  // It outlasts a timeout, so the node need not begin again.
  // By source: the messages that gaps have covered since its last delivery, for the next one's
  // `gap`.
  std::map<uint32_t, uint64_t> missed{};
  SoleCaller caller{};
  std::optional<ReadinessFd> readiness{};  // once the program has asked for it

  // A sandbox may forbid this program to map the shared buffer.
  reply::Following follow_in_any_sandbox() {
    try {
      return follow(connection, resumption, passed);
    } catch (const Error& error) {
      if (error.what() != kCannotShareMemory) throw;
    }
    connection = Connection(socket);
    return follow(connection, resumption, passed, /*is_plain=*/true);
  }

  void subscribe() {
    const reply::Following following = follow_in_any_sandbox();
    for (const auto& [source, seq] : following.after) pass(source.value, seq.value);
    resumption.from_start = true;  // for a source that the node comes to know only later
  }

  // The resumption stays before a gap until a delivery has counted it, so that a new subscriber
  // hears of it too.
  void pass(uint32_t source, uint64_t seq) {
    passed[source] = seq;
    if (!missed.contains(source)) resumption.after[source] = seq;
  }

  void pass_gap(const Gap& gap) {
    missed[gap.source] += gap.last_seq + 1 - gap.first_seq;
    pass(gap.source, gap.last_seq);
    if (resumption.on_gap) resumption.on_gap(gap);
  }

  // False at the deadline. Otherwise `unopened` has its file, or has become a gap.
  bool open(Time deadline) {
    auto& [delivery, blob] = *unopened;
    if (delivery.message.file) return true;
    OpenedValue opened{.is_coming = true};
    while (opened.is_coming) {
      Connection asking = opening ? *std::exchange(opening, {})
                                  : begin_opening(socket, Source(delivery.source), blob, 1h);
      const std::optional<Reply> reply = asking.read(deadline);
      if (!reply) {
        opening = std::move(asking);
        return false;
      }
      if (readiness) rearm();
      opened = finish_opening(socket, asking, *reply);
    }
    delivery.message.file = opened.file;
    if (opened.file) return true;
    // The refusal may be that of a restarted daemon, which has yet to fetch the message.
    if (connection.is_hung_up()) throw Error("the connection to " + socket + " was lost");
    const Gap gap{delivery.source, delivery.seq, delivery.seq, false, opened.reason};
    unopened.reset();
    pass_gap(gap);
    return true;
  }

  void rearm() { readiness->follow(opening ? opening->fd() : connection.fd()); }

  Delivery hand_over(Delivery delivery) {
    if (!resumption.large_in_files) read_into_memory(delivery.message);
    if (const auto count = missed.extract(delivery.source)) delivery.gap = count.mapped();
    pass(delivery.source, delivery.seq);
    unopened.reset();
    return delivery;
  }
};

Subscriber::Subscriber(const std::string& socket, const Subscription& subscription)
    : parts_(new Parts{Connection(socket), subscription, socket, subscription.after}) {
  parts_->subscribe();
}

void Subscriber::reconnect() {
  parts_->unopened.reset();
  parts_->opening.reset();
  parts_->connection = Connection(parts_->socket);
  parts_->subscribe();
}

Subscriber::~Subscriber() = default;

Delivery Subscriber::next() { return *next(std::chrono::milliseconds::max()); }

std::optional<Delivery> Subscriber::next(std::chrono::milliseconds timeout) {
  const auto call = parts_->caller.enter("subscriber");
  Connection& connection = parts_->connection;
  const Time deadline = deadline_after(timeout);
  while (!parts_->unopened || parts_->open(deadline)) {
    if (parts_->unopened) return parts_->hand_over(parts_->unopened->first);
    const std::optional<Reply> reply = connection.read(deadline);
    if (!reply) break;
    if (const auto* gap = std::get_if<reply::Gap>(&*reply)) {
      parts_->pass_gap({gap->source.value, gap->first.value, gap->last.value,
                        gap->is_of_earlier_epoch.value, std::string(gap->missing_value.value)});
      continue;
    }
    if (const auto* progress = std::get_if<reply::Progress>(&*reply)) {
      parts_->pass(progress->source.value, progress->seq.value);
      continue;
    }
    const auto frame = expect<reply::Delivery>(connection, *reply);
    if (!frame.blob.is_set()) return parts_->hand_over(to_delivery(frame));
    parts_->unopened.emplace(to_delivery(frame), frame.blob.value);
  }
  if (parts_->readiness) parts_->rearm();
  return std::nullopt;
}

const Subscription& Subscriber::resumption() const { return parts_->resumption; }

int Subscriber::fd() const {
  if (!parts_->readiness) {
    parts_->readiness.emplace();
    parts_->rearm();
  }
  return parts_->readiness->get();
}

std::optional<Delivery> get(const std::string& socket, const std::string& topic,
                            const std::string& key, std::optional<uint32_t> source,
                            std::chrono::milliseconds timeout) {
  std::optional<Delivery> newest = get_in_file(socket, topic, key, source, timeout);
  if (newest) read_into_memory(newest->message);
  return newest;
}

std::optional<Delivery> get_in_file(const std::string& socket, const std::string& topic,
                                    const std::string& key, std::optional<uint32_t> source,
                                    std::chrono::milliseconds timeout) {
  request::Get request{topic, key, source.has_value(), Source(source.value_or(0))};
  request.wants_age = {1};
  request.takes_large_value = {true};
  Connection connection(socket);
  const Reply reply = connection.ask(request, timeout);
  if (std::holds_alternative<reply::Done>(reply)) return std::nullopt;
  const auto frame = expect<reply::Delivery>(connection, reply);
  Delivery value = to_value(socket, frame, timeout);
  value.message.stored_id = value.message.id;
  value.age = std::chrono::milliseconds(frame.age_ms.value);
  return value;
}

Connection send_question(const std::string& socket, const SlotQuestion& question) {
  request::GetSlot get{question.topic, question.source, question.slot};
  get.wants_records = {true};
  get.wants_deletion.value = {true, question.held};
  get.takes_large_value = {true};
  if (question.outlasted) get.outlasted_fence.value = {true, *question.outlasted};
  const Request request = get;
  Connection connection(socket);
  connection.send({&request, 1}, kStateTimeout);
  return connection;
}

SlotAnswer await_slot(const std::string& socket, Connection connection,
                      const std::function<void()>& meanwhile) {
  const Reply reply = connection.await_reply(kStateTimeout, meanwhile);
  if (const auto* refused = std::get_if<reply::Refused>(&reply))
    throw Error(std::string(refused->reason));
  if (const auto* done = std::get_if<reply::Done>(&reply))
    return {.is_reserved = done->is_reserved.value};
  const auto frame = expect<reply::Delivery>(connection, reply);
  return {.value = to_value(socket, frame, kSlotPatience),
          .has_no_rival = frame.has_no_rival.value};
}

std::optional<reply::FoundEntry> find_entry(const std::string& socket,
                                            const request::FindEntry& request) {
  Connection connection(socket);
  const Reply reply = connection.ask(request, kStateTimeout);
  if (std::holds_alternative<reply::Done>(reply)) return std::nullopt;
  return expect<reply::FoundEntry>(connection, reply);
}

reply::Streams describe_topics(const std::string& socket, const std::vector<std::string>& topics) {
  Connection connection(socket);
  const request::DescribeTopics request{{topics.begin(), topics.end()}, /*wants_owners=*/{true}};
  return expect<reply::Streams>(connection, connection.ask(request, kStatusTimeout));
}

reply::CursorRegistered register_cursor(const std::string& socket,
                                        const request::RegisterCursor& request) {
  Connection connection(socket);
  const Reply reply = connection.ask(request, kStateTimeout);
  return expect<reply::CursorRegistered>(connection, reply);
}

std::vector<Digest> list_rows(const std::string& socket, const std::string& topic, Source source) {
  Connection connection(socket);
  std::vector<Digest> slots;
  request::ListKeys request{.topic = topic, .source = source, .wants_all_rows = {true}};
  while (true) {
    const auto page = expect<reply::Keys>(connection, connection.ask(request, kStateTimeout)).keys;
    for (const auto& [seq, slot] : page) slots.push_back(slot);
    if (page.size() < kKeysInReply) return slots;
    request.after = page.back().first;
  }
}

namespace {

request::ListKeys listing_request(const std::string& topic, Source source, Seq after,
                                  const KeyFilter& only) {
  return {
      .topic = topic, .source = source, .after = after, .wants_deletions = {true}, .only = {only}};
}

// Returns whether there are more.
bool add_page(KeyChanges& changes, const reply::Keys& page, const KeyFilter& only) {
  changes.forgotten = page.forgotten.value;
  changes.keys.insert(changes.keys.end(), page.keys.begin(), page.keys.end());
  if (!page.keys.empty()) changes.last = page.keys.back().first;
  changes.last = std::max(changes.last, page.scanned.value.second);
  return only.takes_all() ? page.keys.size() == kKeysInReply : page.scanned.value.first;
}

// Nothing if, between two pages, the node has forgotten a deletion that may be later than
// `began_at`. An earlier page may then have listed a key whose deletion no later one has.
std::optional<KeyChanges> list_pages(Connection& connection, request::ListKeys request,
                                     Seq began_at) {
  KeyChanges changes{.last = request.after};
  for (bool has_more = true, is_first = true; has_more; is_first = false) {
    request.after = changes.last;
    const auto page = expect<reply::Keys>(connection, connection.ask(request, kStateTimeout));
    if (!is_first && page.forgotten.value > std::max({changes.forgotten, changes.last, began_at}))
      return std::nullopt;
    has_more = add_page(changes, page, request.only.value);
  }
  return changes;
}

}  // namespace

KeyChanges list_keys(const std::string& socket, const std::string& topic, Source source, Seq after,
                     const KeyFilter& only) {
  constexpr int kMostListings = 3;
  Connection connection(socket);
  const request::ListKeys request = listing_request(topic, source, after, only);
  Seq began_at;
  for (int listings = 0; listings < kMostListings; ++listings) {
    if (auto changes = list_pages(connection, request, began_at)) return *std::move(changes);
    for (const StreamDescription& stream : describe_topics(socket, {topic}).streams) {
      if (stream.source == source) began_at = stream.delivered;
    }
  }
  throw Error("keys are deleted faster than this node can list them");
}

std::vector<std::optional<Result<KeyChanges>>> try_list_keys(
    const std::string& socket, const std::string& topic,
    std::span<const std::pair<Source, Seq>> sources, const KeyFilter& only) {
  // The daemon stops reading while its replies are unread, so the socket must hold a whole batch.
  constexpr size_t kBatchBytes = 32 * KiB;
  std::vector<std::optional<Result<KeyChanges>>> answers;
  try {
    Connection connection(socket);
    const auto take = [&](const Reply& reply) {
      KeyChanges changes{.last = sources[answers.size()].second};
      if (const auto* refused = std::get_if<reply::Refused>(&reply)) {
        answers.emplace_back(tl::unexpected(std::string(refused->reason)));
      } else if (add_page(changes, expect<reply::Keys>(connection, reply), only)) {
        answers.emplace_back();
      } else {
        answers.emplace_back(std::move(changes));
      }
    };
    while (answers.size() < sources.size()) {
      std::vector<Request> batch;
      for (Bytes frames;
           answers.size() + batch.size() < sources.size() && frames.size() < kBatchBytes;) {
        const auto [source, after] = sources[answers.size() + batch.size()];
        append_request(frames, batch.emplace_back(listing_request(topic, source, after, only)));
      }
      connection.exchange(batch, kStateTimeout, take);
    }
  } catch (const Error& error) {
    answers.emplace_back(tl::unexpected(error.what()));
  }
  answers.resize(sources.size());
  return answers;
}

}  // namespace toruscast::client

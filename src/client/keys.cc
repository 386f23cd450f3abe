#include "toruscast/keys.h"

#include <sys/resource.h>

#include "base/limits.h"
#include "client/connection.h"
#include "client/env.h"
#include "client/open_value.h"
#include "client/state_keys.h"
#include "client/stored_keys.h"

namespace toruscast::client {
namespace {

// A new descriptor gets the lowest free number, so a high one shows that few are left.
bool leaves_few_descriptors(int fd) {
  constexpr rlim_t kReserve = 32;
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && fd + kReserve >= limit.rlim_cur;
}

struct Received {
  Delivery delivery;
  BlobRef blob;
};
using ByKeyAndSource = std::map<std::pair<std::string, Source>, Received>;

// Returns the warning. A key that changes while the node sends them comes again.
std::string receive_keys(const std::string& socket, const request::ReadKeys& request,
                         std::chrono::milliseconds timeout, ByKeyAndSource& keys) {
  Connection connection(socket);
  const Time deadline = deadline_after(timeout);
  std::optional<Reply> reply = connection.ask(request, timeout);
  for (; reply && env().now() < deadline; reply = connection.read(deadline)) {
    if (const auto* refused = std::get_if<reply::Refused>(&*reply))
      throw Error(std::string(refused->reason));
    if (const auto* end = std::get_if<reply::KeysRead>(&*reply)) return std::string(end->warning);
    const auto frame = expect<reply::Delivery>(connection, *reply);
    Received received{to_delivery(frame), frame.blob.value};
    const std::pair name(received.delivery.message.key, frame.source);
    if (received.delivery.kind == Delivery::kDeleted) {
      keys.erase(name);
    } else {
      keys.insert_or_assign(name, std::move(received));
    }
  }
  throw Error("the node has not sent all the keys in time");
}

Snapshot read_keys(const std::string& socket, request::ReadKeys request,
                   const ReadOptions& options) {
  request.names_source = options.source.has_value();
  request.source = Source(options.source.value_or(0));
  if (encoded_bytes(request) > kMaxDataBytes)
    throw Error("the keys may have " + std::to_string(kMaxDataBytes) +
                " bytes together; name fewer");
  ByKeyAndSource keys;
  Snapshot snapshot{.warning = receive_keys(socket, request, options.timeout, keys)};
  snapshot.values.reserve(keys.size());
  for (auto& [name, received] : keys) {
    const auto& [key, source] = name;
    if (request.with_data && !snapshot.values.empty() &&
        snapshot.values.back().message.key == key) {
      throw Error("sources " + std::to_string(snapshot.values.back().source) + ", " +
                  std::to_string(source.value) + " have each published the key `" + key +
                  "`, and there is no order between them; name one");
    }
    Message& message = snapshot.values.emplace_back(std::move(received.delivery)).message;
    message.stored_id = message.id;
    if (received.blob == BlobRef()) continue;
    message.file = open_value(socket, source, received.blob, options.timeout).file_or_throw();
    if (!options.large_in_files || leaves_few_descriptors(message.file->fd()))
      message.data = std::exchange(message.file, {})->read();
  }
  return snapshot;
}

}  // namespace

const Delivery* Snapshot::find(std::string_view key) const {
  const auto key_of = [](const Delivery& each) -> std::string_view { return each.message.key; };
  const auto found = std::ranges::lower_bound(values, key, {}, key_of);
  return found != values.end() && found->message.key == key ? &*found : nullptr;
}

Snapshot list(const std::string& socket, const std::string& topic, const std::string& prefix,
              const ReadOptions& options) {
  return read_keys(socket, {.topic = topic, .prefix = prefix}, options);
}

Snapshot list_stored(const std::string& socket, const std::string& topic, const std::string& prefix,
                     const ReadOptions& options) {
  return read_keys(socket, {.topic = topic, .prefix = prefix, .names_withheld = {true}}, options);
}

Snapshot get_many(const std::string& socket, const std::string& topic,
                  const std::vector<std::string>& keys, const ReadOptions& options) {
  if (keys.empty()) return {};  // the node would take that for all keys
  return read_keys(socket, {.topic = topic, .with_data = true, .keys = {keys.begin(), keys.end()}},
                   options);
}

Snapshot get_prefix(const std::string& socket, const std::string& topic, const std::string& prefix,
                    const ReadOptions& options) {
  return read_keys(socket, {.topic = topic, .with_data = true, .prefix = prefix}, options);
}

}  // namespace toruscast::client

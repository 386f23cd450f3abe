#include "daemon/eviction.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace toruscast {
namespace {

// `weight` says how much of the scarce thing a client has. One with none is never chosen.
std::optional<size_t> choose_victim(std::span<const ClientProfile> clients, auto weight) {
  std::map<std::optional<uid_t>, size_t> of_user;
  std::map<pid_t, size_t> of_process;
  for (const ClientProfile& client : clients) {
    if (weight(client) == 0) continue;
    of_user[client.user] += weight(client);
    of_process[client.process] += weight(client);
  }

  std::optional<size_t> victim;
  std::tuple<size_t, size_t, bool, Duration> highest;
  for (size_t place = 0; place < clients.size(); ++place) {
    const ClientProfile& client = clients[place];
    if (weight(client) == 0) continue;
    const std::tuple rank{of_user[client.user], of_process[client.process], !client.waits_for_node,
                          Time() - client.last_active};
    if (victim && rank <= highest) continue;
    victim = place;
    highest = rank;
  }
  return victim;
}

}  // namespace

// A connection that neither publishes nor subscribes loses least by being closed, and a subscriber
// can resume where it was. But each of these kinds may keep an eighth of the connections, so that
// a newcomer has the time to make its request, and publishers cannot push out every subscriber.
size_t choose_victim_for_connection(std::span<const ClientProfile> clients) {
  using enum ClientProfile::Kind;
  const auto has_more_than_its_part = [&](ClientProfile::Kind kind) {
    return size_t(std::ranges::count(clients, kind, &ClientProfile::kind)) > clients.size() / 8;
  };
  const ClientProfile::Kind kind = has_more_than_its_part(kOther)        ? kOther
                                   : has_more_than_its_part(kSubscriber) ? kSubscriber
                                                                         : kPublisher;
  return *choose_victim(clients,
                        [&](const ClientProfile& client) { return size_t{client.kind == kind}; });
}

std::optional<size_t> choose_victim_for_memory(std::span<const ClientProfile> clients) {
  return choose_victim(clients, [](const ClientProfile& client) {
    return client.waits_for_node ? 0 : client.memory_bytes;
  });
}

std::optional<size_t> choose_victim_for_request(std::span<const ClientProfile> clients,
                                                Time stalled_by, size_t most_topic_bytes) {
  size_t topic_bytes = 0;
  for (const ClientProfile& client : clients) topic_bytes += client.topic_bytes;
  return choose_victim(clients, [&](const ClientProfile& client) {
    if (!client.waits_for_node && client.last_active <= stalled_by) return client.memory_bytes;
    return topic_bytes > most_topic_bytes ? client.topic_bytes : 0;
  });
}

}  // namespace toruscast

#include "daemon/eviction.h"

#include <gtest/gtest.h>

#include <vector>

namespace toruscast {
namespace {

using enum ClientProfile::Kind;

constexpr uid_t kRoot = 0;
constexpr uid_t kStranger = 1000;

class Eviction : public testing::Test {
 protected:
  // Those that are added first have been idle for longest. Returns the place of the first.
  size_t add(size_t count, ClientProfile client) {
    for (size_t i = 0; i < count; ++i) {
      client.last_active = Time() + clients.size() * 1ms;
      clients.push_back(client);
    }
    return clients.size() - count;
  }

  std::vector<ClientProfile> clients;
};

TEST_F(Eviction, AUserWithManyProcessesCannotPushOutRoot) {
  add(2, {.user = kRoot, .process = 1});
  for (pid_t process = 2; process < 100; ++process) add(1, {.user = kStranger, .process = process});
  EXPECT_EQ(choose_victim_for_connection(clients), 2);
}

TEST_F(Eviction, AProcessThatLeaksConnectionsCannotPushOutAnotherOfItsUser) {
  add(1, {.user = kRoot, .process = 1});
  const size_t leaked = add(100, {.user = kRoot, .process = 2});
  EXPECT_EQ(choose_victim_for_connection(clients), leaked);
}

TEST_F(Eviction, IdleConnectionsGoFirstThenSubscribersAndPublishersLast) {
  add(48, {.kind = kPublisher});
  const size_t subscribers = add(9, {.kind = kSubscriber});
  const size_t others = add(9, {.kind = kOther});
  EXPECT_EQ(choose_victim_for_connection(clients), others);
  clients.back().kind = kPublisher;
  EXPECT_EQ(choose_victim_for_connection(clients), subscribers);
  clients[subscribers].kind = kPublisher;
  EXPECT_EQ(choose_victim_for_connection(clients), 0);
}

TEST_F(Eviction, AnIdlePublisherGoesBeforeOneThatIsBlocked) {
  add(10, {.kind = kPublisher, .waits_for_node = true});
  const size_t idle = add(1, {.kind = kPublisher});
  EXPECT_EQ(choose_victim_for_connection(clients), idle);
}

TEST_F(Eviction, MemoryIsTakenOnlyFromAClientThatHoldsSomeAndHasStalled) {
  add(1, {.user = kRoot});
  add(10, {.user = kRoot, .waits_for_node = true, .memory_bytes = 65536});
  EXPECT_EQ(choose_victim_for_memory(clients), std::nullopt);
  add(3, {.user = kRoot, .process = 1, .memory_bytes = 1000});
  const size_t greediest = add(1, {.user = kStranger, .process = 2, .memory_bytes = 65536});
  EXPECT_EQ(choose_victim_for_memory(clients), greediest);
}

TEST_F(Eviction, ABusyClientDoesNotShieldAStalledOne) {
  const size_t stalled = add(1, {.user = kStranger, .process = 1, .memory_bytes = 1000});
  const Time stalled_by = clients.back().last_active;
  const size_t busy =
      add(4, {.user = kStranger, .process = 2, .memory_bytes = 9000, .topic_bytes = 9000});
  EXPECT_EQ(choose_victim_for_request(clients, stalled_by, 36000), stalled);
  clients[stalled].waits_for_node = true;
  EXPECT_EQ(choose_victim_for_request(clients, stalled_by, 36000), std::nullopt);
  EXPECT_EQ(choose_victim_for_request(clients, stalled_by, 35999), busy);
}

}  // namespace
}  // namespace toruscast

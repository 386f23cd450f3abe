#include "daemon/client_socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/limits.h"

namespace toruscast {
namespace {

class ClientSocketTest : public testing::Test {
 protected:
  ClientSocketTest() {
    int ends[2];
    INVARIANT(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
    socket.emplace(Fd(ends[0]), loop_, Time());
    client_ = Fd(ends[1]);
  }

  // Returns how many replies of this size it had room for.
  size_t fill_with(size_t bytes) {
    const std::string text(bytes, 'x');
    size_t replies = 0;
    for (socket->flush(Time()); socket->has_room(); socket->flush(Time()), ++replies) {
      socket->queue(reply::Status{text});
    }
    return replies;
  }

  void read_all() {
    Bytes buffer(64 * KiB);
    while (::recv(client_.get(), buffer.data(), buffer.size(), 0) > 0) continue;
  }

 private:
  EventLoop loop_;
  Fd client_;

 protected:
  std::optional<ClientSocket> socket;
};

TEST_F(ClientSocketTest, AClientThatDoesNotReadLeavesNothingInTheDaemonsMemory) {
  for (const size_t bytes : {kMaxDataBytes, size_t{1}, size_t{3000}, kMaxDataBytes}) {
    EXPECT_GT(fill_with(bytes), 0);
    EXPECT_EQ(socket->buffer_bytes(), 0) << bytes;
    read_all();
  }
}

TEST_F(ClientSocketTest, OnlyAClientThatEmptiesAFullSocketGetsAWiderOne) {
  const size_t at_first = fill_with(3000);
  EXPECT_EQ(fill_with(3000), 0);
  EXPECT_FALSE(socket->is_too_narrow());
  read_all();
  EXPECT_GT(fill_with(3000), at_first);
}

TEST_F(ClientSocketTest, WaitingForRoomEndsWhenTheClientHasReadOrTheTimeIsUp) {
  fill_with(kMaxDataBytes);
  socket->await_room(1ms);
  EXPECT_FALSE(socket->has_room());
  read_all();
  socket->await_room(1h);
  EXPECT_TRUE(socket->has_room());
}

}  // namespace
}  // namespace toruscast

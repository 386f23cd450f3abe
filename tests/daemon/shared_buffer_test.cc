#include "daemon/shared_buffer.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <random>

#include "base/unix_socket.h"
#include "client/connection.h"
#include "daemon/reply_batch.h"
#include "toruscast/client.h"

namespace toruscast {
namespace {

// Both ends of one subscriber's connection. Each message's bytes follow from its seq and size.
struct SharingPair {
  static Bytes data_of(uint64_t seq, size_t bytes) { return Bytes(bytes, uint8_t(seq)); }

  // Returns how many it had room for.
  size_t send(size_t messages, size_t bytes = 5000) {
    ReplyBatch batch;
    batch.begin(*socket, writer.get(), Time());
    const uint64_t before = sent;
    while (sent < before + messages && batch.make_room()) {
      const Bytes data = data_of(++sent, bytes);
      batch.queue(reply::Delivery{.seq = Seq(sent), .message = {.data = data}});
    }
    batch.end();
    return sent - before;
  }

  // Returns how many had come.
  size_t read(size_t most = SIZE_MAX) {
    size_t count = 0;
    for (std::optional<Reply> reply; count < most && (reply = client->read(Time())); ++count) {
      const auto& delivery = std::get<reply::Delivery>(*reply);
      EXPECT_EQ(delivery.seq, Seq(++received));
      EXPECT_TRUE(
          same_bytes(delivery.message.data, data_of(received, delivery.message.data.size())));
    }
    return count;
  }

  int bytes_in_socket() const {
    int bytes = 0;
    ::ioctl(client->fd(), SIOCINQ, &bytes);
    return bytes;
  }

  std::optional<client::Connection> client;
  std::optional<ClientSocket> socket;
  std::unique_ptr<SharedBuffer::Writer> writer;
  uint64_t sent = 0;
  uint64_t received = 0;
};

class SharedBufferTest : public testing::Test {
 protected:
  static constexpr int kAnnouncementBytes = 21;

  SharedBufferTest() {
    const std::string path = testing::TempDir() + fmt::format("shared-buffer-{}", ::getpid());
    const Fd listener(::socket(AF_UNIX, SOCK_STREAM, 0));
    INVARIANT(at_unix_path(::bind, listener.get(), path) == 0 && ::listen(listener.get(), 1) == 0);
    for (SharingPair* pair : {&first_, &second_}) {
      pair->client.emplace(path);
      pair->socket.emplace(Fd(::accept(listener.get(), nullptr, nullptr)), loop_, Time());
      pair->writer = buffer_.share_with(*pair->socket);
      INVARIANT(pair->writer && pair->read() == 0);
    }
    ::unlink(path.c_str());
  }

  EventLoop loop_;
  SharedBuffer buffer_;
  SharingPair first_, second_;
};

TEST_F(SharedBufferTest, ASubscriberThatKeepsUpGetsOnlyAnnouncementsInItsSocket) {
  for (int commit = 0; commit < 10; ++commit) {
    SharingPair& pair = commit % 3 == 0 ? second_ : first_;
    ASSERT_EQ(pair.send(40), 40);
    EXPECT_EQ(pair.bytes_in_socket(), kAnnouncementBytes);
    EXPECT_EQ(pair.read(), 40);
  }
}

TEST_F(SharedBufferTest, OneThatStopsHalfwayLosesNothingAndHoldsNobodyUp) {
  first_.send(40);
  first_.read(1);
  for (int commit = 0; commit < 100; ++commit) {
    first_.send(40);
    ASSERT_EQ(second_.send(10), 10);
    EXPECT_EQ(second_.read(), 10);
  }
  EXPECT_EQ(first_.send(1), 0);
  EXPECT_GT(first_.sent * 5000, SharedBuffer::kBytes);
  first_.read();
  EXPECT_EQ(first_.received, first_.sent);
}

TEST_F(SharedBufferTest, KeepsTheOrderHoweverReadsAndWritesAreMixed) {
  std::mt19937 random(1);
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    SharingPair& pair = random() % 2 == 0 ? first_ : second_;
    const size_t count = random() % 30;
    random() % 3 == 0 ? pair.send(count, random() % (size_t{1} << random() % 17))
                      : pair.read(count);
  }
  for (SharingPair* pair : {&first_, &second_}) {
    pair->read();
    EXPECT_EQ(pair->received, pair->sent);
  }
}

TEST_F(SharedBufferTest, AClientThatWasDroppedNeverReadsItsSuccessorsFrames) {
  first_.send(40);
  first_.read(1);
  first_.writer.reset();
  first_.socket.reset();
  second_.send(40);
  EXPECT_THAT([&] { first_.client->read(Time()); },
              testing::ThrowsMessage<client::Error>(testing::HasSubstr("was lost")));
  EXPECT_EQ(second_.read(), 40);
}

TEST_F(SharedBufferTest, AClientCannotChangeItInAnyWay) {
  ASSERT_TRUE(buffer_.share_with(*first_.socket));
  first_.client->read_ahead();
  const Fd file = first_.client->take_descriptor();
  ASSERT_TRUE(file);
  const size_t bytes = SharedBuffer::kBytes;
  EXPECT_EQ(::mmap(nullptr, bytes, PROT_WRITE, MAP_SHARED, file.get(), 0), MAP_FAILED);
  void* const readable = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file.get(), 0);
  ASSERT_NE(readable, MAP_FAILED);
  EXPECT_EQ(::mprotect(readable, bytes, PROT_READ | PROT_WRITE), -1);
  ::munmap(readable, bytes);
  EXPECT_EQ(::pwrite(file.get(), "x", 1, 0), -1);
  EXPECT_EQ(::ftruncate(file.get(), 0), -1);
  EXPECT_EQ(::ftruncate(file.get(), 2 * bytes), -1);
  EXPECT_EQ(::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, bytes), -1);
}

}  // namespace
}  // namespace toruscast

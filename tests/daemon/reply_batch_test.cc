#include "daemon/reply_batch.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/limits.h"

namespace toruscast {
namespace {

class ReplyBatchTest : public testing::Test {
 protected:
  ReplyBatchTest() {
    int ends[2];
    INVARIANT(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
    socket_.emplace(Fd(ends[0]), loop_, Time());
    client_ = Fd(ends[1]);
  }

  // With one message, whose bytes differ from those of the entries before.
  EntryPtr make_entry(size_t bytes) {
    Bytes data(bytes), encoded;
    for (uint8_t& byte : data) byte = ++counter_ % 251;
    const Header header{.index = Index(1), .first_seq = Seq(1), .count = 1};
    Writer out(encoded);
    header_fields(out, header);
    out(ByteSpan(), ByteSpan(), ByteSpan());
    append_message(encoded, {.topic = "launch", .key = "k", .data = data});
    return Entry::decode(std::move(encoded));
  }

  // Queues as a subscription does, and keeps no entry. False if there is no room.
  bool queue(size_t bytes, bool is_lent) {
    if (!batch_.make_room()) return false;
    const EntryPtr entry = make_entry(bytes);
    const reply::Progress progress{Source(1), Seq(counter_), {}};
    const reply::Delivery delivery{.seq = Seq(counter_),
                                   .message = {.data = (*entry->messages().begin()).data.stored}};
    batch_.borrow_from(is_lent ? entry : nullptr);
    batch_.queue(progress);
    batch_.queue(delivery);
    append_reply(expected_, progress);
    append_reply(expected_, delivery);
    return true;
  }

  void read_all() {
    Bytes buffer(64 * KiB);
    do {
      socket_->flush(Time());
      for (ssize_t got; (got = ::recv(client_.get(), buffer.data(), buffer.size(), 0)) > 0;)
        received_.insert(received_.end(), buffer.begin(), buffer.begin() + got);
    } while (socket_->queued_bytes() > 0);
  }

  EventLoop loop_;
  Fd client_;
  std::optional<ClientSocket> socket_;
  ReplyBatch batch_;
  uint64_t counter_ = 0;
  Bytes expected_, received_;
};

TEST_F(ReplyBatchTest, AClientThatDoesNotReadLosesNothingAndLeavesNothingInTheDaemonsMemory) {
  for (const bool is_lent : {true, false}) {
    for (const size_t bytes : {kMaxDataBytes, size_t{0}, size_t{511}, size_t{512}, size_t{3000}}) {
      const size_t before = expected_.size();
      batch_.begin(*socket_, nullptr, Time());
      while (queue(bytes, is_lent)) continue;
      batch_.end();
      EXPECT_EQ(batch_.total_bytes(), expected_.size() - before);
      EXPECT_GT(batch_.total_bytes(), 0);
      EXPECT_EQ(socket_->buffer_bytes(), 0) << bytes;
      read_all();
      ASSERT_TRUE(received_ == expected_) << bytes;
    }
  }
}

TEST_F(ReplyBatchTest, WhatTheKernelDoesNotTakeIsSentLaterAndInOrder) {
  const int narrow = 4 * KiB;
  ASSERT_EQ(::setsockopt(socket_->fd(), SOL_SOCKET, SO_SNDBUF, &narrow, sizeof narrow), 0);
  for (size_t bytes = 1000; bytes < kMaxDataBytes; bytes *= 3) {
    batch_.begin(*socket_, nullptr, Time());
    while (queue(bytes, /*is_lent=*/true)) continue;
    batch_.end();
    EXPECT_GT(socket_->queued_bytes(), 0);
    read_all();
    ASSERT_TRUE(received_ == expected_) << bytes;
  }
}

TEST_F(ReplyBatchTest, KeepsAnEntryUntilItsBytesAreWrittenAndNoLonger) {
  EntryPtr entry = make_entry(3000);
  const std::weak_ptr<const Entry> watched = entry;
  const reply::Delivery delivery{.message = {.data = (*entry->messages().begin()).data.stored}};
  batch_.begin(*socket_, nullptr, Time());
  batch_.borrow_from(std::move(entry));
  batch_.queue(delivery);
  batch_.borrow_from(nullptr);
  EXPECT_FALSE(watched.expired());
  batch_.end();
  EXPECT_TRUE(watched.expired());
}

}  // namespace
}  // namespace toruscast

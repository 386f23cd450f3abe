#include "fetch/fetcher.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

constexpr Port kPeer{1};
constexpr Time kStart{1h};

TEST(Fetcher, AsksASilentPeerAgainOnlyAfterTheInterval) {
  Fetcher fetcher(2, 100ms);
  EXPECT_TRUE(fetcher.ask(kPeer, Index(9), kStart));
  EXPECT_FALSE(fetcher.ask(kPeer, Index(8), kStart + 99ms));
  EXPECT_TRUE(fetcher.ask(kPeer, Index(8), kStart + 100ms));
}

TEST(Fetcher, AUselessAnswerEarnsNoEarlierRequest) {
  Fetcher fetcher(2, 100ms);
  fetcher.ask(kPeer, Index(9), kStart);
  ASSERT_TRUE(fetcher.take_reply(kPeer, Index(9)));
  EXPECT_FALSE(fetcher.ask(kPeer, Index(9), kStart));
  EXPECT_TRUE(fetcher.ask(kPeer, Index(8), kStart));
}

TEST(Fetcher, TakesOneReplyToEachRequest) {
  Fetcher fetcher(2, 100ms);
  fetcher.ask(kPeer, Index(9), kStart);
  EXPECT_FALSE(fetcher.take_reply(Port(0), Index(9)));
  EXPECT_FALSE(fetcher.take_reply(kPeer, Index(8)));
  EXPECT_TRUE(fetcher.take_reply(kPeer, Index(9)));
  EXPECT_FALSE(fetcher.take_reply(kPeer, Index(9)));
}

TEST(Fetcher, WithoutAnIntervalAsksAgainOnlyAfterAReset) {
  Fetcher fetcher(2);
  fetcher.ask(kPeer, Index(9), kStart);
  EXPECT_FALSE(fetcher.ask(kPeer, Index(9), kStart + 24h));
  fetcher.reset();
  EXPECT_FALSE(fetcher.has_asked(kPeer));
  EXPECT_TRUE(fetcher.ask(kPeer, Index(9), kStart));
}

TEST(Fetcher, KeepsEachPeersTimeApart) {
  Fetcher fetcher(3, 100ms);
  std::vector<int> asked;
  const auto send = [&](Port peer) { asked.push_back(peer.value); };
  fetcher.ask_all(Index(9), kStart, send);
  fetcher.reset(kPeer);
  EXPECT_EQ(fetcher.ask_all(Index(9), kStart + 30ms, send), kStart + 100ms);
  EXPECT_EQ(fetcher.ask_all(Index(9), kStart + 100ms, send), kStart + 130ms);
  EXPECT_EQ(asked, (std::vector{0, 1, 2, 1, 0, 2}));
}

}  // namespace
}  // namespace toruscast

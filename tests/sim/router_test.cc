#include "node/router.h"

#include <gtest/gtest.h>

#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

struct Greeting {
  static constexpr uint8_t kType = 240;
  bool is_polite = true;
  auto fields() { return std::tie(is_polite); }
};

struct Greeter final : Service {
  using Frames = FrameSet<FrameRange{240, 247}, Greeting>;

  FrameRange frames() const override { return Frames::kRange; }
  bool receive(Port, ByteSpan bytes) override {
    return Frames::dispatch(bytes, [&](const Greeting& greeting) {
      ++greetings;
      return greeting.is_polite;
    });
  }
  void link_up(Port port) override { up.set(port.value); }
  void link_down(Port port) override { up.reset(port.value); }
  Time step(Time now) override { return now; }

  int greetings = 0;
  PortSet up;
};

class Routing : public testing::Test {
 protected:
  Routing() { router_.add(greeter_, Router::Order::kAfterProtocol); }

  bool counts_against_link(const Bytes& frame) {
    const auto count = [&] { return solo_.node->status(solo_.now).ports[0].bad_frames; };
    const uint64_t before = count();
    router_.receive(Port(0), frame);
    return count() > before;
  }

  Solo solo_{Solo::settings_of(NodeId(1))};
  Greeter greeter_;
  Router router_{*solo_.node};
};

TEST_F(Routing, AServiceGetsItsFramesAndJudgesThem) {
  EXPECT_FALSE(counts_against_link(encode_as_frame(Greeting{true})));
  EXPECT_TRUE(counts_against_link(encode_as_frame(Greeting{false})));
  EXPECT_TRUE(counts_against_link({Greeting::kType}));
  EXPECT_EQ(greeter_.greetings, 2);
}

TEST_F(Routing, AServiceHearsOfTheLinksAndSetsTheNextStep) {
  router_.link_down(Port(1));
  router_.link_up(Port(1));
  EXPECT_TRUE(greeter_.up[1] && solo_.node->status(solo_.now).ports[1].up);
  router_.link_down(Port(1));
  EXPECT_FALSE(greeter_.up[1] || solo_.node->status(solo_.now).ports[1].up);
  EXPECT_EQ(router_.step(solo_.now), solo_.now);
}

TEST_F(Routing, WhatALaterReleaseMayAddDoesNotCountAgainstTheLink) {
  Bytes ping = encode_as_frame(Ping{1});
  Writer{ping}(Extension<250, uint64_t>{1});
  EXPECT_FALSE(counts_against_link(ping));
  EXPECT_FALSE(counts_against_link({kIgnorableRange.first, 1, 2}));
  EXPECT_FALSE(counts_against_link({Greeting::kType + 1}));
}

TEST_F(Routing, AnyOtherUnknownFrameDoes) {
  EXPECT_TRUE(counts_against_link({}));
  for (const uint8_t type : {0, 31, 63, 128, 191})
    EXPECT_TRUE(counts_against_link({type})) << +type;
  EXPECT_TRUE(counts_against_link(encode_as_frame(Poll{})));
}

}  // namespace
}  // namespace toruscast::lab

// A mesh takes the keys of a new version of the manifest while it runs.
#include "tests/net/rig.h"

namespace toruscast {
namespace {

using testing::ElementsAre;

class KeyChange : public Rig, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return caller.is_up(kPlusX) && answerer.is_up(kMinusX); }));
    keys_[GetParam()] = generate_node_key();
  }

  TestNode& caller = start(5);
  TestNode& answerer = start(6);
};

TEST_P(KeyChange, TheOldConnectionLastsUntilTheNewOneIsUp) {
  ASSERT_TRUE(caller.mesh->adopt(options(5), {}));
  ASSERT_TRUE(answerer.mesh->adopt(options(6), {}));
  turn();
  EXPECT_TRUE(caller.is_up(kPlusX) && answerer.is_up(kMinusX));
  ASSERT_TRUE(eventually([&] { return caller.events.size() == 3 && answerer.events.size() == 3; }));
  ASSERT_TRUE(caller.mesh->adopt(options(5), {}));
  pass(4s);
  EXPECT_THAT(caller.events, ElementsAre("up 0", "down 0", "up 0"));
  EXPECT_THAT(answerer.events, ElementsAre("up 1", "down 1", "up 1"));
}

TEST_P(KeyChange, AThiefOfTheOldKeyLosesItsLink) {
  const auto [honest, port] =
      GetParam() == 5 ? std::pair(&answerer, kMinusX) : std::pair(&caller, kPlusX);
  ASSERT_TRUE(honest->mesh->adopt(options(11 - GetParam()), {}));
  pass(3s);
  EXPECT_FALSE(honest->is_up(port));
  EXPECT_TRUE(names(*honest, port, "an unknown key"));
}

TEST_P(KeyChange, ARevokedKeyLosesItsLinkBeforeAnotherFrameIsRead) {
  MeshOptions without = options(6);
  without.neighbours[kMinusX.value].public_keys = {};
  caller.mesh->send(kPlusX, Recheck{});
  caller.mesh->step(now());
  ASSERT_TRUE(answerer.mesh->adopt(without, PortSet().set(kMinusX.value)));
  loop_.poll(now());
  turn();
  EXPECT_FALSE(answerer.is_up(kMinusX));
  EXPECT_TRUE(answerer.frames.empty());
}

INSTANTIATE_TEST_SUITE_P(OfTheCallerAndOfTheAnswerer, KeyChange, testing::Values(5, 6));

}  // namespace
}  // namespace toruscast

// What wakes a node that rests between its turns.
#include "rig.h"

namespace toruscast {
namespace {

// Node 5 dials 6 and answers 4. It has a loop of its own, which the test lets rest.
class RestingNode : public Rig, public testing::WithParamInterface<Port> {
 protected:
  void link_up(bool with_controller) {
    MeshOptions own = options(5);
    own.neighbours[GetParam().value].is_controller = with_controller;
    resting = &start(own, &other_loop_);
    sender = &start(shape_.neighbour(NodeId(5), GetParam()).value);
    ASSERT_TRUE(eventually([&] {
      other_loop_.poll(Time());
      return resting->is_up(GetParam()) && sender->is_up(shape_.opposite(GetParam()));
    }));
  }

  bool is_woken_by(const Frame& frame, Duration patience) {
    sender->mesh->send(shape_.opposite(GetParam()), frame);
    sender->mesh->step(now());
    return other_loop_.poll_urgent(patience);
  }

  TestNode* resting = nullptr;
  TestNode* sender = nullptr;
};
INSTANTIATE_TEST_SUITE_P(, RestingNode, testing::Values(kPlusX, kMinusX));

TEST_P(RestingNode, IsWokenByAControllersProposalAndByNoOtherFrame) {
  link_up(/*with_controller=*/true);
  EXPECT_FALSE(is_woken_by(Progress{}, 50ms));
  EXPECT_TRUE(is_woken_by(Accept{}, 20s));
  resting->mesh->set_urgent({});
  while (resting->frames.size() < 2) ASSERT_TRUE(other_loop_.poll_urgent(20s));
  EXPECT_TRUE(is_frame<Accept>(resting->frames[1]));
}

TEST_P(RestingNode, IsNotWokenByANeighbourThatIsNoController) {
  link_up(/*with_controller=*/false);
  EXPECT_FALSE(is_woken_by(Accept{}, 50ms));
  EXPECT_TRUE(eventually([&] {
    other_loop_.poll(Time());
    return resting->frames.size() == 1;
  }));
}

}  // namespace
}  // namespace toruscast

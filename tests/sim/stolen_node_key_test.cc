// What the thief of an acceptor's node key leaves on that acceptor's disk. The keys of statements
// are pairwise, so the thief can forge every peer's Poll to it.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

bool stages_for_an_honest_controller(Solo& acceptor) {
  const Port controller = *acceptor.settings.port_to(NodeId(0));
  const Header header = header_after(Solo::kSource, nullptr, Incarnation(1));
  const EntryPtr entry = Entry::seal(header, {}, acceptor.settings.cluster, *acceptor.signer);
  acceptor.reconnect(controller);
  acceptor.hear(controller, Lead{Incarnation(1)});
  acceptor.hear(controller, Accept{entry->bytes()});
  for (int turn = 0; turn < 4; ++turn) acceptor.turn();
  return !acceptor.log->staged(Solo::kSource).empty();
}

// See journal/bugs/promise-outlasts-a-stolen-key.md.
TEST(KnownIssueOfAPlantedPromise, TheAcceptorRefusesItsControllerUnderItsNewKeyToo) {
  Solo acceptor(Solo::settings_of(NodeId(1)));
  acceptor.peers_promised = Incarnation(first_incarnation_of(Generation(1)).value - 1);
  acceptor.start();

  acceptor.peers_promised = {};
  ++acceptor.settings.node_key_tag;
  acceptor.start();
  const bool stages = stages_for_an_honest_controller(acceptor);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stages), "stages");
  const std::string alarm = acceptor.node->status(acceptor.now).sources[0].alarm;
  EXPECT_NE(alarm.find("empty its data folder"), std::string::npos) << alarm;

  Solo emptied(acceptor.settings);
  EXPECT_TRUE(stages_for_an_honest_controller(emptied));
}

}  // namespace
}  // namespace toruscast::lab

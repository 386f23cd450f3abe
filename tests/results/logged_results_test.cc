#include "results/logged_results.h"

#include <gtest/gtest.h>

#include "tests/state/rig.h"

namespace toruscast::results {
namespace {

TEST(LoggedResults, CountOnlyForTheMessageThatTheControllerMeans) {
  const EntryPtr logged = state::Author().publish("launch", "k", "this");
  const EntryPtr rival = state::Author().publish("launch", "k", "that");
  const Source source = logged->source();
  ResultStore store;
  ASSERT_TRUE(store.connect({"launch", "apply"}, {}, Time()));
  store.report({"launch", "apply"}, {source, Seq(1), {}, {Outcome::kSucceeded}}, Time());
  state::Holder node;
  LoggedResults results(store, *node.log);
  const auto outcome_of = [&](const EntryPtr& entry) {
    return results.result_of({source, Seq(1), "launch", {}, false, entry->id()}).value().outcome;
  };

  EXPECT_EQ(outcome_of(logged), Outcome::kNotDelivered);
  ASSERT_TRUE(node.deliver(logged));
  EXPECT_EQ(outcome_of(logged), Outcome::kSucceeded);
  EXPECT_EQ(outcome_of(rival), Outcome::kForked);
}

}  // namespace
}  // namespace toruscast::results

#include "broadcast/settings.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace toruscast {
namespace {

constexpr uint32_t kSources = 4096;

void expect_each_controller_and_no_other(const Settings& settings) {
  for (Source source; source.value < kSources; ++source) {
    const auto found = std::ranges::find(settings.controllers, source, &Controller::source);
    ASSERT_EQ(settings.controller(source), found == settings.controllers.end() ? nullptr : &*found);
  }
}

// There are more controllers than hints, so some must share one.
TEST(Settings, FindEachControllerWhetherTheHintsAreMissingRightOrOutOfDate) {
  Settings settings{.shape = *Shape::parse("16x16x16")};
  for (uint32_t source = 5; source < kSources; source += 13)
    settings.controllers.emplace_back().source = Source(source);
  expect_each_controller_and_no_other(settings);

  settings.index_controllers();
  expect_each_controller_and_no_other(settings);

  std::erase_if(settings.controllers, [](const auto& each) { return each.source.value % 3 != 0; });
  expect_each_controller_and_no_other(settings);
}

}  // namespace
}  // namespace toruscast

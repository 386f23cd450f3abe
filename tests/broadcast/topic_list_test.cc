#include "base/topic_list.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

TEST(TopicList, FindsJustItsTopicsAndKeepsTheirOrder) {
  std::vector<std::string> names;
  for (int n = 0; n < 1000; ++n) names.push_back(std::to_string(2 * (n * 7 % 1000)));
  const TopicList list = names;
  for (int n = 0; n < 2000; ++n) EXPECT_EQ(list.contains(std::to_string(n)), n % 2 == 0) << n;
  EXPECT_TRUE(std::ranges::equal(list, names));
  EXPECT_FALSE(TopicList().contains(""));
}

}  // namespace
}  // namespace toruscast

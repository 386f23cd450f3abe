#include "base/source_map.h"

#include <gtest/gtest.h>

#include <random>

namespace toruscast {
namespace {

TEST(SourceMap, FindsEachValueWhereItWasPutAndNoOther) {
  std::mt19937 random(1);
  SourceMap<uint32_t> map;
  std::map<Source, const uint32_t*> expected;
  for (int added = 0; added < 300; ++added) {
    const Source source(added == 0 ? 0 : random() % 4096);
    expected.try_emplace(source, &(map[source] = source.value));
    for (Source each; each.value < 4096; ++each) {
      ASSERT_EQ(map.find(each), expected.contains(each) ? expected[each] : nullptr);
    }
  }
}

}  // namespace
}  // namespace toruscast

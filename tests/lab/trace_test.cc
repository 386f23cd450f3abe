#include <gmock/gmock.h>

#include "lab/scenario/traffic.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;

const NodeId kControllers[] = {NodeId(3)};

TEST(Trace, IsReadAsSpreadsheetsAndPeopleWriteIt) {
  for (const char* csv : {"\xEF\xBB\xBF"
                          "at_us,source,topic,key,bytes\r\n10,3,launch,job 7,100\r\n,,,,\r\n",
                          R"("at_us","source","topic","key","bytes")"
                          "\n10,3,launch,\"job 7\",100",
                          "\nat_us, source, topic, key, bytes\n10, 3, launch, job 7 , 100 \n \n",
                          ",Bytes,at_us,source,topic,key,note\n0,100,10,3,launch, job 7,\n"}) {
    const Result<std::vector<Planned>> messages = parse_trace(csv, kControllers);
    ASSERT_TRUE(messages) << messages.error();
    ASSERT_EQ(messages->size(), 1);
    EXPECT_EQ(messages->front().key, "job 7");
    EXPECT_EQ(messages->front().bytes, 100);
  }
}

TEST(Trace, NamesTheCauseOfARefusal) {
  const std::string header = "at_us,source,topic,key,bytes";
  const std::pair<std::string, const char*> cases[] = {
      {"", "it is empty"},
      {std::string("\xFF\xFE"
                   "a\0t\0",
                   6),
       "UTF-16"},
      {header + "\r10,3,launch,k,1\r", "carriage return"},
      {"at_us;source;topic;key;bytes\n", "with commas"},
      {header + "\n10,3,launch,k,\"1,024\"\n", "line 2: bytes is \"1,024\""},
      {header + "\n10,3,launch,k,\"1\n", "line 2: a double quote is not closed"}};
  for (const auto& [csv, cause] : cases) {
    const Result<std::vector<Planned>> messages = parse_trace(csv, kControllers);
    ASSERT_FALSE(messages) << cause;
    EXPECT_THAT(messages.error(), HasSubstr(cause));
  }
}

}  // namespace
}  // namespace toruscast::lab

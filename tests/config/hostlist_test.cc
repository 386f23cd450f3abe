#include "config/hostlist.h"

#include <gmock/gmock.h>

namespace toruscast {
namespace {

using testing::ElementsAre;

TEST(Hostlist, ExpandsInTheOrderWritten) {
  EXPECT_THAT(*expand_hostlist("r[1-2]n[09-10],login,cn[7,3]-ib"),
              ElementsAre("r1n09", "r1n10", "r2n09", "r2n10", "login", "cn7-ib", "cn3-ib"));
}

TEST(Hostlist, FoldsWhatItExpands) {
  for (const char* list : {"cn[0000-4095]", "cn[8-11,08-09,7]", "a,b1,c[1-2].lan,c3", "[0-3,7]",
                           "[7]", "n[099-100,99]", "n12345678901234567890"}) {
    EXPECT_EQ(fold_hostlist(*expand_hostlist(list)), list);
  }
}

TEST(Hostlist, RefusesNonsenseAndBombs) {
  for (const char* list : {"", "a,,b", "a[", "a]", "a[]", "a[3-1]", "a[1-]", "a[[1]]", "a b", "-",
                           "a[0-4294967295]", "a[0-9999][0-9999]"}) {
    EXPECT_FALSE(expand_hostlist(list)) << list;
  }
}

TEST(Hosts, TakesNamesAndIdsAndPrintsNames) {
  const Hosts hosts = *Hosts::parse("cn[01-08]", 8);
  EXPECT_EQ(hosts.fold(*hosts.resolve("7,cn[02-03],0-1")), "cn[01-03,08]");
  EXPECT_FALSE(hosts.resolve("8"));
  EXPECT_FALSE(hosts.resolve("cn09"));
  EXPECT_EQ(Hosts::parse("", 8)->fold({NodeId(5)}), "[5]");
}

TEST(Hosts, NamesEveryNodeOnce) {
  EXPECT_FALSE(Hosts::parse("cn[1-3]", 4));
  EXPECT_FALSE(Hosts::parse("cn[1-3],cn2", 4));
  EXPECT_FALSE(Hosts::parse("[1-4]", 4));
}

}  // namespace
}  // namespace toruscast

#include "config/hostlist.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace toruscast {
namespace {

using testing::ElementsAre;

TEST(Hostlist, ExpandsInTheOrderWritten) {
  EXPECT_THAT(*expand_hostlist("r[1-2]n[09-10],login,cn[7,3]-ib"),
              ElementsAre("r1n09", "r1n10", "r2n09", "r2n10", "login", "cn7-ib", "cn3-ib"));
}

// As `scontrol show hostnames` of Slurm 22.05.8 prints them.
TEST(Hostlist, ExpandsSeveralBracketsAsSlurmDoes) {
  EXPECT_THAT(
      *expand_hostlist("r[1-2]c[0-1]n[1-2]"),
      ElementsAre("r1c0n1", "r1c0n2", "r2c0n1", "r2c0n2", "r1c1n1", "r1c1n2", "r2c1n1", "r2c1n2"));
  EXPECT_EQ(
      *expand_hostlist("a[1-2]b[1-2]c[1-2]d[1-2]"),
      *expand_hostlist("a[1-2]b1c1d[1-2],a[1-2]b2c1d[1-2],a[1-2]b1c2d[1-2],a[1-2]b2c2d[1-2]"));
}

TEST(Hostlist, SpellsOutBothOrdersOnlyWhereTheyDiffer) {
  const std::optional<BothOrders> orders = both_orders("r[1-2]c[0-1]n[1-2]");
  ASSERT_TRUE(orders);
  EXPECT_EQ(orders->slurm, "r[1-2]c0n[1-2],r[1-2]c1n[1-2]");
  EXPECT_EQ(orders->ascending, "r1c[0-1]n[1-2],r2c[0-1]n[1-2]");
  EXPECT_FALSE(both_orders(orders->slurm));
  EXPECT_FALSE(both_orders("r[1]c[0-1]n[1-2]"));
}

TEST(Hostlist, TakesWhiteSpaceAsSlurmDoes) {
  EXPECT_THAT(*expand_hostlist("\n  a b,\r\n\tc[1, 3] ,d\ne\n"),
              ElementsAre("a", "b", "c1", "c3", "d", "e"));
}

TEST(Hostlist, FoldsTheNumberThatChanges) {
  for (const char* list :
       {"cn[0000-4095]-ib0", "cn[00-26].dc1.example.org", "r[1-4]n7", "r[01-16]n[1-256]-ib0",
        "cn[1-2]-ib0,cn[1-2]-ib1", "10.1.[0-15].[0-255]"}) {
    EXPECT_EQ(fold_hostlist(*expand_hostlist(list)), list);
  }
}

TEST(Hostlist, FoldsAnyNamesSoThatTheyComeBackInOrder) {
  const std::vector<std::string> all =
      *expand_hostlist("r[8-10]c[0-1]n[09-11,9]-ib[0-1],[0-3],r,r1,r01");
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<std::string> names;
    std::ranges::sample(all, std::back_inserter(names), 1 + trial % std::ssize(all), random);
    if (trial % 3 == 0) std::ranges::sort(names);
    if (trial % 3 == 1) std::ranges::shuffle(names, random);
    const std::string folded = fold_hostlist(names);
    ASSERT_EQ(expand_hostlist(folded), names) << folded;
    ASSERT_FALSE(both_orders(folded)) << folded;
  }
}

TEST(Hostlist, FoldsWhatItExpands) {
  for (const char* list : {"cn[0000-4095]", "cn[8-11,08-09,7]", "a,b1,c[1-2].lan,c3", "[0-3,7]",
                           "[7]", "n[099-100,99]", "n12345678901234567890"}) {
    EXPECT_EQ(fold_hostlist(*expand_hostlist(list)), list);
  }
}

TEST(Hostlist, RefusesNonsenseAndBombs) {
  for (const char* list : {"", "a,,b", "a[", "a]", "a[]", "a[3-1]", "a[1-]", "a[[1]]", "a,", "a;b",
                           "a[1 2]", "-", "a[0-4294967295]", "a[0-9999][0-9999]"}) {
    EXPECT_FALSE(expand_hostlist(list)) << list;
  }
}

TEST(Hosts, TakesNamesAndIdsAndPrintsNames) {
  const Hosts hosts = *Hosts::parse("cn[01-08]", 8);
  EXPECT_EQ(hosts.fold(*hosts.resolve("7,[1-2],0-1")), "cn[01-03,08]");
  EXPECT_EQ(hosts.fold(*hosts.resolve("cn08,cn[02-03],cn01")), "cn[01-03,08]");
  EXPECT_FALSE(hosts.resolve("8"));
  EXPECT_FALSE(hosts.resolve("cn09"));
  EXPECT_FALSE(hosts.resolve("  3"));
  EXPECT_EQ(hosts.resolve("cn03,cn03,cn01"), (std::vector{NodeId(0), NodeId(2)}));
  EXPECT_FALSE(hosts.resolve("07"));
  EXPECT_EQ(Hosts::parse("", 8)->fold({NodeId(5)}), "[5]");
}

TEST(Hosts, ANumberBesideANameIsNoId) {
  const Hosts hosts = *Hosts::parse("cn[01-08]", 8);
  for (const char* list : {"cn01 4 cn02 4", "4 cn01", "cn01\t4\ncn02\t4\n", "cn02,3,4", "cn02,3-4",
                           "cn[01-02],[3-4]", "cn[01-04],07"}) {
    const auto nodes = hosts.resolve(list);
    ASSERT_FALSE(nodes) << list;
    EXPECT_THAT(nodes.error(), testing::HasSubstr("bare number"));
  }
  EXPECT_FALSE(Hosts::parse("[1-3]-[1-9]", 27)->resolve("3-1 4"));
}

TEST(Hosts, ANameOfDigitsAndAHyphenIsNoRangeOfIds) {
  const Hosts hosts = *Hosts::parse("[1-3]-[1-9]", 27);
  EXPECT_EQ(hosts.resolve("2-5"), std::vector{NodeId(13)});
  EXPECT_EQ(hosts.resolve("3-1 1-1,2-5"), (std::vector{NodeId(0), NodeId(13), NodeId(18)}));
  EXPECT_EQ(hosts.resolve("[2-3]"), (std::vector{NodeId(2), NodeId(3)}));
  EXPECT_FALSE(hosts.resolve("2-10"));
  EXPECT_EQ(expand_hostlist(hosts.fold({NodeId(13)})), std::vector<std::string>{"2-5"});
}

TEST(Hosts, NamesEveryNodeOnce) {
  EXPECT_FALSE(Hosts::parse("cn[1-3]", 4));
  EXPECT_FALSE(Hosts::parse("cn[1-3],cn2", 4));
  EXPECT_FALSE(Hosts::parse("[1-4]", 4));
}

}  // namespace
}  // namespace toruscast

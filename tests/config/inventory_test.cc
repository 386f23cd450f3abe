#include "site/inventory.h"

#include <gmock/gmock.h>

namespace toruscast::inventory_test {
namespace {

using testing::HasSubstr;

const std::string kRing = R"(cluster = "halvard"
shape = "5"
hosts = "cn[0-4]"

[[controller]]
host = "cn3"
topics = ["launch"]
)";

std::string replaced(std::string_view from, std::string_view to) {
  std::string text = kRing;
  return text.replace(text.find(from), from.size(), to);
}

TEST(Inventory, FillsInWhatItLeavesOut) {
  const Inventory inventory = parse_inventory(kRing).value();
  EXPECT_EQ(inventory.controllers.at(0).policy.source, Source(3));
  EXPECT_EQ(inventory.controllers.at(0).policy.rate, SourceRate());
  EXPECT_EQ(inventory.addresses.at(4), "cn4:7400");
  EXPECT_EQ(inventory.site, SitePolicy{.hosts = "cn[0-4]"});
}

TEST(Inventory, TheRatesAndTheLogsLimitsGiveALeastRetentionTime) {
  const auto least = [](const std::string& more) {
    return parse_inventory(kRing + more).value().least_retention() / 1s;
  };
  const std::string slow = "max_bytes_per_s = 1000000\nmax_entries_per_s = 100\n";
  EXPECT_EQ(least(""), 27);
  EXPECT_EQ(least(slow), 3731);
  // Full entries may come as often as the bytes need.
  EXPECT_EQ(least("max_bytes_per_s = 1000000\nmax_entries_per_s = 2"),
            least("max_bytes_per_s = 1000000\nmax_entries_per_s = 31"));
  EXPECT_EQ(least(slow + "[log]\nretain_bytes = 0"), 109378);
  EXPECT_EQ(least(slow + "[log]\nretain_age_s = 60"), 60);
  EXPECT_EQ(least(slow + "[[controller]]\nhost = 'cn4'\ntopics = ['launch']\n" + slow), 1865);
}

TEST(Inventory, SaysWhatToChangeInABadValue) {
  const std::string two_keys = fmt::format(
      "site_keys = ['{}', '{}']\n", generate_node_key().public_key, generate_node_key().public_key);
  const std::pair<std::string, std::string_view> cases[] = {
      {replaced("hosts = \"cn[0-4]\"", ""), "`hosts` is missing"},
      {replaced("[\"launch\"]", "[]"), "`controller.topics` must be a list"},
      {replaced("launch", ""), "must each have 1 to 64 bytes"},
      {replaced("launch", "toruscast.manifest"), "is reserved"},
      {kRing + "state_topics = ['routes']",
       "line 8: `controller.state_topics` has routes; add that to its `topics`"},
      {kRing + kRing.substr(kRing.find("[[controller]]")), "list each once"},
      {"fault_budget = 1\n" + kRing, "`fault_budget` can be at most 0"},
      {kRing + "max_entries_per_s = 0", "`controller.max_entries_per_s` must be a whole number"},
      {kRing + "[[grant]]\nusers = ['a']\npublish = ['lunch']",
       "has lunch, which is in no controller's `topics`"},
      {"site_keys = ['alice']\n" + kRing, "`toruscast key make site`"},
      {"signatures_needed = 2\n" + kRing, "`site_keys` is missing"},
      {two_keys + kRing, "`signatures_needed` is missing"},
      {two_keys + "signatures_needed = 3\n" + kRing, "from 1 to 2"},
  };
  for (const auto& [toml, advice] : cases) {
    const Result<Inventory> inventory = parse_inventory(toml);
    EXPECT_THAT(inventory ? "accepted" : inventory.error(), HasSubstr(advice));
  }
}

}  // namespace
}  // namespace toruscast::inventory_test

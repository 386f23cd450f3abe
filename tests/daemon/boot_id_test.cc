#include "daemon/boot_id.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace toruscast::boot_id_test {
namespace {

constexpr std::string_view kHost = "pid:[4026531836]";
constexpr std::string_view kContainer = "pid:[4026532300]";

// An empty argument stands for a file that is hidden.
uint64_t id_with(std::string_view boot, std::string_view pid_namespace,
                 std::string_view start_time) {
  const std::filesystem::path proc = testing::TempDir() + fmt::format("proc-{}", ::getpid());
  for (const char* folder : {"sys/kernel/random", "self/ns", "1"})
    create_directories(proc / folder);
  std::filesystem::create_symlink(pid_namespace, proc / "self/ns/pid");
  if (!boot.empty()) std::ofstream(proc / "sys/kernel/random/boot_id") << boot << "\n";
  if (!start_time.empty()) {
    std::ofstream(proc / "1/stat") << "1 (an) init) S 0 1 1 0 -1 4194560 9 8 7 6 5 4 3 2 20 0 1 0 "
                                   << start_time << " 172032 99\n";
  }
  const uint64_t id = read_boot_id(proc);
  remove_all(proc);
  return id;
}

TEST(BootId, OnAHostItChangesOnlyAtAReboot) {
  EXPECT_NE(id_with("a", kHost, ""), 0);
  EXPECT_EQ(id_with("a", kHost, ""), id_with("a", kHost, "5"));
  EXPECT_NE(id_with("a", kHost, ""), id_with("b", kHost, ""));
}

TEST(BootId, InAContainerItAlsoChangesWhenThatRestarts) {
  EXPECT_NE(id_with("a", kContainer, "5"), 0);
  EXPECT_EQ(id_with("a", kContainer, "5"), id_with("a", kContainer, "5"));
  EXPECT_NE(id_with("a", kContainer, "5"), id_with("a", kContainer, "6"));
  EXPECT_NE(id_with("a", kContainer, "5"), id_with("b", kContainer, "5"));
}

TEST(BootId, IsUnknownIfAPartIsHidden) {
  EXPECT_EQ(id_with("", kHost, "5"), 0);
  EXPECT_EQ(id_with("a", kContainer, ""), 0);
}

}  // namespace
}  // namespace toruscast::boot_id_test

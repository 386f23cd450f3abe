#include "daemon/logging.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

namespace toruscast {
namespace {

void make_standard_error_a_full_pipe() {
  int ends[2];
  ASSERT_EQ(::pipe(ends), 0);
  const std::string filler(::fcntl(ends[1], F_GETPIPE_SZ), '.');
  ASSERT_EQ(::write(ends[1], filler.data(), filler.size()), filler.size());
  ::dup2(ends[1], STDERR_FILENO);
}

void log_and_crash() {
  ::alarm(60);  // ends a hang with another signal than the expected one
  start_logging();
  spdlog::info("the line before");
  broken_invariant("the condition", __FILE__, __LINE__);
}

TEST(LoggingDeathTest, ACrashComesAfterTheLinesBeforeIt) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(log_and_crash(), testing::KilledBySignal(SIGABRT),
              "the line before\n.*the condition");
}

TEST(LoggingDeathTest, ACrashEndsTheProcessAlthoughNobodyReadsWhy) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((make_standard_error_a_full_pipe(), log_and_crash()),
              testing::KilledBySignal(SIGABRT), "");
}

}  // namespace
}  // namespace toruscast

#include "daemon/line_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/fd.h"

namespace toruscast {
namespace {

// The parameter says whether the pipe is non-blocking, as some supervisors leave it.
class LineWriterTest : public testing::TestWithParam<bool> {
 protected:
  LineWriterTest() {
    int ends[2];
    EXPECT_EQ(::pipe(ends), 0);
    reader_ = Fd(ends[0]);
    writer_ = Fd(ends[1]);
    if (GetParam()) ::fcntl(writer_.get(), F_SETFL, O_NONBLOCK);
  }

  std::string read_line() {
    std::string line;
    for (char c = 0; ::read(reader_.get(), &c, 1) == 1 && c != '\n';) line += c;
    return line;
  }

  Fd reader_;
  Fd writer_;
};

TEST_P(LineWriterTest, KeepsABoundedQueueForAReaderThatHangsAndCountsTheRest) {
  constexpr size_t kLines = 100'000;
  const std::string filler(::fcntl(writer_.get(), F_GETPIPE_SZ) - 1, '.');
  ASSERT_EQ(::write(writer_.get(), (filler + "\n").data(), filler.size() + 1), filler.size() + 1);
  LineWriter lines(writer_.get());
  for (size_t n = 0; n < kLines; ++n) lines.write(fmt::format("{:07}\n", n));

  EXPECT_EQ(read_line(), filler);
  constexpr size_t kKept = LineWriter::kMaxQueuedBytes / 8;
  for (size_t n = 0; n < kKept; ++n) ASSERT_EQ(read_line(), fmt::format("{:07}", n));
  EXPECT_EQ(read_line(), fmt::format("({} lines left out)", kLines - kKept));
  EXPECT_TRUE(lines.flush(1min));
}

TEST_P(LineWriterTest, CountsTheLinesThatItsCallerLeftOut) {
  LineWriter lines(writer_.get());
  lines.leave_out();
  lines.leave_out();
  lines.write("next\n");
  lines.leave_out();
  ASSERT_TRUE(lines.flush(1min));
  EXPECT_EQ(read_line(), "(2 lines left out)");
  EXPECT_EQ(read_line(), "next");
  EXPECT_EQ(read_line(), "(1 lines left out)");
}

INSTANTIATE_TEST_SUITE_P(Pipes, LineWriterTest, testing::Bool());

}  // namespace
}  // namespace toruscast

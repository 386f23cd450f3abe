// A line of `publish --jsonl`: any bytes, and a sound line that may be spoilt.
#include "command/json.h"
#include "command/message_line.h"
#include "tests/fuzz/choices.h"

using namespace toruscast;

FUZZ(input) {
  std::ignore = cli::parse_message(as_text(input));

  fuzz::Choices choose(input);
  const std::string data(as_text(choose.bytes(200)));
  const std::string sound =
      R"({"topic":"data","key":"\"data\":","data":")" + cli::to_base64(data) + R"("})";
  const std::string line(as_text(choose.near(as_bytes(sound))));
  const Result<cli::MessageLine> parsed = cli::parse_message(line);
  INVARIANT(line != sound ||
            (parsed && parsed->message.data == data && parsed->message.topic == "data"));
}

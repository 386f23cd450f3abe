// A line of `publish --jsonl` comes in pieces, and is long enough for its data to go to a file. The
// result is what the plain parser makes of the whole line.
#include "cli/line_parser.h"
#include "cli/message_line.h"
#include "tests/fuzz/choices.h"

using namespace toruscast;

FUZZ(input) {
  constexpr std::string_view kWords[] = {"QUJD", "AAAA", R"(\/\/\/\/)", R"(\r\n)", R"(\u002bAAA)",
                                         "QQ==", "A",    R"(\)",        R"(\")",   "\r"};
  fuzz::Choices choose(input);
  std::string data = R"("data" : ")";
  for (size_t count = choose.below(60); count > 0; --count)
    data += kWords[choose.below(choose.rarely() ? std::size(kWords) : 5)];
  const std::string others = R"("topic":"data","key":"\"data\":")";
  const std::string sound =
      choose.flag() ? "{" + data + "\"," + others + "}" : "{" + others + "," + data + "\"}";
  std::string line(as_text(choose.near(as_bytes(sound))));
  std::erase(line, '\n');

  cli::LineParser parser(/*max_text_bytes=*/64);
  for (std::string_view rest = line; !rest.empty();) {
    const std::string_view piece = rest.substr(0, 20 - choose.below(20));
    parser.append(piece);
    rest.remove_prefix(piece.size());
  }
  const Result<client::Message> got = parser.finish();
  const Result<client::Message> plain = cli::parse_message(line);
  INVARIANT(got ? plain.has_value() : !plain || line != sound);
  INVARIANT(!got || ((got->file ? got->file->read() : got->data) == plain->data &&
                     got->key == plain->key && got->topic == plain->topic));
}

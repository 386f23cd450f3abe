#include "lab/rogue/false_results.h"

namespace toruscast::lab {
namespace {

using namespace results;

constexpr size_t kAnswersInFrame = 256;

std::vector<Bytes> invent_answers(const ResultQuery& query) {
  std::vector<Bytes> frames;
  for (size_t first = 0; first < 8 * query.wanted.size(); first += kAnswersInFrame) {
    Bytes answers;
    for (NodeId node(first); node.value < first + kAnswersInFrame; ++node) {
      if (!has_bit(query.wanted, node.value)) continue;
      for (const Outcome outcome : {Outcome::kRunning, Outcome::kSucceeded}) {
        Writer(answers).raw(make_answer(node, {outcome}, MacKey(), Digest()));
      }
    }
    if (answers.empty()) continue;
    frames.push_back(encode_as_frame(ResultAnswers{query.order.source, query.number, answers}));
  }
  return frames;
}

// Each keeps the MAC that it came with.
Bytes invert_answers(ResultAnswers frame) {
  Bytes answers;
  for (Reader in(frame.answers); const std::optional<Answer> answer = read_answer(in);) {
    const NodeResult lie = answer->outcome == Outcome::kSucceeded
                               ? NodeResult{Outcome::kFailed, 1, "a liar made this up"}
                               : NodeResult{Outcome::kSucceeded};
    Bytes forged = make_answer(answer->node, lie, MacKey(), Digest());
    copy_bytes(answer->bytes.last(sizeof(SealMac)), &forged[forged.size() - sizeof(SealMac)]);
    Writer(answers).raw(forged);
  }
  frame.answers = answers;
  return encode_as_frame(frame);
}

}  // namespace

std::vector<Bytes> falsify_results(ByteSpan frame) {
  if (const auto answers = decode_as<ResultAnswers>(frame)) return {invert_answers(*answers)};
  if (auto swept = decode_as<SweptAnswers>(frame)) {
    Bytes answers;
    for (Reader in(swept->answers);
         const std::optional<SweptAnswer> each = read_swept_answer(in);) {
      const Bytes lie = invert_answers({.answers = each->answer.bytes});
      Writer{answers}(each->seq);
      Writer(answers).raw(decode_as<ResultAnswers>(lie)->answers);
    }
    swept->answers = answers;
    return {encode_as_frame(*swept)};
  }
  std::vector<Bytes> frames{{frame.begin(), frame.end()}};
  if (const auto query = decode_as<ResultQuery>(frame)) {
    std::ranges::move(invent_answers(*query), std::back_inserter(frames));
  }
  return frames;
}

}  // namespace toruscast::lab

// One node of a torus spoils the frames that it passes on, and sends any bytes beside them. The
// controller reports nothing but the truth, and hears every other node.
#include "results/store.h"
#include "tests/fuzz/choices.h"
#include "tests/results/torus.h"

using namespace toruscast;
using namespace toruscast::results;

namespace {

void replay_any_records(ByteSpan input) {
  ResultStore store, copy;
  store.replay(input);
  store.status(Time());
  copy.replay(store.snapshot());
  const Order order{Source(0), Seq(1), ""};
  INVARIANT(copy.result_of(order) == store.result_of(order));
}

Bytes spoil(fuzz::Choices& choose, ByteSpan frame) {
  if (choose.rarely()) return choose.bytes(200);
  if (auto query = decode_as<ResultQuery>(frame)) {
    query->number = choose.near(query->number);
    query->route.tree = choose.near(query->route.tree);
    query->route.barred_256ths = choose.near(query->route.barred_256ths);
    return choose.near(encode_as_frame(*query));
  }
  if (!is_frame<ResultAnswers>(frame)) return choose.near(Bytes(frame.begin(), frame.end()));
  ResultAnswers answers = decode_as<ResultAnswers>(frame).value();
  answers.number = choose.near(answers.number);
  const Bytes spoilt = choose.near(answers.answers);
  answers.answers = spoilt;
  return encode_as_frame(answers);
}

}  // namespace

FUZZ(input) {
  replay_any_records(input);

  fuzz::Choices choose(input);
  Torus torus("3x3");
  for (uint32_t id = 0; id < 9; ++id) {
    if (choose.flag())
      torus[id].result = {Outcome::kFailed, 1, std::string(choose.below(201), 'e')};
  }
  const NodeId liar(1 + choose.below(8));
  torus[liar.value].lie = [&](ByteSpan frame) {
    std::vector<Bytes> frames((choose.below(4) + 1) % 4);
    for (Bytes& each : frames) each = spoil(choose, frame);
    return frames;
  };
  const auto stream = torus[0].service.sweeper()->follow(30s);
  std::vector<NodeId> all;
  for (uint32_t id = 0; id < 9; ++id) {
    torus[id].settings.level = kThirdLevel;
    torus[id].finished[Seq(1)] = torus[id].result;
    all.emplace_back(id);
  }
  stream->add({Source(0), Seq(1), "launch"}, all, /*is_old=*/true, torus.now);
  decode_seqs(input);
  const auto inquiry = torus.ask();
  torus.run(1s, [&] { return inquiry->is_finished(); });
  for (const auto& [result, nodes] : inquiry->groups(torus.now)) {
    for (const NodeId node : nodes) INVARIANT(node == liar || result == torus[node.value].result);
  }
  for (const auto& [result, nodes] : stream->take().value_or(ResultStream::Complete()).groups) {
    for (const NodeId node : nodes) INVARIANT(node == liar || result == torus[node.value].result);
  }
  for (uint32_t id = 0; id < 9; ++id) {
    const bool is_beside_liar = torus.shape.port_to(NodeId(id), liar).has_value();
    INVARIANT(is_beside_liar || torus[id].bad_frames == 0);
  }
}

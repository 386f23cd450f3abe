#include "results/frames.h"

namespace toruscast::results {
namespace {

constexpr int64_t kAnswersPerCost = 256;

// The label keeps it apart from a seal's digest, whose MAC is made with the same key.
Digest answer_digest(ByteSpan fields, const Digest& query) {
  return sha256(
      FixedBuffer<kMaxErrorBytes + 80>(std::string_view("toruscast result"), query, fields)
          .bytes());
}

}  // namespace

Bytes signed_statement(ResultQuery query, const ClusterId& cluster) {
  query.signature = {};
  Bytes bytes;
  Writer out(bytes);
  out.raw(as_bytes("toruscast result query"));
  out(cluster);
  with_fields(query, out);
  return bytes;
}

int64_t query_cost(ByteSpan wanted) {
  int64_t answers = 0;
  for (const uint8_t byte : wanted) answers += std::popcount(byte);
  return 1 + answers / kAnswersPerCost;
}

bool Answer::is_authentic(const MacKey& key, const Digest& query) const {
  SealMac mac;
  Reader{bytes.last(mac.size())}(mac);
  return is_seal_mac(mac, key, answer_digest(bytes.first(bytes.size() - mac.size()), query));
}

Bytes make_answer(NodeId node, const NodeResult& result, const MacKey& key, const Digest& query) {
  const std::string_view error = std::string_view(result.error).substr(0, kMaxErrorBytes);
  Bytes bytes;
  Writer out(bytes);
  out(node, static_cast<uint8_t>(result.outcome), result.exit_code,
      static_cast<uint8_t>(error.size()));
  out.raw(as_bytes(error));
  out(seal_mac(key, answer_digest(bytes, query)));
  return bytes;
}

std::optional<Answer> read_answer(Reader& in) {
  const ByteSpan start = in.rest();
  Answer answer;
  uint8_t outcome = 0;
  uint8_t error_bytes = 0;
  in(answer.node, outcome, answer.exit_code, error_bytes);
  answer.outcome = static_cast<Outcome>(outcome);
  answer.error = as_text(in.raw(error_bytes));
  in.raw(sizeof(SealMac));
  if (!in.ok() || answer.outcome >= Outcome::kNoAnswer || error_bytes > kMaxErrorBytes) {
    return std::nullopt;
  }
  answer.bytes = start.first(start.size() - in.rest().size());
  return answer;
}

}  // namespace toruscast::results

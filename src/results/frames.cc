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

const ControllerKey* key_that_signed(const Controller& controller, ByteSpan statement,
                                     ByteSpan signature) {
  for (const ControllerKey& key : controller.keys | std::views::reverse) {
    const bool is_revoked = key.last_seq != ControllerKey().last_seq ||
                            key.last_version != ControllerKey().last_version;
    if (key.verifier && !is_revoked && key.verifier->verify(statement, signature)) return &key;
    if (key.starts_after) break;
  }
  return nullptr;
}

Bytes signed_statement(ResultSweep sweep, const ClusterId& cluster) {
  sweep.signature = {};
  Bytes bytes;
  Writer out(bytes);
  out.raw(as_bytes("toruscast result sweep"));
  out(cluster);
  with_fields(sweep, out);
  return bytes;
}

Bytes encode_seqs(const std::set<Seq>& seqs, size_t most_bytes, Seq& left_out) {
  constexpr size_t kLongestVarint = 10;
  Bytes bytes;
  Seq before;
  left_out = {};
  for (const Seq seq : seqs) {
    if (bytes.size() + kLongestVarint > most_bytes) {
      left_out = seq;
      break;
    }
    uint64_t distance = seq - std::exchange(before, seq);
    Writer{bytes}(Varint{distance});
  }
  return bytes;
}

std::vector<Seq> decode_seqs(ByteSpan bytes) {
  std::vector<Seq> seqs;
  Seq last;
  for (Reader in(bytes); !in.rest().empty();) {
    uint64_t distance = 0;
    Varint field{distance};
    in(field);
    if (!in.ok() || last + distance <= last) break;
    seqs.push_back(last = last + distance);
  }
  return seqs;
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

Digest swept_subject(const Digest& sweep, Seq seq, const Digest& entry) {
  return sha256(FixedBuffer<2 * sizeof(Digest) + sizeof(Seq)>(sweep, seq, entry).bytes());
}

Bytes make_swept_answer(Seq seq, const Digest& entry, NodeId node, const NodeResult& result,
                        const MacKey& key, const Digest& sweep) {
  Bytes bytes;
  Writer{bytes}(seq);
  Writer(bytes).raw(make_answer(node, result, key, swept_subject(sweep, seq, entry)));
  return bytes;
}

std::optional<SweptAnswer> read_swept_answer(Reader& in) {
  Seq seq;
  in(seq);
  const std::optional<Answer> answer = read_answer(in);
  return answer ? std::optional(SweptAnswer{seq, *answer}) : std::nullopt;
}

}  // namespace toruscast::results

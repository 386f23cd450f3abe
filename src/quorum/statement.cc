#include "quorum/statement.h"

#include <map>
#include <set>

namespace toruscast::quorum {
namespace {

// `io` is a Reader or a Writer.
void version_fields(auto&& io, Version& version) {
  io(Varint{version.era}, version.run, Varint{version.number});
}

void head_fields(auto&& io, Statement& statement) {
  version_fields(io, statement.version);
  io(Varint{statement.time_us}, statement.table, statement.anchor, statement.has_caught_up);
}

void position_fields(auto&& io, Position& position) {
  io(position.source, Varint{position.last.index.value}, position.last.digest,
     Varint{position.held.value}, position.in_doubt);
}

Bytes begin_text(std::string_view purpose, const Settings& settings, SentinelId sentinel) {
  Bytes text;
  Writer{text}(purpose, settings.cluster, settings.epoch, settings.sentinels[sentinel].node);
  return text;
}

}  // namespace

size_t most_statement_bytes(size_t positions) {
  constexpr Index kMost{UINT64_MAX};
  constexpr Version kLast{UINT64_MAX, 0, UINT64_MAX};
  static const size_t kHeadBytes = encode_statement({kLast, UINT64_MAX}).size();
  static const size_t kPositionBytes =
      encode_statement({kLast, UINT64_MAX, {}, {}, {{{}, {kMost}, kMost}}}).size() - kHeadBytes;
  return kHeadBytes + positions * kPositionBytes;
}

Bytes encode_statement(Statement statement) {
  Bytes bytes;
  head_fields(Writer(bytes), statement);
  for (Position& position : statement.positions) position_fields(Writer(bytes), position);
  return bytes;
}

std::optional<Statement> decode_statement(ByteSpan bytes) {
  Statement statement;
  Reader in(bytes);
  head_fields(in, statement);
  while (in.ok() && !in.done()) {
    Position position;
    position_fields(in, position);
    const bool rises =
        statement.positions.empty() || statement.positions.back().source < position.source;
    if (!rises || position.held > position.last.index) return std::nullopt;
    statement.positions.push_back(position);
  }
  if (!in.ok() || statement.version.number == 0) return std::nullopt;
  return statement;
}

Version version_of(ByteSpan statement) {
  Version version;
  Reader in(statement);
  version_fields(in, version);
  return version;
}

// SHA-256 is several times quicker than the SHA-512 inside Ed25519, so the statement is hashed
// first.
Bytes signed_text(const Settings& settings, SentinelId sentinel, ByteSpan statement) {
  Bytes text = begin_text("toruscast statement", settings, sentinel);
  Writer{text}(sha256(statement));
  return text;
}

Bytes signed_text(const Settings& settings, const Response& response, const ShortDigest& root) {
  Bytes text = begin_text("toruscast response", settings, response.sentinel);
  Writer{text}(root, response.run, response.number, response.time_us);
  return text;
}

ShortDigest short_hash(ByteSpan bytes) {
  const Digest digest = sha256(bytes);
  ShortDigest half;
  std::copy_n(digest.begin(), half.size(), half.begin());
  return half;
}

ShortDigest hash_repeatedly(ShortDigest preimage, unsigned times) {
  for (; times > 0; --times) preimage = short_hash(preimage);
  return preimage;
}

ShortDigest table_hash(const Settings& settings) {
  std::map<Source, const Controller*> by_source;
  for (const Controller& each : settings.controllers) by_source[each.source] = &each;
  Bytes bytes;
  Writer out(bytes);
  for (const auto& [source, controller] : by_source) {
    const std::set<std::string_view> topics(controller->topics.begin(), controller->topics.end());
    out(source, controller->generation(), uint64_t{topics.size()});
    for (const std::string_view topic : topics) out(topic);
  }
  return short_hash(bytes);
}

// The signature is never sent, so it is as secret as the key.
SecretSequence::SecretSequence(const Settings& settings, std::string_view purpose) {
  if (!settings.node_signer) return;
  Bytes text;
  Writer{text}(std::string_view("toruscast secret"), purpose, settings.nonce);
  seed_ = sha256(settings.node_signer->sign(text));
}

}  // namespace toruscast::quorum

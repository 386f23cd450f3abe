#include "quorum/statement.h"

namespace toruscast::quorum {
namespace {

// `io` is a Reader or a Writer.
void version_fields(auto&& io, Version& version) {
  io(Varint{version.era}, version.run, Varint{version.number});
}

// The head ends with these flags. Level 2 knows only the first.
constexpr uint8_t kHasCaughtUp = 1;
constexpr uint8_t kHasRuns = 2;
constexpr uint8_t kHasFalseStamps = 4;

void head_fields(auto&& io, Statement& statement, uint8_t& flags) {
  version_fields(io, statement.version);
  io(Varint{statement.time_us}, statement.manifest.version, statement.manifest.digest,
     statement.anchor, flags);
}

void write_ballot(Writer out, const Ballot& ballot) {
  out(ballot.in_doubt, ballot.choice.has_value());
  if (ballot.choice) out(*ballot.choice, ByteSpan(ballot.vote));
}

Ballot read_ballot(Reader& in) {
  Ballot ballot;
  bool has_choice = false;
  ByteSpan vote;
  in(ballot.in_doubt, has_choice);
  if (has_choice) in(ballot.choice.emplace(), vote);
  ballot.vote.assign(vote.begin(), vote.end());
  return ballot;
}

ManifestId id_of(const Settings& settings, ManifestVersion version) {
  const size_t place = version.value - kFirstManifest.value;
  ManifestId id{version};
  if (place < settings.manifest_digests.size())
    std::copy_n(settings.manifest_digests[place].begin(), id.digest.size(), id.digest.begin());
  return id;
}

void position_fields(auto&& io, Position& position, uint8_t flags) {
  uint64_t packed = position.trimmed.value << 1 | position.in_doubt;
  io(position.source, Varint{position.last.index.value}, position.last.digest,
     Varint{position.held.value}, Varint{packed});
  position.trimmed = Index(packed >> 1);
  position.in_doubt = packed & 1;
  if ((flags & kHasFalseStamps) != 0) io(position.saw_false_stamp);
  if ((flags & kHasRuns) == 0) return;
  packed = position.run_start.value << 1 | position.lacks_state;
  io(Varint{packed});
  position.run_start = Seq(packed >> 1);
  position.lacks_state = packed & 1;
}

uint8_t flags_of(const Statement& statement) {
  uint8_t flags = statement.has_caught_up ? kHasCaughtUp : 0;
  for (const Position& position : statement.positions) {
    if (position.run_start > Seq()) flags |= kHasRuns;
    if (position.saw_false_stamp) flags |= kHasFalseStamps;
  }
  return flags;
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
  const Position longest{{}, true, true, true, {kMost}, kMost, kMost, Seq(UINT64_MAX)};
  static const size_t kHeadBytes = encode_statement({kLast, UINT64_MAX}).size();
  static const size_t kPositionBytes =
      encode_statement({kLast, UINT64_MAX, {}, {}, {longest}}).size() - kHeadBytes;
  constexpr size_t kVoteBytes = sizeof(Digest) + sizeof(uint32_t) + kMaxCountersignatureBytes;
  return kHeadBytes + kVoteBytes + positions * kPositionBytes;
}

Bytes encode_statement(Statement statement) {
  Bytes bytes;
  uint8_t flags = flags_of(statement);
  head_fields(Writer(bytes), statement, flags);
  write_ballot(Writer(bytes), statement.ballot);
  for (Position& position : statement.positions) position_fields(Writer(bytes), position, flags);
  return bytes;
}

std::optional<Statement> decode_statement(ByteSpan bytes) {
  Statement statement;
  Reader in(bytes);
  uint8_t flags = 0;
  head_fields(in, statement, flags);
  statement.has_caught_up = (flags & kHasCaughtUp) != 0;
  statement.ballot = read_ballot(in);
  while (in.ok() && !in.done()) {
    Position position;
    position_fields(in, position, flags);
    const bool rises =
        statement.positions.empty() || statement.positions.back().source < position.source;
    if (!rises || position.held > position.last.index) return std::nullopt;
    statement.positions.push_back(position);
  }
  if (!in.ok() || statement.version.number == 0) return std::nullopt;
  // A statement has one encoding.
  if (flags != flags_of(statement)) return std::nullopt;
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

ManifestId manifest_id(const Settings& settings) { return id_of(settings, settings.manifest); }

bool has_manifest(const Settings& settings, const ManifestId& id) {
  // planted: an-old-manifest-is-fresh
  return id.version <= settings.manifest && id == id_of(settings, id.version);
}

// The signature is never sent, so it is as secret as the key.
SecretSequence::SecretSequence(const Settings& settings, std::string_view purpose) {
  if (!settings.node_signer) return;
  Bytes text;
  Writer{text}(std::string_view("toruscast secret"), purpose, settings.nonce);
  seed_ = sha256(settings.node_signer->sign(text));
}

}  // namespace toruscast::quorum

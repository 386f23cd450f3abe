// Keys as text, and signatures. No text crashes a parser, and no made-up signature holds.
#include "tests/fuzz/choices.h"
#include "wire/key_text.h"
#include "wire/node_key.h"

using namespace toruscast;

static void parse(std::string_view text) {
  if (const auto key = key_from_text("ed25519", text)) {
    INVARIANT(key_from_text("ed25519", key_to_text("ed25519", *key)) == key);
  }
  const ByteSpan statement = as_bytes("statement");
  if (const auto signer = parse_signer(text)) (*signer)->sign(statement);
  if (const auto verifier = parse_verifier(text)) (*verifier)->verify(statement, as_bytes(text));
  if (const auto key = parse_node_key(text)) (void)knock_between(NodeKeyBytes{1}, *key);
}

// A real key with a few of its bytes changed.
static std::string spoilt(std::string_view text, fuzz::Choices& choose) {
  if (const size_t comma = text.find(','); comma != text.npos) {
    return spoilt(text.substr(0, comma), choose) + ',' + spoilt(text.substr(comma + 1), choose);
  }
  const std::string_view algorithm = text.substr(0, text.find(':'));
  Bytes key = choose.near(*key_from_text(algorithm, text));
  choose.scribble(key);
  return key_to_text(algorithm, key);
}

FUZZ(input) {
  static const std::array pairs{generate_signing_key(Algorithm::kRsa),
                                generate_signing_key(Algorithm::kEd25519)};
  parse(as_text(input));
  fuzz::Choices choose(input);
  for (const SigningKeyPair& keys : pairs) {
    INVARIANT(!(*parse_verifier(keys.public_key))->verify(as_bytes("statement"), input));
    parse(spoilt(choose.rarely() ? keys.secret_key : keys.public_key, choose));
  }
}

#include "wire/signing.h"

#include <gtest/gtest.h>

#include "wire/key_text.h"

namespace toruscast {
namespace {

TEST(Signing, HoldsOnlyForItsStatementAndItsKey) {
  for (Algorithm algorithm : {Algorithm::kRsa, Algorithm::kEd25519}) {
    const SigningKeyPair keys = generate_signing_key(algorithm);
    const auto verifier = *parse_verifier(keys.public_key);
    const Bytes signature = (*parse_signer(keys.secret_key))->sign(as_bytes("order"));
    EXPECT_TRUE(verifier->verify(as_bytes("order"), signature));
    EXPECT_FALSE(verifier->verify(as_bytes("other"), signature));
    EXPECT_FALSE(verifier->verify(as_bytes("order"), {}));
    EXPECT_FALSE(verifier->verify(as_bytes("order"), Bytes(signature.size())));
    EXPECT_FALSE((*parse_verifier(generate_signing_key(algorithm).public_key))
                     ->verify(as_bytes("order"), signature));
  }
}

TEST(Signing, RefusesWhatIsNoKey) {
  for (const char* text : {"", "rsa:", "rsa:AAAA", "ed25519:AAAA", "dsa:AAAA", "rsa:!"}) {
    EXPECT_FALSE(parse_signer(text)) << text;
    EXPECT_FALSE(parse_verifier(text)) << text;
  }
}

TEST(Signing, RefusesAnRsaExponentOfOne) {
  Bytes der = *key_from_text("rsa", generate_signing_key(Algorithm::kRsa).public_key);
  ASSERT_EQ(der.back(), 3);
  der.back() = 1;
  EXPECT_FALSE(parse_verifier(key_to_text("rsa", der)));
}

}  // namespace
}  // namespace toruscast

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

// An entry's digest covers its signature, so a second form of it would be a second entry.
TEST(Signing, AnRsaSignatureHasNoShorterOrLongerForm) {
  const SigningKeyPair keys = generate_signing_key(Algorithm::kRsa);
  const auto signer = *parse_signer(keys.secret_key);
  const auto verifier = *parse_verifier(keys.public_key);
  std::string statement;
  Bytes signature{1};
  for (int attempt = 0; signature.front() != 0; ++attempt) {
    signature = signer->sign(as_bytes(statement = std::to_string(attempt)));
  }
  ASSERT_TRUE(verifier->verify(as_bytes(statement), signature));
  EXPECT_FALSE(verifier->verify(as_bytes(statement), ByteSpan(signature).subspan(1)));
  signature.insert(signature.begin(), 0);
  EXPECT_FALSE(verifier->verify(as_bytes(statement), signature));
}

Bytes rsa_der(std::string_view public_key) {
  return key_from_text("rsa", public_key.substr(0, public_key.find(','))).value();
}

// Adds `addend` to `number`, both with the least significant byte first. False on overflow.
bool add(auto&& number, const auto& addend) {
  unsigned carry = 0;
  auto digit = addend.begin();
  for (uint8_t& byte : number) {
    carry += byte + *digit++;
    byte = static_cast<uint8_t>(carry);
    carry >>= 8;
  }
  return carry == 0;
}

TEST(Signing, AnRsaSignaturePlusTheModulusIsNoSignature) {
  // The sum must fit into 256 bytes, so this looks for a modulus that leaves room.
  constexpr size_t kModulusAt = 9;
  SigningKeyPair keys;
  Bytes der;
  do {
    keys = generate_signing_key(Algorithm::kRsa);
    der = rsa_der(keys.public_key);
  } while (der[kModulusAt] >= 0xe0);
  const Bytes modulus(der.rend() - kModulusAt - 256, der.rend() - kModulusAt);

  const auto signer = *parse_signer(keys.secret_key);
  std::string statement;
  Bytes signature;
  do {
    signature = signer->sign(as_bytes(statement += "x"));
    std::ranges::reverse(signature);
  } while (!add(signature, modulus));
  std::ranges::reverse(signature);
  EXPECT_FALSE((*parse_verifier(keys.public_key))->verify(as_bytes(statement), signature));
}

TEST(Signing, AnEd25519SignaturePlusTheGroupOrderIsNoSignature) {
  constexpr std::array<uint8_t, 32> kOrder{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58,
                                           0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14,
                                           0,    0,    0,    0,    0,    0,    0,    0,
                                           0,    0,    0,    0,    0,    0,    0,    0x10};
  const SigningKeyPair keys = generate_signing_key(Algorithm::kEd25519);
  Bytes signature = (*parse_signer(keys.secret_key))->sign(as_bytes("order"));
  ASSERT_TRUE(add(std::span(signature).subspan(32), kOrder));
  EXPECT_FALSE((*parse_verifier(keys.public_key))->verify(as_bytes("order"), signature));
}

TEST(Signing, RsaKeysHaveTheExponent65537AndNoSmallerOne) {
  Bytes der = rsa_der(generate_signing_key(Algorithm::kRsa).public_key);
  ASSERT_EQ(to_hex(ByteSpan(der).last(5)), "0203010001");
  der.resize(der.size() - 2);
  der[3] -= 2;  // the length of the whole key
  der[der.size() - 2] = 1;
  for (uint8_t exponent : {1, 3, 17}) {
    der.back() = exponent;
    EXPECT_FALSE(parse_verifier(key_to_text("rsa", der))) << int{exponent};
  }
}

}  // namespace
}  // namespace toruscast

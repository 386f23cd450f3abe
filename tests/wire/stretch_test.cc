// What somebody without the key can and cannot make of the entries of one stretch.
#include <gtest/gtest.h>

#include "base/limits.h"
#include "tests/wire/sample_entries.h"
#include "tests/wire/sign_again.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

struct Parts {
  explicit Parts(const Entry& entry) {
    Reader in(entry.bytes());
    ByteSpan listed;
    header_fields(in, header);
    in(listed, countersignature, signature);
    stretch.assign(listed.begin(), listed.end());
    body = in.rest();
  }

  EntryPtr join() const {
    Bytes bytes;
    Writer out(bytes);
    header_fields(out, header);
    out(ByteSpan(stretch), countersignature, signature);
    out.raw(body);
    return Entry::decode(bytes);
  }

  Header header;
  Bytes stretch;
  ByteSpan countersignature;
  ByteSpan signature;
  ByteSpan body;
};

class Stretch : public testing::Test {
 protected:
  // After `previous`, with one message in each entry.
  std::vector<EntryPtr> seal(const EntryPtr& previous, size_t entries, size_t data_bytes = 8) {
    std::vector<Draft> drafts;
    Header header = header_after(Source(7), previous.get(), Incarnation(1));
    for (header.count = 1; drafts.size() < entries; ++header.index, ++header.first_seq) {
      drafts.push_back({header});
      append_message(drafts.back().body, {.topic = "routes", .data = Bytes(data_bytes)});
    }
    return Entry::seal_stretch(drafts, stream.cluster, *stream.signer);
  }

  bool is_authentic(const EntryPtr& entry) const {
    return entry && entry->body_matches() && entry->signed_by(stream.cluster, *stream.verifier);
  }

  static inline const SampleStream stream;
};

TEST_F(Stretch, EachEntryVerifiesAloneAndFollowsTheOneBefore) {
  EntryPtr previous;
  for (const size_t entries : {size_t{2}, size_t{1}, kMaxStretchEntries}) {
    for (const EntryPtr& sealed : seal(previous, entries)) {
      const EntryPtr entry = Entry::decode_copy(sealed->bytes());
      EXPECT_TRUE(is_authentic(entry));
      EXPECT_TRUE(entry->follows(previous.get()));
      EXPECT_EQ(entry->stretch_entries(), entries);
      previous = entry;
    }
  }
}

TEST_F(Stretch, NoFlippedBitGoesUnnoticed) {
  std::vector<EntryPtr> entries = seal(nullptr, 3);
  entries.push_back(SampleStream(stream).next(20));  // a stretch of one has a form of its own
  for (const EntryPtr& entry : entries) {
    ASSERT_TRUE(is_authentic(entry));
    for (size_t bit = 0; bit < entry->bytes().size() * 8; ++bit) {
      Bytes bytes(entry->bytes().begin(), entry->bytes().end());
      bytes[bit / 8] ^= 1 << bit % 8;
      const EntryPtr flipped = Entry::decode(bytes);
      if (!flipped || !flipped->body_matches()) continue;
      EXPECT_NE(flipped->digest(), entry->digest()) << bit;
      EXPECT_FALSE(is_authentic(flipped)) << bit;
    }
  }
}

TEST_F(Stretch, AnEntryCannotBeAttachedToAnotherPredecessor) {
  const std::vector<EntryPtr> stretch = seal(nullptr, 3);
  const EntryPtr rival = seal(nullptr, 2).back();  // differs from stretch[1] only by its seal
  for (const Digest& previous : {Digest{}, stretch[0]->digest(), rival->digest()}) {
    Parts parts(*stretch[2]);
    parts.header.previous = previous;
    EXPECT_FALSE(is_authentic(parts.join()));
  }
}

TEST_F(Stretch, ItsSealVouchesForNoOtherEntry) {
  const std::vector<EntryPtr> stretch = seal(nullptr, 2);
  for (const EntryPtr& other : {seal(stretch[0], 1, 9).front(), seal(stretch[1], 1).front()}) {
    Parts parts(*stretch[1]);
    parts.header = other->header();
    parts.body = Parts(*other).body;
    EXPECT_EQ(parts.join()->seal_digest(), stretch[1]->seal_digest());
    EXPECT_FALSE(is_authentic(parts.join()));
  }
}

TEST_F(Stretch, ACountersignatureHoldsForItsOwnStretchAndCannotBeReplaced) {
  const NodeKeyPair node_key = generate_node_key();
  const auto verifier = parse_verifier(node_key.public_key).value();
  const auto controller = with_node_key(stream.signer, parse_signer(node_key.secret_key).value());
  const EntryPtr stolen = seal(nullptr, 1).front();
  const EntryPtr own = Entry::seal(header_after(Source(7), nullptr, Incarnation(1)), {},
                                   stream.cluster, *controller);
  EXPECT_TRUE(is_authentic(own));
  EXPECT_TRUE(own->countersigned_by(stream.cluster, *stream.verifier, *verifier));
  EXPECT_FALSE(stolen->countersigned_by(stream.cluster, *stream.verifier, *verifier));

  Parts borrowed(*stolen);
  borrowed.countersignature = Parts(*own).countersignature;
  EXPECT_FALSE(borrowed.join()->countersigned_by(stream.cluster, *stream.verifier, *verifier));

  Parts stripped(*own);
  stripped.countersignature = {};
  EXPECT_NE(stripped.join()->seal_digest(), own->seal_digest());
  EXPECT_FALSE(is_authentic(stripped.join()));
}

struct Key {
  explicit Key(const SigningKeyPair& pair)
      : signer(parse_signer(pair.secret_key).value()),
        verifier(parse_verifier(pair.public_key).value()) {}
  explicit Key(Algorithm algorithm) : Key(generate_signing_key(algorithm)) {}

  std::shared_ptr<const Signer> signer;
  std::shared_ptr<const Verifier> verifier;
};

class Countersignature : public testing::TestWithParam<Algorithm> {
 protected:
  EntryPtr seal(const Key& countersigner, Incarnation incarnation = Incarnation(1)) const {
    return Entry::seal(header_after(Source(7), nullptr, incarnation), {}, cluster,
                       *with_node_key(key.signer, countersigner.signer));
  }

  const ClusterId cluster = cluster_id("test");
  const Key key{GetParam()};
  const Key node_key{Algorithm::kEd25519};
};
INSTANTIATE_TEST_SUITE_P(, Countersignature, testing::Values(Algorithm::kRsa, Algorithm::kEd25519));

TEST_P(Countersignature, HoldsForNoOtherSignatureOfTheSameEntry) {
  const EntryPtr entry = seal(node_key);
  EXPECT_TRUE(entry->countersigned_by(cluster, *key.verifier, *node_key.verifier));
  for (const Key& stolen : {key, Key(Algorithm::kRsa), Key(Algorithm::kEd25519)}) {
    const EntryPtr twin = sign_again(*entry, cluster, *stolen.signer);
    ASSERT_TRUE(twin->signed_by(cluster, *stolen.verifier));
    const bool is_same = stolen.signer == key.signer && GetParam() == Algorithm::kRsa;
    EXPECT_EQ(twin->digest() == entry->digest(), is_same);
    EXPECT_EQ(twin->countersigned_by(cluster, *stolen.verifier, *node_key.verifier), is_same);
  }
}

// Two Ed25519 signatures with the same first half would reveal the key.
TEST_P(Countersignature, NeverMakesTwoStatementsShareANonce) {
  const auto nonce = [](const EntryPtr& entry) {
    return to_hex(Parts(*entry).signature.first(32));
  };
  EXPECT_EQ(seal(node_key)->digest(), seal(node_key)->digest());
  EXPECT_NE(nonce(seal(node_key)), nonce(seal(node_key, Incarnation(2))));
  EXPECT_NE(nonce(seal(node_key)), nonce(seal(Key(Algorithm::kEd25519))));
}

// Nobody else can give one seed two statements.
template <class Key>
constexpr bool kLetsCallersChooseTheSeed = requires(const Key& key) {
  key.sign_committed({}, {});
};
static_assert(!kLetsCallersChooseTheSeed<Signer>);

TEST_P(Countersignature, IsNotMadeWithAKeyThatHasSeveralSignatures) {
  struct Randomised final : Signer {
    Bytes sign(ByteSpan) const override { return {++calls}; }
    mutable uint8_t calls = 0;
  };
  EXPECT_DEATH(with_node_key(key.signer, std::make_shared<Randomised>()), "node_key_tag_");
}

TEST_P(Countersignature, OfLogFormat14IsStillGood) {
  struct WithoutCommitment final : Signer {
    Bytes sign(ByteSpan statement) const override { return keys->sign(statement); }
    Bytes countersign(ByteSpan statement) const override { return keys->countersign(statement); }
    std::shared_ptr<const Signer> keys;
  } old;
  old.keys = with_node_key(key.signer, node_key.signer);
  const EntryPtr entry =
      Entry::seal(header_after(Source(7), nullptr, Incarnation(1)), {}, cluster, old);
  EXPECT_TRUE(entry->countersigned_by(cluster, *key.verifier, *node_key.verifier));
}

TEST_F(Stretch, CannotBeShortened) {
  const std::vector<EntryPtr> stretch = seal(nullptr, 3);
  for (size_t bytes = 0; bytes < Parts(*stretch[0]).stretch.size(); ++bytes) {
    Parts parts(*stretch[0]);
    parts.stretch.resize(bytes);
    EXPECT_FALSE(is_authentic(parts.join())) << bytes;
  }
}

// Its signature is over those very bytes, and so would be good.
TEST_F(Stretch, OfOneEntryCannotBeSpeltOut) {
  const EntryPtr alone = seal(nullptr, 1).front();
  const std::vector<EntryPtr> pair = seal(nullptr, 2);
  Parts parts(*alone);
  EXPECT_TRUE(parts.stretch.empty());
  parts.stretch = Parts(*pair[0]).stretch;
  parts.stretch.resize(2 * sizeof(Digest));
  EXPECT_EQ(parts.join(), nullptr);
}

TEST_F(Stretch, CannotBeLongerThanTheLimit) {
  const std::vector<EntryPtr> stretch = seal(nullptr, kMaxStretchEntries);
  Parts parts(*stretch[0]);
  parts.stretch.resize(parts.stretch.size() + sizeof(Digest));
  EXPECT_EQ(parts.join(), nullptr);
}

}  // namespace
}  // namespace toruscast

#include "consensus/seal_job.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

bool is_quick(Algorithm algorithm, size_t entries, size_t nodes) {
  const auto signer = *parse_signer(generate_signing_key(algorithm).secret_key);
  const auto node_key = *parse_signer(generate_signing_key().secret_key);
  const SealKeys keys{with_node_key(signer, node_key),
                      std::make_shared<const std::vector<MacKey>>(nodes)};
  return SealJob(std::vector(entries, Draft{{}, Bytes(kMaxDataBytes)}), {}, keys).is_quick();
}

TEST(SealJob, IsQuickUnlessItHasMuchToHashOrSignsWithRsa) {
  EXPECT_TRUE(is_quick(Algorithm::kEd25519, 1, 4096));
  EXPECT_FALSE(is_quick(Algorithm::kEd25519, 1, kMaxNodesWithMacs));
  EXPECT_FALSE(is_quick(Algorithm::kEd25519, 4, 27));
  EXPECT_FALSE(is_quick(Algorithm::kRsa, 1, 27));
}

}  // namespace
}  // namespace toruscast

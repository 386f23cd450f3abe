#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "base/working_set.h"

namespace toruscast {

// AES-128-GCM under one key, from whichever library is the fastest on this processor.
class AesGcm {
 public:
  static constexpr size_t kTagBytes = 16;
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  static std::unique_ptr<AesGcm> fastest(const Key& key);
  static std::unique_ptr<AesGcm> from_openssl(const Key& key);
  // Null unless the build has libipsec-mb and the processor has AES and AVX2.
  static std::unique_ptr<AesGcm> from_ipsec_mb(const Key& key);

  virtual ~AesGcm() = default;

  // Encrypts `text` in place, except for its last kTagBytes, which it overwrites with the tag.
  virtual void encrypt(const Nonce& nonce, ByteSpan associated, std::span<uint8_t> text) = 0;
  // Writes all of `text` but the tag to `plain`, which must not overlap it. If the tag is wrong,
  // it returns false, and what it wrote must not be used.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, ByteSpan associated, ByteSpan text,
                                     uint8_t* plain) = 0;

  virtual void add_to(WorkingSet& set) const { set.add(*this); }
};

}  // namespace toruscast

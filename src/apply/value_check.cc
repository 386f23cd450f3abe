#include "apply/value_check.h"

#include <openssl/evp.h>
#include <unistd.h>

#include "base/result.h"
#include "client/env.h"
#include "client/while_waiting.h"

namespace toruscast::cli {
namespace {

// An order that need not wait starts within this time, and is not hashed twice.
constexpr Duration kCheckLasts = 100ms;

}  // namespace

bool ValueCheck::is_intact(const client::ValueFile& file) const {
  if (client::env().now() < passed_at + kCheckLasts) return true;
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(),
                                                                   EVP_MD_CTX_free);
  INVARIANT(context && EVP_DigestInit(context.get(), EVP_sha256()) == 1);
  Bytes piece(1 * MiB);
  ssize_t size = 0;
  for (off_t at = 0; (size = ::pread(file.fd(), piece.data(), piece.size(), at)) > 0; at += size) {
    EVP_DigestUpdate(context.get(), piece.data(), size);
    client::WhileWaiting::run_chore();
  }
  Digest found{};
  EVP_DigestFinal(context.get(), found.data(), nullptr);
  return found == sha256;
}

}  // namespace toruscast::cli

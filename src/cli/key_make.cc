// key make writes a secret where it is to be used, and prints only its public half.
#include "cli/site_commands.h"
#include "command/output.h"
#include "config/files.h"
#include "site/inventory.h"
#include "site/key_files.h"

namespace toruscast::cli {

Result<> key_make(const KeyMakeOptions& options) {
  const Result<Algorithm> algorithm = parse_algorithm(options.algorithm);
  TRY(algorithm);
  if (options.use != "signing" && *algorithm != Algorithm::kEd25519)
    return fail("a {} key is always ed25519", options.use);
  const std::filesystem::path file = std::filesystem::absolute(options.file);
  const bool is_personal = options.use == "site" || options.use == "approver";
  if (is_personal && std::filesystem::exists(file))
    return fail("{} exists; give each {} key a file of its own", options.file, options.use);

  SigningKeyPair pair;
  if (options.use == "signing") {
    pair = generate_signing_key(*algorithm);
  } else {
    const NodeKeyPair plain = generate_node_key();
    pair = {plain.secret_key, plain.public_key};
  }
  TRY(add_secret_key(file, pair.secret_key));
  TRY(sync_path(file));
  TRY(sync_path(file.parent_path()));
  print_line(is_personal ? pair.public_key
                         : fmt::format(R"({} = "{}")", options.use, pair.public_key));
  return {};
}

}  // namespace toruscast::cli

#include "site/site_keys.h"

#include "config/files.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

struct SiteKey {
  NodeKeyBytes secret;
  fs::path ledger_file;
  std::string ledger;  // a line for each change: the version, the parent's digest and its own
};

bool counts(const NodeKeyBytes& key, const ManifestChange& change, const Manifest& parent) {
  return std::ranges::count(parent.site.site_keys, key) > 0 ||
         (change.site && std::ranges::count(change.site->site_keys, key) > 0);
}

Result<NodeKeyBytes> load_secret(const fs::path& file) {
  const Result<std::string> text = read_secret_key(file);
  TRY(text);
  return about_file(file, parse_node_key(*text));
}

Result<SiteKey> load_site_key(const fs::path& file) {
  const Result<NodeKeyBytes> secret = load_secret(file);
  TRY(secret);
  SiteKey key{.secret = *secret, .ledger_file = file.string() + ".signed"};
  if (!fs::exists(key.ledger_file)) return key;
  TRY(read_small_file(key.ledger_file, kMaxManifestFileBytes).map([&](std::string text) {
    key.ledger = std::move(text);
  }));
  return key;
}

}  // namespace

Result<> sign_with_keys(ManifestChange& change, const Manifest& parent,
                        const std::vector<fs::path>& key_files, bool replaces_draft) {
  const std::string place = fmt::format("{} {:02x} ", change.version, fmt::join(change.parent, ""));
  const std::string line = fmt::format("{}{:02x}", place, fmt::join(change.id(), ""));
  std::vector<SiteKey> keys;
  for (const fs::path& file : key_files) {
    Result<SiteKey> key = load_site_key(file);
    TRY(key);
    if (!counts(node_public_key(key->secret), change, parent)) continue;
    const size_t earlier = key->ledger.rfind(place);
    if (!replaces_draft && earlier != std::string::npos &&
        key->ledger.compare(earlier, line.size(), line) != 0) {
      return fail(
          "{0} has already signed another draft of version {1}, and two drafts could split the "
          "sentinels' vote. If that one was pushed, this change must be made anew, with `config "
          "sign --base`. If it never was and never will be, add --after {2}",
          file.string(), change.version, parent.version);
    }
    keys.push_back(*std::move(key));
  }
  if (key_files.empty()) return fail("there is no site key in site-keys/; name one with --key");
  if (keys.empty()) {
    return fail("{} is not a site key of version {} of {}; name one that is with --key",
                key_files.front().string(), parent.version, parent.cluster);
  }
  for (const SiteKey& key : keys) {
    TRY(replace_durably(key.ledger_file, key.ledger + line + '\n', 0644));
    sign_change(change, key.secret);
  }
  return {};
}

Result<NodeKeyBytes> public_site_key(const fs::path& key_file) {
  return load_secret(key_file).map(node_public_key);
}

}  // namespace toruscast

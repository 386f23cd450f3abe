#include "site/keyring.h"

#include <algorithm>

#include "config/files.h"
#include "config/parts.h"
#include "net/node_key.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

std::string name(KeyUse use) { return use == KeyUse::kNode ? "node" : "signing"; }

SigningKeyPair generate(KeyUse use, Algorithm signing_algorithm) {
  if (use == KeyUse::kSigning) return generate_signing_key(signing_algorithm);
  const NodeKeyPair pair = generate_node_key();
  return {pair.secret_key, pair.public_key};
}

}  // namespace

Result<Keyring> Keyring::open(const fs::path& site, const std::string& host) {
  Keyring ring;
  ring.site_ = site;
  ring.host_ = host;
  if (!fs::exists(ring.record())) {
    if (!fs::exists(site / "hosts" / host / "config.toml")) return ring;
    return fail("{} is missing; restore it, since new keys would lock {} out",
                ring.record().string(), host);
  }
  Result<Section> top = read_small_file(ring.record()).and_then(Section::parse);
  if (!top) return fail("{}: {}", ring.record().string(), top.error());
  for (const KeyUse use : {KeyUse::kNode, KeyUse::kSigning}) {
    if (top->has(name(use))) ring.keys_[size_t(use)] = read_signing_keys(*top, name(use));
  }
  if (const Result<> verdict = top->verdict(); !verdict) {
    return fail("{}: {}", ring.record().string(), verdict.error());
  }
  return ring;
}

Result<> Keyring::add(KeyUse use, Algorithm signing_algorithm) {
  if (accepted(use) > 1) {
    return fail("{}'s {} key is being replaced already; finish with `switch` and `revoke`", host_,
                name(use));
  }
  const fs::path file = keys(use).empty() ? secret(use) : next_secret(use);
  fs::create_directories(file.parent_path());
  const SigningKeyPair pair = generate(use, signing_algorithm);
  TRY(write_small_file(file, pair.secret_key + "\n", 0600));
  keys_[size_t(use)].push_back({pair.public_key});
  return save();
}

Result<> Keyring::switch_over(KeyUse use) {
  if (accepted(use) < 2 || !fs::exists(next_secret(use))) {
    return fail("{} has no new {} key waiting; `add` one first", host_, name(use));
  }
  fs::create_directories(secret(use).parent_path());
  fs::rename(next_secret(use), secret(use));
  return {};
}

Result<> Keyring::revoke_node_keys() {
  TRY(check_revocable(KeyUse::kNode));
  auto& keys = keys_[size_t(KeyUse::kNode)];
  keys.erase(keys.begin(), keys.end() - 1);
  return save();
}

// It stays listed, for the old messages' sake.
Result<> Keyring::revoke_signing_keys(Seq last_seq) {
  TRY(check_revocable(KeyUse::kSigning));
  auto& keys = keys_[size_t(KeyUse::kSigning)];
  for (ControllerConfig::Key& key : std::span(keys).first(keys.size() - 1)) {
    key.last_seq = key.last_seq.value_or(last_seq);
  }
  return save();
}

fs::path Keyring::record() const { return site_ / "keys" / (host_ + ".toml"); }

fs::path Keyring::secret(KeyUse use) const {
  return site_ / "hosts" / host_ / (name(use) + ".key");
}

fs::path Keyring::next_secret(KeyUse use) const {
  return site_ / "keys" / fmt::format("{}.{}.key.next", host_, name(use));
}

size_t Keyring::accepted(KeyUse use) const {
  return std::ranges::count_if(keys(use), [](const auto& key) { return !key.last_seq; });
}

Result<> Keyring::check_revocable(KeyUse use) const {
  if (accepted(use) > 1 && !fs::exists(next_secret(use))) return {};
  return fail("{} still uses that {} key; `add` another and `switch` to it first", host_,
              name(use));
}

Result<> Keyring::save() const {
  std::string text;
  for (const KeyUse use : {KeyUse::kNode, KeyUse::kSigning}) {
    if (!keys(use).empty()) text += fmt::format("{} = {}\n", name(use), toml_list(keys(use)));
  }
  fs::create_directories(record().parent_path());
  return write_small_file(record(), text, 0644);
}

}  // namespace toruscast

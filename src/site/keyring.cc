#include "site/keyring.h"

#include <algorithm>

#include "config/files.h"
#include "config/parts.h"
#include "wire/node_key.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

std::string name(KeyUse use) { return use == KeyUse::kNode ? "node" : "signing"; }

SigningKeyPair generate(KeyUse use, Algorithm signing_algorithm) {
  if (use == KeyUse::kSigning) return generate_signing_key(signing_algorithm);
  const NodeKeyPair pair = generate_node_key();
  return {pair.secret_key, pair.public_key};
}

std::optional<EntryId> last_fence_of(std::span<const ControllerConfig::Key> keys) {
  std::optional<EntryId> last;
  for (const ControllerConfig::Key& key : keys) last = key.starts_after ? key.starts_after : last;
  return last;
}

// Also false if the secret cannot be read.
bool is_pair(const fs::path& secret, const std::string& public_key) {
  const auto signer = read_small_file(secret).and_then(parse_signer);
  const auto verifier = parse_verifier(public_key);
  const ByteSpan statement = as_bytes("toruscast: is this a pair of keys?");
  return signer && verifier && (*verifier)->verify(statement, (*signer)->sign(statement));
}

Result<> check_order(const std::optional<EntryId>& earlier, const EntryId& fence) {
  if (!earlier || *earlier == fence || earlier->index < fence.index) return {};
  return fail("that entry does not follow the earlier fence, {}", to_string(*earlier));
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
  if (top->has("former_node")) ring.former_node_keys_ = top->texts("former_node");
  if (top->has("node_key_revision")) ring.node_key_revision_ = top->number("node_key_revision");
  if (top->has("replacing_node_key")) ring.is_replacing_node_key_ = top->flag("replacing_node_key");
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

Result<> Keyring::check_switchable(KeyUse use) const {
  if (accepted(use) < 2 || !fs::exists(next_secret(use))) {
    return fail("{} has no new {} key waiting; `add` one first", host_, name(use));
  }
  return {};
}

Result<> Keyring::switch_over(KeyUse use) {
  TRY(check_switchable(use));
  is_replacing_node_key_ |= use == KeyUse::kNode;
  TRY(save());
  fs::create_directories(secret(use).parent_path());
  fs::rename(next_secret(use), secret(use));
  return {};
}

Result<> Keyring::revoke_node_keys() {
  TRY(check_revocable(KeyUse::kNode));
  auto& keys = keys_[size_t(KeyUse::kNode)];
  const bool is_controller = !this->keys(KeyUse::kSigning).empty();
  for (const ControllerConfig::Key& key : std::span(keys).first(keys.size() - 1)) {
    if (is_controller) former_node_keys_.push_back(key.public_key);
  }
  keys.erase(keys.begin(), keys.end() - 1);
  return save();
}

Result<> Keyring::finish_node_key() {
  if (accepted(KeyUse::kNode) > 1) return fail("{}'s old node key is not yet revoked", host_);
  ++node_key_revision_;
  is_replacing_node_key_ = false;
  return save();
}

// It stays listed, for the old messages' sake.
Result<> Keyring::revoke_signing_keys(Seq last_seq) {
  TRY(check_revocable(KeyUse::kSigning));
  auto& keys = keys_[size_t(KeyUse::kSigning)];
  const auto is_in_use = [this](const ControllerConfig::Key& key) {
    return is_pair(secret(KeyUse::kSigning), key.public_key);
  };
  if (std::any_of(keys.begin(), keys.end() - 1, is_in_use)) {
    return fail(
        "{} still uses that signing key. If its source has moved, rename the former host's "
        "`.signing.key.next` to {}, and `switch`",
        host_, next_secret(KeyUse::kSigning).string());
  }
  for (ControllerConfig::Key& key : std::span(keys).first(keys.size() - 1)) {
    key.last_seq = key.last_seq.value_or(last_seq);
  }
  return save();
}

// A run that was cut short can simply be repeated. Its mark names the last signing key from before,
// and a later one has been given to no host.
Result<> Keyring::fence(const EntryId& last_good, Seq good_state_until,
                        Algorithm signing_algorithm) {
  auto& signing = keys_[size_t(KeyUse::kSigning)];
  if (signing.size() > 1 && read_small_file(unfinished_fence()) == signing.end()[-2].public_key)
    signing.pop_back();
  TRY(check_order(last_fence(), last_good));
  TRY(write_small_file(unfinished_fence(), signing.back().public_key, 0644));
  TRY(sync_file_system(site_));
  keys_[size_t(KeyUse::kNode)].clear();
  former_node_keys_.clear();
  is_replacing_node_key_ = false;
  for (const KeyUse use : {KeyUse::kNode, KeyUse::kSigning}) {
    const SigningKeyPair pair = generate(use, signing_algorithm);
    fs::create_directories(secret(use).parent_path());
    fs::remove(next_secret(use));
    TRY(write_small_file(secret(use), pair.secret_key + "\n", 0600));
    keys_[size_t(use)].push_back({pair.public_key});
  }
  keys_[size_t(KeyUse::kSigning)].back().starts_after = last_good;
  keys_[size_t(KeyUse::kSigning)].back().good_state_until = good_state_until;
  is_fencing_ = true;
  return save();
}

Result<> Keyring::finish_fence() {
  if (!is_fencing_) return {};
  fs::remove(unfinished_fence());
  return sync_file_system(site_);
}

Result<> Keyring::check_no_unfinished_fence() const {
  if (is_fencing_ || !fs::exists(unfinished_fence())) return {};
  return fail("`key fence` was interrupted for {}, which is not yet revoked; run it again", host_);
}

Result<> Keyring::move_fence(const EntryId& last_good, std::optional<Seq> good_state_until) {
  TRY(check_no_unfinished_fence());
  auto& keys = keys_[size_t(KeyUse::kSigning)];
  if (!keys.back().starts_after) {
    return fail("{}'s newest signing key has no fence to move", host_);
  }
  TRY(check_order(last_fence_of(std::span(keys).first(keys.size() - 1)), last_good));
  if (!good_state_until && keys.back().good_state_until > Seq() &&
      keys.back().starts_after != last_good) {
    return fail(
        "the state was checked at the old fence. Run `toruscast good-state` for the new one, and "
        "give its answer to --good-state-until, or 0 to withhold all of the state");
  }
  keys.back().starts_after = last_good;
  if (good_state_until) keys.back().good_state_until = *good_state_until;
  return save();
}

Result<> Keyring::date_fences(uint64_t epoch) {
  bool has_changed = false;
  for (ControllerConfig::Key& key : keys_[size_t(KeyUse::kSigning)]) {
    if (!key.starts_after || key.fenced_in_epoch) continue;
    key.fenced_in_epoch = epoch;
    has_changed = true;
  }
  return has_changed ? save() : Result<>();
}

std::optional<EntryId> Keyring::last_fence() const { return last_fence_of(keys(KeyUse::kSigning)); }

fs::path Keyring::record() const { return site_ / "keys" / (host_ + ".toml"); }

fs::path Keyring::unfinished_fence() const { return site_ / "keys" / (host_ + ".fencing"); }

fs::path Keyring::secret(KeyUse use) const {
  return site_ / "hosts" / host_ / (name(use) + ".key");
}

fs::path Keyring::next_secret(KeyUse use) const {
  return site_ / "keys" / fmt::format("{}.{}.key.next", host_, name(use));
}

// A fence ends all the keys before it.
size_t Keyring::accepted(KeyUse use) const {
  size_t count = 0;
  for (const ControllerConfig::Key& key : keys(use)) {
    if (key.starts_after) count = 0;
    count += !key.last_seq;
  }
  return count;
}

Result<> Keyring::check_revocable(KeyUse use) const {
  if (accepted(use) > 1 && !fs::exists(next_secret(use))) return {};
  return fail("{} still uses that {} key; `add` another and `switch` to it first", host_,
              name(use));
}

Result<> Keyring::save() const {
  std::string text;
  if (!former_node_keys_.empty())
    text = fmt::format("former_node = {}\n", toml_list(former_node_keys_));
  if (node_key_revision_ > 0) text += fmt::format("node_key_revision = {}\n", node_key_revision_);
  if (is_replacing_node_key_) text += "replacing_node_key = true\n";
  for (const KeyUse use : {KeyUse::kNode, KeyUse::kSigning}) {
    if (!keys(use).empty()) text += fmt::format("{} = {}\n", name(use), toml_list(keys(use)));
  }
  fs::create_directories(record().parent_path());
  return write_small_file(record(), text, 0644);
}

}  // namespace toruscast

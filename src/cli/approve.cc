#include "cli/approve.h"

#include <sodium.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "cli/output_file.h"
#include "command/json.h"
#include "command/output.h"
#include "config/files.h"
#include "toruscast/client.h"
#include "wire/approval.h"

namespace toruscast::cli {
namespace {

struct ChangeToApprove {
  std::string key;
  std::optional<std::string> file;  // nothing for a deletion
};

Result<std::vector<ChangeToApprove>> changes_to_approve(const ApproveOptions& options) {
  std::vector<ChangeToApprove> changes;
  if (options.key && !options.file) return fail("give the key's file too, or use --delete KEY");
  if (options.key) changes.push_back({*options.key, options.file});
  for (const std::string& put : options.puts) {
    const size_t equals = put.rfind('=');
    if (equals == put.npos || equals == 0) return fail("write --put KEY=FILE, and not {:?}", put);
    changes.push_back({put.substr(0, equals), put.substr(equals + 1)});
  }
  for (const std::string& key : options.deletes) changes.push_back({key});
  if (changes.empty()) return fail("give a key and its file, --put or --delete");
  if (std::ranges::count(changes, "-", &ChangeToApprove::file) > 1)
    return fail("only one value can come from standard input");
  std::set<std::string> keys;
  for (const auto& [key, file] : changes) {
    TRY(check_limits({.topic = options.topic, .key = key}));
    if (!keys.insert(key).second) return fail("the key {:?} is there twice; remove one", key);
    std::error_code ignored;
    if (file && std::filesystem::equivalent(*file, options.out, ignored))
      return fail("--out would overwrite the value {}; give another file", *file);
  }
  return changes;
}

Result<Digest> hash_value_file(const std::string& path) {
  const auto file = path == "-" ? client::ValueFile::from_descriptor(STDIN_FILENO)
                                : client::ValueFile::open(path);
  if (file->size() > kMaxValueBytes)
    return fail("{} has more than the {} bytes that a value may have", path, kMaxValueBytes);
  if (file->size() == 0) warn(fmt::format("{} is empty", path));
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  file->for_each_piece([&](std::string_view piece) {
    crypto_hash_sha256_update(&state, as_bytes(piece).data(), piece.size());
  });
  Digest digest;
  crypto_hash_sha256_final(&state, digest.data());
  return digest;
}

Result<NodeKeyBytes> read_approver_secret(const ApproveOptions& options) {
  std::error_code ignored;
  if (std::filesystem::equivalent(options.secret_file, options.out, ignored))
    return fail("--out would overwrite the secret key; give another file");
  const Result<std::string> text = read_secret_key(options.secret_file);
  TRY(text);
  const Result<NodeKeyBytes> secret = parse_node_key(*text);
  if (secret) return secret;
  return fail("{} holds no approver's key; make one with `toruscast key make approver FILE`",
              options.secret_file);
}

}  // namespace

Result<> approve(const ApproveOptions& options) {
  if (options.cluster.empty()) return fail("--cluster is empty; give the inventory's `cluster`");
  const Result<std::vector<ChangeToApprove>> changes = changes_to_approve(options);
  TRY(changes);
  const Result<NodeKeyBytes> secret = read_approver_secret(options);
  TRY(secret);
  TRY(check_output_file(options.out, "--out", "an approval", [](std::string_view text) {
    return approvals_from_text(text).has_value();
  }));
  const uint64_t now_unix_us = std::chrono::system_clock::now().time_since_epoch() / 1us;
  std::vector<Approval> approvals;
  for (const auto& [key, file] : *changes) {
    const Result<Digest> content = file ? hash_value_file(*file) : kDeletedContent;
    TRY(content);
    approvals.push_back({options.cluster, options.topic, key, *content});
  }
  if (approvals.size() <= kMaxApprovedChanges) {
    sign_together(approvals, *secret, now_unix_us);
  } else {
    warn(fmt::format("a transaction has at most {} keys, so each of these is approved by itself",
                     kMaxApprovedChanges));
    for (Approval& approval : approvals) approval.sign(*secret, now_unix_us);
  }
  std::string text;
  std::vector<std::string> report;
  for (const Approval& approval : approvals) {
    const std::string& key = approval.key;
    const Digest& content = approval.content;
    const bool is_put = content != kDeletedContent;
    const std::string what = printable(fmt::format("{} {} {}: {}", options.cluster, options.topic,
                                                   key, is_put ? to_hex(content) : "deleted"));
    text += fmt::format("# {}\n{}\n", what, approval_to_text(approval));
    report.push_back(options.json ? fmt::format(R"({{{},"sha256":{}}})", key_members(key),
                                                is_put ? json_string(to_hex(content)) : "null")
                                  : "approved " + what);
  }
  TRY(replace_durably(std::filesystem::absolute(options.out), text, 0644));
  if (options.json) {
    report = {fmt::format(R"({{"approver":"{}","approved":[{}]}})",
                          node_key_text(node_public_key(*secret)), fmt::join(report, ","))};
  }
  std::ranges::for_each(report, print_line);
  return {};
}

Result<> load_approvals(const std::vector<std::string>& files, std::vector<std::string>& texts) {
  for (const std::string& file : files) {
    const Result<std::string> text = read_small_file(file);
    TRY(text);
    TRY(about_file(file, approvals_from_text(*text)));
    texts.push_back(*text);
  }
  return {};
}

}  // namespace toruscast::cli

#include "cli/keys.h"

#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <set>

#include "base/limits.h"
#include "cli/approve.h"
#include "client/stored_keys.h"
#include "command/json.h"
#include "command/message_line.h"
#include "command/node_status.h"
#include "command/output.h"
#include "wire/approval.h"
#include "wire/transaction.h"

namespace toruscast::cli {
namespace {

using client::Delivery;
using client::Operation;

// A key is more likely to have an equals sign than a file's name is.
Result<std::pair<std::string, std::string>> split(const std::string& word, const char* form) {
  const size_t equals = word.rfind('=');
  if (equals == word.npos) return fail("`{}` has no `=`; write {}", printable(word), form);
  // An empty key is what a script makes of a variable that it lacks.
  if (equals == 0) return fail("`{}` has no key; write {}", printable(word), form);
  return std::pair(word.substr(0, equals), word.substr(equals + 1));
}

Result<std::string> read_value(const std::string& key, const std::string& path) try {
  const auto file = path == "-" ? client::ValueFile::from_descriptor(STDIN_FILENO)
                                : client::ValueFile::open(path);
  if (file->size() <= kMaxDataBytes) return file->read();
  return fail(
      "{} has {} bytes, and a transaction's values may have {} together. Publish it first, "
      "under a key of its own, and switch to that in the transaction",
      path, file->size(), kMaxDataBytes);
} catch (const client::Error& error) {
  return fail("{}. Its key is `{}`, which ends at the last `=`", error.what(), printable(key));
}

// What is read from a pipe or a socket is gone, under whichever of its names it is opened next.
std::optional<std::pair<dev_t, ino_t>> pipe_behind(const std::string& path) {
  struct stat about {};
  const int failed = path == "-" ? ::fstat(STDIN_FILENO, &about) : ::stat(path.c_str(), &about);
  if (failed != 0 || !(S_ISFIFO(about.st_mode) || S_ISSOCK(about.st_mode))) return std::nullopt;
  return std::pair(about.st_dev, about.st_ino);
}

Result<uint32_t> own_source(const std::string& socket) {
  const NodeStatus node(socket);
  for (const Json& each : node.json.at("sources")) {
    if (node.is_controller_of(each)) return each.at("source").get<uint32_t>();
  }
  return fail("node {} is not a controller; delete keys on the one that has published them",
              node.self);
}

// A key in any language stays as it is, so that it can be given to another command.
std::string to_line(const std::string& key) {
  const auto is_control = [](unsigned char c) { return c < ' ' || c == 0x7f; };
  const auto is_wide_control = [](unsigned char first, unsigned char second) {
    return first == 0xc2 && second < 0xa0;
  };
  const bool is_text = std::ranges::none_of(key, is_control) &&
                       std::ranges::adjacent_find(key, is_wide_control) == key.end() &&
                       Json::parse(json_string(key)) == key;
  return is_text ? key : printable(key);
}

// The approvals in those files, by key. A request has no room for those of all the batches.
Result<std::multimap<std::string, std::string>> approvals_by_key(
    const std::vector<std::string>& files) {
  std::vector<std::string> texts;
  TRY(load_approvals(files, texts));
  std::multimap<std::string, std::string> by_key;
  for (const std::string& text : texts) {
    const Result<std::vector<Approval>> approvals = approvals_from_text(text);
    TRY(approvals);
    for (const Approval& each : *approvals) by_key.emplace(each.key, approval_to_text(each));
  }
  return by_key;
}

// Deletions that were approved as one transaction must be sent as one, even if a key has gone
// since. Their keys are taken out of `stored`.
std::vector<client::Message> take_approved_transactions(
    const std::string& topic, const std::string& prefix,
    const std::multimap<std::string, std::string>& approvals, std::vector<Delivery>& stored) {
  std::vector<Approval> all;
  for (const std::string& text : approvals | std::views::values)
    all.push_back(approvals_from_text(text)->front());
  std::vector<client::Message> batches;
  for (const Approval& first : all) {
    const auto has_first_key = [&](const Delivery& each) { return each.message.key == first.key; };
    if (!first.others.is_set() || std::ranges::none_of(stored, has_first_key)) continue;
    client::Message& batch = batches.emplace_back(client::transaction(topic, {}));
    std::set<std::string> keys;
    for (const Approval& each : all) {
      if (each.signature.is_made_with(first.signature) && each.key.starts_with(prefix))
        keys.insert(each.key);
    }
    for (const std::string& key : keys) batch.operations->push_back(Operation::remove(key));
    for (const auto& [key, text] : approvals) {
      if (keys.contains(key)) batch.approvals.push_back(text);
    }
    std::erase_if(stored, [&](const Delivery& each) { return keys.contains(each.message.key); });
  }
  return batches;
}

// Transactions that each fit into a request and into an entry.
std::vector<client::Message> batch_deletions(
    const std::string& topic, std::span<const Delivery> keys,
    const std::multimap<std::string, std::string>& approvals) {
  // In an entry, an approved deletion has its key once more, up to six signatures and a proof.
  constexpr size_t kApprovalBytes = 2 * KiB;
  std::vector<client::Message> batches;
  size_t filled = 0;
  for (const Delivery& each : keys) {
    const std::string& key = each.message.key;
    std::string text;
    for (auto [approval, end] = approvals.equal_range(key); approval != end; ++approval)
      text += approval->second + '\n';
    size_t bytes = kLeastMessageBytes * (key.size() > kMaxKeyBytes / 2 ? 2 : 1);
    if (!text.empty()) bytes += std::max(key.size() + kApprovalBytes, text.size());
    if (batches.empty() || filled + bytes > kMaxDataBytes) {
      batches.push_back(client::transaction(topic, {}));
      filled = 0;
    }
    filled += bytes;
    batches.back().operations->push_back(Operation::remove(key));
    if (!text.empty()) batches.back().approvals.push_back(std::move(text));
  }
  return batches;
}

Result<> delete_prefix(PublishOptions options, const std::string& prefix) {
  // An empty one is what a script makes of a variable that it lacks.
  if (prefix.empty())
    return fail("--prefix is empty; to drop every key, take the topic out of `state_topics`");
  const Result<uint32_t> source = own_source(options.socket);
  TRY(source);
  const auto approvals = approvals_by_key(std::exchange(options.approvals, {}));
  TRY(approvals);
  client::Snapshot stored = client::list_stored(options.socket, options.topic, prefix, {*source});
  if (!stored.warning.empty()) warn(printable(stored.warning));
  // A withheld key that nobody has thought to approve must not hold up the others, so it goes last.
  const client::Snapshot in_force =
      approvals->empty() ? stored : client::list(options.socket, options.topic, prefix, {*source});
  std::vector<client::Message> batches =
      take_approved_transactions(options.topic, prefix, *approvals, stored.values);
  const auto rest = std::ranges::stable_partition(stored.values, [&](const Delivery& each) {
    return in_force.find(each.message.key) || approvals->contains(each.message.key);
  });
  std::ranges::move(
      batch_deletions(options.topic, {stored.values.begin(), rest.begin()}, *approvals),
      std::back_inserter(batches));
  std::ranges::move(batch_deletions(options.topic, rest, *approvals), std::back_inserter(batches));
  if (batches.empty()) {
    warn("this controller has no key with that prefix");
    if (options.json) print_line(R"({"found":false})");
    return {};
  }
  if (options.wait.empty() && !options.timeout_s && !options.max_wait_s) {
    client::Publisher publisher(options.socket);
    publisher.send_all({batches.begin(), batches.end() - 1});
    for (size_t left = batches.size() - 1; left > 0; --left) {
      if (const auto answer = publisher.next_answer(); answer.outcome != answer.kAcknowledged)
        return fail("{}; some keys may be left, so run this again", printable(answer.error));
    }
    batches.erase(batches.begin(), batches.end() - 1);
  }
  for (const client::Message& batch : batches) TRY(publish_message(options, batch));
  return {};
}

}  // namespace

Result<> list(const GetOptions& options) {
  const client::Snapshot snapshot =
      client::list(options.socket, options.topic, options.prefix.value_or(""), {options.source});
  std::vector<std::string> lines;
  for (const Delivery& each : snapshot.values) {
    lines.push_back(options.json || options.jsonl
                        ? fmt::format(R"({{"source":{},"seq":{},{}}})", each.source, each.seq,
                                      key_members(each.message.key))
                        : to_line(each.message.key));
  }
  if (options.json) lines = {fmt::format(R"({{"keys":[{}]}})", fmt::join(lines, ","))};
  for (const std::string& line : lines) print_line(line);
  if (!snapshot.warning.empty()) warn(printable(snapshot.warning));
  return {};
}

Result<> get_many(const GetOptions& options) {
  if (options.keys.empty() && !options.prefix) return fail("name a key, or give --prefix");
  if (options.json) return fail("--json is for one key; use --jsonl");
  const client::ReadOptions how{.source = options.source, .large_in_files = true};
  client::Snapshot snapshot =
      options.prefix ? client::get_prefix(options.socket, options.topic, *options.prefix, how)
                     : client::get_many(options.socket, options.topic, options.keys, how);
  for (Delivery& value : snapshot.values) {
    value.kind = {};  // it goes without saying, so the JSON leaves it out
    if (options.jsonl) {
      print_json(value);
      continue;
    }
    print_line(to_line(value.message.key));
    if (value.message.file) {
      TRY(flush_output());
      value.message.file->write_to(STDOUT_FILENO);
    }
    print_line(value.message.data);
  }
  std::set<std::string> missing;
  for (const std::string& key : options.keys) {
    if (!snapshot.find(key)) missing.insert(to_line(key));
  }
  if (!snapshot.warning.empty() && (options.prefix || !missing.empty()))
    warn(printable(snapshot.warning));
  if (!missing.empty()) return fail("these keys have no value: {}", fmt::join(missing, ", "));
  return {};
}

Result<> delete_keys(const DeleteOptions& options) {
  if (options.prefix) return delete_prefix(options.publish, *options.prefix);
  if (options.keys.empty()) return fail("name a key, or give --prefix");
  client::Message message = client::transaction(options.publish.topic, {});
  message.id = options.publish.id;
  for (const std::string& key : std::set(options.keys.begin(), options.keys.end()))
    message.operations->push_back(Operation::remove(key));
  return publish_message(options.publish, message);
}

Result<> transact(const TransactionOptions& options) {
  client::Message message = client::transaction(options.publish.topic, {});
  message.id = options.publish.id;
  for (const std::string& key : options.deletes)
    message.operations->push_back(Operation::remove(key));
  bool has_read_input = false;
  std::set<std::pair<dev_t, ino_t>> pipes;
  for (const std::string& put : options.puts) {
    const auto parts = split(put, "--put KEY=FILE");
    TRY(parts);
    if (parts->second == "-" && std::exchange(has_read_input, true))
      return fail("only one --put can read standard input");
    if (const auto pipe = pipe_behind(parts->second); pipe && !pipes.insert(*pipe).second) {
      return fail(
          "--put {} names a pipe that another --put has emptied; save its data in a file first",
          printable(put));
    }
    Result<std::string> data = read_value(parts->first, parts->second);
    TRY(data);
    message.operations->push_back(Operation::put(parts->first, std::move(*data)));
  }
  for (const std::string& condition : options.conditions) {
    const auto parts = split(condition, "--if KEY=SEQ");
    TRY(parts);
    if (!add_condition(message, parts->first, parts->second))
      return fail("--if {} must end in the key's seq, or in 0 for no value", printable(condition));
  }
  return publish_message(options.publish, message);
}

}  // namespace toruscast::cli

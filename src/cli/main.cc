#include <CLI/CLI.hpp>
#include <algorithm>
#include <functional>

#include "apply/apply.h"
#include "base/fd.h"
#include "base/parse_number.h"
#include "cli/applied.h"
#include "cli/approve.h"
#include "cli/batches.h"
#include "cli/commands.h"
#include "cli/config_commands.h"
#include "cli/keys.h"
#include "cli/rollout.h"
#include "cli/site_commands.h"
#include "cli/take_over.h"
#include "client/connection.h"
#include "command/node_status.h"
#include "command/output.h"
#include "wire/release.h"

namespace toruscast::cli {
namespace {

bool names_keys(std::string_view command) {
  constexpr std::array kCommands{"get", "delete", "history", "rollout", "rollback", "approve"};
  return std::ranges::find(kCommands, command) != kCommands.end();
}

// CLI11 would split a key in brackets into several, and end the subcommand at the key `++`. So the
// commands that name keys get such words with a NUL at the end, which this takes off again.
std::string as_given(const std::string& word) { return word.substr(0, word.find('\0')); }

// Keeps each subcommand's options, and runs the one that the command line chose.
class Commands {
 public:
  explicit Commands(std::vector<std::string> words) : words_(std::move(words)) {}

  // The words in reverse, as CLI11 takes them. It would give `--id=` the next word for its value,
  // so that becomes `--id` and an empty word, unless it is itself the value of an option.
  std::vector<std::string> words_to_parse(const CLI::App& app) const {
    const auto takes_value = [&](const std::string& word) {
      return std::ranges::any_of(app.get_subcommands({}), [&](const CLI::App* command) {
        if (!word.starts_with("--") || command->get_name() != words_.front()) return false;
        const CLI::Option* option = command->get_option_no_throw(word);
        return option != nullptr && option->get_items_expected_min() > 0;
      });
    };
    std::vector<std::string> words;
    const auto dashes = std::ranges::find(words_, "--");
    for (auto word = words_.begin(); word != words_.end(); ++word) {
      words.push_back(*word);
      if (word < dashes && word + 1 != words_.end() && takes_value(*word)) {
        words.push_back(*++word);
      } else if (word < dashes && word->starts_with("--") && word->find('=') == word->size() - 1) {
        words.back().pop_back();
        words.emplace_back();
      } else if ((word->starts_with('[') || *word == "++") && names_keys(words_[0])) {
        words.back() += '\0';  // See as_given().
      }
    }
    return {words.rbegin(), words.rend()};
  }

  // The words after `--` as they were given. CLI11 takes one in brackets for a list, and splits it.
  std::vector<std::string> words_after_dashes() const {
    const auto dashes = std::ranges::find(words_, "--");
    return {dashes == words_.end() ? dashes : dashes + 1, words_.end()};
  }

  template <class Options>
  Options& bind(CLI::App* command, Result<> (*run)(const Options&)) {
    const auto options = std::make_shared<Options>();
    command->callback([=, this] { chosen_ = [=] { return run(*options); }; });
    return *options;
  }

  Result<> run_chosen() const try {
    TRY(chosen_());
    return flush_output();
  } catch (const Json::out_of_range&) {
    return fail("{}", kOtherRelease);
  } catch (const std::exception& error) {
    return fail("{}", error.what());
  }

 private:
  std::vector<std::string> words_;
  std::function<Result<>()> chosen_;
};

void add_socket(CLI::App* command, std::string& socket) {
  socket = client::default_socket();
  command->add_option("--socket", socket, "The node's client socket")
      ->envname("TORUSCAST_SOCKET")
      ->capture_default_str();
}

// CLI11 would read 010 as eight, and hosts are often numbered with leading zeros.
CLI::Option* add_number(CLI::App* command, const char* name, auto& number, const char* help) {
  const auto in_decimal = [](const std::string& text) {
    uint64_t value = 0;
    if (!parse_number(text, value)) throw CLI::ValidationError(text + " is not a decimal number");
    return std::to_string(value);
  };
  return command->add_option(name, number, help)->transform(in_decimal);
}

CLI::Option* add_seconds(CLI::App* command, const char* name, auto& seconds,
                         const std::string& help) {
  const std::map<std::string, double> units{{"ms", 0.001}, {"s", 1}, {"m", 60}, {"h", 3600}};
  return command->add_option(name, seconds, help)
      ->transform(CLI::AsNumberWithUnit(units).description(""))
      ->check(CLI::Range(0.0, 1e7).description(""))
      ->type_name("SECONDS");
}

void add_timeout(CLI::App* command, double& seconds, const std::string& help) {
  add_seconds(command, "--timeout", seconds, help)->capture_default_str();
}

// As a list, CLI11 would split a word in brackets into several.
void add_repeated(CLI::App* command, const char* name, std::vector<std::string>& words,
                  const char* form, const char* help) {
  command
      ->add_option_function<std::string>(
          name, [&words](const std::string& word) { words.push_back(word); }, help)
      ->trigger_on_parse()
      ->type_name(form);
}

void add_approvals(CLI::App* command, std::vector<std::string>& files) {
  add_repeated(command, "--approval", files, "FILE", "From `approve`. May be repeated");
}

void add_id_and_waits(CLI::App* command, PublishOptions& options) {
  add_approvals(command, options.approvals);
  command->add_option("--id", options.id, "A retry with the same id is not sent twice");
  command
      ->add_option(
          "--wait", options.wait,
          "Until these nodes have it on disk, or all its targets have applied it. By default, "
          "until it is settled. With `early`, only until the controller's neighbours have it, "
          "so that it can still be lost")
      ->type_name("all|COUNT|HOSTLIST|early|settled|applied")
      ->check([](const std::string& whom) { return whom.empty() ? "it is empty" : ""; });

  add_seconds(command, "--timeout", options.timeout_s,
              "Then give up. By default never, or with --wait after 30 s and 1 s a MiB");
  add_seconds(command, "--max-wait", options.max_wait_s,
              "Fail if the controller has not admitted it by then, instead of blocking");
}

void define_publish(CLI::App& app, Commands& commands) {
  auto* command =
      app.add_subcommand("publish", "Send a message from this controller to every node");
  auto& options = commands.bind(command, publish);
  add_socket(command, options.socket);
  auto* topic = command->add_option("--topic", options.topic, "One of this controller's topics");
  auto* key = command->add_option("--key", options.key, "What the message is about");
  add_id_and_waits(command, options);
  auto* expiry = add_seconds(command, "--expires-in", options.expires_in_s,
                             "After this, `apply` passes it over")
                     ->check(CLI::PositiveNumber.description(""));
  auto* to = command
                 ->add_option_function<std::string>(
                     "--to", [&options](const std::string& hostlist) { options.to = hostlist; },
                     "Only these nodes act on it, though all log it")
                 ->type_name("HOSTLIST");
  auto* after = command
                    ->add_option("--after", options.after,
                                 "Each node runs it only once it has applied that message. May be "
                                 "repeated")
                    ->type_name("SOURCE:SEQ")
                    ->allow_extra_args(false);
  command->add_option("file", options.file,
                      "What to send, up to 1 GiB; by default, standard input");
  auto* progress = command->add_flag("--progress", options.progress,
                                     "Show how much has been sent, even without a terminal");
  command->add_flag("--json", options.json, "Answer in JSON");
  command
      ->add_flag("--jsonl", options.jsonl,
                 R"(Send each line, {"topic", "key", "data": base64, "id"?, )"
                 R"("expires_unix_ms"?, "to"?, "after"?}, and answer each)")
      ->excludes(expiry, topic, key, to, after, progress)
      ->excludes("--timeout")
      ->excludes("--approval")
      ->excludes("--id");
}

void define_subscribe(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand("subscribe", "Print messages as this node delivers them");
  auto& options = commands.bind(command, subscribe);
  add_socket(command, options.socket);
  command->add_flag("--from-start", options.from_start, "Begin with all that the log holds");
  command->add_option("--after", options.after, "Resume a source after a seq")
      ->type_name("SOURCE:SEQ");
  command->add_option("--topic", options.topics, "Only this topic. May be repeated")
      ->allow_extra_args(false);
  command->add_flag("--deletions", options.deletions, "Also the deletions of keys");
  command->add_flag("--withheld", options.withheld, "Also a revoked controller's withheld state");
  command->add_flag("--all-targets", options.all_targets, "Also the orders for other nodes");
  add_number(command, "--count", options.count, "Exit after this many messages");
  command->add_flag("--jsonl", options.jsonl, "A line of JSON each, with the data in base64");
  command->add_flag("--who", options.who,
                    "Begin each line of text with its time and its publisher");
}

void define_apply(CLI::App& app, Commands& commands) {
  auto* command =
      app.add_subcommand("apply", "Hand each message, or each key's newest, to a program");
  auto& options = commands.bind(command, apply);
  add_socket(command, options.socket);
  command->add_option("--topic", options.topics, "May be repeated")
      ->required()
      ->allow_extra_args(false);
  command->add_option("--key", options.only.keys, "Only this key. May be repeated")
      ->allow_extra_args(false);
  command->add_option("--prefix", options.only.prefixes, "Only keys that begin so. May be repeated")
      ->allow_extra_args(false);
  command->add_option("--cursor", options.cursor, "The file that keeps its place")->required();
  command->add_option("--name", options.name, "What the node calls it; by default its first path");
  auto* from_now = command->add_flag("--from-now", options.from_now,
                                     "A new cursor starts at the end of the log");
  command
      ->add_flag("--from-start", options.from_start,
                 "A new cursor runs old orders, even if this node may have run them")
      ->excludes(from_now);
  auto* serial = command->add_flag("--serial", options.serial,
                                   "Run one order at a time, even those with --to");
  command
      ->add_flag("--parallel", options.parallel,
                 "Run orders side by side, even those for every node")
      ->excludes(serial);
  add_number(command, "--jobs", options.jobs, "How many may run side by side; by default 256")
      ->check(CLI::Range(1, 900).description(""))
      ->excludes(serial);
  command->add_flag("--stop-on-failure", options.stop_on_failure,
                    "Exit if an order fails, and run it again at the next start");
  command->add_flag("--repeat-interrupted", options.repeat_interrupted,
                    "Run an order again if a crash or a stop has cut it short");
  add_seconds(command, "--stuck-after", options.stuck_after_s,
              "A run that holds up others for longer makes the node unwell; 0: never")
      ->capture_default_str();
  command->add_flag("--deletions", options.deletions,
                    "Also run it for a deleted key, with TORUSCAST_KIND=deleted");
  command->add_flag("--accept-gaps", options.accept_gaps, "Go on past messages that the log lacks");
  add_number(command, "--source", options.source, "On state topics, only this controller's keys");
  add_number(command, "--count", options.count, "Exit after this many messages");
  options.command = commands.words_after_dashes();
  const auto must_follow_dashes = [&options](const std::vector<std::string>& parsed) {
    if (options.command.empty() || parsed.front() != options.command.front()) {
      throw CLI::ValidationError("command", "the program and its arguments must follow --");
    }
  };
  command
      ->add_option_function<std::vector<std::string>>(
          "command", must_follow_dashes, "After --. It reads the message on standard input")
      ->required();
}

void define_applied(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand("applied", "On a controller, show a message's results");
  auto& options = commands.bind(command, applied);
  add_socket(command, options.socket);
  auto* seq = add_number(command, "seq,--seq", options.seq, "As `publish` has printed it");
  auto* topic = command->add_option("--topic", options.topic, "Or a state topic's newest value")
                    ->excludes(seq);
  command->add_option("--key", options.key, "With this key")->needs(topic);
  command->add_option("--nodes", options.nodes, "Ask only these of its targets")
      ->type_name("HOSTLIST");
  command->add_flag("--wait", options.wait, "Until every target has finished");
  add_seconds(command, "--timeout", options.timeout_s,
              "By default 3 s, or 30 s with --wait or --follow");
  command->add_flag("--json,--jsonl", options.json, "Answer in JSON, a line for each message");
  auto* follow = command
                     ->add_flag("--follow", options.follow,
                                "Show each order, or each of --topic, as its results are complete")
                     ->excludes(seq)
                     ->excludes("--key")
                     ->excludes("--nodes")
                     ->excludes("--wait");
  add_number(command, "--after", options.after, "Begin after this seq, and not with the next order")
      ->needs(follow);
  add_number(command, "--count", options.count, "Exit after this many orders")->needs(follow);

  command = app.add_subcommand("forget-apply", "Stop expecting an `apply` that is gone for good");
  auto& gone = commands.bind(command, forget_apply);
  add_socket(command, gone.socket);
  command->add_option("name", gone.name, "Its name, as `status` shows it")->required();
}

void add_topic_and_key(CLI::App* command, auto& options) {
  add_socket(command, options.socket);
  command->add_option("topic", options.topic, "A state topic")->required();
  command->add_option("key", options.key, "One of its keys")->required();
}

void add_stages(CLI::App* command, RolloutOptions& options) {
  // As a list, CLI11 would split a hostlist in brackets into several stages.
  command
      ->add_option_function<std::string>(
          "--stage", [&options](const std::string& stage) { options.stages.push_back(stage); },
          "Try it on these nodes, or this share of all, before the rest. May be repeated")
      ->trigger_on_parse()
      ->type_name("HOSTLIST|N%");
  add_approvals(command, options.approvals);
  command->add_option("--exclude", options.exclude, "These get the value only once it is kept")
      ->type_name("HOSTLIST");
  add_seconds(command, "--soak", options.soak_s, "How long each stage must stay well")
      ->capture_default_str();
  add_timeout(command, options.timeout_s,
              "For each stage. A node that hears nothing for about as long goes back by itself");
  command->add_flag("--json", options.json, "Answer in JSON");
  command->add_flag("--jsonl", options.jsonl, "The same, after a line for each step of progress");
}

void define_rollout(CLI::App& app, Commands& commands) {
  auto* command =
      app.add_subcommand("rollout", "Try a key's new value in stages, and go back if it fails");
  auto& out = commands.bind(command, roll_out);
  add_topic_and_key(command, out);
  command->add_option("file", out.file, "The new value, or - for standard input")->required();
  add_stages(command, out);

  command = app.add_subcommand("rollback", "Withdraw a key's trial, or restore an earlier value");
  auto& back = commands.bind(command, roll_back);
  add_topic_and_key(command, back);
  add_number(command, "seq,--seq", back.seq, "From `history`; by default, the value before this");
  add_stages(command, back);

  command = app.add_subcommand("history", "List a key's latest values and rollouts");
  auto& listing = commands.bind(command, history);
  add_topic_and_key(command, listing);
  add_number(command, "--source", listing.source, "If several controllers have the key");
  add_number(command, "--show", listing.show, "Print the value with this seq")
      ->excludes(command->add_flag("--json", listing.json, "Answer in JSON"));
}

void add_revocation_options(CLI::App* command, RevocationOptions& options) {
  command->add_option("--revoke", options.hosts, "A compromised controller; may be repeated")
      ->type_name("HOST")
      ->allow_extra_args(false);
  command->add_flag("--successor", options.successor, "keys/ has that host's clean, new keys");
  command->add_flag("--again", options.again,
                    "The last change revoked it too; revoke its successor");
  add_number(command, "--unused-seqs", options.unused_seqs,
             "Seqs that its successor leaves out, if not 100,000");
  command->add_option(
      "--good-state-until", options.good_state_until,
      "Keep its state up to this seq; with --fence or --state-of, a receipt from `good-state`");
  command->add_option("--state-of", options.state_of, "A controller that was revoked earlier")
      ->type_name("HOST");
}

void add_signing_options(CLI::App* command, SigningOptions& options, bool has_site = true) {
  command->add_option("--key", options.keys, "A secret site key; may be repeated")
      ->type_name("FILE")
      ->allow_extra_args(false);
  add_number(command, "--after", options.after,
             "The version in force. What was signed after it was never pushed, and is given up");
  if (!has_site) return;
  command->add_option("--base", options.base, "The versions in force, from `config show --save`")
      ->type_name("FILE");
  add_revocation_options(command, options.revocation);
}

void define_init(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "init", "Write every host's config, manifest and keys, beside an inventory");
  auto& options = commands.bind(command, init);
  command->add_option("inventory", options.inventory, "A TOML file")->required();
  command->add_flag("--stopped", options.stopped,
                    "No daemon runs, so put the inventory's changes into the hosts' files");
  add_signing_options(command, options.signing);
  command
      ->add_option("--fence", options.signing.revocation.fence,
                   "With --revoke: its last entry that stands")
      ->type_name("INDEX:DIGEST");
  command->add_flag("--move", options.signing.revocation.move,
                    "The last run's fence was wrong, and no successor has started");
  command->add_option("--signed", options.signed_change, "That change, as others have cosigned it")
      ->type_name("FILE");

  command = app.add_subcommand(
      "first-boot", "Mark this node's disk as new, once, in a new cluster or as the torus grows");
  command->add_option("--config", commands.bind(command, first_boot).config, "The node's config")
      ->required();
}

void define_config(CLI::App& app, Commands& commands) {
  auto* group =
      app.add_subcommand("config", "Change the cluster's manifest")->require_subcommand(1);
  auto* command = group->add_subcommand("sign", "Show and sign what an inventory changes; offline");
  auto& sign = commands.bind(command, config_sign);
  command->add_option("inventory", sign.inventory, "As given to init")->required();
  command->add_option("--out", sign.out, "Where to write the change")->type_name("FILE");
  command->add_flag("--dry-run", sign.dry_run, "Only show the change");
  command->add_flag("--stopped", sign.stopped, "It is for `init --signed`, and not to be pushed");
  add_signing_options(command, sign.signing);

  command = group->add_subcommand("cosign", "Show a change, and add your signature to its file");
  auto& cosign = commands.bind(command, config_cosign);
  command->add_option("file", cosign.file, "From `config sign`")->required();
  command->add_flag("--dry-run", cosign.dry_run, "Only show the change");
  add_signing_options(command, cosign.signing, false);

  command = group->add_subcommand("push", "On a controller: bring a signed change into force");
  auto& push = commands.bind(command, config_push);
  command->add_option("file", push.file, "From `config sign`")->required();
  add_socket(command, push.socket);
  command->add_option("--leave-behind", push.leave_behind, "Raise the level even if these lack it")
      ->type_name("HOSTLIST");
  add_timeout(command, push.timeout_s, "Then stop waiting");
  command->add_flag("--json", push.json, "Answer in JSON");

  command = group->add_subcommand("show", "Show the version of the manifest that a node has");
  auto& show = commands.bind(command, config_show);
  add_socket(command, show.socket);
  command->add_option("--config", show.config, "Read this node's files, and ask no daemon")
      ->type_name("FILE");
  command->add_option("--save", show.save, "Also write all its versions there, as a manifest file")
      ->type_name("FILE");
  command->add_flag("--json", show.json, "Answer in JSON, with every node's key");
}

void define_key(CLI::App& app, Commands& commands) {
  auto* group = app.add_subcommand("key", "Make keys")->require_subcommand(1);
  auto* command = group->add_subcommand("make", "Add a secret to a file, and print its public key");
  auto& options = commands.bind(command, key_make);
  command->add_option("use", options.use, "What the key is for")
      ->check(CLI::IsMember({"node", "signing", "site", "approver"}))
      ->required();
  command->add_option("file", options.file, "It is made if it is missing")->required();
  command->add_option("--algorithm", options.algorithm, "Of a signing key: ed25519 or rsa");
}

CLI::Option* add_prefix(CLI::App* command, std::optional<std::string>& prefix, const char* help) {
  return command->add_option_function<std::string>(
      "--prefix", [&prefix](const std::string& text) { prefix = text; }, help);
}

CLI::Option* add_topic_and_keys(CLI::App* command, std::string& topic,
                                std::vector<std::string>& keys) {
  command->add_option("topic", topic, "One of a controller's state_topics")->required();
  return command->add_option("key", keys, "One or more");
}

void define_get(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand("get", "Print the newest values of keys of a state topic");
  auto& options = commands.bind(command, get);
  add_socket(command, options.socket);
  add_topic_and_keys(command, options.topic, options.keys)
      ->excludes(add_prefix(command, options.prefix, "All keys that begin so"));
  add_number(command, "--source", options.source, "Whose, if several controllers publish it");
  command->add_flag("--json", options.json, "Answer in JSON, with the source and seq");
  command->add_flag("--jsonl", options.jsonl, "The same, on a line for each key");

  command = app.add_subcommand("list", "Print the keys of a state topic");
  auto& listing = commands.bind(command, list);
  add_socket(command, listing.socket);
  command->add_option("topic", listing.topic, "One of a controller's state_topics")->required();
  add_prefix(command, listing.prefix, "Only keys that begin so");
  add_number(command, "--source", listing.source, "Only this controller's");
  command->add_flag("--json", listing.json, "Answer in JSON, with their sources and seqs");
  command->add_flag("--jsonl", listing.jsonl, "The same, on a line for each key")
      ->excludes("--json");
}

void define_transactions(CLI::App& app, Commands& commands) {
  const auto add_publishing = [](CLI::App* command, PublishOptions& options) {
    add_socket(command, options.socket);
    add_id_and_waits(command, options);
    command->add_flag("--json", options.json, "Answer in JSON");
  };
  auto* command = app.add_subcommand("delete", "Delete keys that this controller has published");
  auto& deletion = commands.bind(command, delete_keys);
  add_publishing(command, deletion.publish);
  add_topic_and_keys(command, deletion.publish.topic, deletion.keys)
      ->excludes(add_prefix(command, deletion.prefix, "All keys that begin so, 64 at a time")
                     ->excludes("--id"));

  command =
      app.add_subcommand("txn", "Put and delete keys of a state topic, together or not at all");
  auto& options = commands.bind(command, transact);
  add_publishing(command, options.publish);
  command->add_option("topic", options.publish.topic, "One of this controller's state_topics")
      ->required();
  add_repeated(command, "--put", options.puts, "KEY=FILE",
               "Give the key this value; - is standard input");
  add_repeated(command, "--delete", options.deletes, "KEY", "Delete the key");
  add_repeated(command, "--if", options.conditions, "KEY=[SOURCE:]SEQ",
               "Only if the key has this seq; 0 for no value");
}

void define_approve(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand("approve", "Sign a key's new value as an approver; offline");
  auto& options = commands.bind(command, approve);
  command->add_option("topic", options.topic, "A topic that needs approvals")->required();
  command->add_option("name", options.key, "One of its keys")->type_name("KEY");
  command->add_option("file", options.file, "The new value, or - for standard input");
  add_repeated(command, "--put", options.puts, "KEY=FILE", "The same. May be repeated");
  add_repeated(command, "--delete", options.deletes, "KEY", "Approve the deletion of this key");
  command->add_option("--cluster", options.cluster, "Its name, as in the inventory")
      ->envname("TORUSCAST_CLUSTER")
      ->required();
  command->add_option("--key", options.secret_file, "From `key make approver`")
      ->type_name("FILE")
      ->required();
  command->add_option("--out", options.out, "Where to write the approval")
      ->type_name("FILE")
      ->required();
  command->add_flag("--json", options.json, "Answer in JSON");
}

void define_status(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand("status", "Show a node's state, links and sources");
  auto& options = commands.bind(command, status);
  add_socket(command, options.socket);
  command->add_flag("--json", options.json, "Answer in JSON");
}

void define_monitoring(CLI::App& app, Commands& commands) {
  const std::string patience = "How long the nodes have to answer";
  auto* command = app.add_subcommand("torus", "On a controller, draw every node and cable");
  auto& view = commands.bind(command, torus);
  add_socket(command, view.socket);
  add_timeout(command, view.timeout_s, patience);
  command->add_flag("--json", view.json, "Answer in JSON");

  command = app.add_subcommand("check", "Judge a node in one line, with Nagios's exit codes");
  auto& checks = commands.bind(command, check);
  add_socket(command, checks.socket);
  auto* whole = command->add_flag("--torus", checks.torus, "On a controller, judge every node");
  command->add_flag("--links", checks.links, "Also warn if a link to a neighbour is down");
  command
      ->add_flag("--ignore-stalled-streams", checks.ignore_stalled_streams,
                 "Pass over another controller's stream that is stuck for the whole torus")
      ->excludes(whole);
  command->add_option("--without", checks.without, "Would others stall if these were taken down?")
      ->type_name("HOSTLIST")
      ->excludes(whole);
  add_timeout(command, checks.timeout_s, patience);

  command = app.add_subcommand("batches", "On a controller, print a safe order of restarts");
  auto& plan = commands.bind(command, batches);
  command->add_option("hosts", plan.hosts, "Those to restart; by default all")
      ->type_name("HOSTLIST");
  add_socket(command, plan.socket);
  add_timeout(command, plan.timeout_s, patience);
  command->add_flag("--json", plan.json, "Answer in JSON");

  command = app.add_subcommand("metrics", "Print a node's status for Prometheus");
  auto& exporter = commands.bind(command, metrics);
  add_socket(command, exporter.socket);
  command->add_option("--listen", exporter.listen, "Serve /metrics here instead")
      ->type_name("[ADDRESS:]PORT");
  command->add_flag("--per-source", exporter.per_source, "Add series for each controller");
}

void define_skip_gap(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "skip-gap", "Skip to the present, on a node that is behind its neighbours' retention");
  auto& options = commands.bind(command, skip_gap);
  add_socket(command, options.socket);
  command->add_flag("--json", options.json, "Answer in JSON");
}

void define_forget_ids(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "forget-ids", "Let a controller go on without publish ids that no neighbour has kept");
  command->footer(
      "A retry of an earlier publish is then sent a second time, unless its id has the form\n"
      "after:SEQ:NAME. Stop the clients that are still retrying first.\n"
      "After a renumbering, first give the controller a copy of a former neighbour's data folder.");
  auto& options = commands.bind(command, forget_ids);
  add_socket(command, options.socket);
  command->add_flag("--json", options.json, "Answer in JSON");
}

void define_take_over(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand("take-over", "Make this controller a state topic's owner");
  auto& options = commands.bind(command, take_over);
  add_socket(command, options.socket);
  command->add_option("topic", options.topic, "A topic that has standbys")->required();
  add_timeout(command, options.timeout_s, "Then stop waiting. A takeover that has begun goes on");
  command->add_flag(
      "--accept-risk", options.accept_risk,
      "Take older keys if the last owner's are lost or revoked, or the quorum is forced");
  command->add_flag("--json", options.json, "Answer in JSON");
}

void define_force_fence(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "force-fence", "End a revocation without the controller's neighbours that are lost for good");
  command->footer(kForceFenceRisk);
  auto& options = commands.bind(command, force_fence);
  add_socket(command, options.socket);
  command->add_flag("--accept-risk", options.accept_risk, "Without this it only states the risk");
  command->add_flag("--json", options.json, "Answer in JSON");
}

void define_force_quorum(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "force-quorum", "Let this node go on while too few sentinels are left for a quorum");
  command->footer(kForceQuorumRisk);
  auto& options = commands.bind(command, force_quorum);
  add_socket(command, options.socket);
  command->add_flag("--accept-risk", options.accept_risk, "Without this it only states the risk");
  command->add_flag("--json", options.json, "Answer in JSON");
}

void define_force_recovery(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "force-recovery", "End a restart that waits for two dead neighbours, or for the sentinels");
  command->footer(kForceRecoveryRisk);
  auto& options = commands.bind(command, force_recovery);
  add_socket(command, options.socket);
  auto* source = add_number(command, "--source", options.source,
                            "For which controller, if it waits for several");
  auto* everywhere =
      command
          ->add_flag("--everywhere", options.everywhere,
                     "Log in to that controller and its neighbours, and force each that needs it")
          ->needs(source);
  command->add_option("--rsh", options.remote_shell, "What to log in with, in place of ssh")
      ->needs(everywhere);
  command
      ->add_flag("--if-stalled", options.if_stalled,
                 "Force this node only if it waits for that controller's neighbours")
      ->needs(source)
      ->excludes(everywhere);
  add_timeout(command, options.timeout_s, "How long those two wait for the recovery");
  command->add_flag("--accept-risk", options.accept_risk, "Without this it only states the risk");
  command->add_flag("--json", options.json, "Answer in JSON");
}

void define_end_epoch(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "end-epoch", "Stop this controller's stream for a renumbering, and print its receipt");
  command->footer(
      "This cannot be undone: the controller publishes again only in the next epoch, which takes\n"
      "a stop of the whole cluster. Running it again prints the same receipt. See renumbering.md.");
  auto& options = commands.bind(command, end_epoch);
  add_socket(command, options.socket);
  add_number(command, "--epoch", options.epoch, "The epoch to end, which must be the present one")
      ->capture_default_str();
  command->add_option("--wait", options.wait, "The nodes that must have the whole stream first")
      ->type_name("all|COUNT|HOSTLIST")
      ->capture_default_str();
  add_timeout(command, options.timeout_s, "Then give up");
}

void define_last_entry(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "last-entry", "Print the last entry of a source that this node has, as INDEX:DIGEST");
  auto& options = commands.bind(command, last_entry);
  add_number(command, "--source", options.source, "The controller's source")->required();
  add_socket(command, options.socket);
  command->add_option("--data", options.data, "Read a stopped node's data folder instead");
}

void define_good_state(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand(
      "good-state", "Check a compromised controller's table, and print a receipt for its state");
  auto& options = commands.bind(command, good_state);
  command->add_option("entry", options.entry, "Its last entry that stands, from `last-entry`")
      ->type_name("INDEX:DIGEST")
      ->required();
  add_number(command, "--source", options.source, "The controller's source")->required();
  add_number(command, "--until", options.until, "Its last seq from before the attack")
      ->type_name("SEQ")
      ->required();
  add_socket(command, options.socket);
}

void define_log(CLI::App& app, Commands& commands) {
  auto* log = app.add_subcommand("log", "Read a node's log from its disk")->require_subcommand(1);
  auto* command = log->add_subcommand("dump", "List the delivered messages; needs no running node");
  auto& options = commands.bind(command, log_dump);
  command->add_option("--data", options.data, "The node's data folder")->required();
  command->add_flag("--jsonl", options.jsonl, "A line of JSON each");
  command->add_flag("--who", options.who,
                    "Begin each line of text with its time and its publisher");
}

void define_trees(CLI::App& app, Commands& commands) {
  auto* command = app.add_subcommand("trees", "Print and verify a source's independent trees");
  auto& options = commands.bind(command, trees);
  command->add_option("--shape", options.shape, "The torus, such as 16x16x16")->required();
  add_number(command, "--source", options.source, "The controller's node")->required();
  add_number(command, "--family", options.family, "0 for its own trees (the default), or a spare");
  command->add_flag("--json", options.json, "Answer in JSON");
}

// CLI11 says only that a subcommand is required, even if one was given and is misspelt. This names
// the word and lists the choices. It returns false if no subcommand is missing.
bool explain_missing_command(const CLI::App& app) {
  const CLI::App* group = &app;
  while (!group->get_subcommands().empty()) group = group->get_subcommands().front();
  if (group->get_require_subcommand_min() == 0) return false;
  fmt::print(stderr, "{}", app.help());
  const std::vector<std::string> words = group->remaining();
  warn(words.empty() ? "give one of these subcommands"
                     : printable(words.front()) + " is not one of these subcommands");
  return true;
}

bool is_operators_command(const CLI::App& app) {
  constexpr std::string_view kNames[] = {
      "status",     "check",       "torus",        "batches",        "config",
      "last-entry", "good-state",  "take-over",    "skip-gap",       "forget-apply",
      "forget-ids", "force-fence", "force-quorum", "force-recovery", "end-epoch"};
  return std::ranges::count(kNames, app.get_subcommands().front()->get_name()) > 0;
}

int dispatch(int argc, char** argv) {
  CLI::App app("Broadcast on a torus that outvotes faulty nodes and links.", "toruscast");
  app.set_version_flag("--version", fmt::format("toruscast {}", release()));
  app.require_subcommand(1);
  Commands commands({argv + 1, argv + argc});
  for (auto* define : {define_publish,      define_subscribe,    define_get,
                       define_transactions, define_approve,      define_apply,
                       define_applied,      define_rollout,      define_status,
                       define_monitoring,   define_skip_gap,     define_forget_ids,
                       define_force_fence,  define_force_quorum, define_force_recovery,
                       define_end_epoch,    define_last_entry,   define_good_state,
                       define_init,         define_config,       define_key,
                       define_log,          define_trees,        define_take_over}) {
    define(app, commands);
  }
  for (CLI::App* command : app.get_subcommands({})) {
    for (CLI::Option* option : command->get_options()) {
      if (option->get_positional() && names_keys(command->get_name())) option->transform(as_given);
    }
  }
  try {
    app.parse(commands.words_to_parse(app));
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0 && explain_missing_command(app)) return error.get_exit_code();
    const int code = app.exit(error);
    return code != 0 && app.got_subcommand("check") ? kCheckUnknown : code;
  }

  if (is_operators_command(app)) client::prefer_operator_socket();
  const Result<> outcome = commands.run_chosen();
  if (!outcome) warn(outcome.error());
  return outcome ? 0 : 1;
}

}  // namespace
}  // namespace toruscast::cli

int main(int argc, char** argv) {
  toruscast::occupy_standard_descriptors();
  toruscast::cli::make_output_wait_for_its_reader();
  return toruscast::cli::dispatch(argc, argv);
}

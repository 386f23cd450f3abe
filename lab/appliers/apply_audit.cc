#include "lab/appliers/apply_audit.h"

#include <ranges>

#include "wire/targets.h"

namespace toruscast::lab {
namespace {

MessageName name_of(const client::Delivery& delivery) {
  return {Source(delivery.source), Seq(delivery.seq)};
}

std::string to_text(MessageName name) { return fmt::format("{}:{}", name.first, name.second); }

// Each number of the line stands as a '#' in `pattern`, which need only match the line's start.
std::optional<std::vector<uint64_t>> match_numbers(std::string_view line,
                                                   std::string_view pattern) {
  std::vector<uint64_t> numbers;
  for (const char wanted : pattern) {
    size_t length = line.starts_with(wanted) ? 1 : 0;
    if (wanted == '#')
      length = std::from_chars(line.begin(), line.end(), numbers.emplace_back()).ptr - line.begin();
    if (length == 0) return std::nullopt;
    line.remove_prefix(length);
  }
  return numbers;
}

std::optional<reply::Gap> gap_in(std::string_view line) {
  if (const auto plain = match_numbers(line, "this node lacks # messages of source # before seq #"))
    return {{Source(plain->at(1)), Seq(plain->at(2) - plain->at(0)), Seq(plain->at(2) - 1)}};
  const auto jump = match_numbers(line,
                                  "source # goes on at seq # after a forced start. This node lacks "
                                  "any messages that it has sent from seq # on");
  if (jump) return {{Source(jump->at(0)), Seq(jump->at(2)), Seq(jump->at(1) - 1)}};
  return std::nullopt;
}

bool are_copies(const client::Message& one, const client::Message& other) {
  return !one.id.empty() && one.id == other.id;
}

}  // namespace

void ApplyAudit::note_start() {
  ++process_;
  was_asked_to_stop_ = false;
}

void ApplyAudit::note_kill() {
  was_ever_killed_ = true;
  for (Fate& fate : fates_ | std::views::values) {
    // Nothing shows here whether `apply` had recorded the end of a run.
    fate.may_repeat |= options_.repeat_interrupted && fate.begun_in == process_;
    fate.is_running = false;
  }
}

// The results that the node had yet to be told have gone with the cursor.
void ApplyAudit::note_other_cursor() {
  first_process_of_cursor_ = process_ + 1;
  for (Fate& fate : fates_ | std::views::values) fate.owes_result = false;
}

void ApplyAudit::read_ledger() {
  for (const Source source : world_.sources()) {
    Index& last = read_until_[source];
    while (const EntryPtr entry = world_.ledger().entry(source, last + 1)) {
      ++last;
      Seq seq = entry->header().first_seq;
      for (Bytes scratch; const StoredMessage& message : entry->messages()) {
        add({source, seq}, decompress(message, scratch));
        ++seq;
      }
    }
  }
}

void ApplyAudit::add(MessageName name, const MessageView& view) {
  if ((view.topic != kOrderTopic && view.topic != kValueTopic) ||
      addressee(view.targets, world_.machine(node_).settings().epoch, node_) !=
          Addressee::kThisNode)
    return;
  Fate fate{.message = {.topic = std::string(view.topic),
                        .key = std::string(view.key),
                        .data = std::string(as_text(view.data)),
                        .id = std::string(view.publish_id),
                        .expires_unix_ms = view.expires_unix_ms},
            .is_value = view.topic == kValueTopic};
  fate.is_serial = fate.is_value || options_.serial || (view.targets.empty() && !options_.parallel);
  const std::vector<MessageName> after = decode_prerequisites(view.after).value();
  for (const auto& [source, seq] : after) fate.message.after.emplace_back(source.value, seq.value);
  fate.may_be_held = !after.empty() || std::ranges::any_of(fates_, [&](const auto& other) {
    return other.first.first == name.first && other.second.may_be_held && !view.key.empty() &&
           other.second.message.key == view.key;
  });
  fates_.emplace(name, std::move(fate));
}

ApplyAudit::Fate* ApplyAudit::find(MessageName name) {
  read_ledger();
  const auto found = fates_.find(name);
  return found == fates_.end() ? nullptr : &found->second;
}

void ApplyAudit::note_begun(const client::Delivery& delivery, bool /*is_on_trial*/) {
  const MessageName name = name_of(delivery);
  world_.clock().trace("apply on n{} begins {}, with the key '{}'", node_, to_text(name),
                       delivery.message.key);
  Fate* fate = find(name);
  if (!fate || fate->message.topic != delivery.message.topic ||
      fate->message.key != delivery.message.key || fate->message.data != delivery.message.data ||
      fate->is_value != (delivery.kind == client::Delivery::kState))
    return violate("forgery", "runs a {} that nobody has published for it", to_text(name));
  for (const auto& [other_name, other] : fates_) {
    const bool has_same_key = !other.message.key.empty() && other.message.key == fate->message.key;
    if (other.is_running && (has_same_key || (other.is_serial && fate->is_serial)))
      violate("overlap", "begins {} while {} runs", to_text(name), to_text(other_name));
  }
  if (fate->is_value) {
    check_value(name, *fate);
  } else {
    if (fate->is_blamed)
      violate("false excuse", "begins {}, whose job it has failed", to_text(name));
    if (const auto [last, process] = fenced_[name.first]; name.second <= last && process_ > process)
      violate("revoked order", "begins {}", to_text(name));
    check_once(name, *fate);
    check_turn(name, *fate);
    check_prerequisites(name, *fate);
    ++orders_begun_;
  }
  fate->begun_in = process_;
  fate->is_running = true;
  fate->may_repeat = false;
  fate->owes_result = !fate->is_value;
}

void ApplyAudit::note_ended(const client::Delivery& delivery, int exit_code) {
  world_.clock().trace("the run of {} on n{} exits with {}", to_text(name_of(delivery)), node_,
                       exit_code);
  Fate* fate = find(name_of(delivery));
  if (!fate) return;
  fate->is_running = false;
  fate->ended_in = process_;
  if (exit_code == 0) fate->succeeded_in = process_;
  // A program that fails during a stop may have got the signal too.
  fate->may_repeat = options_.repeat_interrupted && was_asked_to_stop_ && exit_code != 0;
}

void ApplyAudit::check_value(MessageName name, const Fate& value) {
  if (name.second <= withheld_until_[name.first])
    violate("revoked value", "hands over {}", to_text(name));
  for (const auto& [other_name, other] : fates_) {
    if (other_name > name && other.message.key == value.message.key && other.begun_in)
      violate("old value", "goes back from {} to {}", to_text(other_name), to_text(name));
  }
}

// A cursor knows of the copies that another has run only while the log has them.
void ApplyAudit::check_once(MessageName name, const Fate& order) {
  if (order.begun_in && !order.may_repeat) violate("repeat", "runs {} again", to_text(name));
  const bool has_whole_log = world_.machine(node_).log_limits().retain_bytes == 0;
  for (const auto& [other_name, other] : fates_) {
    if (other_name != name && are_copies(other.message, order.message) && !other.may_repeat &&
        other.begun_in >= (has_whole_log ? 0 : first_process_of_cursor_))
      violate("repeat", "runs {} after its copy {}", to_text(name), to_text(other_name));
  }
}

void ApplyAudit::check_turn(MessageName name, const Fate& order) {
  for (const auto& [other_name, other] : fates_) {
    if (other_name.first != name.first) continue;
    if (other.is_value) {
      if (other_name < name && !is_void(other_name) &&
          !is_handed_over(other_name, other, /*with_success=*/false))
        violate("order", "begins {} before the value {}", to_text(name), to_text(other_name));
      continue;
    }
    const bool has_same_key = !order.message.key.empty() && order.message.key == other.message.key;
    const bool keeps_place = order.is_serial && (options_.serial || !order.may_be_held);
    if (other_name > name && other.begun_in && !other.may_repeat &&
        (has_same_key || (keeps_place && other.is_serial)))
      violate("order", "begins {} after {}", to_text(name), to_text(other_name));
  }
}

void ApplyAudit::check_prerequisites(MessageName name, const Fate& order) {
  for (const auto& [source, seq] : order.message.after) {
    const MessageName awaited(source, seq);
    const Fate* fate = find(awaited);
    if (fate && (fate->is_value ? is_handed_over(awaited, *fate, /*with_success=*/true)
                                : has_succeeded(*fate)))
      continue;
    violate("--after", "begins {} before {} has succeeded", to_text(name), to_text(awaited));
  }
}

bool ApplyAudit::has_expired(const Fate& order) const {
  const uint64_t unix_ms = world_.clock().wall().time_since_epoch() / 1ms;
  return order.message.expires_unix_ms != 0 && order.message.expires_unix_ms <= unix_ms;
}

bool ApplyAudit::has_succeeded(const Fate& order) const {
  return order.succeeded_in || std::ranges::any_of(fates_, [&](const auto& other) {
           return other.second.succeeded_in && are_copies(other.second.message, order.message);
         });
}

bool ApplyAudit::is_handed_over(MessageName name, const Fate& value, bool with_success) const {
  return std::any_of(fates_.lower_bound(name), fates_.end(), [&](const auto& each) {
    const Fate& other = each.second;
    return other.message.key == value.message.key &&
           (with_success ? other.succeeded_in : other.ended_in) == process_;
  });
}

bool ApplyAudit::is_void(MessageName name) const {
  return void_until_.contains(name.first) && name.second <= void_until_.at(name.first);
}

// An order may be passed over only aloud, and only for a cause that is true.
void ApplyAudit::note_said(const std::string& line) {
  world_.clock().trace("apply on n{} says: {}", node_, line);
  std::vector<uint64_t> numbers;
  const auto says = [&](std::string_view pattern) {
    numbers = match_numbers(line, fmt::format("toruscast: {}", pattern)).value_or(numbers);
    return !numbers.empty();
  };
  const auto expect = [&](bool is_true) {
    if (!is_true) violate("false excuse", "says: {}", line);
  };
  if (says("source #'s orders up to seq # are not run")) {
    expect(first_process_of_cursor_ > 0 || was_ever_killed_);
    return name_range(Source(numbers[0]), Seq(1), Seq(numbers[1]));
  }
  if (const auto gap = gap_in(std::string_view(line).substr(line.find(' ') + 1))) {
    expect(options_.accept_gaps || !has_messages(gap->source, gap->first, gap->last));
    return name_range(gap->source, gap->first, gap->last);
  }
  if (says("the order #:# is withheld")) {
    expect(is_void({Source(numbers[0]), Seq(numbers[1])}));
    return name_range(Source(numbers[0]), Seq(numbers[1]), Seq(numbers[1]));
  }
  const bool is_expiry = says("#:# has expired");
  const bool is_crash = !is_expiry && says("the order #:# was interrupted");
  const bool is_copy = numbers.empty() && says("the order #:# is a copy of #:#");
  const bool is_unmet =
      numbers.empty() && says("the order #:# is not run: it was to run after #:#");
  if (numbers.empty() && !says("the order #:# is not run: it has expired")) return;
  Fate* order = find({Source(numbers[0]), Seq(numbers[1])});
  if (!order) return expect(false);
  const Fate* first = is_copy ? find({Source(numbers[2]), Seq(numbers[3])}) : nullptr;
  expect(is_expiry  ? has_expired(*order)
         : is_crash ? was_ever_killed_
         : is_copy  ? first && are_copies(first->message, order->message)
         : is_unmet ? blame({Source(numbers[2]), Seq(numbers[3])})
                    : has_expired(*order));
  order->is_named = true;
}

// Whether a job may fail for that message. An order that is blamed must not begin later either.
bool ApplyAudit::blame(MessageName awaited) {
  Fate* fate = find(awaited);
  if (!fate || fate->is_value) return true;
  fate->is_blamed = true;
  const bool may_be_forgotten = keeps_few_results_ || first_process_of_cursor_ > 0;
  // A crash may have hidden the success, and a copy may have expired or lie in a gap.
  const bool is_known_success = fate->succeeded_in && !fate->is_named;
  return !fate->is_running && (may_be_forgotten || !is_known_success);
}

void ApplyAudit::note_exit_at_gap(const std::string& error) {
  const auto gap = gap_in(error);
  if (gap && !has_messages(gap->source, gap->first, gap->last))
    violate("false gap", "lacks no message, and exits: {}", error);
}

bool ApplyAudit::has_messages(Source source, Seq first, Seq last) const {
  for (Index index(1); const EntryPtr entry = world_.ledger().entry(source, index); ++index) {
    const Header& header = entry->header();
    if (header.count > 0 && header.first_seq <= last && header.next_seq() > first) return true;
  }
  return false;
}

void ApplyAudit::name_range(Source source, Seq first, Seq last) {
  read_ledger();
  if (last > world_.ledger().last_seq(source))
    violate("false excuse", "passes over {}:{}, which does not exist yet", source, last);
  for (auto& [name, fate] : fates_) {
    if (name.first != source || name.second < first || name.second > last) continue;
    fate.is_named = true;
    // One that was to come again is reported with its whole gap.
    fate.owes_result &= !fate.may_repeat;
  }
}

void ApplyAudit::note_report(const request::ReportResult& report) {
  if (report.seq == Seq())
    world_.clock().trace("apply on n{} notes for source {}: {}", node_, report.source,
                         report.error);
  if (report.seq == Seq() || report.outcome == client::ResultGroup::kRunning ||
      report.scope.value != request::ReportResult::kMessage)
    return;
  const MessageName name(report.source, report.seq);
  world_.clock().trace("apply on n{} reports {} with the exit code {}", node_, to_text(name),
                       report.exit_code);
  Fate* fate = find(name);
  if (!fate || (report.outcome == client::ResultGroup::kSucceeded && !has_succeeded(*fate)) ||
      (report.outcome == client::ResultGroup::kExpired && !has_expired(*fate)))
    return violate("false result", "reports the outcome {} for {}", report.outcome, to_text(name));
  fate->owes_result = false;
  // A copy that joins a running order shows only in its result.
  fate->is_named |= std::ranges::any_of(fates_, [&](const auto& other) {
    return other.first != name && other.second.begun_in &&
           are_copies(other.second.message, fate->message);
  });
}

std::string ApplyAudit::unfinished() {
  read_ledger();
  for (const auto& [name, fate] : fates_) {
    const auto describe = [&, &name = name](std::string_view state) {
      return fmt::format("apply on n{} {} {}", node_, state, to_text(name));
    };
    if (fate.is_value) {
      if (!is_void(name) && !is_handed_over(name, fate, /*with_success=*/true))
        return describe("has not handed over the value");
    } else if (fate.is_running || fate.owes_result) {
      return describe("has reported no result of");
    } else if (!fate.is_named && !fate.ended_in &&
               (!fate.begun_in || fate.begun_in >= first_process_of_cursor_)) {
      return describe("has neither run nor named");
    }
  }
  return {};
}

}  // namespace toruscast::lab

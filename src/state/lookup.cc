#include "state/lookup.h"

#include <fmt/ranges.h>

#include "state/revocation.h"

namespace toruscast::state {
namespace {

constexpr std::string_view kIncompleteCopy =
    "the topic's owner may lack keys from before the topic was state, or of a revoked controller";

bool has_retired(const Table& table, std::string_view topic) {
  const auto dropped = table.dropped_topics().find(topic);
  return dropped != table.dropped_topics().end() && dropped->second == kRetired;
}

// A retirement from before the manifest may be long over if it has no last seq, and the topic back.
bool may_go_on_with(const Controller& controller, std::string_view topic) {
  return controller.right(topic) != TopicRight::kNone ||
         (!controller.is_removed() && controller.had_before_manifest(topic, Seq(UINT64_MAX)));
}

auto not_caught_up(const SourceStatus& stream) {
  return fail("this node is {} on source {}, so it may lack a newer message; see its status",
              to_string(stream.state), stream.source);
}

const Controller& controller_of(const Settings& settings, Source source) {
  return *settings.controller(source);
}

// Whether the stream ends in an attacker's stamp that leaves nothing of the topic to hand over. It
// is no use to wait for such a table, and it must not stop the keys of other controllers. Only the
// stamp at the fence has been checked, by `toruscast good-state`, so no earlier one proves
// anything.
bool is_left_unusable(const Controller& controller, const SourceStatus& stream, const Table& table,
                      std::string_view topic) {
  if (controller.is_being_revoked()) return true;
  if (stream.last_entry.index < controller.fence()) return true;
  if (has_unchecked_stamp(controller, table) && !table.is_proven()) return true;
  return controller.fence() > Index() && stream.last_entry.index == controller.fence() &&
         (!table.topics().contains(topic) || !table.is_proven());
}

auto refuse_unusable(const Controller& revoked) {
  if (revoked.is_being_revoked()) {
    return fail(
        "source {} was revoked, and this node withholds all its state until its stream has a "
        "fence; see its status",
        revoked.source);
  }
  return fail(
      "source {} was revoked, and this node has no complete table of this topic from it, so it "
      "hands over none of it. If no node has one, publish the keys again on a clean controller",
      revoked.source);
}

// A controller that has yet to seal an entry with its new right stops no answer, even if it is
// down.
bool may_have_unkept_keys(const Controller& controller, const SourceStatus& stream,
                          const Table& table, std::string_view topic) {
  return stream.delivered > Seq() && !has_retired(table, topic) &&
         controller.could_publish(topic, stream.manifest) &&
         !controller.has_dropped_state(topic, stream.manifest);
}

auto refuse_unkept(const Controller& controller, std::string_view topic) {
  return fail("source {} may publish this topic and does not keep it; {}, or name another source",
              controller.source,
              controller.right(topic) == TopicRight::kState
                  ? "wait until its controller has begun to"
                  : "add it to that controller's state_topics");
}

// The controllers whose word on a topic counts.
struct Authorities {
  std::vector<Source> ready;
  // It may have had any key of the topic, but it was revoked and has left no usable table.
  const Controller* revoked = nullptr;
};

// Whether the answer rests on this controller's stream.
bool is_concerned(const Controller& controller, const Question& question) {
  if (question.is_source_implied && controller.right(question.topic) == TopicRight::kOrdered)
    return true;
  return question.source.value_or(controller.source) == controller.source &&
         may_go_on_with(controller, question.topic);
}

Result<Authorities> authorities(const Question& question, const Status& status,
                                const Settings& settings, const Keeper& keeper) {
  if (status.lacked_manifest) return fail("{}", status.describe_lacked_manifest());
  Authorities found;
  for (const Controller& controller : settings.controllers) {
    const Source source = controller.source;
    if (!is_concerned(controller, question)) continue;
    const SourceStatus* stream = &status.of(source);
    const Table& table = keeper.table(source);
    if (stream->state != State::kReady) return not_caught_up(*stream);
    if (is_left_unusable(controller, *stream, table, question.topic)) {
      found.revoked = &controller;
      continue;
    }
    if (!keeps_topic(controller, table, question.topic)) {
      if (may_have_unkept_keys(controller, *stream, table, question.topic))
        return refuse_unkept(controller, question.topic);
      continue;
    }
    if (!table.is_proven()) {
      return fail("this node lacks part of source {}'s state, and is asking its neighbours",
                  source);
    }
    found.ready.push_back(source);
  }
  if (found.ready.empty() && !found.revoked) {
    if (status.manifest_age > kMaxReadyAge)
      return fail("this node cannot tell whether it has the newest manifest; see its status");
    return fail("no such controller has this topic in its state_topics");
  }
  TRY(ApprovalGate(question.topic, settings, keeper).check_is_sure());
  return found;
}

// Leaves out the sources whose values the gate does not give. If none is left, the verdict says
// whether the key may be denied.
Result<ApprovalVerdict> keep_approved(std::vector<Source>& sources, const Question& question,
                                      const Settings& settings, Keeper& keeper) {
  const ApprovalGate gate(question.topic, settings, keeper, question.tenure);
  ApprovalVerdict verdict = sources.empty() ? gate.check_absence(question.slot) : ApprovalVerdict();
  for (const Source source : std::exchange(sources, {})) {
    if (gate.is_closed()) {
      const Result<Bytes> value = read_value(source, question.topic, question.slot, keeper);
      TRY(value);
      verdict = gate.check_value(source, *decode_value(*value), question.is_for_history);
    } else {
      verdict = gate.check_row(source, question.slot);
    }
    if (verdict.kind == ApprovalVerdict::kNotYet) break;
    if (verdict) sources.push_back(source);
  }
  if (verdict.kind == ApprovalVerdict::kNotYet) return tl::unexpected(verdict.reason);
  return verdict;
}

// Those that have published the key.
Result<std::vector<Source>> publishers(const Question& question, const Authorities& sources,
                                       const Settings& settings, Keeper& keeper) {
  const auto row_of = [&](Source source) -> const Row* {
    const Rows& rows = keeper.table(source).rows();
    const auto row = rows.find(question.slot);
    return row != rows.end() && row->second.topic == question.topic ? &row->second : nullptr;
  };
  // A value that is withheld is no rival, so another controller can replace it at once.
  const auto has_key = [&](Source source) {
    const Row* row = row_of(source);
    return row && !is_withheld(controller_of(settings, source), *row);
  };
  std::vector<Source> found;
  std::ranges::copy_if(sources.ready, std::back_inserter(found), has_key);
  const bool has_value = !found.empty();
  const Result<ApprovalVerdict> approved = keep_approved(found, question, settings, keeper);
  TRY(approved);
  // Whoever asks by a key's name is told why it has no value, and the others get no row.
  if (!found.empty() || !question.wants_certain_absence) return found;
  if (has_value) TRY(*approved);
  if (const auto holder = std::ranges::find_if(sources.ready, row_of);
      holder != sources.ready.end()) {
    const std::string what = fmt::format("its value for that key, seq {}", row_of(*holder)->seq);
    return fail("{}", explain_withholding(controller_of(settings, *holder), what));
  }
  if (sources.revoked) return refuse_unusable(*sources.revoked);
  TRY(*approved);
  if (question.copy_may_lack_keys == true)
    return fail("this node has no such key, but {}. Publish it again", kIncompleteCopy);
  for (const Source source : sources.ready) {
    const Index since = keeper.table(source).topics().find(question.topic)->second;
    if (since <= controller_of(settings, source).fence()) {
      return fail(
          "this node has no such key, but source {} was revoked, and the attacker may have removed "
          "it. Publish it again on a clean controller",
          source);
    }
    if (since <= Index(1) || question.copy_may_lack_keys.has_value()) continue;
    if (has_false_stamp(controller_of(settings, source))) {
      return fail(
          "this node has no such key, but source {} was revoked after a false stamp, so its "
          "successor began empty. Publish it again",
          source);
    }
    return fail(
        "that key has not been published since source {} began to keep the topic, at entry {}. An "
        "earlier "
        "message is not kept: publish it again",
        source, since);
  }
  return found;
}

}  // namespace

bool keeps_topic(const Controller& controller, const Table& table, std::string_view topic) {
  return table.topics().contains(topic) && may_go_on_with(controller, topic) &&
         !controller.has_dropped_state(topic, table.manifest());
}

bool is_in_force(const Controller& controller, const Table& table, std::string_view topic,
                 Index index, Seq seq) {
  return !controller.is_being_revoked() && !is_distrusted(controller, index, seq) &&
         keeps_topic(controller, table, topic) && index >= table.topics().find(topic)->second;
}

Result<std::optional<Found>> look_up(const Question& question, const Status& status,
                                     const Settings& settings, Keeper& keeper) {
  const auto all = authorities(question, status, settings, keeper);
  TRY(all);
  const auto sources = publishers(question, *all, settings, keeper);
  TRY(sources);
  const Slot slot = question.slot;
  if (sources->empty()) return std::nullopt;
  if (sources->size() > 1) {
    return fail(
        "sources {} have each published this key, and there is no order between them; "
        "name one",
        fmt::join(*sources, ", "));
  }
  auto value = read_value(sources->front(), question.topic, slot, keeper);
  TRY(value);
  return Found{sources->front(), std::move(*value)};
}

Result<Bytes> read_value(Source source, std::string_view topic, const Slot& slot, Keeper& keeper) {
  auto value = keeper.read(source, slot);
  if (!value) return fail("this node lacks that key's message, and is asking its neighbours");
  // Within the fault budget this cannot fail. Past it, a row may name the value of any other row.
  const std::optional<Value> decoded = decode_value(*value);
  if (!decoded || decoded->message.topic != topic || slot_of(topic, decoded->message.key) != slot) {
    return fail("source {} has put another key's message under this key, so it is compromised",
                source);
  }
  return std::move(*value);
}

Result<WholeTopic> find_whole_topic(const Question& question, const Status& status,
                                    const Settings& settings, const Keeper& keeper) {
  const auto all = authorities(question, status, settings, keeper);
  TRY(all);
  if (all->revoked) return refuse_unusable(*all->revoked);
  WholeTopic whole{all->ready};
  if (question.copy_may_lack_keys == true) whole.warning = kIncompleteCopy;
  for (const Source source : all->ready) {
    const Index since = keeper.table(source).topics().find(question.topic)->second;
    if (since <= controller_of(settings, source).fence()) {
      whole.warning =
          fmt::format("source {} was revoked, and the attacker may have removed keys", source);
      break;
    }
    if (since <= Index(1) || question.copy_may_lack_keys.has_value()) continue;
    whole.warning = fmt::format(
        "source {} began to keep the topic at entry {}, and has no key that was last published "
        "before",
        source, since);
  }
  return whole;
}

std::optional<Source> only_source_of(const Question& question, const Settings& settings) {
  const bool is_plain = !question.is_source_implied &&
                        !settings.approved_topics.find(question.topic, settings.manifest);
  return is_plain ? question.source : std::nullopt;
}

Duration age_of_answer(const Question& question, const Status& status, const Settings& settings) {
  Duration age = status.manifest_age;
  for (const Controller& controller : settings.controllers) {
    if (is_concerned(controller, question) || may_have_ranks(controller, question.topic, settings))
      age = std::max(age, status.of(controller.source).age);
  }
  return age;
}

// A refusal makes `apply` wait for the whole topic, and hold the source's orders. So withheld keys
// are only left out, and an unusable table is refused only if no other controller has the topic.
Result<std::vector<std::pair<Seq, Slot>>> list_keys(const KeyRange& range, const Status& status,
                                                    const Settings& settings,
                                                    const Keeper& keeper) {
  const bool is_shared = std::ranges::any_of(settings.controllers, [&](const Controller& other) {
    return other.source != range.source && other.may_publish(range.topic);
  });
  const auto found =
      authorities({.topic = range.topic, .source = range.source}, status, settings, keeper);
  TRY(found);
  if (found->revoked && !is_shared) return refuse_unusable(*found->revoked);
  if (found->revoked) return {};
  const Controller& controller = controller_of(settings, range.source);
  const Table& table = keeper.table(range.source);
  return changed_in_force(controller, table, range.topic, range.after, range.count);
}

}  // namespace toruscast::state

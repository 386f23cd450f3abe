#include "state/lookup.h"

#include <fmt/ranges.h>

namespace toruscast::state {
namespace {

bool has_retired(const Table& table, std::string_view topic) {
  const auto dropped = table.dropped_topics().find(topic);
  return dropped != table.dropped_topics().end() && dropped->second == kRetired;
}

// The controllers whose word on the topic counts, if this node has all of it.
Result<std::vector<Source>> authorities(const Question& question, const Status& status,
                                        const Settings& settings, const Keeper& keeper) {
  if (status.paused) return fail("this node has been paused, and is catching up");
  std::vector<Source> sources;
  for (const Controller& controller : settings.controllers) {
    const Source source = controller.source;
    if (question.source.value_or(source) != source || !controller.may_publish(question.topic)) {
      continue;
    }
    const auto stream = std::ranges::find(status.sources, source, &SourceStatus::source);
    if (stream->state != State::kReady) {
      return fail("this node is {} on source {}, so it may lack a newer message; see its status",
                  to_string(stream->state), source);
    }
    const Table& table = keeper.table(source);
    if (!table.topics().contains(question.topic)) {
      if (stream->delivered == Seq() || has_retired(table, question.topic)) continue;
      return fail(
          "source {} may publish this topic and does not keep it; add it to that controller's "
          "state_topics, or name another source",
          source);
    }
    if (!table.is_proven()) {
      return fail("this node lacks part of source {}'s state, and is asking its neighbours",
                  source);
    }
    sources.push_back(source);
  }
  if (sources.empty()) return fail("no such controller has this topic in its state_topics");
  return sources;
}

}  // namespace

Result<std::optional<Found>> look_up(const Question& question, const Status& status,
                                     const Settings& settings, Keeper& keeper) {
  auto sources = authorities(question, status, settings, keeper);
  TRY(sources);
  const Slot slot = question.slot;
  const auto lacks_key = [&](Source source) {
    const Rows& rows = keeper.table(source).rows();
    const auto row = rows.find(slot);
    return row == rows.end() || row->second.topic != question.topic;
  };
  std::erase_if(*sources, lacks_key);
  if (sources->empty()) return std::nullopt;
  if (sources->size() > 1) {
    return fail(
        "sources {} have each published this key, and there is no order between them; "
        "name one",
        fmt::join(*sources, ", "));
  }
  auto value = keeper.read(sources->front(), slot);
  if (!value) return fail("this node lacks that key's message, and is asking its neighbours");
  // Within the fault budget this cannot fail. Past it, a row may name the value of any other row.
  const std::optional<Value> decoded = decode_value(*value);
  if (!decoded || decoded->message.topic != question.topic ||
      slot_of(question.topic, decoded->message.key) != slot) {
    return fail("source {} has put another key's message under this key, so it is compromised",
                sources->front());
  }
  return Found{sources->front(), std::move(*value)};
}

Result<const Table*> current_table(std::string_view topic, Source source, const Status& status,
                                   const Settings& settings, const Keeper& keeper) {
  TRY(authorities({.topic = topic, .source = source}, status, settings, keeper));
  return &keeper.table(source);
}

}  // namespace toruscast::state

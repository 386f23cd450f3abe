// The answers to `toruscast get` and `toruscast apply`.
#pragma once

#include "broadcast/status.h"
#include "state/approval_gate.h"

namespace toruscast::state {

struct Question {
  std::string_view topic;
  Slot slot{};
  std::optional<Source> source;  // by default, whichever controller has published the key
  // Whether an empty answer is taken to mean that the key was never published, and not just that
  // the table has no row for it.
  bool wants_certain_absence = false;
  // Set if the source's keys are a copy of an earlier owner's. It then does not matter since when
  // the source itself has kept the topic.
  std::optional<bool> copy_may_lack_keys{};
  // Set if `source` is the topic's owner, and the client has named none. The answer then also rests
  // on the controllers that may publish the topic without keeping it.
  bool is_source_implied = false;
  // A rollout's copy may be older than the key's value, since it is not going to be tried.
  bool is_for_history = false;
  std::optional<Tenure> tenure{};  // if the topic has standbys
};

struct Found {
  Source source;
  Bytes value;  // encoded
};

// Whether the table's keys of the topic are in force. The manifest ends that at once, even if the
// controller is not there to drop them.
bool keeps_topic(const Controller& controller, const Table& table, std::string_view topic);

// Whether a message from the log may be offered as a value that its key has had. It may not if a
// revocation withholds it, or if its topic has been dropped since.
bool is_in_force(const Controller& controller, const Table& table, std::string_view topic,
                 Index index, Seq seq);

// Nothing if the key has not been published. An error whenever this node cannot be sure.
Result<std::optional<Found>> look_up(const Question& question, const Status& status,
                                     const Settings& settings, Keeper& keeper);

// The encoded value of a row.
Result<Bytes> read_value(Source source, std::string_view topic, const Slot& slot, Keeper& keeper);

struct WholeTopic {
  std::vector<Source> sources;
  std::string warning;  // why a key that their tables lack may yet have been published; or empty
};

// The tables that hold all keys of the question's topic, if the node is sure of that.
Result<WholeTopic> find_whole_topic(const Question& question, const Status& status,
                                    const Settings& settings, const Keeper& keeper);

// The source whose status is all that these functions need for the question, if there is one.
std::optional<Source> only_source_of(const Question& question, const Settings& settings);

// How long ago the answer that look_up() has given was certainly the newest.
Duration age_of_answer(const Question& question, const Status& status, const Settings& settings);

// Asks for up to `count` keys of a source's topic whose newest seq is above `after`.
struct KeyRange {
  std::string_view topic;
  Source source;
  Seq after;
  size_t count = 0;
};

// With the lowest seq first, if the node is as sure of them as look_up() must be. Keys that are
// withheld after a revocation are left out.
Result<std::vector<std::pair<Seq, Slot>>> list_keys(const KeyRange& range, const Status& status,
                                                    const Settings& settings, const Keeper& keeper);

}  // namespace toruscast::state

// Tells a controller when to stop waiting for its own messages to settle.
#pragma once

#include "assembly/assembly.h"

namespace toruscast {

class SettleWatch {
 public:
  // The assembly must outlive it.
  explicit SettleWatch(Assembly& assembly) : assembly_(assembly) {}

  // Call it after each step of the assembly.
  void step(Time now);
  void note_admitted(Seq seq) { run_.admitted = std::max(run_.admitted, seq); }

  // Why a message that the neighbours have is not worth waiting for any longer, if it is not. That
  // is so once no quorum has been heard for `patience`, or the stream has stopped settling.
  std::optional<std::string_view> obstacle(Duration patience, Time now) const;
  // Whether the logs have trimmed the message while nothing settled. The sentinels then skip it, so
  // that the stream settles past a message which they have never had.
  bool was_trimmed_unsettled(Seq seq) const;

 private:
  // What is known since this node began to run as its present source.
  struct Run {
    std::optional<Source> source;
    Seq admitted{};
    Seq committed{};
    Seq settled{};        // at the last step of an outage
    Time committed_at{};  // when that last rose, or nothing was left to commit
    // The quorum's word is not saved, so older messages may have settled without this run's
    // knowing.
    std::optional<Seq> began_after{};
    std::optional<Seq> outage_until{};  // an outage ends once this has settled
    Index trimmed_elsewhere{};          // the last such entry whose seq has been looked up
  };

  void watch_trims(Source source, Time now);
  Seq last_trimmed(Source source, Seq after);

  Assembly& assembly_;
  Run run_;
  Time stepped_at_;
  // When this controller was last paused or cut off from its neighbours. The sentinels' silence
  // counts only from then.
  Time away_at_;
};

}  // namespace toruscast

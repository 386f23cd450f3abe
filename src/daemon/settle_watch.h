// Tells a controller when to stop waiting for its own messages to settle.
#pragma once

#include <deque>

#include "assembly/assembly.h"
#include "consensus/settle_note_writer.h"

namespace toruscast {

class SettleWatch final : public SettleNoteWriter {
 public:
  // The assembly must outlive it.
  explicit SettleWatch(Assembly& assembly) : assembly_(assembly) {}

  // Call it after each step of the assembly.
  void step(Time now);
  void note_admitted(Seq seq) { run_.admitted = std::max(run_.admitted, seq); }

  // Why a message that the neighbours have is not worth waiting for any longer, if it is not. That
  // is so once no quorum has been heard for `patience`, or the stream has stopped settling, or
  // settles far behind.
  std::optional<std::string_view> obstacle(Duration patience, Time now) const;
  // Whether the logs have trimmed the message while nothing settled. The sentinels then skip it, so
  // that the stream settles past a message which they have never had.
  bool was_trimmed_unsettled(Seq seq) const;
  // While this holds, a read from the disk may yet turn that answer to true.
  bool is_looking_for_trim(Seq seq) const { return run_.is_looking && seq > run_.accounted; }

  void resume(const Header* last) override;
  SettleNote note_for(const Header& next) const override;

 private:
  // What is known since this node began to run as its present source.
  struct Run {
    std::optional<Source> source;
    Seq admitted{};
    Seq committed{};
    std::deque<std::pair<Time, Seq>> recently_committed{};  // a sample a second, oldest first
    Seq overdue{};        // what was committed before the oldest of those
    Time committed_at{};  // when that last rose, or nothing was left to commit
    bool has_resumed = false;
    // Each message up to here has been seen to settle, in this run or an earlier one, or is among
    // the UnsettledTrims.
    Seq accounted{};
    // A later message up to here joins those if it is trimmed. It was sent in an outage, or an
    // earlier run did not see it settle.
    Seq watched{};
    bool is_looking = false;
    Index trimmed_elsewhere{};  // the last such entry whose seq has been looked up
  };

  void begin_run(std::optional<Source> source);
  void watch_trims(Source source, Time now);
  std::optional<Seq> last_trimmed(Source source, Seq after);

  Assembly& assembly_;
  Run run_;
  Time stepped_at_;
  // When this controller was last paused or cut off from its neighbours. The sentinels' silence
  // counts only from then.
  Time away_at_;
};

}  // namespace toruscast

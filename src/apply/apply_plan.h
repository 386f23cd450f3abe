// Which orders are due to a cursor, and when a topic's state may follow them.
#pragma once

#include "apply/apply.h"
#include "apply/cursor_file.h"
#include "apply/revocation_check.h"
#include "wire/apply_frames.h"
#include "wire/key_requests.h"

namespace toruscast::cli {

// The rule is that every order after the cursor is due, whatever has become of its topic since, and
// that state comes from the node's table, never from the log. This class holds the rest: where a
// new cursor begins, what a gap may have taken, and when a source's last orders on a topic are
// over. It does no I/O.
class ApplyPlan {
 public:
  ApplyPlan(const ApplyOptions& options, CursorFile& cursor) : options_(options), cursor_(cursor) {}

  // Takes the node's answer to DescribeTopics. `is_same_daemon` as gave the last one.
  void renew(reply::Streams description, bool is_same_daemon);
  const std::vector<StreamDescription>& streams() const { return description_.streams; }
  bool knows(Source source) const;
  const StreamDescription& stream(Source source) const;
  // With --source, that of another controller is kNone once its last orders are over.
  const TopicRole& role(const StreamDescription& stream, const std::string& topic) const;
  bool has_any_role(const StreamDescription& stream) const;

  // Gives the cursor a place in a source that it has not begun, if the node knows enough for that.
  void begin(const StreamDescription& stream);
  // For a stream that is known to be the cursor's: records which orders are over, and moves the
  // cursor to the end if no order can lie before that.
  void catch_up(const StreamDescription& stream);
  // The log has a value of the topic at this seq, so the source's last orders on it lie before.
  void note_value(Source source, const std::string& topic, Seq seq);
  // For a stream that may not be the cursor's: whether to pass over it could lose an order.
  bool follows_orders(const StreamDescription& stream) const;

  // Whether the cursor has passed over orders of the source without having read their ids.
  bool has_unread_ids(const StreamDescription& stream) const;
  // Whether the cursor knows the id of every order that it has passed over, or is going to. Until
  // then, any order with an id may be a copy of one that this host has run.
  // A stream that has stalled counts if the node has all that is settled of it.
  bool knows_all_ids() const;
  // For a stream that the cursor is to begin at the present, and that is not ready. Returns true
  // when it has just turned out to be stalled.
  bool note_unready(const StreamDescription& stream, Time now);

  bool is_due(Source source, Seq seq, const std::string& topic) const;
  enum class Loss {
    kNone,
    kOldOrders,  // perhaps orders of a topic that has since become state, which must not wait
    kOrders,
  };
  Loss loss_in_gap(const StreamDescription& stream, Seq first, Seq last) const;

  // Null unless the topic has standbys. Only its owner's keys are then taken.
  const TopicOwner* owner(const std::string& topic) const { return description_.owner_of(topic); }
  // Whether the source is known to be a standby that has never owned the topic.
  bool has_never_owned(const std::string& topic, Source source) const;
  // Whether the topic's owner has inherited that value of the source, unless its key has changed.
  bool is_inherited(const std::string& topic, Source source, const HeldValue& value) const;
  // The source's latest fence, if it has kept the topic since before that.
  std::optional<Index> fence(Source source, const std::string& topic) const;
  // The seqs among which a revocation withholds values of the topic.
  std::vector<WithheldValues> withheld(Source source, const std::string& topic) const;
  bool may_be_withheld(Source source, Seq seq, bool only_if_certain = false) const;
  RevocationStep revocation(Source source) const { return revocation_step(description_, source); }
  // Whether the node's description shows that the value has gone with its topic, or that a
  // revocation withholds it or is bound to. `value.kept_from` is 0 if that is not known. The node
  // has given the value while `given_under` was the source's latest fence.
  bool is_void(const std::string& topic, Source source, const HeldValue& value,
               Index given_under) const;
  bool takes_state(const StreamDescription& stream, const std::string& topic) const;
  // Whether the node has too little of the stream to tell if the source keeps the topic.
  bool is_undecided(const StreamDescription& stream, const std::string& topic) const;
  // Whether new orders on the topic are still to be expected of the source.
  bool sends_orders(const StreamDescription& stream, const std::string& topic) const;
  // Whether orders from before a topic became state, or was retired, have yet to finish. The
  // topic's state waits for those, so that it has the last word.
  bool has_last_orders(const std::string& topic) const;
  // Whether one of those has been read. Otherwise there may turn out to be none, as when the
  // successor of a revoked controller has begun to keep the topic anew.
  bool has_last_order_in_hand(const std::string& topic) const;

 private:
  bool is_excluded(Source source) const {
    return options_.source && *options_.source != source.value;
  }
  Place place_of_new_source() const;
  const StreamDescription* chosen() const;
  bool chosen_keeps(const std::string& topic) const;
  bool is_state_anywhere(const std::string& topic) const;
  // The source sends no more orders on the topic that count, but the cursor may have some to come.
  bool is_ending(const StreamDescription& stream, const std::string& topic) const;
  bool has_ended(const StreamDescription& stream, const std::string& topic) const;
  void update_exclusive(const std::string& topic);

  struct Unready {
    Seq delivered;
    Time since;  // when it had first delivered that much
    bool is_stalled = false;
  };

  const ApplyOptions& options_;
  CursorFile& cursor_;
  reply::Streams description_;
  // Where the stream stood when a topic was first seen to be ending. Its last orders lie before.
  std::map<std::pair<Source, std::string>, NoOrders> ends_;
  std::map<Source, Unready> unready_;
  std::map<Source, NoOrders> last_seen_;  // where each stream stood at the last catch_up()
};

// A renumbering has found the controller removed, so all its messages are past. No receipt says
// where they end, so a node may call the stream ready before it has any of them.
inline bool is_of_the_past(const StreamDescription& stream) {
  return stream.is_configured && stream.earlier_epoch_end >= Seq(INT64_MAX);
}

// Says on standard error which of the topics no controller has. Fails if that is all of them.
Result<> check_topics(const std::vector<std::string>& topics, const reply::Streams& description);

}  // namespace toruscast::cli

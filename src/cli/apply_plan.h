// What `toruscast apply` does with each source's messages on each topic, as of one status.
#pragma once

#include "cli/bookmark.h"
#include "cli/commands.h"
#include "cli/node_status.h"

namespace toruscast::cli {

enum class ApplyMode {
  kOrdered,  // every message is handed over, in order
  // The topic has become state or is retired, and the cursor has yet to pass its last orders.
  kLastOrders,
  kState,    // the source keeps the topic as state, so only the newest messages count
  kIgnored,  // the topic is state, and this source may not publish it or --source names another
  kUnknown,  // the node has too little of this stream, or of another publisher's, to tell
};

class ApplyPlan {
 public:
  // Asks the node, and throws if it does not answer.
  ApplyPlan(const ApplyOptions& options, const Bookmark& cursor);

  // The last seq in the node's log, for each configured source.
  const std::map<Source, Seq>& delivered() const { return delivered_; }
  const EntryId& last_entry(Source source) const { return last_entries_.at(source); }
  bool is_ready(Source source) const { return ready_.contains(source); }
  ApplyMode mode(Source source, const std::string& topic) const;
  // Whether a source may have keys of the topic, although the node's config does not say so.
  bool has_unknown_publisher(const std::string& topic) const {
    return topics_.at(topic).has_unknown_publisher;
  }
  // Whether the source has dropped the topic's state since it sent this message.
  bool is_dropped_state(Source source, const std::string& topic, Seq seq) const;
  // Whether a topic is kUnknown for want of this source's own stream.
  bool lacks_stream(Source source) const {
    return lacking_.contains(source) && has_mode(source, ApplyMode::kUnknown);
  }
  // Whether any of the topics has this mode for the source.
  bool has_mode(Source source, ApplyMode mode) const;
  // Whether this message of the source would be handed over in order, on the topic or on any.
  bool is_ordered(Source source, Seq seq, const std::string& topic) const;
  bool has_orders_from(Source source, Seq seq) const;
  // Whether the cursor must miss none of the source's next messages for this topic's sake. That is
  // not so if it only looks for orders that a source may have sent since it was barred.
  bool follows_in_order(Source source, const std::string& topic, const Bookmark& cursor) const;
  // Records in the cursor which sources there are, and how the topics of a new one are to begin.
  void note_sources(Bookmark& cursor) const;
  // Records in the cursor on which topics the source's messages are orders.
  void note_ordered_topics(Source source, Bookmark& cursor) const;

 private:
  struct Topic {
    std::map<Source, ApplyMode> publishers;
    std::map<Source, Seq> state_until;   // for those that no longer keep it
    std::map<Source, Index> kept_from;   // for those that keep it
    std::map<Source, Seq> orders_until;  // for those with kLastOrders
    std::set<Source> retired_by;
    bool has_unknown_publisher = false;
    // The node may learn of a retirement before the controller does, and a topic may be given back
    // and retired again unseen. So a cursor takes orders for as long as the node does. State does
    // not wait for those.
    std::map<Source, Seq> accepted_until;
    ApplyMode others = ApplyMode::kOrdered;  // their streams may have messages of a retired topic
  };

  void take_state_only_from(Source chosen, const Bookmark& cursor);
  void find_last_orders(const std::string& socket, const Bookmark& cursor);
  void end_orders_at_present(Source source, const std::string& name, const Bookmark& cursor);

  std::map<Source, Seq> delivered_;
  std::map<Source, EntryId> last_entries_;
  std::set<Source> ready_;
  std::set<Source> lacking_;
  std::map<std::string, Topic> topics_;
};

}  // namespace toruscast::cli

// What a controller's neighbour does for it: it is the controller's memory.
#pragma once

#include <deque>

#include "broadcast/stream.h"

namespace toruscast {

// An entry enters a tree only after the tree's first node has it on disk. So whatever is delivered
// anywhere is on the disks of enough neighbours for the controller to find it again, whatever has
// happened to its own. See docs/protocol.md for the argument.
class Acceptor {
 public:
  Acceptor(Context& context, Stream& stream, Port port);

  void link_up();
  void link_down();
  void receive(const Bid& bid);
  void receive(const Prepare& prepare);
  void receive(const Fetch& fetch);
  void receive(const Lead& lead);
  void receive(const Accept& stage);

  // Before the stream decides: turns what has reached the disk into votes.
  void cast_votes();
  // After it has: stages what now follows its chain, and answers the controller.
  void step();
  // Whether cast_votes() has something to do right now.
  bool has_votes() const { return !unsynced_.empty() && unsynced_.front().lsn <= store_.durable(); }

 private:
  struct Unsynced {
    Lsn lsn;
    EntryPtr entry;
    bool is_vote;
  };
  struct Answer {
    Lsn lsn;
    uint64_t nonce;
    bool granted;
  };

  struct Held {
    size_t entries = 0;
    size_t bytes = 0;
  };

  EntryPtr tip() const;
  Incarnation promised() const;
  bool take_request();
  void note(const Bid& bid);
  void promise(const Prepare& prepare);
  bool make_room_for(const Entry& entry);
  bool try_to_stage(const EntryPtr& entry);
  void await_disk(const EntryPtr& entry, bool is_vote);
  void send_noted();
  void send_promise();
  void send_fetched();

  Context& context_;
  Store& store_;
  Stream& stream_;
  const Source source_;
  const Port port_;

  std::deque<Unsynced> unsynced_;
  std::optional<Held> held_;  // until the next step
  TokenBucket requests_;

  // These last as long as the link.
  std::optional<Lead> leader_;
  std::deque<EntryPtr> waiting_;  // for the entries before them to be decided
  std::optional<Bid> bid_;
  std::optional<Prepare> prepare_;
  std::optional<Lsn> noted_;  // of a bid that is yet to be answered
  std::optional<Answer> answer_;
  std::optional<Fetch> fetch_;
  EntryPtr awaited_tip_;
  std::optional<Accepted> staged_;  // to be sent
};

}  // namespace toruscast

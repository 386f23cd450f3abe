// Keeps a refusal true of the earlier tries that other connections hold, and that are yet to be
// read. See journal/bugs/refused-and-delivered.md.
#pragma once

#include <deque>
#include <map>

#include "wire/entry.h"

namespace toruscast {

// A later try is judged anew, since its caller may have mended the cause. So a refusal binds only
// the connections that had unread input then, and only until they have none.
class RefusedIds {
 public:
  using Client = const void*;
  static constexpr size_t kMaxRefusals = 1024;

  // The client has been told that this message is never delivered.
  void note(Client client, const MessageView& message);
  // Whether this try may have been sent before another connection's was refused.
  bool binds(Client client, const MessageView& message) const;

  // While this is false, nothing need be reviewed.
  bool has_any() const { return !refusals_.empty(); }
  // Whether review() must be told about this client.
  bool concerns(Client client) const { return reviewed_ < count_ || bound_.contains(client); }
  // At the end of each turn, with those of the clients concerned that have unread input. While
  // `has_callers`, connections that are yet to be accepted may have some too.
  void review(const std::vector<Client>& with_input, bool has_callers);

 private:
  struct Refused {
    ShortDigest id;
    uint64_t content_hash;
    Client client;
  };

  std::deque<Refused> refusals_;  // the latest of `count_`
  uint64_t count_ = 0;
  uint64_t reviewed_ = 0;
  std::map<Client, uint64_t> bound_;  // by the refusals after so many
};

}  // namespace toruscast

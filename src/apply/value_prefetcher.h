// Lets the waits for several keys' values overlap.
#pragma once

#include <list>

#include "apply/revocation_check.h"
#include "client/state_keys.h"

namespace toruscast::cli {

// An answer takes a turn of the daemon, and a new value also has to settle. While one question
// waits, this asks those of the keys whose turns come next. A node that answers at once is never
// asked ahead. An answer that has come early is used only if it is recent, and if neither its key
// nor any revocation has changed since. See journal/bugs/apply-fell-behind-its-node.md.
class ValuePrefetcher {
 public:
  // So many keys are asked for during one wait.
  static constexpr size_t kKeysAhead = 7;
  using Questions = std::vector<client::SlotQuestion>;

  ValuePrefetcher(std::string socket, RevocationCheck& revocation_check)
      : socket_(std::move(socket)), revocation_check_(revocation_check) {}

  // Throws client::Error if the node refuses or does not answer.
  client::SlotAnswer get(const client::SlotQuestion& question,
                         const std::function<Questions()>& upcoming);
  // The key has changed, so an answer that is under way may be for its former value.
  void forget(const Digest& slot);
  void forget_all() { pending_.clear(); }
  void drop_old_answers();

 private:
  struct Pending {
    client::SlotQuestion question;
    client::Connection connection;
    uint64_t revocations;  // RevocationCheck::changes() when it was asked
    Time unanswered_at;    // The answer is no older than this.
  };

  void ask_ahead(const Questions& questions);
  std::optional<client::Connection> take(const client::SlotQuestion& question);

  const std::string socket_;
  RevocationCheck& revocation_check_;
  std::list<Pending> pending_;
};

}  // namespace toruscast::cli

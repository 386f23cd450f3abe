// Tells a cursor of `toruscast apply` that has come back from a backup from one that is current.
#pragma once

#include <map>
#include <set>

#include "broadcast/settings.h"
#include "ports/links.h"
#include "results/frames.h"

namespace toruscast::results {

// Nothing on a restored host shows that it went on after the backup, so its neighbours remember for
// it. A cursor's version rises with each order that has run, and is reported only once it is on
// disk. A cursor whose version is lower than a reported one is therefore an old copy. All of this
// is in memory: a neighbour that restarts is told again.
class CursorVersions {
 public:
  static size_t most_bytes(const Settings& settings);

  CursorVersions(const Settings& settings, Links& links);

  // Takes the version of one of this node's cursors, and returns the highest that it is known to
  // have had. The neighbours' word counts only as far as more of them agree than may be lying.
  uint64_t report(const Digest& name, uint64_t version);
  // Some neighbours remember a higher version, and with those not yet heard they could be believed.
  bool is_in_doubt(const Digest& name) const;

  bool receive(Port port, const CursorReport& frame);
  void link_up(Port port);
  void link_down(Port port) { neighbours_[port.value].is_up = false; }
  void send();

 private:
  // The versions of the cursors that have changed last.
  class Table {
   public:
    bool raise(const Digest& name, uint64_t version);
    uint64_t version_of(const Digest& name) const;
    std::vector<std::pair<Digest, uint64_t>> changed_after(uint64_t change) const;
    uint64_t last_change() const { return last_change_; }

   private:
    struct Row {
      uint64_t version = 0;
      uint64_t change = 0;
    };
    std::map<Digest, Row> rows_;
    uint64_t last_change_ = 0;
  };

  struct Neighbour {
    Table its_cursors;
    Table my_cursors;  // as it remembers them
    bool is_up = false;
    bool is_heard = false;
    bool is_owed_a_report = false;  // even an empty one, so that it can count this node as heard
    bool is_reminded = false;       // of its own cursors, on this connection
    uint64_t sent_change = 0;       // of `own_`
  };

  Links& links_;
  size_t fault_budget_;
  Table own_;
  std::vector<Neighbour> neighbours_;  // by port
};

}  // namespace toruscast::results

#pragma once

#include "base/source_map.h"
#include "daemon/client_socket.h"
#include "daemon/core.h"

namespace toruscast {

// One subscription. It is only cursors into the log, so one that is not read holds nothing back,
// and misses nothing that the log still keeps.
class Subscription {
 public:
  Subscription(const request::Subscribe& request, const Core& core);

  bool may_have_more(const Core& core) const { return ended_at_version_ != core.log_version(); }
  // Queues the messages of the next entry, if there is one. Returns its uncompressed size.
  size_t queue_next_entry(const Core& core, ClientSocket& socket);

 private:
  struct Position {
    Seq next;
    uint64_t gap = 0;  // not yet shown, because no message has followed
    bool is_behind = false;
  };

  void find_sources_with_news(const Core& core);
  bool wants(std::string_view topic) const;

  SourceMap<Position> positions_;
  // The positions that are short of what the log has delivered. Only these are worth a search.
  std::vector<Cursor> behind_;
  uint64_t behind_at_version_ = 0;
  std::vector<std::string> topics_;
  bool with_data_;
  uint64_t ended_at_version_ = 0;
};

}  // namespace toruscast

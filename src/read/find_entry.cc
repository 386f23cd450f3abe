#include "read/find_entry.h"

namespace toruscast::read {

bool answer_find_entry(const request::FindEntry& request, const Parts& parts, ReplySink& replies) {
  const Cursor cursor{request.source, request.seq};
  const NextEntry found = request.index > Index()
                              ? parts.log.try_read_from(request.source, request.index)
                              : parts.log.try_read_next({&cursor, 1});
  if (found.waits_for_disk) return false;
  if (!found.entry) {
    replies.queue(reply::Done{});
    return true;
  }
  const Header& header = found.entry->header();
  reply::FoundEntry reply{header.index, header.first_seq, found.entry->digest(), header.previous};
  for (const auto& [topic, since] : state::decode_stamp(found.entry->stamp()).topics)
    reply.state_topics.push_back(topic);
  replies.queue(reply);
  return true;
}

}  // namespace toruscast::read

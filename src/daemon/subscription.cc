#include "daemon/subscription.h"

#include <algorithm>
#include <set>

namespace toruscast {
namespace {

// The log may hold a retired controller's stream, and nothing yet of a new one's.
std::set<Source> all_sources(const Core& core) {
  const std::vector<Source> logged = core.log().sources();
  std::set<Source> sources(logged.begin(), logged.end());
  for (const Controller& controller : core.settings().controllers)
    sources.insert(controller.source);
  return sources;
}

}  // namespace

Subscription::Subscription(const request::Subscribe& request, const Core& core)
    : topics_(request.topics.begin(), request.topics.end()), with_data_(request.with_data) {
  for (const Source source : all_sources(core)) {
    Seq after = request.from_start ? Seq(0) : core.log().delivered(source);
    for (const auto& [named, seq] : request.after) {
      if (named == source) after = std::min(seq, Seq(UINT64_MAX - 1));
    }
    cursors_.push_back({source, after + 1});
  }
  gaps_.resize(cursors_.size());
}

size_t Subscription::queue_next_entry(const Core& core, ClientSocket& socket) {
  const EntryPtr entry = core.log().read_next(cursors_);
  if (!entry) {
    ended_at_version_ = core.log_version();
    return 0;
  }
  const auto cursor = std::ranges::find(cursors_, entry->source(), &Cursor::source);
  uint64_t& gap = gaps_[cursor - cursors_.begin()];
  Seq seq = entry->header().first_seq;
  if (seq > cursor->next) gap += seq - cursor->next;

  Bytes scratch;
  for (StoredMessage& message : entry->messages()) {
    if (seq >= cursor->next && wants(message.topic)) {
      if (!with_data_) message.data = {};
      socket.queue(
          reply::Delivery{.source = cursor->source,
                          .seq = seq,
                          .gap = std::exchange(gap, 0),
                          .durable_unix_ns = core.delivery_times().unix_ns(cursor->source, seq),
                          .message = decompress(message, scratch)});
    }
    ++seq;
  }
  cursor->next = std::max(cursor->next, seq);
  return entry->uncompressed_size();
}

bool Subscription::wants(std::string_view topic) const {
  return topics_.empty() || std::ranges::find(topics_, topic) != topics_.end();
}

}  // namespace toruscast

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
    positions_[source].next = after + 1;
  }
}

size_t Subscription::queue_next_entry(const Core& core, ClientSocket& socket) {
  find_sources_with_news(core);
  const EntryPtr entry = core.log().read_next(behind_);
  if (!entry) {
    ended_at_version_ = core.log_version();
    return 0;
  }
  const auto cursor = std::ranges::find(behind_, entry->source(), &Cursor::source);
  Position& position = positions_[entry->source()];
  Seq seq = entry->header().first_seq;
  if (seq > cursor->next) position.gap += seq - cursor->next;

  Bytes scratch;
  for (StoredMessage message : entry->messages()) {
    if (seq >= cursor->next && wants(message.topic)) {
      if (!with_data_) message.data = {};
      socket.queue(
          reply::Delivery{.source = cursor->source,
                          .seq = seq,
                          .gap = std::exchange(position.gap, 0),
                          .durable_unix_ns = core.delivery_times().unix_ns(cursor->source, seq),
                          .message = decompress(message, scratch)});
    }
    ++seq;
  }
  position.next = cursor->next = std::max(cursor->next, seq);
  position.is_behind = position.next <= core.log().delivered(entry->source());
  if (!position.is_behind) behind_.erase(cursor);
  return entry->uncompressed_size();
}

void Subscription::find_sources_with_news(const Core& core) {
  const auto look_at = [&](Source source, Position& position) {
    if (position.is_behind || position.next > core.log().delivered(source)) return;
    position.is_behind = true;
    behind_.push_back({source, position.next});
  };
  const uint64_t commits = core.log_version() - behind_at_version_;
  behind_at_version_ = core.log_version();
  if (commits == 1) {
    for (const Source source : core.log().last_delivery().sources) {
      if (positions_.find(source)) look_at(source, positions_[source]);
    }
  } else if (commits > 1) {
    for (auto& [source, position] : positions_) look_at(source, position);
  }
}

bool Subscription::wants(std::string_view topic) const {
  return topics_.empty() || std::ranges::find(topics_, topic) != topics_.end();
}

}  // namespace toruscast

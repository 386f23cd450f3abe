#include "daemon/get_request.h"

namespace toruscast {
namespace {

state::Question to_question(const Request& request) {
  if (const auto* get = std::get_if<request::GetSlot>(&request)) {
    return {get->topic, get->slot, get->source};
  }
  const auto& get = std::get<request::Get>(request);
  return {get.topic, state::slot_of(get.topic, get.key),
          get.names_source ? std::optional(get.source) : std::nullopt,
          /*wants_certain_absence=*/true};
}

void list_keys(const request::ListKeys& request, Core& core, ClientSocket& socket, Time now) {
  auto keys = state::list_keys({request.topic, request.source, request.after, kKeysInReply},
                               core.node().status(now), core.settings(), core.keeper());
  if (!keys) return socket.queue(reply::Refused{keys.error()});
  socket.queue(reply::Keys{std::move(*keys)});
}

}  // namespace

bool GetRequests::answer(const Request& request, size_t room_bytes, Core& core,
                         ClientSocket& socket, Time now) {
  if (const auto* list = std::get_if<request::ListKeys>(&request)) {
    list_keys(*list, core, socket, now);
    return true;
  }
  const auto is_awaited = [&] { return core.log().delivered(source_) < seq_; };
  if (core.node().disk_lags(now)) {
    *this = {};  // the lookup then refuses, and says why
  } else if (is_awaited()) {
    return false;
  }
  if (value_.empty()) {
    auto found =
        look_up(to_question(request), core.node().status(now), core.settings(), core.keeper());
    if (!found || !*found) {
      socket.queue(found ? Reply(reply::Done{}) : reply::Refused{found.error()});
      return true;
    }
    source_ = (*found)->source;
    value_ = std::move((*found)->value);
  }
  const state::Value value = *state::decode_value(value_);
  seq_ = value.seq;
  if (is_awaited()) {
    if (memory_bytes() > room_bytes) value_ = Bytes();
    return false;
  }
  Bytes scratch;
  socket.queue(reply::Delivery{
      .source = source_, .seq = value.seq, .message = decompress(value.message, scratch)});
  *this = {};
  return true;
}

}  // namespace toruscast

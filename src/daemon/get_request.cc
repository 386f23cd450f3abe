#include "daemon/get_request.h"

namespace toruscast {
namespace {

state::Question to_question(const Request& request) {
  if (const auto* get = std::get_if<request::GetSlot>(&request)) {
    return {get->topic, get->slot, get->source};
  }
  const auto& get = std::get<request::Get>(request);
  return {get.topic, state::slot_of(get.topic, get.key),
          get.names_source ? std::optional(get.source) : std::nullopt};
}

void list_keys(const request::ListKeys& request, Core& core, ClientSocket& socket, Time now) {
  const auto table = current_table(request.topic, request.source, core.node().status(now),
                                   core.settings(), core.keeper());
  if (!table) return socket.queue(reply::Refused{table.error()});
  socket.queue(reply::Keys{(*table)->changed_after(request.topic, request.after, kKeysInReply)});
}

}  // namespace

bool GetRequests::handles(const Request& request) {
  return std::holds_alternative<request::Get>(request) ||
         std::holds_alternative<request::GetSlot>(request) ||
         std::holds_alternative<request::ListKeys>(request);
}

bool GetRequests::answer(const Request& request, Core& core, ClientSocket& socket, Time now) {
  if (const auto* list = std::get_if<request::ListKeys>(&request)) {
    list_keys(*list, core, socket, now);
    return true;
  }
  if (found_ && core.node().disk_lags(now))
    found_.reset();  // the lookup then refuses, and says why
  if (!found_) {
    auto found =
        look_up(to_question(request), core.node().status(now), core.settings(), core.keeper());
    if (!found || !*found) {
      socket.queue(found ? Reply(reply::Done{}) : reply::Refused{found.error()});
      return true;
    }
    found_ = std::move(*found);
  }
  const Source source = found_->source;
  const state::Value value = *state::decode_value(found_->value);
  if (core.log().delivered(source) < value.seq) return false;
  Bytes scratch;
  socket.queue(reply::Delivery{
      .source = source, .seq = value.seq, .message = decompress(value.message, scratch)});
  found_.reset();
  return true;
}

}  // namespace toruscast

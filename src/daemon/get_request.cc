#include "daemon/get_request.h"

namespace toruscast {

bool GetRequests::answer(const request::Get& request, Core& core, ClientSocket& socket, Time now) {
  if (!found_) {
    state::Question question{request.topic, request.key};
    if (request.names_source) question.source = request.source;
    auto found = look_up(question, core.node().status(now), core.settings(), core.keeper());
    if (!found || !*found) {
      socket.queue(found ? Reply(reply::Done{}) : reply::Refused{found.error()});
      return true;
    }
    found_ = std::move(*found);
  }
  const Source source = found_->source;
  const state::Value value = *state::decode_value(found_->value);
  if (core.log().delivered(source) < value.seq) return false;
  socket.queue(reply::Delivery{.source = source, .seq = value.seq, .message = value.message});
  found_.reset();
  return true;
}

}  // namespace toruscast

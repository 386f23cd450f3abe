#include "toruscast/standby.h"

#include "client/connection.h"

namespace toruscast::client {
namespace {

// The daemon answers at the timeout by itself, and says what the takeover waits for.
constexpr auto kAnswerMargin = 2s;

}  // namespace

Takeover take_over(const std::string& socket, const std::string& topic,
                   const TakeoverOptions& options) {
  if (topic.size() > kMaxTopicBytes)
    throw Error("a topic has at most " + std::to_string(kMaxTopicBytes) + " bytes");
  const auto timeout_ms =
      static_cast<uint32_t>(std::clamp<int64_t>(options.timeout.count(), 0, UINT32_MAX));
  Connection connection(socket);
  const Reply reply = connection.ask(request::TakeOver{topic, options.accept_risk, timeout_ms},
                                     timeout_ms * 1ms + kAnswerMargin);
  if (const auto* unknown = std::get_if<reply::Unknown>(&reply))
    throw Error(std::string(unknown->reason));
  const auto done = expect<reply::TookOver>(connection, reply);
  return {done.source.value, done.was_owner, done.may_lack_keys};
}

}  // namespace toruscast::client

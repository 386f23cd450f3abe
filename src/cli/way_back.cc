#include "cli/way_back.h"

#include "client/connection.h"
#include "client/open_value.h"
#include "client/state_keys.h"

namespace toruscast::cli {
namespace {

using client::Delivery;

constexpr auto kReadTimeout = 3s;

// Nothing if the log no longer has that value.
std::optional<Delivery> read_from_log(const std::string& socket, const HeldKeys::Key& key) {
  using enum request::Subscribe::Option;
  request::Subscribe request{.topics = {key.topic}, .options = {kAttributes | kLargeValues}};
  request.after.emplace_back(key.source, key.value.seq - 1);
  client::Connection connection(socket);
  connection.ask(request::Follow{request}, kReadTimeout);
  const Time deadline = client::deadline_after(kReadTimeout);
  while (const std::optional<Reply> reply = connection.read(deadline)) {
    const auto* gap = std::get_if<reply::Gap>(&*reply);
    if (gap && gap->source == key.source) return std::nullopt;
    const auto* frame = std::get_if<reply::Delivery>(&*reply);
    if (!frame || frame->source != key.source) continue;
    if (frame->seq != key.value.seq || frame->message.key != key.name) return std::nullopt;
    Delivery value = client::to_delivery(*frame);
    if (value.kind != Delivery::kState || (frame->flags.value & reply::Delivery::kOutOfForce) != 0)
      return std::nullopt;
    if (!frame->blob.is_set()) return value;
    value.message.file = client::open_value(socket, key.source, frame->blob.value, 0ms).file;
    return value.message.file ? std::optional(std::move(value)) : std::nullopt;
  }
  connection.give_up("the node does not read its log; see its status");
}

}  // namespace

Result<std::optional<Delivery>> find_way_back(const std::string& socket, const HeldKeys& held,
                                              const Digest& slot, const KeyStanding& standing) {
  const std::optional<Delivery>& current = standing.current;
  const auto handed = held.by_slot().find(slot);
  if (handed == held.by_slot().end() || (!current && standing.is_deleted)) return std::nullopt;
  if (current && !standing.is_rejected && !standing.has_expired) return current;

  const HeldKeys::Key& first = handed->second;
  const HeldKeys::Key* accepted = held.accepted(slot);
  const auto is_current = [&](const HeldKeys::Key& key) {
    return current && key.source.value == current->source && key.value.seq.value == current->seq;
  };
  if (accepted && is_current(*accepted)) return current;
  // The program has never been given another value than this one.
  if (!accepted && is_current(first)) return standing.is_rejected ? std::nullopt : current;
  // What has gone with its topic, or in a revocation, must not be handed over again.
  if (accepted && current && accepted->source.value == current->source &&
      accepted->value.kept_from == standing.kept_from) {
    if (std::optional<Delivery> logged = read_from_log(socket, *accepted)) return logged;
  }
  return fail(
      "this node no longer has the value that the program holds; publish one that it accepts, "
      "without a rollout");
}

}  // namespace toruscast::cli

#include "lab/readers/getter.h"

#include "lab/readers/state_check.h"
#include "lab/sim/random.h"
#include "toruscast/client.h"

namespace toruscast::lab {
namespace {

constexpr std::chrono::milliseconds kGetTimeout = 5s;
// A key is not asked for sooner after its first message was due. Programs seldom ask for a key that
// does not exist, and each denial takes new statements of the sentinels.
constexpr RunTime kYoungestKey = 1s;

}  // namespace

Getter::Getter(NodeId node, const RunParts& run) : node_(node), run_(run) {
  thread_ = std::jthread([this](std::stop_token stop) { ask_all(stop); });
}

const Readings& Getter::finish() {
  thread_ = {};
  return readings_;
}

void Getter::ask_all(std::stop_token stop) {
  const Scenario& scenario = run_.scenario;
  const RunTime mean_pause = from_seconds(1 / scenario.readers.gets_per_s);
  Random random(node_.value);
  std::vector<size_t> changes;
  size_t next = 0;
  for (RunTime at = kYoungestKey;;) {
    at = std::max(at + RunTime(random.below(2 * mean_pause.count())), run_.clock.now());
    if (at >= scenario.duration || !run_.clock.sleep_until(at, stop)) return;
    for (; next < scenario.messages.size() && scenario.messages[next].due < at - kYoungestKey;
         ++next) {
      const Planned& message = scenario.messages[next];
      if (message.changes_table() && !run_.ledger.is_compromised(message.source))
        changes.push_back(next);
    }
    if (!changes.empty() && run_.cluster.can_answer(node_)) ask(random.pick(changes));
  }
}

void Getter::ask(size_t about) {
  const Planned& like = run_.scenario.messages[about];
  const bool was_healthy = run_.health.is_healthy(node_);
  const RunTime asked = run_.clock.now();
  GetAnswer answer{node_.value, asked.count(), 0, about, GetAnswer::kDenied};
  std::optional<client::Delivery> value;
  try {
    value = client::get(run_.cluster.folder().socket(node_), like.topic, like.key, std::nullopt,
                        kGetTimeout);
  } catch (const client::Error& error) {
    if (!was_healthy || !run_.health.is_healthy(node_)) return;
    answer.given = GetAnswer::kRefused;
    if (readings_.first_refusal.empty()) readings_.first_refusal = error.what();
  }
  answer.took_us = (run_.clock.now() - asked).count();
  if (value) {
    const client::Message& given = value->message;
    const MessageView view{given.topic, given.key, given.id, given.expires_unix_ms,
                           as_bytes(given.data)};
    const std::optional<size_t> message = identify_value(
        node_, Source(value->source), Seq(value->seq), view, run_.ledger, run_.payloads);
    if (!message) return;
    answer.given = *message;
  }
  readings_.gets.push_back(answer);
}

}  // namespace toruscast::lab

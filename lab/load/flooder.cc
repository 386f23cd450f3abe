#include "lab/load/flooder.h"

#include "base/limits.h"
#include "lab/load/payloads.h"
#include "toruscast/client.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kReconnectAfter = 50ms;

// Small messages that arrive while the controller signs would share an entry. This spaces them, and
// still offers half as many again as the neighbours allow, or more.
RunTime gap_between(size_t message_bytes, SourceRate limit) {
  if (message_bytes > kMaxEntryBytes / 2) return 0us;
  return std::min<RunTime>(500us, RunTime(2s) / (3 * limit.entries_per_s));
}

// So would messages that wait for room among the controller's proposals.
size_t most_unanswered(size_t message_bytes) {
  return std::min(kWindowEntries, kUsualUnsettledBytes / (message_bytes + 1 * KiB)) - 8;
}

}  // namespace

Flooder::Flooder(Source source, Path socket, size_t message_bytes, SourceRate limit,
                 Interval during, Ledger& ledger, const RunClock& clock)
    : source_(source),
      socket_(std::move(socket)),
      message_bytes_(message_bytes),
      gap_(gap_between(message_bytes, limit)),
      during_(during),
      ledger_(ledger),
      clock_(clock),
      thread_([this](std::stop_token stop) { run(stop); }) {}

void Flooder::run(std::stop_token stop) {
  for (RunTime next = during_.from; next < during_.until && clock_.sleep_until(next, stop);
       next = clock_.now() + kReconnectAfter) {
    try {
      flood_until_disconnected(stop);
    } catch (const client::Error&) {
      continue;  // another fault has killed the controller
    }
  }
  finished_ = true;
}

void Flooder::flood_until_disconnected(std::stop_token stop) {
  // An attacker takes whatever goes fastest, and the answers pace this loop.
  client::Publisher publisher(socket_, std::nullopt, client::Wait::kEarly);
  const std::stop_callback wake(stop, [&] { publisher.shutdown(); });
  const auto take_answer = [&] {
    const client::Answer answer = publisher.next_answer();
    const bool acknowledged = answer.outcome == client::Answer::kAcknowledged;
    if (acknowledged) ledger_.raise_acknowledged_head(source_, Seq(answer.seq));
    return acknowledged;
  };

  const Payloads payloads;
  client::Message message{std::string(kTopics[0]), "flood", std::string(message_bytes_, '\0')};
  size_t unanswered = 0;
  for (size_t sent = 0; clock_.now() < during_.until && !stop.stop_requested(); ++sent) {
    payloads.fill(sent, {reinterpret_cast<uint8_t*>(message.data.data()), message.data.size()});
    publisher.send(message);
    if (unanswered < most_unanswered(message_bytes_)) {
      ++unanswered;
    } else if (!take_answer()) {
      return;
    }
    std::this_thread::sleep_for(gap_);
  }
  while (unanswered > 0 && take_answer()) --unanswered;
}

}  // namespace toruscast::lab

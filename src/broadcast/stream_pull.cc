// Getting a payload that its one path has not brought.
#include "broadcast/stream.h"

namespace toruscast {
namespace {

// The payload's path may be some hops longer than the four that made the majority.
constexpr Duration kPullAfter = 6ms;
constexpr Duration kPullAgain = 6ms;

}  // namespace

void Stream::receive(Port port, const Pull& pull) {
  if (pull.index + kWindowEntries > relay_.child(port).cursor() &&
      pull.index < relay_.child(port).cursor() + kWindowEntries) {
    relay_.want(port, pull.index);
    stir();
  }
}

void Stream::pull_payloads(Time now) {
  std::erase_if(pulls_, [&](const auto& pull) { return pull.first < next(); });
  for (Index index = next(); window_open_; ++index) {
    const TreeSet voters = tally_.majority_at(index);
    if (voters.none()) return;
    const Tree path = context_.carrier.path(source(), index);
    const Tally::Vote* carried = voters[path.value] ? tally_.find(path, index) : nullptr;
    if (carried && !carried->piece.empty() && index > next() && !failing_paths_[path.value])
      continue;
    if (carried && index == next() && context_.store.congested()) continue;

    // A path that failed last time is not waited for.
    const Duration patience = failing_paths_[path.value] ? 0ms : kPullAfter;
    Pulling& pulling = pulls_.try_emplace(index, Pulling{now + patience}).first->second;
    for (size_t tries = 0; now >= pulling.due && tries < context_.ports.size(); ++tries) {
      const Port port = context_.ports[(pulling.asked++ + index.value) % context_.ports.size()];
      const Tree tree = routes_.in[port.value];
      if (tree == path || !voters[tree.value] || failing_paths_[tree.value] ||
          !context_.can_send(port)) {
        continue;
      }
      context_.links.send(port, Pull{source(), index});
      pulling.due = now + kPullAgain;
    }
    if (now >= pulling.due) {
      failing_paths_.reset();
      pulling.due = now + kPullAgain;
    }
    wake_at_ = std::min(wake_at_, pulling.due);
  }
}

}  // namespace toruscast

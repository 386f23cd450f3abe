#include "lab/load/watcher.h"

#include <poll.h>

#include "client/follow.h"
#include "lab/cluster/status.h"
#include "lab/host/parallel.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kRound = 20ms;
// With the data, each node sends up to 30 MB/s at the peak, and its socket may hold only 200 KB.
constexpr RunTime kRoundWithData = 3ms;
// On overloaded cores a thread gets no more time than one daemon does. So it must need less, or its
// nodes' subscribers fall behind for good. See journal/the-labs-subscribers.md.
constexpr size_t kPostsPerThread = 16;
constexpr size_t kPostsPerThreadWithData = 8;
// A thread whose nodes are quiet looks this often whether it should stop.
constexpr std::chrono::milliseconds kLongestPoll = 100ms;

}  // namespace

Watcher::Watcher(const Scenario& scenario, const Cluster& cluster, Ledger& ledger,
                 const Payloads& payloads, const RunClock& clock)
    : scenario_(scenario), cluster_(cluster), ledger_(ledger), clock_(clock) {
  if (scenario.compares_deliveries) check_.emplace(ledger, payloads);
  for (NodeId node : cluster.nodes()) {
    posts_.try_emplace(node, node, scenario.strikes(node, &Fault::damages_disk),
                       scenario.messages.size());
  }
}

Result<> Watcher::start(const std::set<NodeId>& resuming) {
  const std::vector<NodeId>& nodes = cluster_.nodes();
  TRY(in_parallel(nodes.size(), [&](size_t i) -> Result<> {
    Post& post = posts_.at(nodes[i]);
    if (resuming.contains(post.node)) {
      const Result<NodeStatus> status = ask_status(cluster_.folder().socket(post.node), 5s);
      TRY(status);
      post.heads = post.first_heads = status->delivered;
    }
    return subscribe(post);
  }));

  const auto launch = [&](std::vector<Post*> posts) {
    threads_.emplace_back([this, posts](std::stop_token stop) { patrol(posts, stop); });
  };
  std::vector<Post*> steady;
  for (auto& [node, post] : posts_) {
    // Subscribing to a node that is starting can take long, and must not hold up the others.
    scenario_.strikes(node, &Fault::kills) ? launch({&post}) : steady.push_back(&post);
    if (steady.size() == (check_ ? kPostsPerThreadWithData : kPostsPerThread))
      launch(std::exchange(steady, {}));
  }
  launch(steady);
  return {};
}

void Watcher::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

void Watcher::finish_comparing() {
  if (check_) check_->finish();
}

uint64_t Watcher::deliveries_compared() const {
  uint64_t compared = 0;
  for (const auto& [node, post] : posts_) compared += post.compared;
  return compared;
}

void Watcher::patrol(const std::vector<Post*>& posts, std::stop_token stop) {
  std::vector<pollfd> sockets(posts.size());
  for (bool last_round = false; !last_round;) {
    last_round = !clock_.sleep_until(clock_.now() + (check_ ? kRoundWithData : kRound), stop);
    for (size_t i = 0; i < posts.size(); ++i) {
      Post& post = *posts[i];
      // What came along with the answer to a subscription is in no socket any more.
      if (!post.connection && cluster_.can_answer(post.node) && subscribe(post)) collect(post);
      sockets[i] = {.fd = post.connection ? post.connection->fd() : -1, .events = POLLIN};
    }
    const bool may_wait = !last_round && std::ranges::count(sockets, -1, &pollfd::fd) == 0;
    ::poll(sockets.data(), sockets.size(), may_wait ? kLongestPoll.count() : 0);
    for (size_t i = 0; i < posts.size(); ++i) {
      if (sockets[i].revents != 0) collect(*posts[i]);
    }
  }
}

Result<> Watcher::subscribe(Post& post) {
  client::Subscription subscription{.from_start = true, .with_data = check_.has_value()};
  for (const auto& [source, seq] : heads(post.node)) subscription.after[source.value] = seq.value;
  try {
    client::Connection connection(cluster_.folder().socket(post.node));
    client::follow(connection, subscription, subscription.after);
    post.connection = std::move(connection);
    return {};
  } catch (const client::Error& error) {
    return fail("cannot subscribe on node {}: {}", post.node, error.what());
  }
}

void Watcher::collect(Post& post) {
  std::lock_guard lock(post.mutex);
  uint64_t deliveries = 0;
  try {
    // A Delivery counts the gap before it, so the other replies say nothing new.
    while (const std::optional<Reply> reply = post.connection->read(Time::min())) {
      const auto* delivery = std::get_if<reply::Delivery>(&*reply);
      if (delivery) note(post, *delivery);
      deliveries += delivery != nullptr;
    }
  } catch (const client::Error&) {
    post.connection.reset();
    if (post.loses_disk) post.heads.clear();
  }
  deliveries_ += deliveries;
}

void Watcher::note(Post& post, const reply::Delivery& delivery) {
  const Source source(delivery.source);
  const Seq seq(delivery.seq);
  const uint64_t gap = scenario_.may_trim_logs ? delivery.gap : 0;
  if (std::exchange(post.heads[source], seq) + gap + 1 != seq) {
    ledger_.accuse(Wrong::kOutOfOrder, post.node, source, seq);
  }
  post.gaps.messages += gap;
  if (gap > 0) post.gaps.each.push_back({source, seq - gap, seq - 1});
  if (ledger_.is_unplanned(delivery.message.publish_id, source) ||
      ledger_.is_allowed_change(delivery.message.topic)) {
    // Only the logs can show whether the nodes agree on it.
  } else if (const auto message = ledger_.identify(delivery.message.publish_id, source, seq)) {
    const uint64_t stamp = delivery.durable_unix_ns;
    const RunTime at = stamp != 0 ? clock_.from_unix_ns(stamp) : clock_.now();
    post.arrivals.note(*message, at);
    for (size_t earlier = *message; gap > 0 && earlier-- > 0;) {
      if (scenario_.messages[earlier].source != source) continue;
      post.gaps.youngest = std::min(post.gaps.youngest, at - scenario_.messages[earlier].due);
      break;
    }
    if (check_) check_->note(post.node, *message, delivery);
    post.compared += check_.has_value();
  } else {
    ledger_.accuse(message.error(), post.node, source, seq);
  }
}

Heads Watcher::heads(NodeId node) const {
  const Post& post = posts_.at(node);
  std::lock_guard lock(post.mutex);
  return post.heads;
}

bool Watcher::has_reached(NodeId node, const Heads& target) const {
  Heads reached = heads(node);
  return std::ranges::all_of(target,
                             [&](auto& head) { return reached[head.first] >= head.second; });
}

}  // namespace toruscast::lab

// A tree of Redis replicas. Each message is an XADD on the primary, followed by a PUBLISH of its
// number. Both are replicated in order, and with `appendfsync always` a server writes to no client
// before its sync. So when a node's subscriber hears the number, the message is on that disk.
#include <hiredis.h>
#include <sys/prctl.h>

#include <cstring>
#include <deque>
#include <fstream>
#include <thread>

#include "bench/peers/peer.h"
#include "lab/host/process.h"
#include "lab/load/payloads.h"

namespace toruscast::lab {
namespace {

// A replica that falls behind is waited for, and the log is never rewritten during a run.
constexpr std::string_view kSettings = R"(
appendonly yes
appendfsync always
save ""
auto-aof-rewrite-percentage 0
repl-diskless-sync no
repl-timeout 3600
client-output-buffer-limit replica 0 0 0
client-output-buffer-limit pubsub 0 0 0
maxclients 64
)";

using Connection = std::unique_ptr<redisContext, decltype([](redisContext* c) { redisFree(c); })>;
using Answer = std::unique_ptr<redisReply, decltype([](redisReply* r) { freeReplyObject(r); })>;

std::string_view text_of(const redisReply* reply) { return {reply->str, reply->len}; }

Answer ask(const Connection& connection, const char* command) {
  return Answer(static_cast<redisReply*>(redisCommand(connection.get(), command)));
}

Answer next_answer(const Connection& connection) {
  void* reply = nullptr;
  redisGetReply(connection.get(), &reply);
  return Answer(static_cast<redisReply*>(reply));
}

class RedisTree final : public Peer {
 public:
  RedisTree(const Scenario& scenario, const Folder& folder) : scenario_(scenario), folder_(folder) {
    while (servers_.size() < scenario.shape.nodes())
      servers_.emplace_back(scenario.messages.size());
  }
  ~RedisTree() override { stop(); }

  // The shallowest tree that the torus's cables allow, from the busiest controller. It starts level
  // by level, because a replica takes none of its own until it has synchronised.
  Result<> start() override {
    std::vector<NodeId> level{scenario_.controllers.front()};
    TRY(launch(level.front(), std::nullopt));
    while (!level.empty()) {
      for (NodeId node : level) TRY(await_ready(node));
      for (NodeId parent : std::exchange(level, {})) {
        for (Port port; port.value < scenario_.shape.links(); ++port) {
          const NodeId child = scenario_.shape.neighbour(parent, port);
          if (pid(child) != 0) continue;
          TRY(launch(child, parent));
          level.push_back(child);
        }
      }
    }
    publisher_ = connect(scenario_.controllers.front());
    if (!publisher_ || !ask(publisher_, "PUBLISH stored probe")) return fail("the primary is gone");
    for (Server& server : servers_) {
      if (!next_answer(server.subscriber)) return fail("a replica does not hear the primary");
      redisSetTimeout(server.subscriber.get(), {});
    }
    redisSetTimeout(publisher_.get(), {});
    return {};
  }

  void play(const RunClock& clock) override {
    for (Server& server : servers_) threads_.emplace_back([&] { watch(server, clock); });
    threads_.emplace_back([&](std::stop_token stop) { publish(clock, stop); });
  }

  pid_t pid(NodeId node) const override { return servers_[node.value].pid; }
  size_t held(NodeId node) const override { return servers_[node.value].held; }
  Arrivals arrivals(NodeId node) const override { return servers_[node.value].arrivals; }

  Result<> stop() override {
    for (Server& server : servers_) {
      if (server.pid != 0) kill_child(std::exchange(server.pid, 0));
    }
    threads_.clear();
    return {};
  }

  // The append-only file is the commands, in Redis's own protocol.
  Result<FloorLog::Found> read_back(NodeId node) const override {
    std::ifstream file(newest_log(node), std::ios::binary);
    if (!file) return fail("node {} has no append-only file", node);
    const std::unique_ptr<redisReader, decltype(&redisReaderFree)> reader(redisReaderCreate(),
                                                                          redisReaderFree);
    FloorLog::Found found;
    for (char chunk[16 * KiB]; file.read(chunk, sizeof chunk).gcount() > 0;) {
      redisReaderFeed(reader.get(), chunk, file.gcount());
      for (void* next = nullptr; redisReaderGetReply(reader.get(), &next) == REDIS_OK && next;) {
        const Answer command(static_cast<redisReply*>(next));
        if (command->elements < 3 || text_of(command->element[0]) != "XADD") continue;
        const size_t message = found.exact + found.wrong;
        const bool exact =
            message < scenario_.messages.size() &&
            text_of(command->element[command->elements - 1]) == as_text(payload(message));
        ++(exact ? found.exact : found.wrong);
      }
    }
    return found;
  }

 private:
  struct Server {
    explicit Server(size_t messages) : arrivals(messages) {}
    pid_t pid = 0;
    Connection subscriber;
    Arrivals arrivals;
    std::atomic<size_t> held = 0;
  };

  std::pair<std::string, int> address(NodeId node) const {
    const std::string both = addresses_.of(node);
    const size_t colon = both.find(':');
    return {both.substr(0, colon), std::stoi(both.substr(colon + 1))};
  }

  Result<> launch(NodeId node, std::optional<NodeId> parent) {
    std::string settings =
        fmt::format("{}bind {}\nport {}\ndir \"{}\"\n", kSettings, address(node).first,
                    address(node).second, folder_.data(node).string());
    if (parent) {
      settings += fmt::format("replicaof {} {}\n", address(*parent).first, address(*parent).second);
    }
    const Path file = folder_.home(node) / "redis.conf";
    TRY(replace_file(file, settings));
    const Result<pid_t> pid = spawn({REDIS_SERVER, file}, folder_.output(node), Lifetime::kTied);
    TRY(pid);
    servers_[node.value].pid = *pid;
    return {};
  }

  Connection connect(NodeId node) const {
    Connection connection(redisConnect(address(node).first.c_str(), address(node).second));
    if (!connection || connection->err) return nullptr;
    redisSetTimeout(connection.get(), {.tv_sec = 30});
    return connection;
  }

  Result<> await_ready(NodeId node) {
    Connection& connection = servers_[node.value].subscriber;
    const auto is_ready = [&] {
      if (!connection) connection = connect(node);
      const Answer info = connection ? ask(connection, "INFO") : nullptr;
      const auto says = [&](const char* line) { return std::strstr(info->str, line) != nullptr; };
      return info && says("aof_enabled:1") && says("aof_rewrite_in_progress:0") &&
             says("aof_rewrite_scheduled:0") && !says("master_link_status:down");
    };
    if (poll_until(is_ready, 60s) && ask(connection, "SUBSCRIBE stored")) return {};
    return fail("Redis did not come up; see {}", folder_.output(node).string());
  }

  Bytes payload(size_t message) const {
    Bytes bytes(scenario_.messages[message].bytes);
    payloads_.fill(message, bytes);
    return bytes;
  }

  // The stream in memory is kept short. The file has everything.
  void publish(const RunClock& clock, std::stop_token stop) const {
    ::prctl(PR_SET_TIMERSLACK, 1);
    redisContext* const primary = publisher_.get();
    redisAppendCommand(primary, "CLIENT REPLY OFF");
    for (size_t i = 0; i < scenario_.messages.size(); ++i) {
      const Bytes data = payload(i);
      redisAppendCommand(primary, "XADD orders MAXLEN ~ 1000 * %s %b",
                         scenario_.messages[i].topic.c_str(), data.data(), data.size());
      redisAppendCommand(primary, "PUBLISH stored %lu", i);
      if (!clock.sleep_until(scenario_.messages[i].due, stop)) return;
      for (int sent = 0; !sent;) {
        if (redisBufferWrite(primary, &sent) != REDIS_OK) return;
      }
    }
  }

  void watch(Server& server, const RunClock& clock) const {
    while (const Answer news = next_answer(server.subscriber)) {
      server.arrivals.note(std::strtoull(news->element[2]->str, nullptr, 10), clock.now());
      ++server.held;
    }
  }

  // The manifest's last line is "file NAME seq N type i".
  Path newest_log(NodeId node) const {
    const Path folder = folder_.data(node) / "appendonlydir";
    std::ifstream manifest(folder / "appendonly.aof.manifest");
    std::string name;
    for (std::string word; manifest >> word;) {
      if (word == "file") manifest >> name;
    }
    return folder / name;
  }

  const Scenario& scenario_;
  const Folder& folder_;
  const Addresses addresses_{scenario_.shape};
  const Payloads payloads_;
  std::deque<Server> servers_;
  Connection publisher_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<Report> run_redis(const Scenario& scenario, const Folder& folder,
                         const RunOptions& options) {
  RedisTree tree(scenario, folder);
  return run_peer(tree, scenario, folder, options);
}

}  // namespace toruscast::lab

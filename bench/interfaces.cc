// The C++ column of bench/interfaces:  interfaces_bench FEATURE SOCKET FILE COUNT SEQ
// It uses one feature COUNT times with the file's bytes, and prints how many seconds that took.
#include <toruscast/keys.h>
#include <toruscast/reconnecting.h>
#include <toruscast/rollout.h>

#include <iostream>

using namespace toruscast::client;

namespace {

struct Job {
  std::string socket;
  std::shared_ptr<const ValueFile> file;
  uint64_t count = 0;
  uint64_t seq = 0;  // the controller's last

  Message message(const std::string& topic) const {
    if (file->size() > 65536) return {.topic = topic, .key = "k", .file = file};
    return {topic, "k", file->read()};
  }
  void repeat(const std::function<bool()>& is_right) const {
    for (uint64_t left = count; left > 0; --left) {
      if (!is_right()) throw Error("an answer is wrong");
    }
  }
  void publish(const Message& each) const {
    Publisher publisher(socket);
    repeat([&] { return publisher.publish(each).seq > 0; });
  }
  void pipeline(auto&& publisher) const {
    repeat([&, each = message("launch")] { return publisher.send(each), true; });
    repeat([&] { return publisher.next_answer().seq > 0; });
  }
};

void run(const std::string& feature, const Job& job) {
  const std::string& socket = job.socket;
  const uint64_t size = job.file->size();
  if (feature == "publish") return job.publish(job.message("launch"));
  if (feature == "pipeline") return job.pipeline(Publisher(socket));
  if (feature == "reconnecting") return job.pipeline(ReconnectingPublisher(socket));
  if (feature == "txn") {
    std::vector<Operation> puts(64, Operation::put("", job.file->read()));
    for (size_t key = 0; key < puts.size(); ++key) puts[key].key = std::to_string(key);
    return job.publish(transaction("policy", puts));
  }
  if (feature == "subscribe") {
    Subscriber subscriber(socket, {.after = {{0, job.seq - job.count}}});
    return job.repeat([&] { return subscriber.next().message.size() == size; });
  }
  const std::map<std::string, std::function<bool()>> calls{
      {"get", [&] { return get(socket, "policy", "k").value().message.data.size() == size; }},
      {"prefix", [&] { return get_prefix(socket, "policy", "p/").values.size() == 4096; }},
      {"applied", [&] { return applied(socket, job.seq).all_succeeded(); }},
      {"rollout", [&] { return rollout(socket, job.message("routes"), {.soak = {}}).seq > 0; }},
      {"history", [&] { return !history(socket, "routes", "k").empty(); }},
      {"rollback", [&] { return rollback(socket, "routes", "k").seq > 0; }}};
  job.repeat(calls.at(feature));
}

}  // namespace

int main(int /*argc*/, char** argv) try {
  const Job job{argv[2], ValueFile::open(argv[3]), std::stoull(argv[4]), std::stoull(argv[5])};
  const auto began = std::chrono::steady_clock::now();
  run(argv[1], job);
  std::cout << std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count()
            << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

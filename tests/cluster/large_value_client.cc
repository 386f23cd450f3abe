// Takes a controller's socket, another node's and a large file, and passes the file through every
// part of the C++ client. It exits 1 at the first that gives anything else.
#include <iostream>

#include "toruscast/client.h"

namespace client = toruscast::client;

static void require(bool condition, const char* what) {
  if (condition) return;
  std::cerr << "failed: " << what << '\n';
  std::exit(1);
}

int main(int /*argc*/, char** argv) {
  const auto file = client::ValueFile::open(argv[3]);
  const std::string bytes = file->read();
  client::Subscriber in_memory(argv[2], {});
  client::Subscriber in_files(argv[2], {.large_in_files = true});

  // They are pipelined, and a refusal must not spoil those after it.
  client::Publisher publisher(argv[1]);
  uint64_t progress = 0;
  publisher.on_progress([&](uint64_t sent, uint64_t size) { progress = sent <= size ? sent : 0; });
  publisher.send({.topic = "routes", .key = "k", .file = file});
  publisher.send({.topic = "forbidden", .file = file});
  publisher.send({.topic = "launch", .data = "small"});
  publisher.send({.topic = "launch", .data = bytes});
  publisher.send({.topic = "launch", .file = client::ValueFile::from_bytes(bytes)});
  for (const uint64_t seq : {1, 0, 2, 0, 3})
    require(publisher.next_answer().seq == seq, "the answers");
  require(progress > 0, "the progress");
  const client::Answer refusal = publisher.publish({.topic = "launch", .data = bytes});
  require(refusal.outcome == client::Answer::kRefused &&
              refusal.error.find("Message::file") != std::string::npos,
          "the advice");

  require(in_memory.next().message.data == bytes, "a subscriber that has asked for no files");
  const client::Message first = in_files.next().message;
  require(first.data.empty() && first.file->read() == bytes, "a subscriber that has");
  require(in_files.next().message.data == "small", "a small value");
  client::Subscriber resumed(argv[2], in_files.resumption());
  require(resumed.next().message.file->read() == bytes, "a resumed subscriber");

  require(client::get(argv[2], "routes", "k")->message.data == bytes, "get");
  const client::Message kept = client::get_in_file(argv[2], "routes", "k")->message;
  require(kept.data.empty() && kept.size() == bytes.size(), "get_in_file");
  require(publisher.publish(kept).seq == 4, "publishing a delivery again");
  require(resumed.next().message.file->read() == bytes, "the value that was published again");
}

// Many keys of a state topic at once. See docs/guide/transactions.md.
#pragma once

#include "toruscast/client.h"

namespace toruscast::client {

// For a Publisher: these operations take effect together or not at all. It may be given an `id` and
// `only_if`. The answer has the last of their seqs.
inline Message transaction(std::string topic, std::vector<Operation> operations) {
  Message message;
  message.topic = std::move(topic);
  message.operations = std::move(operations);
  return message;
}

// Keys as they were at one moment during the call, so it has no part of a transaction without the
// rest. It has all that was acknowledged before the call.
struct Snapshot {
  std::vector<Delivery> values;  // in the order of their keys
  std::string warning;           // why a key that it lacks may yet have been published; or empty

  // Null if it lacks that key.
  const Delivery* find(std::string_view key) const;
};

struct ReadOptions {
  std::optional<uint32_t> source;  // by default, all controllers that have the topic
  std::chrono::milliseconds timeout = std::chrono::seconds(30);
  // A value of over 64 KiB comes in `message.file`, unless the process is nearly out of
  // descriptors.
  bool large_in_files = false;
};

// These throw if the node cannot be sure.

// The keys with their seqs, but no data. One that two controllers have published is there twice.
Snapshot list(const std::string& socket, const std::string& topic, const std::string& prefix = "",
              const ReadOptions& options = {});
// With their values. These also throw if two controllers have published one of the keys.
Snapshot get_many(const std::string& socket, const std::string& topic,
                  const std::vector<std::string>& keys, const ReadOptions& options = {});
Snapshot get_prefix(const std::string& socket, const std::string& topic, const std::string& prefix,
                    const ReadOptions& options = {});

}  // namespace toruscast::client

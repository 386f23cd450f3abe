// What the readers of a run have seen. Times are in microseconds of the run's clock.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace toruscast::lab {

// One answer to `get`. Its value has been compared with what was sent, but only the merged records
// of all machines can tell whether it was the newest.
struct GetAnswer {
  static constexpr int64_t kDenied = -1, kRefused = -2;

  uint32_t node = 0;
  int64_t asked_us = 0;
  int64_t took_us = 0;
  uint64_t about = 0;  // a message with the topic and key that were asked for
  int64_t given = 0;   // the message that it gave, or one of the above
};

// The keys of one controller and topic, as one node has them at the end.
struct TableSum {
  uint32_t source = 0;
  uint64_t delivered = 0;  // the highest seq in it, or that the node has shown its subscriber
  uint64_t sum = 0;        // of table_term() for each of its values
};

struct FinalTable {
  uint32_t node = 0;
  std::string topic;
  int64_t asked_us = 0;
  std::vector<TableSum> sources;
};

struct Readings {
  std::vector<GetAnswer> gets;
  std::string first_refusal;
  std::vector<FinalTable> tables;
  // For each message that `apply` was to act on, the time from when it was due until the program
  // started for it, or for a newer value of its key. It is kNever's count if that never came.
  std::vector<int64_t> order_waits_us, value_waits_us;

  void add(const Readings& other);
};

}  // namespace toruscast::lab

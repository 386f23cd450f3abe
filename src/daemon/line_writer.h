// Writes lines to a descriptor whose reader may hang, without ever making the caller wait.
#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace toruscast {

// A thread does the writing, and exists only while there is something to write. O_NONBLOCK would
// not do: other processes share that flag, and it has no effect on a file whose disk hangs.
// Any thread may call these.
class LineWriter {
 public:
  static constexpr size_t kMaxQueuedBytes = 64 * KiB;

  // The descriptor must stay open for as long as a write may be under way.
  explicit LineWriter(int fd);

  // `line` ends with a newline. If the queue is full it is dropped, and "(N lines left out)" takes
  // the place of such lines as soon as the reader goes on.
  void write(std::string line);
  // Counts a line that the caller has dropped. The next line, or flush(), reports it.
  void leave_out();
  // False if lines are still unwritten after this time.
  bool flush(Duration patience);

 private:
  struct Queue;
  std::shared_ptr<Queue> queue_;  // shared with a thread that may hang for ever
};

}  // namespace toruscast
